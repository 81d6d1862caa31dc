package io.kopra.core.timer;

import java.util.function.DoubleSupplier;

/**
 * The token bucket of a node's firings. Its rate rises while they use all of it and other writes keep their latency, and falls
 * otherwise (journal/timers.md). One token fires one timer of one group, which takes three commits with its delivery.
 */
final class FiringPacer {
    /** Timers get this rate however slow other writes are. */
    static final double MIN_TOKENS_PER_SECOND = 200;

    static final double INITIAL_TOKENS_PER_SECOND = 500;

    /** So many timers that are due at once wait for no token. */
    static final double BURST_TOKENS = 128;

    /** A further timer of the same firing costs only its delivery, which shares a batch with the others. */
    private static final double TOKENS_PER_FURTHER_TIMER = 0.125;

    /** A check of a group that another site fires. */
    private static final double TOKENS_PER_CHECK = 0.0625;

    private static final double SLOW_START_INCREASE = 0.2;
    private static final double STEADY_INCREASE = 0.04;
    private static final double MIN_FACTOR = 0.8;

    /** After so many ticks below the limit, the rate says little about the current load. */
    private static final int MAX_UNLIMITED_TICKS = 150;

    private double tokensPerSecond = INITIAL_TOKENS_PER_SECOND;
    private double tokenCount = BURST_TOKENS;
    private long refillNanos;
    private boolean isInSlowStart = true;
    private boolean hasReachedLimit;
    private int unlimitedTickCount;

    void refillTokens(long nowNanos) {
        double maxTokenCount = Math.max(BURST_TOKENS, tokensPerSecond / 50);
        tokenCount = Math.min(maxTokenCount, tokenCount + tokensPerSecond * (nowNanos - refillNanos) / 1e9);
        refillNanos = nowNanos;
    }

    boolean hasTokens() {
        hasReachedLimit |= tokenCount <= 0;
        return tokenCount > 0;
    }

    /** Called before the group is loaded, which shows whether this node fires it. */
    void chargeAttempt() {
        tokenCount -= 1;
    }

    void refundUnusedAttempt() {
        tokenCount += 1 - TOKENS_PER_CHECK;
    }

    void chargeFurtherTimers(long firedCount) {
        tokenCount -= Math.max(0, firedCount - 1) * TOKENS_PER_FURTHER_TIMER;
    }

    double getTokensPerSecond() {
        return tokensPerSecond;
    }

    /** Called once per tick, with {@link io.kopra.core.catchup.LiveLatency#pollPressure}. */
    void updateRate(DoubleSupplier pressure) {
        if (!hasReachedLimit) {
            if (++unlimitedTickCount == MAX_UNLIMITED_TICKS) {
                tokensPerSecond = INITIAL_TOKENS_PER_SECOND;
                isInSlowStart = true;
            }
            return;
        }
        double headroom = 1 - pressure.getAsDouble();
        isInSlowStart &= headroom > 0;
        double factor = 1 + headroom * (isInSlowStart ? SLOW_START_INCREASE : STEADY_INCREASE);
        tokensPerSecond = Math.max(MIN_TOKENS_PER_SECOND, tokensPerSecond * Math.max(MIN_FACTOR, factor));
        hasReachedLimit = false;
        unlimitedTickCount = 0;
    }
}
