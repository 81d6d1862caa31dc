package io.kopra.server.rpc;

import java.util.function.LongSupplier;

/**
 * Decides which requests have waited too long for the event loop. The backlog of a failover or a pause drains soonest if
 * none of it is refused, because refusals make clients send less. A lasting overload gets a quarter of the limit, so that
 * little is left to drain when it ends (journal/overload.md). Used only on the event loop.
 */
final class QueueDelayLimit {
    private static final int OVERLOAD_LIMIT_DIVISOR = 4;

    /** A backlog is an overload once it has lasted for this multiple of the limit. */
    private static final int MAX_BACKLOG_LIMITS = 3;

    private final LongSupplier maxWaitNanos;
    private boolean hasHadBacklog;
    private long backlogStartNanos;
    private long lastLongWaitNanos;

    QueueDelayLimit(LongSupplier maxWaitNanos) {
        this.maxWaitNanos = maxWaitNanos;
    }

    /** Records that requests have waited for {@code waitNanos}, and returns whether they may still be executed. */
    boolean admitRequests(long waitNanos, long nowNanos) {
        long limitNanos = maxWaitNanos.getAsLong();
        if (waitNanos < limitNanos / OVERLOAD_LIMIT_DIVISOR) {
            return true;
        }
        // Sockets take turns, so a short wait of one client does not show that the backlog has ended.
        // In an overload, the clients' windows also keep the waits short for seconds at a time.
        if (!hasHadBacklog
                || (nowNanos - lastLongWaitNanos) / (isBurst(limitNanos) ? 1 : MAX_BACKLOG_LIMITS) > limitNanos) {
            hasHadBacklog = true;
            backlogStartNanos = nowNanos;
        }
        lastLongWaitNanos = nowNanos;
        return isWithinLimit(waitNanos);
    }

    /** Like {@link #admitRequests}, with the limit at the last long wait. Records nothing. */
    boolean isWithinLimit(long waitNanos) {
        long limitNanos = maxWaitNanos.getAsLong();
        return waitNanos < (isBurst(limitNanos) ? limitNanos : limitNanos / OVERLOAD_LIMIT_DIVISOR);
    }

    private boolean isBurst(long limitNanos) {
        return (lastLongWaitNanos - backlogStartNanos) / MAX_BACKLOG_LIMITS < limitNanos;
    }
}
