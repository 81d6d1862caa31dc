package io.kopra.client;

/** A token bucket that limits a connection to one write per interval, after a short burst. */
final class FlushPacer {
    private static final int BURST_WRITE_COUNT = 4;

    private final long intervalNanos;

    /** When the bucket is full again. */
    private long refillNanos;

    FlushPacer(long intervalNanos, long nowNanos) {
        this.intervalNanos = intervalNanos;
        this.refillNanos = nowNanos;
    }

    /** Takes a token, and returns how long the write must wait for it. */
    long reserveWrite(long nowNanos) {
        long backlogNanos = Math.max(0, refillNanos - nowNanos);
        refillNanos = nowNanos + backlogNanos + intervalNanos;
        return Math.max(0, backlogNanos - (BURST_WRITE_COUNT - 1) * intervalNanos);
    }
}
