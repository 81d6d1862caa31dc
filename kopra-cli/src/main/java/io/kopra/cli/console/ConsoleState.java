package io.kopra.cli.console;

import io.kopra.cli.admin.CatchUp;
import io.kopra.cli.admin.ClusterStatus;
import java.util.List;
import java.util.Map;

/**
 * Everything that the page shows. {@code state.js} declares the same types.
 *
 * @param peakLaggingGroupCount the highest count since no group last lagged
 * @param history in ascending order of time
 */
record ConsoleState(
        long timeMs,
        ClusterStatus cluster,
        List<SiteLink> links,
        List<HotGroup> hottestGroups,
        long peakLaggingGroupCount,
        CatchUp catchUp,
        List<Sample> history) {

    /** The load of a group at the node that receives most of its requests. */
    record HotGroup(String groupId, String node, int requestsPerSecond) {}

    /** The traffic since the previous sample, and the backlogs at {@code timeMs}. */
    record Sample(
            long timeMs,
            Traffic traffic,
            Map<String, Traffic> trafficBySite,
            long laggingGroupCount,
            long oldestMessageAgeMs) {}
}
