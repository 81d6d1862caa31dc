package io.kopra.server.reactor;

import java.time.Duration;

/** Decides whether the event loop runs jobs itself. That saves CPU, but lengthens its iterations. */
final class InlinePolicy {
    /** Of the interval, for the mean iteration with its jobs. */
    private static final double MAX_BUSY_FRACTION = 0.75;

    private static final int SMOOTHING_ITERATIONS = 64;
    private static final long SLOW_JOB_NANOS = 2 * WorkerPool.BLOCKED_NANOS;

    /** Beyond {@link #SLOW_JOB_NANOS} each, jobs stop the loop for at most a hundredth of the time. */
    private static final int BACKOFF_FACTOR = 100;

    private static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(10).toNanos();

    /** Applies until the job returns, and its duration is known. */
    private static final long REPLACEMENT_BACKOFF_NANOS = Duration.ofSeconds(1).toNanos();

    private final long intervalNanos;
    private long meanWorkNanos;
    private long workerNanos;
    private volatile long backoffEndNanos;

    InlinePolicy(long intervalNanos) {
        this.intervalNanos = intervalNanos;
    }

    boolean canRunJobs(long nowNanos) {
        return meanWorkNanos < MAX_BUSY_FRACTION * intervalNanos && nowNanos >= backoffEndNanos;
    }

    /** {@code busyNanos} includes the inline jobs, and no wait for workers. */
    void recordIteration(long busyNanos) {
        meanWorkNanos += (Math.min(busyNanos + workerNanos, 2 * intervalNanos) - meanWorkNanos) / SMOOTHING_ITERATIONS;
        workerNanos = 0;
    }

    /** Counts an inlineable job that a worker has run. */
    void recordWorkerJob(long durationNanos) {
        workerNanos += durationNanos;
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
