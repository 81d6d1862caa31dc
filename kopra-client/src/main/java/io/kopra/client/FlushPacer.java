package io.kopra.client;

import java.time.Duration;
import java.util.function.LongSupplier;

/** A token bucket that limits a connection to one write per interval, after a short burst. */
final class FlushPacer {
    private static final int BURST_WRITE_COUNT = 4;
    private static final double MAX_INTERVAL_FACTOR = 3;

    private final LongSupplier intervalSource;

    /** When the bucket is full again. */
    private long refillNanos;

    FlushPacer(LongSupplier intervalSource, long nowNanos) {
        this.intervalSource = intervalSource;
        this.refillNanos = nowNanos;
    }

    /**
     * Returns the interval of each connection of a client. More nodes divide its requests into smaller batches, and the
     * packets then cost more than the requests. The square root shares the loss between latency and CPU (journal/scale.md).
     */
    static long computeIntervalNanos(Duration batchInterval, int siteNodeCount) {
        return (long) (batchInterval.toNanos() * Math.min(Math.sqrt(siteNodeCount), MAX_INTERVAL_FACTOR));
    }

    /** Takes a token, and returns how long the write must wait for it. */
    long reserveWrite(long nowNanos) {
        long intervalNanos = intervalSource.getAsLong();
        long backlogNanos = Math.max(0, refillNanos - nowNanos);
        refillNanos = nowNanos + backlogNanos + intervalNanos;
        return Math.max(0, backlogNanos - (BURST_WRITE_COUNT - 1) * intervalNanos);
    }
}
