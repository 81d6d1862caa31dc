package io.kopra.server.loop;

/**
 * Decides when the next iteration may start. Each iteration costs socket writes, an fsync and thread wake-ups however
 * little it carries, so their rate is limited by a token bucket: a short burst runs with no delay, and a sustained load
 * runs one iteration per interval (journal/event-loop.md).
 */
final class Pacer {
    /** Covers the iterations of two or three writes that arrive together at an idle node. */
    static final int BURST_ITERATIONS = 16;

    /** Random arrivals often leave one delay without a batch, and seldom this many in a row. */
    static final int MIN_EMPTY_DELAYS = 4;

    private final long intervalNanos;

    /** The time at which the bucket is full again. */
    private long refilledNanos;

    private long emptyDelayCount;

    Pacer(long intervalNanos) {
        this.intervalNanos = intervalNanos;
    }

    /** Takes a token for an iteration that started at {@code startNanos}, and returns when the next may start. */
    long recordIteration(long startNanos) {
        long burstNanos = BURST_ITERATIONS * intervalNanos;
        refilledNanos = Math.min(Math.max(refilledNanos, startNanos) + intervalNanos, startNanos + burstNanos);
        return refilledNanos - burstNanos + intervalNanos;
    }

    /**
     * Reports how many events arrived during a delay. If that is at most one each time, a client waits for each
     * response before it sends again, and delays only slow it down.
     */
    void recordDelay(int eventCount) {
        emptyDelayCount = eventCount <= 1 ? emptyDelayCount + 1 : 0;
        if (emptyDelayCount >= MIN_EMPTY_DELAYS) {
            refilledNanos = 0;
        }
    }
}
