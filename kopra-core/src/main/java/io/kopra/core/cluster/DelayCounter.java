package io.kopra.core.cluster;

/** Decides whether the delays that were measured in one tick make it a late tick. */
final class DelayCounter {
    private static final int MIN_LATE_PERCENT = 5;

    private final long maxDelayNanos;
    private long sampleCount;
    private long lateCount;

    DelayCounter(long maxDelayNanos) {
        this.maxDelayNanos = maxDelayNanos;
    }

    void recordDelay(long delayNanos) {
        sampleCount++;
        lateCount += delayNanos > maxDelayNanos ? 1 : 0;
    }

    /** Returns whether the tick was late, and starts the next. A tick without a sample is not late. */
    boolean finishTick() {
        boolean isLate = lateCount > 0 && lateCount * 100 >= sampleCount * MIN_LATE_PERCENT;
        sampleCount = 0;
        lateCount = 0;
        return isLate;
    }
}
