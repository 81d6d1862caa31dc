package io.kopra.bench.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effects of one site's outage. Times are seconds from the start of the measured time, or null if the event did not
 * occur.
 *
 * @param stallSeconds the highest latency, from the other sites, of a group whose home is {@code site}
 * @param otherGroupsStallSeconds the same for the other groups, including those that {@code site} read locally
 * @param peakLaggingGroupCount the site's highest estimate, which counts a group once for each unread change
 * @param repairedGroupCount the groups that the site found to be behind during the catch-up
 * @param catchUpSeconds from the heal until the site had no lagging groups
 * @param duringCatchUp the transactions that completed in that time
 * @param isolatedSite the transactions that clients sent to the site during the cut; no other figure includes them
 * @param returnPeriods the fraction within budget in each 10 s after the heal, with the budgets of the outage in the shards
 *     that are still on standby
 */
public record OutageReport(
        String site,
        @Nullable Double cutSecond,
        @Nullable Double healSecond,
        double stallSeconds,
        double otherGroupsStallSeconds,
        long peakLaggingGroupCount,
        long repairedGroupCount,
        @Nullable Double catchUpSeconds,
        LatencySummary duringCatchUp,
        LatencySummary isolatedSite,
        List<Double> returnPeriods) {}
