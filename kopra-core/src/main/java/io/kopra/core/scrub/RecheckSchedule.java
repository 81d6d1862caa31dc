package io.kopra.core.scrub;

import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Yields groups for comparisons ahead of the next pass, at intervals that double up to the scrub interval. */
final class RecheckSchedule {
    private static final int MAX_GROUPS = 16_384;
    private static final int FIRST_DELAY_LEASES = 2;

    private final NodeRuntime runtime;
    private final ArrayDeque<Recheck> dueRechecks = new ArrayDeque<>();

    /** The id of each group's series of rechecks. The timer of a cancelled series yields nothing. */
    private final Map<String, Long> seriesIdsByGroupId = new HashMap<>();

    private long lastSeriesId;

    private record Recheck(String groupId, long seriesId, long delayNanos) {}

    RecheckSchedule(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    /** Returns false if the group is already scheduled, or {@link #MAX_GROUPS} are. */
    boolean addGroup(String groupId) {
        boolean isAdded = seriesIdsByGroupId.size() < MAX_GROUPS && !seriesIdsByGroupId.containsKey(groupId);
        if (isAdded) {
            seriesIdsByGroupId.put(groupId, ++lastSeriesId);
            scheduleRecheck(new Recheck(
                    groupId,
                    lastSeriesId,
                    FIRST_DELAY_LEASES * runtime.intervals().leaseNanos()));
        }
        return isAdded;
    }

    void removeGroup(String groupId) {
        seriesIdsByGroupId.remove(groupId);
    }

    /** Returns the next group that is due, or null if there is none. */
    @Nullable
    String pollGroupId() {
        while (!dueRechecks.isEmpty()) {
            Recheck recheck = dueRechecks.remove();
            if (seriesIdsByGroupId.getOrDefault(recheck.groupId(), 0L) == recheck.seriesId()) {
                if (recheck.delayNanos()
                        < runtime.settings().timing().scrubInterval().toNanos() / 2) {
                    scheduleRecheck(new Recheck(recheck.groupId(), recheck.seriesId(), 2 * recheck.delayNanos()));
                } else {
                    removeGroup(recheck.groupId());
                }
                return recheck.groupId();
            }
        }
        return null;
    }

    private void scheduleRecheck(Recheck recheck) {
        runtime.timers().scheduleAfter(recheck.delayNanos(), () -> dueRechecks.add(recheck));
    }
}
