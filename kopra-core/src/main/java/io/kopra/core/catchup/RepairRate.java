package io.kopra.core.catchup;

import io.kopra.core.runtime.Intervals;

/**
 * Finds the highest rate of repairs that leaves live traffic inside its latency budget (journal/catch-up.md). The rate
 * settles where a few live writes are late. Without live writes, the repairs' own delay limits it: both ends serve the
 * bulk lane last, so a repair is delayed before a read is, whichever end is busy.
 */
final class RepairRate {
    /** In entries. At the default of 400 steps a second, 3,200 to 130,000 groups of one entry a second. */
    private static final double MIN_STEP_COST = 24;

    private static final double MAX_STEP_COST = 1024;

    /** The stream after a long outage needs no high minimum, since its schedule raises the rate. */
    private static final double MIN_STREAM_STEP_COST = 4;

    private static final double MAX_INCREASE = 0.15;
    private static final double DECREASE_FACTOR = 0.8;

    /** A query about a page may be so many times as late as the repair of one group. */
    private static final int PAGE_DELAY_RATIO = 5;

    /** The steps themselves may take this fraction of the event loop. It is the only limit while none starts a repair. */
    private static final double MAX_LOOP_FRACTION = 0.2;

    /** The limit of a signal. It rises where the signal is high even at a low rate, since repairs are not the cause. */
    private static final class SignalLimit {
        private static final double MAX_AMBIENT_RATIO = 1.5;

        private final double minLimit;
        private double ambientValue;

        SignalLimit(double minLimit) {
            this.minLimit = minLimit;
        }

        /** Returns {@code value} as a multiple of the limit. */
        double recordValue(double value, boolean isRateLow) {
            double limit = Math.max(minLimit, MAX_AMBIENT_RATIO * ambientValue);
            if (isRateLow || value < ambientValue) {
                // One pause makes a sample very high, and must not raise the limit for long.
                ambientValue += (Math.min(value, 2 * limit) - ambientValue) / 32;
            }
            return value / limit;
        }
    }

    private final long periodNanos;

    /** At least 10 ms by default. A live request has 25 ms beyond its round trips. */
    private final SignalLimit delayLimit;

    private double stepCost = MIN_STEP_COST;
    private double pressure;
    private boolean hasLowMinimum;
    private boolean isBehindSchedule;

    // Of the current period.
    private long periodEndNanos;
    private long totalDelayNanos;
    private int delayCount;
    private long totalStepNanos;
    private boolean hasReachedLimit;
    private boolean isStoreBehind;

    RepairRate(Intervals intervals) {
        periodNanos = intervals.getTickNanos() / 2;
        delayLimit = new SignalLimit(intervals.getLingerNanos() / 2.0);
    }

    /** Returns the work that one step may start, in entries. */
    double getStepCost() {
        return stepCost;
    }

    /** Counts a repair whose first reply took {@code delayNanos} longer than the network alone would allow. */
    void recordDelay(long delayNanos) {
        totalDelayNanos += Math.min(delayNanos, periodNanos);
        delayCount++;
    }

    /** Like {@link #recordDelay}, for a query about a whole page, which a worker answers from the store. */
    void recordPageDelay(long delayNanos) {
        recordDelay(delayNanos / PAGE_DELAY_RATIO);
    }

    /** A stream that is behind its schedule yields only to its own node, because the standby may be what overloads the others. */
    void setBehindSchedule(boolean isBehindSchedule) {
        this.isBehindSchedule = isBehindSchedule;
    }

    void setLowMinimum(boolean hasLowMinimum) {
        this.hasLowMinimum = hasLowMinimum;
    }

    /** Reports the higher of {@link LiveLatency#pollPressure} and {@link CatchUpLoad#computePressure}. */
    void recordPressure(double livePressure) {
        pressure = livePressure;
    }

    /** Reports how long a write has waited to reach the store. No reply waits for that, so no delay shows it. */
    void recordStoreWait(long waitNanos) {
        isStoreBehind |= waitNanos > periodNanos;
    }

    /** Reports a step, and whether the rate ended it. Adjusts the rate at the end of each period. */
    void recordStep(long startNanos, long endNanos, boolean isAtLimit) {
        totalStepNanos += endNanos - startNanos;
        hasReachedLimit |= isAtLimit;
        if (endNanos < periodEndNanos) {
            return;
        }
        boolean isDelayed =
                delayCount > 0 && delayLimit.recordValue((double) totalDelayNanos / delayCount, isRateLow()) > 1;
        boolean mustDecrease = !hasReachedLimit
                || (isDelayed && !isBehindSchedule)
                || isStoreBehind
                || totalStepNanos > MAX_LOOP_FRACTION * periodNanos;
        double factor = mustDecrease
                ? DECREASE_FACTOR
                : Math.max(DECREASE_FACTOR, 1 + MAX_INCREASE * (isBehindSchedule ? 1 : 1 - pressure));
        stepCost = Math.clamp(stepCost * factor, hasLowMinimum ? MIN_STREAM_STEP_COST : MIN_STEP_COST, MAX_STEP_COST);
        periodEndNanos = endNanos + periodNanos;
        totalDelayNanos = 0;
        delayCount = 0;
        totalStepNanos = 0;
        hasReachedLimit = false;
        isStoreBehind = false;
    }

    private boolean isRateLow() {
        return stepCost < 2 * MIN_STEP_COST;
    }
}
