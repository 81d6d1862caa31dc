package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClosedLoopDetectorTest {
    private final ClosedLoopDetector detector = new ClosedLoopDetector();
    private long nowNanos;

    @Test
    void recognizesAConstantCountAfterOneSecond() {
        assertThat(countClosedLoopTicks(tick -> 10_000 - tick % 3 * 500)).isEqualTo(90);
    }

    @Test
    void rejectsAGrowingCount() {
        assertThat(countClosedLoopTicks(tick -> 1_000 * tick)).isZero();
    }

    @Test
    void remembersACountThatRoseWhileItSeemedConstant() {
        assertThat(countClosedLoopTicks(unused -> 10_000)).isPositive();

        assertThat(countClosedLoopTicks(unused -> 10_600)).isZero();
    }

    private long countClosedLoopTicks(IntUnaryOperator requestCount) {
        return IntStream.range(0, 100)
                .filter(tick -> {
                    nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
                    return detector.recordRequestCount(requestCount.applyAsInt(tick), nowNanos);
                })
                .count();
    }
}
