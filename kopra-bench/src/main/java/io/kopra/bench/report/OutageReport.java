package io.kopra.bench.report;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The effects of the outage of a site or a node. Times are seconds from the start of the measured time, or null if the event did not
 * occur.
 *
 * @param node the node of {@code site} that failed, or null if the site was cut off
 * @param stallSeconds the highest latency of a group whose home has failed, without the requests to an isolated site
 * @param otherGroupsStallSeconds the same for the other groups, including those that {@code site} read locally
 * @param awayFromHomeFraction the transactions during the fault that another site than the group's home served
 * @param nodeCpuRatios by node other than {@code node}, its CPU use during the fault divided by that in the measured time before it
 * @param peakLaggingGroupCount the site's highest estimate, which counts a group once for each unread change
 * @param repairedGroupCount the groups that the site found to be behind during the catch-up
 * @param catchUpSeconds from the heal until the site had no lagging groups
 * @param duringCatchUp the transactions that completed in that time
 * @param isolatedSite the transactions that clients sent to the site during the cut; no other figure includes them
 * @param returnPeriods the fraction within budget in each 10 s after the heal, with the budgets of the outage in the shards
 *     that are still on standby
 * @param writeReturnPeriods the same for the uncontended writes
 */
public record OutageReport(
        String site,
        @Nullable String node,
        @Nullable Double cutSecond,
        @Nullable Double healSecond,
        double stallSeconds,
        double otherGroupsStallSeconds,
        double awayFromHomeFraction,
        Map<String, Double> nodeCpuRatios,
        long peakLaggingGroupCount,
        long repairedGroupCount,
        @Nullable Double catchUpSeconds,
        LatencySummary duringCatchUp,
        LatencySummary isolatedSite,
        List<Double> returnPeriods,
        List<Double> writeReturnPeriods) {}
