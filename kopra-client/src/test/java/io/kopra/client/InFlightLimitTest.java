package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class InFlightLimitTest {
    private static final int MAX_LIMIT = 262_144;
    private static final long LATE_TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final InFlightLimit limit = new InFlightLimit(MAX_LIMIT);

    @Test
    void fallsWhileRequestsFailBehindALateEventLoopAndThenRecovers() {
        runTicks(2, LATE_TICK_NANOS, true);
        assertThat(limit.getLimit()).isEqualTo(10_000);
        assertThat(limit.needsTick(0)).isTrue();

        runTicks(15, InFlightLimit.TICK_NANOS, true);
        assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
        assertThat(limit.needsTick(0)).isFalse();
    }

    @Test
    void staysForABatchJobThatFailsNothing() {
        runTicks(100, LATE_TICK_NANOS, false);

        assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
    }

    @Test
    void staysIfRequestsTimeOutAtANodeOrInOnePause() {
        runTicks(100, InFlightLimit.TICK_NANOS, true);
        runTicks(1, 20 * LATE_TICK_NANOS, true);

        assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
    }

    private void runTicks(int tickCount, long elapsedNanos, boolean hasFailure) {
        for (int tick = 0; tick < tickCount; tick++) {
            limit.startTick();
            for (int index = 0; index < 40_000; index++) {
                limit.countFinishedRequest();
            }
            if (hasFailure) {
                limit.recordFailure();
            }
            limit.finishTick(elapsedNanos);
        }
    }
}
