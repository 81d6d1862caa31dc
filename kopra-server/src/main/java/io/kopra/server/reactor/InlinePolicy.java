package io.kopra.server.reactor;

import java.time.Duration;

/** Decides whether the event loop runs jobs itself. That saves CPU, but lengthens its iterations. */
final class InlinePolicy {
    /** Of the interval, for the mean iteration with its jobs. */
    private static final double MAX_BUSY_FRACTION = 0.75;
    /** A busy loop still runs this many, which takes less time than waiting for a worker. */
    private static final int MAX_JOBS_WHILE_BUSY = 8;

    private static final int SMOOTHING_ITERATIONS = 64;
    private static final long SLOW_JOB_NANOS = 2 * WorkerPool.BLOCKED_NANOS;

    /** Beyond {@link #SLOW_JOB_NANOS} each, jobs stop the loop for at most a hundredth of the time. */
    private static final int BACKOFF_FACTOR = 100;

    private static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(10).toNanos();

    /** Applies until the job returns, and its duration is known. */
    private static final long REPLACEMENT_BACKOFF_NANOS = Duration.ofSeconds(1).toNanos();

    private final long intervalNanos;
    private long meanWorkNanos;

    private volatile long backoffEndNanos;

    InlinePolicy(long intervalNanos) {
        this.intervalNanos = intervalNanos;
    }

    /** Returns whether the loop should run {@code jobCount} waiting jobs itself. */
    boolean canRunJobs(int jobCount, long nowNanos) {
        return (meanWorkNanos < MAX_BUSY_FRACTION * intervalNanos || jobCount <= MAX_JOBS_WHILE_BUSY)
                && nowNanos >= backoffEndNanos;
    }

    /** {@code busyNanos} includes the inline jobs, and no wait for workers. */
    void recordIteration(long busyNanos) {
        meanWorkNanos += (Math.min(busyNanos, 2 * intervalNanos) - meanWorkNanos) / SMOOTHING_ITERATIONS;
    }

    long getMeanWorkNanos() {
        return meanWorkNanos;
    }

    /** A thread that has lost the loop calls this too. */
    void recordInlineJob(long startNanos, long endNanos) {
        long excessNanos = endNanos - startNanos - SLOW_JOB_NANOS;
        if (excessNanos > 0) {
            backoffEndNanos = endNanos + Math.min(BACKOFF_FACTOR * excessNanos, MAX_BACKOFF_NANOS);
        }
    }

    /** Called when a job has kept the loop's thread. */
    void recordReplacement(long nowNanos) {
        backoffEndNanos = nowNanos + REPLACEMENT_BACKOFF_NANOS;
    }
}
