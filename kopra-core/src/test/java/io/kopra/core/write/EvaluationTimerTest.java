package io.kopra.core.write;

import static io.kopra.core.write.EvaluationTimer.Status.RUNNING;
import static io.kopra.core.write.EvaluationTimer.Status.STALLED;
import static io.kopra.core.write.EvaluationTimer.Status.TIMED_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.environment.ThreadClock;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EvaluationTimerTest {
    private static final long TICK_NANOS = 200;
    private static final long TIMEOUT_NANOS = 5 * TICK_NANOS;
    private static final int STALL_TICK_COUNT = 5 * EvaluationTimer.STALL_FACTOR;

    private static final class FakeClock implements ThreadClock {
        /** The worker has run earlier jobs. */
        long cpuNanos = 1_000 * TIMEOUT_NANOS;

        boolean isBlockedByJob;
        boolean isLoadingClass;
        long loadedClassCount = 1_000;

        @Override
        public long getLoadedClassCount() {
            return loadedClassCount;
        }

        @Override
        public boolean isLoadingClass() {
            return isLoadingClass;
        }

        @Override
        public long getCpuNanos() {
            return cpuNanos;
        }

        @Override
        public boolean isBlockedByJob() {
            return isBlockedByJob;
        }
    }

    private final FakeClock clock = new FakeClock();
    private EvaluationTimer timer = new EvaluationTimer(clock, true);

    @Test
    void chargesOnlyTheCpuTimeThatASaturatedNodeGrants() {
        assertThat(runTicks(500, TICK_NANOS / 100)).containsOnly(RUNNING);
        assertThat(runTicks(1, TICK_NANOS / 100)).containsOnly(TIMED_OUT);
    }

    @Test
    void addsTheJobsOwnWaitsToItsCpuTime() {
        assertThat(runTicks(3, TICK_NANOS)).containsOnly(RUNNING);
        clock.isBlockedByJob = true;
        assertThat(runTicks(3, 0)).containsExactly(RUNNING, RUNNING, TIMED_OUT);
    }

    @Test
    void reportsAStallOnlyAfterConsecutiveTicksWithoutProgress() {
        assertThat(runTicks(STALL_TICK_COUNT, 0)).containsOnly(RUNNING);
        assertThat(runTicks(1, 1)).containsOnly(RUNNING);
        assertThat(runTicks(STALL_TICK_COUNT, 0)).containsOnly(RUNNING);
        assertThat(runTicks(1, 0)).containsOnly(STALLED);
    }

    @Test
    void chargesNoTickInWhichAClassWasLoaded() {
        for (int tickIndex = 0; tickIndex < 10; tickIndex++) {
            clock.loadedClassCount++;
            assertThat(runTicks(1, TICK_NANOS)).containsOnly(RUNNING);
        }
        assertThat(runTicks(6, TICK_NANOS)).endsWith(RUNNING, TIMED_OUT);
    }

    @Test
    void reportsALongStaticInitializerAsAStall() {
        clock.isLoadingClass = true;

        assertThat(runTicks(STALL_TICK_COUNT, TICK_NANOS)).containsOnly(RUNNING);
        assertThat(runTicks(1, TICK_NANOS)).containsOnly(STALLED);
    }

    @Test
    void neverTimesOutAWriteWithoutAProcedure() {
        timer = new EvaluationTimer(clock, false);

        assertThat(runTicks(100, TICK_NANOS)).containsOnly(RUNNING);
        assertThat(runTicks(STALL_TICK_COUNT + 1, 0)).endsWith(RUNNING, STALLED);
    }

    @Test
    void neverTimesOutWhileItsTimeoutIsDisabled() {
        long[] cpuNanos = {0};
        EvaluationTimer isolatedTimer = new EvaluationTimer(
                new ThreadClock() {
                    @Override
                    public long getCpuNanos() {
                        return cpuNanos[0] += 100;
                    }

                    @Override
                    public boolean isBlockedByJob() {
                        return false;
                    }
                },
                true);

        isolatedTimer.setTimeoutEnabled(false);
        assertThat(isolatedTimer.sampleWorker(100, 10)).isEqualTo(EvaluationTimer.Status.RUNNING);
        isolatedTimer.setTimeoutEnabled(true);
        assertThat(isolatedTimer.sampleWorker(100, 10)).isEqualTo(EvaluationTimer.Status.TIMED_OUT);
    }

    private List<EvaluationTimer.Status> runTicks(int tickCount, long cpuNanosPerTick) {
        return Stream.generate(() -> {
                    clock.cpuNanos += cpuNanosPerTick;
                    return timer.sampleWorker(TICK_NANOS, TIMEOUT_NANOS);
                })
                .limit(tickCount)
                .toList();
    }
}
