package io.kopra.storage;

import java.time.Duration;

/**
 * Decides whether the store has stopped. It watches counts of small steps, so work of any length is no stall while it advances.
 * One thread calls {@link #describeStall}.
 */
public final class StallDetector {
    public static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** A longer time between two calls is a pause of the process, in which the store could not run either. */
    private static final Duration MAX_CHECK_INTERVAL = Duration.ofSeconds(2);

    /**
     * Totals since the store was opened.
     *
     * @param applyCount the attempts to apply batches; one that finds no disk space counts too
     * @param pollCount the iterations of the checkpoint thread, which also advances while it is idle
     * @param checkpointStepCount the steps within checkpoints, for which both threads may wait
     */
    public record Progress(boolean hasUnappliedBatches, long applyCount, long pollCount, long checkpointStepCount) {}

    private Progress previous = new Progress(false, 0, 0, 0);
    private long previousNanos;
    private long applyStallNanos;
    private volatile long checkpointStallNanos;

    /** Returns which thread has made no progress for {@link #TIMEOUT}, or an empty string. */
    public String describeStall(Progress progress, long nowNanos) {
        long elapsedNanos = Math.clamp(nowNanos - previousNanos, 0, MAX_CHECK_INTERVAL.toNanos());
        boolean hasStepped = progress.checkpointStepCount != previous.checkpointStepCount;
        boolean isApplyWaiting = previous.hasUnappliedBatches && progress.applyCount == previous.applyCount;
        applyStallNanos = hasStepped || !isApplyWaiting ? 0 : applyStallNanos + elapsedNanos;
        long stallNanos = checkpointStallNanos + elapsedNanos;
        checkpointStallNanos = hasStepped || progress.pollCount != previous.pollCount ? 0 : stallNanos;
        previous = progress;
        previousNanos = nowNanos;
        if (checkpointStallNanos >= TIMEOUT.toNanos()) {
            return formatStall("checkpoint", checkpointStallNanos);
        }
        return applyStallNanos >= TIMEOUT.toNanos() ? formatStall("apply", applyStallNanos) : "";
    }

    /** Returns whether a checkpoint is in one long step, as in a call into RocksDB. Any thread may call this. */
    boolean isInLongStep() {
        return checkpointStallNanos >= TIMEOUT.toNanos() / 10;
    }

    private static String formatStall(String threadName, long stallNanos) {
        return "its %s thread has made no progress for %d s"
                .formatted(threadName, Duration.ofNanos(stallNanos).toSeconds());
    }
}
