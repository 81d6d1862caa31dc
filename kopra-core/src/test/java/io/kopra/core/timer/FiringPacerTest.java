package io.kopra.core.timer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FiringPacerTest {
    private static final long TICK_NANOS = 200_000_000;
    private static final int STEPS_PER_TICK = 20;

    private final FiringPacer pacer = new FiringPacer();
    private long nowNanos;

    @Test
    void burstWithoutPressureReachesThousandsASecondWithinSeconds() {
        runSeconds(3, Integer.MAX_VALUE, 0);

        assertThat(runSeconds(1, Integer.MAX_VALUE, 0)).isGreaterThan(5_000);
    }

    @Test
    void pressureReducesABurstToTheMinimumRate() {
        runSeconds(2, Integer.MAX_VALUE, 0);
        runSeconds(4, Integer.MAX_VALUE, 5);

        assertThat(runSeconds(10, Integer.MAX_VALUE, 5)).isBetween(195L, 205L);
    }

    @Test
    void pressureLeavesTheUsualRate() {
        runSeconds(30, 1, 5);
        runSeconds(10, Integer.MAX_VALUE, 5);

        assertThat(runSeconds(1, Integer.MAX_VALUE, 5)).isBetween(100L, 200L);
    }

    /** Returns the number of firings, if {@code demandPerStep} groups become due every 10 ms. */
    private long runSeconds(int secondCount, int demandPerStep, double pressure) {
        long firedCount = 0;
        for (int step = 1; step <= secondCount * 5 * STEPS_PER_TICK; step++) {
            nowNanos += TICK_NANOS / STEPS_PER_TICK;
            pacer.refillTokens(nowNanos);
            for (int count = 0; count < demandPerStep && pacer.permitsAttempt(true); count++) {
                pacer.chargeAttempt();
                firedCount++;
            }
            if (step % STEPS_PER_TICK == 0) {
                pacer.updateRate(TICK_NANOS, () -> pressure);
            }
        }
        return firedCount;
    }
}
