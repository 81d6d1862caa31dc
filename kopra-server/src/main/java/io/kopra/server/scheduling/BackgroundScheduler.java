package io.kopra.server.scheduling;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.kopra.server.reactor.SystemClock;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.logging.Logger;

/** Keeps checkpoints, compactions and the compiler from delaying the event loop, by the {@link PriorityRule}. */
public final class BackgroundScheduler {
    private static final Logger LOGGER = Logger.getLogger(BackgroundScheduler.class.getName());
    private static final Duration INTERVAL = Duration.ofMillis(200);

    /** {@code loopBusyNanos} is the total since the loop started. */
    public record NodeLoad(long loopBusyNanos, boolean isStoreBehind) {
        public static final NodeLoad NONE = new NodeLoad(0, false);
    }

    private BackgroundScheduler() {}

    /** For a process with one node. */
    public static void startThread(Supplier<NodeLoad> loadReader) {
        Thread.ofPlatform().name("kopra-scheduler").daemon().start(() -> adjustPriorities(loadReader));
    }

    private static void adjustPriorities(Supplier<NodeLoad> loadReader) {
        ThreadPolicies policies = new ThreadPolicies(ThreadPolicies.BACKGROUND_NAMES);
        AvailableCpuMeter cpuMeter = new AvailableCpuMeter();
        PriorityRule rule = new PriorityRule();

        // The probe lowers a thread's priority too, so it waits for the rule.
        Supplier<Boolean> canRestorePolicy = Suppliers.memoize(ThreadPolicies::canRestorePolicy);
        for (boolean wasIdle = false; ; ) {
            Uninterruptibles.sleepUninterruptibly(INTERVAL);
            boolean isIdle = rule.permitsIdlePriority(
                    loadReader.get(), cpuMeter::measureCores, SystemClock.INSTANCE.getMonotonicNanos());
            if (isIdle && !canRestorePolicy.get()) {
                LOGGER.warning(
                        "Background threads keep their priority, which delays requests. Raise RLIMIT_NICE to 20");
                return;
            }
            if (isIdle || wasIdle) {
                policies.setBackgroundPolicy(isIdle ? ThreadPolicies.SCHED_IDLE : ThreadPolicies.SCHED_OTHER);
            }
            wasIdle = isIdle;
        }
    }
}
