package io.kopra.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long INTERVAL_NANOS = 1000;
    private static final long START_NANOS = 1_000_000;

    private final Pacer pacer = new Pacer(INTERVAL_NANOS);

    @Test
    void allowsOneIterationPerIntervalAfterABurst() {
        assertThat(countUndelayedIterations(START_NANOS)).isEqualTo(Pacer.BURST_ITERATIONS);

        long nowNanos = START_NANOS + INTERVAL_NANOS;
        for (int index = 0; index < 100; index++) {
            pacer.recordDelay(5);
            assertThat(pacer.recordIteration(nowNanos)).isEqualTo(nowNanos + INTERVAL_NANOS);
            nowNanos += INTERVAL_NANOS;
        }
    }

    @Test
    void allowsAnotherBurstAfterIdleTime() {
        countUndelayedIterations(START_NANOS);

        assertThat(countUndelayedIterations(2 * START_NANOS)).isEqualTo(Pacer.BURST_ITERATIONS);
    }

    @Test
    void allowsAnotherBurstAfterConsecutiveDelaysThatBatchedNothing() {
        countUndelayedIterations(START_NANOS);

        for (int index = 1; index < Pacer.MIN_EMPTY_DELAYS; index++) {
            pacer.recordDelay(1);
        }
        assertThat(countUndelayedIterations(START_NANOS)).isEqualTo(1);

        pacer.recordDelay(1);

        assertThat(countUndelayedIterations(START_NANOS + INTERVAL_NANOS)).isEqualTo(Pacer.BURST_ITERATIONS);
    }

    @Test
    void neverDelaysWithAZeroInterval() {
        Pacer disabledPacer = new Pacer(0);
        for (int index = 0; index < 100; index++) {
            assertThat(disabledPacer.recordIteration(START_NANOS)).isEqualTo(START_NANOS);
        }
    }

    private int countUndelayedIterations(long nowNanos) {
        int iterationCount = 1;
        while (pacer.recordIteration(nowNanos) <= nowNanos) {
            iterationCount++;
        }
        return iterationCount;
    }
}
