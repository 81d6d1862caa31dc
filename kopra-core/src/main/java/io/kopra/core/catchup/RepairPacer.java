package io.kopra.core.catchup;

import io.kopra.core.runtime.Intervals;

/**
 * Sets the rate of background repairs from their queueing delay. Both ends serve the bulk lane last, so a repair is
 * delayed before a live request is, whichever end is busy. A window also bounds the repairs in flight, for links and
 * groups on which the lowest rate is too high (journal/catch-up.md).
 */
final class RepairPacer {
    static final int MIN_WINDOW = 128;
    private static final int MAX_WINDOW = 8192;

    /** At the default of 400 steps a second, 2,400 to 100,000 groups a second. */
    private static final double MIN_STEP_LIMIT = 6;

    private static final double MAX_STEP_LIMIT = 256;
    private static final double INCREASE_FACTOR = 1.1;
    private static final double DECREASE_FACTOR = 0.8;

    /** The rate falls if more than one repair in this many is delayed. */
    private static final int DELAYED_RATIO = 4;

    /** 15 ms by default. A live request has 25 ms beyond its round trips. */
    private final long maxQueueingNanos;

    private final long periodNanos;
    private double stepLimit = MIN_STEP_LIMIT;
    private int window = MIN_WINDOW;
    private long periodEndNanos;
    private int finishedCount;
    private int delayedCount;
    private boolean hasReachedLimit;

    RepairPacer(Intervals intervals) {
        maxQueueingNanos = intervals.getLingerNanos() * 3 / 4;
        periodNanos = intervals.getTickNanos() / 2;
    }

    /** Returns the most groups that one step may start. */
    int getStepLimit() {
        return (int) stepLimit;
    }

    int getWindow() {
        return window;
    }

    /** Counts a repair that took {@code queueingNanos} longer than the network alone would allow. */
    void recordRepair(long queueingNanos) {
        finishedCount++;
        delayedCount += queueingNanos > maxQueueingNanos ? 1 : 0;
        window = Math.min(MAX_WINDOW, window + 1);
    }

    /** Reports the repairs that have timed out since the last tick. */
    void recordTimeouts(int timeoutCount) {
        if (timeoutCount > window / 4) {
            window = Math.max(MIN_WINDOW, window / 2);
        }
    }

    /** Reports a step, and whether {@link #getStepLimit} ended it. */
    void recordStep(long nowNanos, boolean isAtLimit) {
        hasReachedLimit |= isAtLimit;
        if (nowNanos < periodEndNanos) {
            return;
        }
        boolean canIncrease = hasReachedLimit && delayedCount * DELAYED_RATIO <= finishedCount;
        stepLimit = Math.clamp(
                stepLimit * (canIncrease ? INCREASE_FACTOR : DECREASE_FACTOR), MIN_STEP_LIMIT, MAX_STEP_LIMIT);
        periodEndNanos = nowNanos + periodNanos;
        finishedCount = 0;
        delayedCount = 0;
        hasReachedLimit = false;
    }
}
