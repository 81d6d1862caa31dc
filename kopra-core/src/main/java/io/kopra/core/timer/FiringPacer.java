package io.kopra.core.timer;

import java.util.function.DoubleSupplier;

/**
 * The token bucket of a node's firings. Its rate rises while they use all of it and other writes keep their latency, and falls
 * otherwise (journal/timers.md). One token fires one timer of one group, which takes three commits with its delivery.
 */
final class FiringPacer {
    /** Timers get this rate, or their usual one if that is higher, however slow other writes are. */
    private static final double MIN_TOKENS_PER_SECOND = 20;

    private static final double INITIAL_TOKENS_PER_SECOND = 200;

    /** So many timers that are due at once wait for no token. */
    private static final double BURST_TOKENS = 64;

    /** A further timer of the same firing costs only its delivery, which shares a batch with the others. */
    private static final double TOKENS_PER_FURTHER_TIMER = 0.125;

    /** A check of a group that another site fires. */
    private static final double TOKENS_PER_CHECK = 0.0625;

    // The change of the rate in one tick, for each unit by which the pressure differs from 1.
    private static final double SLOW_START_INCREASE = 0.25;
    private static final double STEADY_INCREASE = 0.08;
    private static final double DECREASE = 0.12;
    private static final double MIN_FACTOR = 0.75;

    /** The time over which the usual rate is averaged. */
    private static final double USUAL_RATE_SECONDS = 10;

    /** After so many ticks below the limit, the rate says little about the current load. */
    private static final int MAX_UNLIMITED_TICKS = 150;

    private double tokensPerSecond = INITIAL_TOKENS_PER_SECOND;

    /** The average use in the ticks that did not reach the limit. That load is steady traffic, and no burst. */
    private double usualTokensPerSecond;

    private double tokenCount = BURST_TOKENS;
    private long refillNanos;
    private boolean isInSlowStart = true;
    private int unlimitedTickCount;

    // Of the current tick.
    private boolean hasReachedLimit;
    private double usedTokenCount;

    void refillTokens(long nowNanos) {
        double maxTokenCount = Math.max(BURST_TOKENS, tokensPerSecond / 8);
        tokenCount = Math.min(maxTokenCount, tokenCount + tokensPerSecond * (nowNanos - refillNanos) / 1e9);
        refillNanos = nowNanos;
    }

    /** Called while a group waits. {@code hasCapacity} is false if the node has no room for another attempt. */
    boolean permitsAttempt(boolean hasCapacity) {
        boolean isPermitted = hasCapacity && tokenCount > 0;
        hasReachedLimit |= !isPermitted;
        return isPermitted;
    }

    /** Called before the group is loaded, which shows whether this node fires it. */
    void chargeAttempt() {
        chargeTokens(1);
    }

    void refundUnusedAttempt() {
        chargeTokens(TOKENS_PER_CHECK - 1);
    }

    void chargeFurtherTimers(long firedCount) {
        chargeTokens(Math.max(0, firedCount - 1) * TOKENS_PER_FURTHER_TIMER);
    }

    private void chargeTokens(double count) {
        tokenCount -= count;
        usedTokenCount += count;
    }

    /** Called once per tick. {@code pressure} has the scale of {@link io.kopra.core.catchup.LiveLatency#pollPressure}. */
    void updateRate(long tickNanos, DoubleSupplier pressure) {
        if (hasReachedLimit) {
            unlimitedTickCount = 0;
            double headroom = 1 - pressure.getAsDouble();
            isInSlowStart &= headroom > 0;
            double gain = headroom < 0 ? DECREASE : isInSlowStart ? SLOW_START_INCREASE : STEADY_INCREASE;
            tokensPerSecond *= Math.max(MIN_FACTOR, 1 + headroom * gain);
        } else {
            usualTokensPerSecond += (usedTokenCount - usualTokensPerSecond * tickNanos / 1e9) / USUAL_RATE_SECONDS;
            if (++unlimitedTickCount == MAX_UNLIMITED_TICKS) {
                tokensPerSecond = INITIAL_TOKENS_PER_SECOND;
                isInSlowStart = true;
            }
        }
        tokensPerSecond = Math.max(tokensPerSecond, Math.max(MIN_TOKENS_PER_SECOND, 1.5 * usualTokensPerSecond));
        hasReachedLimit = false;
        usedTokenCount = 0;
    }
}
