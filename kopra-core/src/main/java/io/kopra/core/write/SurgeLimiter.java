package io.kopra.core.write;

import io.kopra.core.runtime.Intervals;

/**
 * Limits a leader's write rate when a voter becomes late during a surge. A majority could commit the surge without that voter,
 * which would then need more time for each write than before. The limit stays above the rate before the surge, so a slow
 * machine cannot throttle the normal load (journal/overload.md). Rates are per second.
 */
final class SurgeLimiter {
    private static final double UNLIMITED = Double.POSITIVE_INFINITY;

    /** A lower rate varies too much between ticks, and says little about the voters' capacity. */
    private static final double MIN_NORMAL_RATE = 1_000;

    // Multiples of the normal rate.
    private static final double MIN_SURGE_FACTOR = 1.25;
    private static final double MIN_LIMIT_FACTOR = 1.1;
    private static final double MIN_STORE_LIMIT_FACTOR = 0.5;

    // The changes of the limit in one tick.
    private static final double DECREASE_FACTOR = 0.85;
    private static final double INCREASE_FACTOR = 1.1;

    private static final int SMOOTHING_TICKS = 50;
    private static final int LIMITED_SMOOTHING_TICKS = 500;

    /** A limit starts only within this many ticks of one that had the normal rate and no late voter. */
    private static final int MAX_ONSET_TICKS = 25;

    /** A limit ends after this many ticks with a late voter, so that a slow machine cannot block a lasting rise. */
    static final int MAX_LATE_TICKS = 150;

    private final long burstNanos;
    private double normalRate;
    private double maxRate = UNLIMITED;
    private long tickStartNanos;
    private int admittedCount;
    private int lateTickCount;
    private int remainingOnsetTicks;

    SurgeLimiter(Intervals intervals, long nowNanos) {
        burstNanos = intervals.getLingerNanos();
        tickStartNanos = nowNanos;
    }

    boolean tryAdmitWrite(long nowNanos) {
        if (admittedCount >= maxRate * Math.max(burstNanos, nowNanos - tickStartNanos) / 1e9) {
            return false;
        }
        admittedCount++;
        return true;
    }

    void finishTick(long nowNanos, boolean hasLateVotes, boolean hasLaggingStore) {
        boolean hasLateVoter = hasLateVotes || hasLaggingStore;
        double rate = admittedCount * 1e9 / Math.max(burstNanos, nowNanos - tickStartNanos);
        admittedCount = 0;
        tickStartNanos = nowNanos;
        lateTickCount = maxRate < UNLIMITED ? lateTickCount + (hasLateVoter ? 1 : 0) : 0;
        boolean isSurge = rate > MIN_SURGE_FACTOR * normalRate;
        boolean isSteady = !isSurge && !hasLateVoter && normalRate >= MIN_NORMAL_RATE;
        remainingOnsetTicks = isSteady ? MAX_ONSET_TICKS : Math.max(0, remainingOnsetTicks - 1);

        if (!hasLateVoter) {
            maxRate = maxRate > 2 * rate ? UNLIMITED : maxRate * INCREASE_FACTOR;
        } else if (lateTickCount > MAX_LATE_TICKS) {
            maxRate = UNLIMITED;
            remainingOnsetTicks = 0;
        } else if (maxRate < UNLIMITED || ((isSurge || hasLaggingStore) && remainingOnsetTicks > 0)) {
            maxRate = Math.max(
                    (hasLaggingStore ? MIN_STORE_LIMIT_FACTOR : MIN_LIMIT_FACTOR) * normalRate, DECREASE_FACTOR * rate);
        }
        normalRate += (rate - normalRate) / (maxRate < UNLIMITED ? LIMITED_SMOOTHING_TICKS : SMOOTHING_TICKS);
    }
}
