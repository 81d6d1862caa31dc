package io.kopra.bench.report;

import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The transactions that completed in some seconds of the timeline. */
public record PeriodSummary(
        int secondCount, double withinBudgetFraction, double writeWithinBudgetFraction, long failedCount) {
    private static final int FAILOVER_SECONDS = 3;
    private static final int WINDOW_SECONDS = 10;

    /** Returns the periods of an outage by name, in order, without those that have no second. */
    static Map<String, PeriodSummary> summarizeOutage(OutageReport outage, List<TimelineSecond> timeline) {
        long cutSecond = roundSecond(outage.cutSecond());
        long healSecond = roundSecond(outage.healSecond());
        long failoverEndSecond = Math.min(cutSecond + FAILOVER_SECONDS, healSecond);
        List<TimelineSecond> afterHeal = selectSeconds(timeline, healSecond, Integer.MAX_VALUE);
        Map<String, PeriodSummary> periods = new LinkedHashMap<>();
        periods.put("before_cut", summarizeSeconds(selectSeconds(timeline, 0, cutSecond)));
        periods.put("failover", summarizeSeconds(selectSeconds(timeline, cutSecond, failoverEndSecond)));
        periods.put("rest_of_cut", summarizeSeconds(selectSeconds(timeline, failoverEndSecond, healSecond)));
        periods.put("after_heal", summarizeSeconds(afterHeal));
        Lists.partition(afterHeal, WINDOW_SECONDS).stream()
                .map(PeriodSummary::summarizeSeconds)
                .min(Comparator.comparingDouble(PeriodSummary::withinBudgetFraction))
                .ifPresent(worst -> periods.put("worst_after_heal", worst));
        periods.values().removeIf(period -> period.secondCount() == 0);
        return periods;
    }

    /** An event that did not occur lies after the end of the run. */
    private static long roundSecond(@Nullable Double second) {
        return second == null ? Integer.MAX_VALUE : Math.round(second);
    }

    static List<TimelineSecond> selectSeconds(List<TimelineSecond> timeline, long startSecond, long endSecond) {
        return timeline.stream()
                .filter(second -> second.second() >= startSecond && second.second() < endSecond)
                .toList();
    }

    static PeriodSummary summarizeSeconds(List<TimelineSecond> seconds) {
        return new PeriodSummary(
                seconds.size(),
                computeWithinBudgetFraction(seconds, TimelineSecond::total),
                computeWithinBudgetFraction(seconds, TimelineSecond::writes),
                seconds.stream()
                        .mapToLong(second -> second.total().failedCount())
                        .sum());
    }

    private static double computeWithinBudgetFraction(
            List<TimelineSecond> seconds, Function<TimelineSecond, LatencySummary> getSummary) {
        List<LatencySummary> summaries = seconds.stream().map(getSummary).toList();
        return (double) summaries.stream()
                        .mapToLong(LatencySummary::withinBudgetCount)
                        .sum()
                / Math.max(
                        1, summaries.stream().mapToLong(LatencySummary::count).sum());
    }
}
