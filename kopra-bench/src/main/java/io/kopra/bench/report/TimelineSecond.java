package io.kopra.bench.report;

import java.util.List;
import java.util.Map;

/**
 * The transactions that completed in one second.
 *
 * @param second the index from the start of the measured time; negative during warm-up
 * @param writes the uncontended writes
 * @param sites by the client's site
 * @param darkSites the sites that are dead or cut off
 * @param laggingGroupCount the sum over the nodes that answered
 * @param slowFailureCount the failures that took over a second from their arrival
 */
public record TimelineSecond(
        int second,
        LatencySummary total,
        LatencySummary writes,
        Map<String, LatencySummary> sites,
        List<String> darkSites,
        long laggingGroupCount,
        double serverCores,
        boolean inSurge,
        long slowFailureCount,
        double oldestMessageAgeSeconds) {}
