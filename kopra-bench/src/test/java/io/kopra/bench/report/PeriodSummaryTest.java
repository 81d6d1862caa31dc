package io.kopra.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PeriodSummaryTest {
    /** All writes, which are half of the transactions, fail in the warm-up and in seconds 3 and 20. */
    private static final List<TimelineSecond> TIMELINE = IntStream.range(-1, 28)
            .mapToObj(second -> createSecond(second, second == -1 || second == 3 || second == 20 ? 5 : 0))
            .toList();

    @Test
    void splitsTimelineAtCutFailoverAndHeal() {
        assertThat(PeriodSummary.summarizeOutage(createOutage(8.002), TIMELINE))
                .containsExactly(
                        entry("before_cut", new PeriodSummary(2, 1, 1, 0)),
                        entry("failover", new PeriodSummary(3, 25 / 30.0, 10 / 15.0, 5)),
                        entry("rest_of_cut", new PeriodSummary(3, 1, 1, 0)),
                        entry("after_heal", new PeriodSummary(20, 0.975, 0.95, 5)),
                        entry("worst_after_heal", new PeriodSummary(10, 0.95, 0.9, 5)));
    }

    @Test
    void omitsPeriodsAfterMissingHeal() {
        assertThat(PeriodSummary.summarizeOutage(createOutage(null), TIMELINE))
                .containsOnlyKeys("before_cut", "failover", "rest_of_cut");
    }

    private static OutageReport createOutage(@Nullable Double healSecond) {
        return new OutageReport(
                "c",
                null,
                2.001,
                healSecond,
                0,
                0,
                0,
                Map.of(),
                0,
                0,
                null,
                createSummary(0, 0),
                createSummary(0, 0),
                List.of(),
                List.of());
    }

    private static TimelineSecond createSecond(int second, int failedCount) {
        return new TimelineSecond(
                second,
                createSummary(10, failedCount),
                createSummary(5, failedCount),
                Map.of(),
                List.of(),
                0,
                0,
                false,
                0,
                0);
    }

    private static LatencySummary createSummary(int count, int failedCount) {
        return new LatencySummary(count, 0, failedCount, count - failedCount, 0, 0, 0, 0, null);
    }
}
