package io.kopra.core.paxos;

/** How much longer than the round trip one peer's votes take, estimated as TCP does its timeout (RFC 6298). */
final class VoteDelays {
    /** Votes arrive about once a millisecond under load, and one pause must not raise the estimate for long. */
    private static final int SMOOTHING_SAMPLES = 64;

    private long meanNanos;
    private long deviationNanos;

    /** Until when leaders do not rely on the peer. */
    long lateUntilNanos;

    void recordDelay(long delayNanos) {
        deviationNanos += (Math.abs(delayNanos - meanNanos) - deviationNanos) / SMOOTHING_SAMPLES;
        meanNanos += (delayNanos - meanNanos) / SMOOTHING_SAMPLES;
    }

    /** Returns a delay that few votes exceed. */
    long estimateHighDelayNanos() {
        return meanNanos + 4 * deviationNanos;
    }
}
