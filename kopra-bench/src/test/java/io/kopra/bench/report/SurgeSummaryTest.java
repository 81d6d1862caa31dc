package io.kopra.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SurgeSummaryTest {
    @Test
    void reportsGoodputAndTheRecoveryAfterTheLastFailure() {
        List<TimelineSecond> timeline =
                IntStream.range(0, 14).mapToObj(SurgeSummaryTest::createSecond).toList();

        assertThat(SurgeSummary.summarizeTimeline(timeline)).isEqualTo(new SurgeSummary(60, 20, 120, 0.75, 5, 13));
        assertThat(SurgeSummary.summarizeTimeline(timeline.subList(0, 10)))
                .isEqualTo(new SurgeSummary(60, 20, 120, 0.75, null, 9));
        assertThat(SurgeSummary.summarizeTimeline(timeline.subList(0, 2))).isNull();
    }

    /** The surge has seconds 2 and 3, and requests fail again in second 8. */
    private static TimelineSecond createSecond(int second) {
        boolean isInSurge = second == 2 || second == 3;
        int failedCount = isInSurge || second == 8 ? 40 : 0;
        LatencySummary total = new LatencySummary(100, 20, failedCount, 100 - failedCount, 0, 0, 0, 0, null);
        return new TimelineSecond(second, total, total, Map.of(), List.of(), 0, 0, isInSurge, failedCount / 4, second);
    }
}
