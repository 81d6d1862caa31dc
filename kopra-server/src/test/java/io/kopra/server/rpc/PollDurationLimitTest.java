package io.kopra.server.rpc;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PollDurationLimitTest {
    /** Negative, as {@link System#nanoTime} may be. */
    private long nowNanos = -HOURS.toNanos(1);

    private final PollDurationLimit limit = new PollDurationLimit(() -> nowNanos);

    @Test
    void admitsAllCallsOfAFewSlowPolls() {
        for (int pollIndex = 0; pollIndex < 5; pollIndex++) {
            assertThat(runPoll(1_000, 100)).isEqualTo(1_000);
        }
    }

    @Test
    void admitsOnlyTheFirst40MillisAndTheNewTokensInALastingOverload() {
        runOverload();

        assertThat(runPoll(5_000, 100)).isEqualTo(2_000 + 200);
    }

    @Test
    void refillsTheBucketWithinTwoSecondsOfAnOverload() {
        runOverload();
        nowNanos += SECONDS.toNanos(2);

        assertThat(runPoll(5_000, 200)).isEqualTo(5_000);
    }

    @Test
    void boundsTheTokensOfAnIdleThread() {
        nowNanos += HOURS.toNanos(2);

        assertThat(runPoll(10_000, 200)).isEqualTo(2_000 + 4_000);
    }

    @Test
    void refusesCallsAfter250MillisDespiteTokens() {
        assertThat(runPoll(2_000, 1_000)).isEqualTo(500);
    }

    @Test
    void admits256CallsInAPollOfAnyDuration() {
        runOverload();

        assertThat(runPoll(1_000, 10_000)).isEqualTo(256);
    }

    private void runOverload() {
        for (int pollIndex = 0; pollIndex < 10; pollIndex++) {
            var _ = runPoll(5_000, 100);
        }
    }

    /** Reads {@code callCount} calls at even intervals over {@code durationMillis}, and returns the number admitted. */
    private int runPoll(int callCount, long durationMillis) {
        List<Runnable> tasks = new ArrayList<>();
        int admittedCount = 0;
        for (int callIndex = 0; callIndex < callCount; callIndex++) {
            admittedCount += limit.admitCall(tasks::add) ? 1 : 0;
            nowNanos += MILLISECONDS.toNanos(durationMillis) / callCount;
        }
        tasks.forEach(Runnable::run);
        return admittedCount;
    }
}
