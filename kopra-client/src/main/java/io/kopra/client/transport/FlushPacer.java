package io.kopra.client.transport;

/**
 * The pacing rule of clients and nodes. A flush costs socket writes, thread wake-ups and perhaps an fsync however little it
 * carries, so a token bucket limits their rate: a short burst has no delay, and a sustained load flushes once per interval
 * (journal/event-loop.md).
 */
public final class FlushPacer {
    /** Covers the flushes of two or three writes that arrive together at an idle node. */
    static final int BURST_FLUSHES = 16;

    /** Random arrivals often leave one delay without a batch, and seldom this many in a row. */
    static final int MIN_EMPTY_DELAYS = 4;

    private long intervalNanos;

    /** The time at which the bucket is full again. */
    private long refilledNanos;

    private long emptyDelayCount;

    public FlushPacer(long intervalNanos, long nowNanos) {
        this.intervalNanos = intervalNanos;
        refilledNanos = nowNanos;
    }

    /** Changes the interval, and keeps the number of tokens at {@code nowNanos}. The old and the new interval must be positive, or equal. */
    public void setInterval(long newIntervalNanos, long nowNanos) {
        if (newIntervalNanos != intervalNanos) {
            refilledNanos = nowNanos
                    + (long) (Math.max(refilledNanos - nowNanos, 0) * ((double) newIntervalNanos / intervalNanos));
            intervalNanos = newIntervalNanos;
        }
    }

    /** Takes a token for a flush at {@code nowNanos}, and returns the earliest time of the next. */
    public long recordFlush(long nowNanos) {
        long burstNanos = BURST_FLUSHES * intervalNanos;
        refilledNanos = nowNanos + Math.min(Math.max(refilledNanos - nowNanos, 0) + intervalNanos, burstNanos);
        return refilledNanos - burstNanos + intervalNanos;
    }

    /**
     * Reports how many events arrived during a delay. If that is at most one each time, a client waits for each response
     * before it sends again, and delays only slow it down.
     */
    public void recordDelay(int eventCount) {
        emptyDelayCount = eventCount <= 1 ? emptyDelayCount + 1 : 0;
        if (emptyDelayCount >= MIN_EMPTY_DELAYS) {
            refilledNanos -= BURST_FLUSHES * intervalNanos;
        }
    }
}
