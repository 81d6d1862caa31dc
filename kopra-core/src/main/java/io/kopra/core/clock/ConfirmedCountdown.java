package io.kopra.core.clock;

import io.kopra.core.runtime.NodeRuntime;

/** The time left on a lease, which falls only as far as a majority's clocks confirm. Its owner polls it each tick. */
public final class ConfirmedCountdown {
    private final ClusterClocks clocks;
    private final NodeRuntime runtime;
    private long startLeaseNanos;
    private long durationNanos;
    /** Before this monotonic time nothing is measured, so a grant that is being renewed costs one comparison. */
    private long firstMeasurementNanos;

    ConfirmedCountdown(ClusterClocks clocks, NodeRuntime runtime) {
        this.clocks = clocks;
        this.runtime = runtime;
    }

    /** Starts again, with {@code newDurationNanos} left. */
    public void restartCountdown(long newDurationNanos) {
        startLeaseNanos = clocks.getLeaseNanos();
        durationNanos = newDurationNanos;
        firstMeasurementNanos = runtime.getNowNanos() + runtime.intervals().getRetryNanos();
    }

    /** Returns a countdown with the same end, which a restart of this one does not affect. */
    public ConfirmedCountdown copyCountdown() {
        ConfirmedCountdown copy = new ConfirmedCountdown(clocks, runtime);
        copy.startLeaseNanos = startLeaseNanos;
        copy.durationNanos = durationNanos;
        return copy;
    }

    /** Returns an upper bound of the time left, whichever one clock is wrong. */
    public long measureLeftNanos() {
        if (durationNanos == 0 || runtime.getNowNanos() < firstMeasurementNanos) {
            return durationNanos;
        }
        long elapsedNanos = clocks.measureConfirmedNanos(startLeaseNanos);
        long leftNanos = Math.max(0, durationNanos - elapsedNanos);
        // A lease of an earlier configuration may be longer than the samples reach back, so it is measured in parts.
        if (leftNanos == 0 || elapsedNanos > 2 * runtime.intervals().leaseNanos()) {
            restartCountdown(leftNanos);
        }
        return leftNanos;
    }
}
