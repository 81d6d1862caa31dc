package io.kopra.client;

import java.util.concurrent.TimeUnit;

/**
 * The limit of a client's unfinished requests. It falls below the configured one while requests fail and the client's own event
 * loop is late. A long queue slows that loop and the garbage collector, so it would otherwise outlast its cause (journal/outage-cost.md).
 */
final class InFlightLimit {
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A client with fewer unfinished requests needs no ticks. */
    static final int MIN_LIMIT = 4_096;

    /** A lowered limit is the number of requests that the event loop finishes in this time. */
    private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** One pause of the process makes only one tick late. */
    private static final int MIN_LATE_TICKS = 2;

    private final int maxLimit;
    private volatile int limit;
    private volatile boolean hasFailedRequest;
    private int finishedCount;
    private int lateTickCount;

    InFlightLimit(int maxLimit) {
        this.maxLimit = maxLimit;
        limit = maxLimit;
    }

    /** Any thread may call this. */
    int getLimit() {
        return limit;
    }

    /** Notes that a request has timed out or has exceeded the limit. Any thread may call this. */
    void recordFailure() {
        hasFailedRequest = true;
    }

    void countFinishedRequest() {
        finishedCount++;
    }

    boolean needsTick(int inFlightCount) {
        return inFlightCount >= MIN_LIMIT || limit < maxLimit;
    }

    void startTick() {
        hasFailedRequest = false;
        finishedCount = 0;
    }

    /** Ends a tick that was scheduled {@code elapsedNanos} ago, for {@link #TICK_NANOS} later. */
    void finishTick(long elapsedNanos) {
        lateTickCount = elapsedNanos > 2 * TICK_NANOS ? lateTickCount + 1 : 0;
        if (lateTickCount >= MIN_LATE_TICKS && hasFailedRequest) {
            limit = (int) Math.min(limit, Math.max(MIN_LIMIT, finishedCount * TARGET_DELAY_NANOS / elapsedNanos));
        } else if (lateTickCount == 0) {
            limit = (int) Math.min(maxLimit, limit * 5L / 4);
        }
    }
}
