package io.kopra.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.LatencyBucket;
import org.junit.jupiter.api.Test;

class LatencyHistogramTest {
    @Test
    void upperBoundIsAtMostOneSixteenthAboveTheDuration() {
        for (long micros = 0; micros <= Integer.MAX_VALUE; micros += 1 + micros / 50) {
            LatencyHistogram histogram = new LatencyHistogram();
            histogram.recordDuration(micros * 1_000);

            assertThat(histogram.listBuckets().getFirst().getUpperBoundMicros())
                    .isBetween(micros + 1, micros + 1 + micros / 16);
        }
    }

    @Test
    void countsDurationsOutsideItsRangeInTheOuterBuckets() {
        LatencyHistogram histogram = new LatencyHistogram();
        histogram.recordDuration(-5_000);
        histogram.recordDuration(0);
        histogram.recordDuration(Long.MAX_VALUE);

        assertThat(histogram.listBuckets()).map(LatencyBucket::getCount).containsExactly(2L, 1L);
    }
}
