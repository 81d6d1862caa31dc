package io.kopra.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.math.BigInteger;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackgroundSchedulerTest {
    private static final long STEP_NANOS = 200_000_000;
    private static final Callable<Integer> GET_POLICY = () -> ThreadPolicies.getPolicy(ThreadPolicies.CURRENT_THREAD);

    private final PriorityRule rule = new PriorityRule();
    private long nowNanos;
    private long busyNanos;

    @ParameterizedTest
    @CsvSource({"0.95,false,2", "0.01,false,2", "0.5,true,2", "0.5,false,1"})
    void eachGuardRestoresThePriorityForAWhile(double busyFraction, boolean isStoreBehind, double availableCores) {
        assertThat(runSteps(50, 0.5, false, 2)).as("during the warm-up").isFalse();
        assertThat(runSteps(200, 0.5, false, 2)).isTrue();

        assertThat(runSteps(1, busyFraction, isStoreBehind, availableCores)).isFalse();

        assertThat(runSteps(1, 0.5, false, 2)).isFalse();
        assertThat(runSteps(5, 0.5, false, 2)).isTrue();
    }

    @Test
    void switchesOnlyBackgroundThreadsAndNotThoseThatTheyStart() throws Exception {
        assumeTrue(ThreadPolicies.canRestorePolicy());
        ThreadPolicies policies = new ThreadPolicies(Pattern.compile("test-background"));
        try (ExecutorService background = Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("test-background").factory());
                ExecutorService child = Executors.newSingleThreadExecutor()) {
            assertThat(background.submit(GET_POLICY).get()).isEqualTo(ThreadPolicies.SCHED_OTHER);
            policies.setBackgroundPolicy(ThreadPolicies.SCHED_IDLE);
            assertThat(background.submit(() -> child.submit(GET_POLICY).get()).get())
                    .isEqualTo(ThreadPolicies.SCHED_IDLE);

            policies.setBackgroundPolicy(ThreadPolicies.SCHED_IDLE);
            assertThat(child.submit(GET_POLICY).get()).isEqualTo(ThreadPolicies.SCHED_OTHER);

            policies.setBackgroundPolicy(ThreadPolicies.SCHED_OTHER);
            assertThat(background.submit(GET_POLICY).get()).isEqualTo(ThreadPolicies.SCHED_OTHER);
        }
    }

    @Test
    void countsTheIdleTimeOfTheAllowedCpusOnly() {
        assertThat(AvailableCpuMeter.sumIdleNanos(
                        BigInteger.TWO.setBit(32), "cpu  9 9 9 9 9\ncpu0 9 9 9 9 9\ncpu1 9 9 9 1 2\ncpu32 9 9 9 4 0\n"))
                .isEqualTo(70_000_000);
    }

    @Test
    void pinsAThreadToOneCpu() throws Exception {
        int cpu = ProcessThreads.readAllowedCpus().bitLength() - 1;
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            executor.execute(() -> CollectorAffinity.pinThread(ThreadPolicies.CURRENT_THREAD, cpu));
            assertThat(executor.submit(() -> ProcessThreads.readFile("/proc/thread-self/status"))
                            .get())
                    .contains("Cpus_allowed_list:\t" + cpu + "\n");
        }
    }

    private boolean runSteps(int stepCount, double busyFraction, boolean isStoreBehind, double availableCores) {
        boolean isIdle = false;
        for (int step = 0; step < stepCount; step++) {
            nowNanos += STEP_NANOS;
            busyNanos += (long) (busyFraction * STEP_NANOS);
            isIdle = rule.permitsIdlePriority(
                    new BackgroundScheduler.NodeLoad(busyNanos, isStoreBehind), () -> availableCores, nowNanos);
        }
        return isIdle;
    }
}
