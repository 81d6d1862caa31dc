package io.kopra.core.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.environment.Clock;
import io.kopra.core.environment.ThreadClock;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.runtime.Intervals;
import io.kopra.core.runtime.Timers;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BulkPacerTest implements Clock {
    private static final int CHUNK_BYTES = 100_000;

    private final Timers timers = new Timers(this);
    private long nowMillis;
    private boolean isStoreBehind;
    private long grantedBytes;
    private final BulkPacer pacer =
            new BulkPacer(timers, this, Intervals.fromTiming(NodeSettings.Timing.DEFAULT), () -> isStoreBehind);

    @BeforeEach
    void requestChunk() {
        pacer.acquireBytes(CHUNK_BYTES, () -> {
            grantedBytes += CHUNK_BYTES;
            requestChunk();
        });
    }

    @Test
    void findsTheRateAtWhichLiveTrafficSlowsDown() {
        DoubleUnaryOperator pressureByRate = rate -> rate > 300e6 ? 1 : 0;
        measureRate(pressureByRate);

        assertThat(measureRate(pressureByRate)).isBetween(250e6, 330e6);
    }

    @Test
    void keepsTheMinimumRateUnderAnyPressure() {
        measureRate(_ -> 100);

        assertThat(measureRate(_ -> 100) / BulkPacer.MIN_BYTES_PER_SECOND).isBetween(0.98, 1.02);
    }

    @Test
    void grantsNothingWhileTheStoreIsBehind() {
        isStoreBehind = true;
        assertThat(measureRate(_ -> 0)).isZero();

        isStoreBehind = false;
        assertThat(measureRate(_ -> 0)).isGreaterThan(BulkPacer.INITIAL_BYTES_PER_SECOND);
    }

    /** Returns the bytes a second over five seconds. */
    private double measureRate(DoubleUnaryOperator pressureByRate) {
        long startBytes = grantedBytes;
        for (int tick = 0; tick < 25; tick++) {
            long tickStartBytes = grantedBytes;
            for (int count = 0; count < 200; count++) {
                nowMillis++;
                timers.fireDueTimers();
            }
            pacer.updateRate(() -> pressureByRate.applyAsDouble(5.0 * (grantedBytes - tickStartBytes)));
        }
        return (grantedBytes - startBytes) / 5.0;
    }

    @Override
    public long getMonotonicNanos() {
        return TimeUnit.MILLISECONDS.toNanos(nowMillis);
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }

    @Override
    public ThreadClock getThreadClock() {
        throw new UnsupportedOperationException();
    }
}
