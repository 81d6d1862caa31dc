package io.kopra.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FlushPacerTest {
    private static final long INTERVAL_NANOS = 1000;
    private static final long START_NANOS = 1_000_000;

    private final FlushPacer pacer = new FlushPacer(INTERVAL_NANOS, 0);

    @Test
    void allowsOneFlushPerIntervalAfterABurst() {
        assertThat(countUndelayedFlushes(START_NANOS)).isEqualTo(FlushPacer.BURST_FLUSHES);

        long nowNanos = START_NANOS + INTERVAL_NANOS;
        for (int index = 0; index < 100; index++) {
            pacer.recordDelay(5);
            assertThat(pacer.recordFlush(nowNanos)).isEqualTo(nowNanos + INTERVAL_NANOS);
            nowNanos += INTERVAL_NANOS;
        }
    }

    @Test
    void allowsAnotherBurstAfterIdleTime() {
        countUndelayedFlushes(START_NANOS);

        assertThat(countUndelayedFlushes(2 * START_NANOS)).isEqualTo(FlushPacer.BURST_FLUSHES);
    }

    @Test
    void allowsAnotherBurstAfterConsecutiveDelaysThatBatchedNothing() {
        countUndelayedFlushes(START_NANOS);

        for (int index = 1; index < FlushPacer.MIN_EMPTY_DELAYS; index++) {
            pacer.recordDelay(1);
        }
        assertThat(countUndelayedFlushes(START_NANOS)).isEqualTo(1);

        pacer.recordDelay(1);

        assertThat(countUndelayedFlushes(START_NANOS + INTERVAL_NANOS)).isEqualTo(FlushPacer.BURST_FLUSHES);
    }

    @Test
    void neverDelaysWithAZeroInterval() {
        FlushPacer disabledPacer = new FlushPacer(0, 0);
        for (int index = 0; index < 100; index++) {
            assertThat(disabledPacer.recordFlush(START_NANOS)).isEqualTo(START_NANOS);
        }
    }

    private int countUndelayedFlushes(long nowNanos) {
        int flushCount = 1;
        while (pacer.recordFlush(nowNanos) <= nowNanos) {
            flushCount++;
        }
        return flushCount;
    }
}
