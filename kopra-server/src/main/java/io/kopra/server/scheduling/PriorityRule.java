package io.kopra.server.scheduling;

import java.time.Duration;
import java.util.function.DoubleSupplier;

/** Decides when background threads get only idle CPU time (journal/background-priority.md). */
final class PriorityRule {
    /** Until the loop has worked for this long, the compiler is urgent. */
    private static final long WARM_UP_BUSY_NANOS = Duration.ofSeconds(15).toNanos();

    /** Below this, few requests meet a background thread. */
    private static final double MIN_BUSY_FRACTION = 0.1;

    /** Above this, the loop may be running deoptimized code, and leaves little idle time. */
    private static final double MAX_BUSY_FRACTION = 0.9;

    /** With less, other processes could starve a background thread that holds a lock or delays a safepoint. */
    private static final double MIN_AVAILABLE_CORES = 1.4;

    private static final long HOLD_NANOS = Duration.ofMillis(500).toNanos();

    private long previousNanos;
    private long previousBusyNanos;
    private long holdEndNanos;

    /** {@code availableCores} is measured only if the result depends on it. */
    boolean permitsIdlePriority(BackgroundScheduler.NodeLoad load, DoubleSupplier availableCores, long nowNanos) {
        double busyFraction = (double) (load.loopBusyNanos() - previousBusyNanos) / (nowNanos - previousNanos);
        previousBusyNanos = load.loopBusyNanos();
        previousNanos = nowNanos;
        if (load.loopBusyNanos() < WARM_UP_BUSY_NANOS
                || busyFraction < MIN_BUSY_FRACTION
                || busyFraction > MAX_BUSY_FRACTION
                || load.isStoreBehind()
                || availableCores.getAsDouble() < MIN_AVAILABLE_CORES) {
            holdEndNanos = nowNanos + HOLD_NANOS;
        }
        return nowNanos >= holdEndNanos;
    }
}
