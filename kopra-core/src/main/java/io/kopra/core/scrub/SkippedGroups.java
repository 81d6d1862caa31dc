package io.kopra.core.scrub;

import io.kopra.core.model.ClusterVersions;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The groups whose last comparison lacked the checksum of a live full replica. Each is retried at doubling intervals. */
final class SkippedGroups {
    private static final int MAX_REPORTED_GROUPS = 16;

    private final NodeRuntime runtime;
    private final ScrubRecords records;
    private final RecheckSchedule retries;
    private final Set<String> reportedGroupIds = new LinkedHashSet<>();

    SkippedGroups(NodeRuntime runtime, ScrubRecords records) {
        this.runtime = runtime;
        this.records = records;
        retries = new RecheckSchedule(runtime);
        reportedGroupIds.addAll(records.getRecord().getSkippedGroupIdsList());
        reportedGroupIds.forEach(retries::addGroup);
    }

    /** A replica that is briefly behind refuses a query, so without {@code isTimeout} only a repeated failure is reported. */
    void recordFailure(String groupId, boolean isTimeout) {
        if (!retries.addGroup(groupId) || isTimeout) {
            runtime.countEvent(EventCounts.Event.SKIPPED_SCRUBS);
            if (reportedGroupIds.size() < MAX_REPORTED_GROUPS && reportedGroupIds.add(groupId)) {
                saveReportedGroups();
            }
        }
    }

    void removeGroup(String groupId) {
        retries.removeGroup(groupId);
        if (reportedGroupIds.remove(groupId)) {
            saveReportedGroups();
        }
    }

    boolean isReported(String groupId) {
        return reportedGroupIds.contains(groupId);
    }

    private void saveReportedGroups() {
        if (runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)) {
            records.saveRecord(
                    records.getRecord().toBuilder().clearSkippedGroupIds().addAllSkippedGroupIds(reportedGroupIds));
        }
    }

    /** Returns the next group whose retry is due, or null. */
    @Nullable
    String pollGroupId() {
        return retries.pollGroupId();
    }

    List<String> listReportedGroupIds() {
        return List.copyOf(reportedGroupIds);
    }
}
