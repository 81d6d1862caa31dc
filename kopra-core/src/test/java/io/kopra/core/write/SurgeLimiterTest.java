package io.kopra.core.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.model.NodeSettings;
import io.kopra.core.runtime.Intervals;
import org.junit.jupiter.api.Test;

class SurgeLimiterTest {
    private static final Intervals INTERVALS = Intervals.fromTiming(NodeSettings.Timing.DEFAULT);

    private final SurgeLimiter limiter = new SurgeLimiter(INTERVALS, 0);
    private long nowNanos;
    private boolean hasLaggingStore;

    @Test
    void halvesTheNormalRateForALaggingStoreForABoundedTime() {
        runTicks(300, 1_000, false);
        hasLaggingStore = true;
        assertThat(runTicks(SurgeLimiter.MAX_LATE_TICKS, 1_000, false)).isBetween(400, 500);
        assertThat(runTicks(5, 1_000, false)).isEqualTo(1_000);
    }

    @Test
    void limitsASurgeToJustAboveTheNormalRateWhileAVoterIsLate() {
        runTicks(300, 1_000, false);
        assertThat(runTicks(1, 2_000, false)).isEqualTo(2_000);
        assertThat(runTicks(10, 2_000, true)).isBetween(1_100, 1_200);
        assertThat(runTicks(20, 2_000, false)).isEqualTo(2_000);
    }

    @Test
    void endsTheLimitIfTheVoterStaysLate() {
        runTicks(300, 1_000, false);
        assertThat(runTicks(SurgeLimiter.MAX_LATE_TICKS, 2_000, true)).isLessThan(1_200);
        assertThat(runTicks(5, 2_000, true)).isEqualTo(2_000);
    }

    @Test
    void ignoresAVoterThatWasLateAtTheNormalRate() {
        runTicks(300, 1_000, false);
        assertThat(runTicks(30, 1_000, true)).isEqualTo(1_000);
        assertThat(runTicks(10, 2_000, true)).isEqualTo(2_000);
    }

    @Test
    void setsNoLimitWhenLoadStartsOnAnIdleNode() {
        runTicks(300, 10, false);
        assertThat(runTicks(10, 2_000, true)).isEqualTo(2_000);
    }

    /** Offers {@code writeCount} writes in each tick, and returns how many the last tick admitted. */
    private int runTicks(int tickCount, int writeCount, boolean hasLateVoter) {
        int admittedCount = 0;
        for (int tick = 0; tick < tickCount; tick++) {
            admittedCount = 0;
            for (int index = 0; index < writeCount; index++) {
                nowNanos += INTERVALS.getTickNanos() / writeCount;
                admittedCount += limiter.tryAdmitWrite(nowNanos) ? 1 : 0;
            }
            limiter.finishTick(nowNanos, hasLateVoter, hasLaggingStore);
        }
        return admittedCount;
    }
}
