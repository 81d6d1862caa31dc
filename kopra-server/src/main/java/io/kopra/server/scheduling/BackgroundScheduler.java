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

    /** The JVM adds collector threads as it needs them, and an operator may change the allowed CPUs. */
    private static final long PIN_INTERVAL_BUSY_NANOS = Duration.ofSeconds(5).toNanos();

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
        Supplier<Boolean> canRestorePolicy = Suppliers.memoize(BackgroundScheduler::probePermission);
        boolean wasIdle = false;
        long nextPinBusyNanos = PIN_INTERVAL_BUSY_NANOS;
        while (true) {
            Uninterruptibles.sleepUninterruptibly(INTERVAL);
            NodeLoad load = loadReader.get();
            if (load.loopBusyNanos() >= nextPinBusyNanos) {
                nextPinBusyNanos = load.loopBusyNanos() + PIN_INTERVAL_BUSY_NANOS;
                CollectorAffinity.pinThreads();
            }
            boolean isIdle =
                    rule.permitsIdlePriority(load, cpuMeter::measureCores, SystemClock.INSTANCE.getMonotonicNanos())
                            && canRestorePolicy.get();
            if (isIdle || wasIdle) {
                policies.setBackgroundPolicy(isIdle ? ThreadPolicies.SCHED_IDLE : ThreadPolicies.SCHED_OTHER);
            }
            wasIdle = isIdle;
        }
    }

    private static boolean probePermission() {
        boolean canRestorePolicy = ThreadPolicies.canRestorePolicy();
        if (!canRestorePolicy) {
            LOGGER.warning("Background threads keep their priority, which delays requests. Raise RLIMIT_NICE to 20");
        }
        return canRestorePolicy;
    }
}
