package io.kopra.core.write;

import io.kopra.core.environment.ThreadClock;

/**
 * Measures one write's evaluation, from one sample of its worker in each tick. The write is charged for its CPU time and
 * for its own waits, and not for a node that is cold, saturated, paused or waiting for its disk
 * (journal/procedure-timeout.md).
 */
public final class EvaluationTimer {
    public enum Status {
        RUNNING,
        /** The write's own time exceeds the timeout. */
        TIMED_OUT,
        /** The node has kept the write from running for {@link #STALL_FACTOR} timeouts in a row. */
        STALLED
    }

    static final int STALL_FACTOR = 5;

    private final ThreadClock workerClock;
    private final boolean runsProcedure;
    private boolean isTimeoutEnabled = true;
    private long lastCpuNanos;
    private long lastClassCount;
    private long chargedNanos;
    private long stalledNanos;

    /** Only a procedure can time out: the size limits bound the work of every other write. */
    public EvaluationTimer(ThreadClock workerClock, boolean runsProcedure) {
        this.runsProcedure = runsProcedure;
        this.workerClock = workerClock;
        skipTick();
    }

    /** A write whose timeout is disabled can still stall. */
    void setTimeoutEnabled(boolean isTimeoutEnabled) {
        this.isTimeoutEnabled = isTimeoutEnabled;
    }

    /** Charges nothing for the time since the previous sample. */
    public void skipTick() {
        lastCpuNanos = workerClock.getCpuNanos();
        lastClassCount = workerClock.getLoadedClassCount();
    }

    /** Returns whether the worker has loaded or initialized a class since the previous sample, or is doing so. */
    public boolean hasLoadedClasses() {
        return workerClock.isLoadingClass() || workerClock.getLoadedClassCount() != lastClassCount;
    }

    /** Accounts for one tick. A tick that is late, as after a pause of the process, still counts as {@code tickNanos}. */
    public Status sampleWorker(long tickNanos, long timeoutNanos) {
        long cpuNanos = workerClock.getCpuNanos();
        long addedNanos = workerClock.isBlockedByJob() ? tickNanos : cpuNanos - lastCpuNanos;
        // The whole tick is exempt, since the JVM verifies and links a class after its loader has returned.
        addedNanos = hasLoadedClasses() ? 0 : addedNanos;
        lastCpuNanos = cpuNanos;
        lastClassCount = workerClock.getLoadedClassCount();
        chargedNanos += addedNanos;
        stalledNanos = addedNanos > 0 ? 0 : stalledNanos + tickNanos;
        if (runsProcedure && isTimeoutEnabled && chargedNanos > timeoutNanos) {
            return Status.TIMED_OUT;
        }
        return stalledNanos > STALL_FACTOR * timeoutNanos ? Status.STALLED : Status.RUNNING;
    }
}
