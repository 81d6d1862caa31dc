package io.kopra.bench.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The seconds of a surge, and the recovery from it.
 *
 * @param goodputPerSecond the transactions that succeeded during the surge
 * @param promptFailureFraction the share of the failures from the surge's start on that took at most a second
 * @param recoverySeconds from the surge's end to the first of three normal seconds, with no later failure; null if the run has none
 * @param maxMessageAgeSeconds the age of the oldest queued message at any node, from the surge's start on
 */
public record SurgeSummary(
        double goodputPerSecond,
        double commitsPerSecond,
        long failedCount,
        double promptFailureFraction,
        @Nullable Integer recoverySeconds,
        double maxMessageAgeSeconds) {
    private static final int NORMAL_SECOND_COUNT = 3;

    /** A second is normal if it has this multiple of the share in budget before the surge. */
    private static final double NORMAL_BUDGET_RATIO = 0.9;

    /** Returns null if {@code timeline} has no surge. */
    static @Nullable SurgeSummary summarizeTimeline(List<TimelineSecond> timeline) {
        List<TimelineSecond> surge =
                timeline.stream().filter(TimelineSecond::inSurge).toList();
        if (surge.isEmpty()) {
            return null;
        }
        int startSecond = surge.getFirst().second();
        List<TimelineSecond> fromStart = PeriodSummary.selectSeconds(timeline, startSecond, Integer.MAX_VALUE);
        long failedCount = PeriodSummary.summarizeSeconds(fromStart).failedCount();
        long slowFailureCount =
                fromStart.stream().mapToLong(TimelineSecond::slowFailureCount).sum();
        return new SurgeSummary(
                surge.stream()
                        .mapToLong(second ->
                                second.total().count() - second.total().failedCount())
                        .average()
                        .orElseThrow(),
                surge.stream()
                        .mapToLong(second -> second.total().commitCount())
                        .average()
                        .orElseThrow(),
                failedCount,
                1 - (double) slowFailureCount / Math.max(1, failedCount),
                findRecoverySeconds(
                        PeriodSummary.summarizeSeconds(PeriodSummary.selectSeconds(timeline, 0, startSecond)),
                        fromStart.subList(surge.size(), fromStart.size())),
                fromStart.stream()
                        .mapToDouble(TimelineSecond::oldestMessageAgeSeconds)
                        .max()
                        .orElseThrow());
    }

    private static @Nullable Integer findRecoverySeconds(PeriodSummary beforeSurge, List<TimelineSecond> afterSurge) {
        Integer recoverySeconds = null;
        int normalCount = 0;
        for (int index = 0; index < afterSurge.size(); index++) {
            LatencySummary total = afterSurge.get(index).total();
            if (total.failedCount() > 0) {
                recoverySeconds = null;
                normalCount = 0;
            } else if (total.computeWithinBudgetFraction() < NORMAL_BUDGET_RATIO * beforeSurge.withinBudgetFraction()) {
                normalCount = 0;
            } else if (++normalCount == NORMAL_SECOND_COUNT && recoverySeconds == null) {
                recoverySeconds = index + 1 - NORMAL_SECOND_COUNT;
            }
        }
        return recoverySeconds;
    }
}
