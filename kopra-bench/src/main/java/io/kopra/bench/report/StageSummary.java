package io.kopra.bench.report;

import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.StageDelays;
import io.kopra.core.runtime.StageHistogram;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The delays that the nodes measured in one stage.
 *
 * @param slowestNode the node with the most delays of at least 8 ms, or the empty string if there were none
 */
public record StageSummary(
        long count,
        double meanMs,
        long over4MsCount,
        long over8MsCount,
        long over16MsCount,
        long over64MsCount,
        String slowestNode) {
    /** Summarizes the delays between two polls, by stage. A node that has restarted or missed a poll is left out. */
    public static Map<String, StageSummary> summarizeStages(
            List<NodeStatus> firstStatuses, List<NodeStatus> lastStatuses) {
        Map<String, Totals> totalsByStage = new HashMap<>();
        for (NodeStatus last : lastStatuses) {
            for (NodeStatus first : firstStatuses) {
                if (first.getMemberId() == last.getMemberId() && first.getIncarnation() == last.getIncarnation()) {
                    addStatus(last, 1, totalsByStage);
                    addStatus(first, -1, totalsByStage);
                }
            }
        }
        Map<String, StageSummary> summaries = new TreeMap<>();
        totalsByStage.forEach((stage, totals) -> summaries.put(stage, totals.createSummary()));
        summaries.values().removeIf(summary -> summary.count() <= 0);
        return summaries;
    }

    private static void addStatus(NodeStatus status, int sign, Map<String, Totals> totalsByStage) {
        for (StageDelays delays : status.getStageDelaysList()) {
            totalsByStage
                    .computeIfAbsent(delays.getStage(), _ -> new Totals())
                    .addDelays(status.getNodeName(), delays, sign);
        }
    }

    private static final class Totals {
        private static final List<Integer> THRESHOLDS_MILLIS = List.of(0, 4, 8, 16, 64);

        private final long[] counts = new long[THRESHOLDS_MILLIS.size()];
        private final Map<String, Long> slowCountsByNode = new TreeMap<>();
        private long totalMicros;

        void addDelays(String nodeName, StageDelays delays, int sign) {
            for (int index = 0; index < counts.length; index++) {
                counts[index] += sign * countDelays(delays, THRESHOLDS_MILLIS.get(index));
            }
            slowCountsByNode.merge(nodeName, sign * countDelays(delays, 8), Long::sum);
            totalMicros += sign * delays.getTotalMicros();
        }

        StageSummary createSummary() {
            String slowestNode = slowCountsByNode.entrySet().stream()
                    .filter(node -> node.getValue() > 0)
                    .max(Map.Entry.comparingByValue())
                    .map(Map.Entry::getKey)
                    .orElse("");
            return new StageSummary(
                    counts[0], totalMicros / 1e3 / counts[0], counts[1], counts[2], counts[3], counts[4], slowestNode);
        }

        private static long countDelays(StageDelays delays, int minMillis) {
            long count = 0;
            for (int index = 0; index < delays.getCountsCount(); index++) {
                count += StageHistogram.getBoundSeconds(index) > minMillis / 1e3 ? delays.getCounts(index) : 0;
            }
            return count;
        }
    }
}
