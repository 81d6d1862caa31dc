package io.kopra.core.catchup;

import io.kopra.core.runtime.Intervals;

/**
 * Shares out the work that repairs may cause. The unit is the cost of applying one entry, because a busy group misses a
 * hundred times as many as a quiet one. The rate follows the repairs' queueing delay: both ends serve the bulk lane
 * last, so a repair is delayed before a live request is, whichever end is busy. A window also bounds the repairs in
 * flight, for links and groups on which the lowest rate is too high (journal/catch-up.md).
 */
public final class RepairPacer {
    static final int MIN_WINDOW = 128;
    private static final int MAX_WINDOW = 8192;

    /** The cost of a repair besides its entries, and of a listed change that needs no repair. */
    private static final double GROUP_COST = 2;

    private static final double SKIPPED_GROUP_COST = 0.4;

    /** A longer log arrives in several replies, one per round trip, which spreads its cost. */
    private static final int MAX_CHARGED_ENTRIES = 256;

    /** At the default of 400 steps a second, 3,200 to 130,000 groups of one entry a second. */
    private static final double MIN_STEP_COST = 24;

    private static final double MAX_STEP_COST = 1024;
    private static final double INCREASE_FACTOR = 1.15;
    private static final double DECREASE_FACTOR = 0.8;

    /** Groups in use get this multiple of the background's rate. The background keeps a share, since it is what is timed. */
    private static final int FETCH_RATE_RATIO = 2;

    /** The steps themselves may take this fraction of the event loop. It is the only limit while none starts a repair. */
    private static final double MAX_LOOP_FRACTION = 0.2;

    /** Where the delay is high even at the lowest rate, the repairs may raise it by this factor. */
    private static final double MAX_DELAY_RATIO = 1.5;

    private final long stepNanos;
    private final long periodNanos;

    /** 10 ms by default. A live request has 25 ms beyond its round trips. */
    private final long maxQueueingNanos;

    private double stepCost = MIN_STEP_COST;
    private double credit;
    private double fetchCredit;
    private long creditNanos;
    private double meanEntryCount = 1;
    private int window = MIN_WINDOW;

    /** The mean delay that the repairs do not cause. */
    private double ambientNanos;

    private long periodEndNanos;
    private long totalQueueingNanos;
    private long totalStepNanos;
    private int sampleCount;
    private boolean hasReachedLimit;
    private boolean isDelayed;

    public RepairPacer(Intervals intervals) {
        stepNanos = intervals.getStepNanos();
        periodNanos = intervals.getTickNanos() / 2;
        maxQueueingNanos = intervals.getLingerNanos() / 2;
    }

    int getWindow() {
        return window;
    }

    /** Returns whether the background may visit another group in this step. */
    boolean hasBackgroundCredit() {
        hasReachedLimit |= credit <= 0;
        return credit > 0;
    }

    /** Charges the visit of a group as an average repair: a mark shows only the entries that were listed so far. */
    void chargeVisit() {
        credit -= GROUP_COST + meanEntryCount;
    }

    /** Refunds most of a visit that found nothing to repair. */
    void refundVisit() {
        credit += GROUP_COST + meanEntryCount - SKIPPED_GROUP_COST;
    }

    /** Returns whether a group that is in use may fetch {@code entryCount} entries now, and if so charges them. */
    public boolean tryChargeFetch(long nowNanos, long entryCount) {
        addCredit(nowNanos);
        if (fetchCredit <= 0) {
            return false;
        }
        fetchCredit -= GROUP_COST + Math.clamp(entryCount, 0, MAX_CHARGED_ENTRIES);
        return true;
    }

    /** Unused credit lasts two steps, so a pause is not followed by a burst. */
    private void addCredit(long nowNanos) {
        double addedCredit = stepCost * (nowNanos - creditNanos) / stepNanos;
        credit = Math.min(2 * stepCost, credit + addedCredit);
        fetchCredit = Math.min(2 * FETCH_RATE_RATIO * stepCost, fetchCredit + FETCH_RATE_RATIO * addedCredit);
        creditNanos = nowNanos;
    }

    /** Counts a repair whose first reply took {@code queueingNanos} longer than the network alone would allow. */
    void recordDelay(long queueingNanos) {
        totalQueueingNanos += Math.min(queueingNanos, periodNanos);
        sampleCount++;
    }

    /** Counts a finished repair, which has committed {@code entryCount} entries. */
    void recordRepair(long entryCount) {
        meanEntryCount += (Math.clamp(entryCount, 0, MAX_CHARGED_ENTRIES) - meanEntryCount) / 512;
        window = Math.min(MAX_WINDOW, window + 1);
    }

    /** Reports the repairs that have timed out since the last tick. */
    void recordTimeouts(int timeoutCount) {
        if (timeoutCount > window / 4) {
            window = Math.max(MIN_WINDOW, window / 2);
        }
    }

    /** Adds a step's credit. {@code storeWaitNanos} is how far the store is behind the event loop. */
    void beginStep(long nowNanos, long storeWaitNanos) {
        addCredit(nowNanos);
        isDelayed |= storeWaitNanos > periodNanos;
        if (nowNanos >= periodEndNanos) {
            adjustRate();
            periodEndNanos = nowNanos + periodNanos;
        }
    }

    void recordStep(long durationNanos) {
        totalStepNanos += durationNanos;
    }

    private void adjustRate() {
        isDelayed |= totalStepNanos > MAX_LOOP_FRACTION * periodNanos;
        if (sampleCount > 0) {
            double meanNanos = (double) totalQueueingNanos / sampleCount;
            ambientNanos += stepCost == MIN_STEP_COST ? (meanNanos - ambientNanos) / 32 : 0;
            ambientNanos = Math.min(ambientNanos, meanNanos);
            isDelayed |= meanNanos > Math.max((double) maxQueueingNanos, MAX_DELAY_RATIO * ambientNanos);
        }
        double factor = hasReachedLimit && !isDelayed ? INCREASE_FACTOR : DECREASE_FACTOR;
        stepCost = Math.clamp(stepCost * factor, MIN_STEP_COST, MAX_STEP_COST);
        isDelayed = false;
        totalQueueingNanos = 0;
        totalStepNanos = 0;
        sampleCount = 0;
        hasReachedLimit = false;
    }
}
