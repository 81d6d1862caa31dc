package io.kopra.core.catchup;

import io.kopra.core.runtime.Intervals;

/**
 * Admits repairs at the {@link RepairRate}. The unit is the cost of applying one entry, because a busy group misses a
 * hundred times as many as a quiet one. A window also bounds the repairs in flight, for links and groups on which the
 * lowest rate is too high (journal/catch-up.md).
 */
public final class RepairPacer {
    static final int MIN_WINDOW = 128;
    private static final int MAX_WINDOW = 8192;

    /** The cost of a repair besides its entries. */
    private static final double GROUP_COST = 2;

    /** The cost of a listed group that needs no repair. */
    private static final double SKIPPED_GROUP_COST = 0.12;

    /** A longer log arrives in several replies, one per round trip, which spreads its cost. */
    private static final int MAX_CHARGED_ENTRIES = 256;

    /** Groups in use get this multiple of the background's rate. The background keeps a share, since only it is timed. */
    private static final int FETCH_RATE_RATIO = 2;

    private final long stepNanos;
    private final RepairRate rate;
    private double backgroundCredit;
    private double fetchCredit;
    private long creditNanos;
    private double meanEntryCount = 1;
    private int window = MIN_WINDOW;

    public RepairPacer(Intervals intervals) {
        stepNanos = intervals.getStepNanos();
        rate = new RepairRate(intervals);
    }

    RepairRate getRate() {
        return rate;
    }

    int getWindow() {
        return window;
    }

    /** Adds the credit for the time since the previous call. It lasts two steps, so a pause is not followed by a burst. */
    void addCredit(long nowNanos) {
        double stepCost = rate.getStepCost();
        double addedCredit = stepCost * (nowNanos - creditNanos) / stepNanos;
        backgroundCredit = Math.min(2 * stepCost, backgroundCredit + addedCredit);
        fetchCredit = Math.min(2 * FETCH_RATE_RATIO * stepCost, fetchCredit + FETCH_RATE_RATIO * addedCredit);
        creditNanos = nowNanos;
    }

    boolean hasBackgroundCredit() {
        return backgroundCredit > 0;
    }

    /** Charges the visit of a group as an average repair: its mark may show only the first entry that it lacks. */
    void chargeVisit() {
        backgroundCredit -= GROUP_COST + meanEntryCount;
    }

    /** Returns the cost of applying {@code entryCount} entries to one group. */
    static double computeCost(int entryCount) {
        return GROUP_COST + entryCount;
    }

    /** Charges background work. A negative {@code cost} is a refund. */
    void chargeCost(double cost) {
        backgroundCredit -= cost;
    }

    /** Refunds most of a visit that found nothing to repair. */
    void refundVisit() {
        backgroundCredit += GROUP_COST + meanEntryCount - SKIPPED_GROUP_COST;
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
}
