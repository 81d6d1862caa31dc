package io.kopra.cli.console;

import io.kopra.cli.admin.CatchUp;
import io.kopra.cli.admin.ClusterStatus;
import java.util.List;
import java.util.Map;

/**
 * Everything that the page shows. {@code state.js} declares the same types.
 *
 * @param viewpointSite the site from which the console asks the nodes
 * @param unreadChangeCount the part of the cluster's {@code laggingGroupCount} that counts changes, not replicas
 * @param peakLaggingGroupCount the highest count since no group last lagged
 * @param peakPendingMoveCount the highest count since no move was last pending
 * @param history in ascending order of time
 */
record ConsoleState(
        long timeMs,
        String viewpointSite,
        ClusterStatus cluster,
        Availability availability,
        List<SiteLink> links,
        List<HotGroup> hottestGroups,
        long unreadChangeCount,
        long peakLaggingGroupCount,
        long peakPendingMoveCount,
        CatchUp catchUp,
        List<Sample> history) {

    /** The load of a group at the nodes that list it, and the node whose clients send the most. */
    record HotGroup(String groupId, String node, int requestsPerSecond) {}

    /** The traffic since the previous sample, and the backlogs at {@code timeMs}. Partial totals are lower bounds. */
    record Sample(
            long timeMs,
            boolean isPartial,
            Traffic traffic,
            Map<String, Traffic> trafficBySite,
            long laggingGroupCount,
            long oldestMessageAgeMs) {}
}
