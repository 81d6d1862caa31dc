package io.kopra.client;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The monotonic time after which a call starts no further request. */
record Deadline(long startNanos, long timeoutNanos) {
    /** Keeps the timeout within the 32 bits of {@code Request.timeout_millis}. */
    private static final Duration MAX_TIMEOUT = Duration.ofDays(20);

    private static final long MIN_COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    static Deadline startTimeout(Duration timeout) {
        if (timeout.isNegative() || timeout.isZero()) {
            throw new IllegalArgumentException("timeout must be positive: " + timeout);
        }
        return new Deadline(System.nanoTime(), (timeout.compareTo(MAX_TIMEOUT) > 0 ? MAX_TIMEOUT : timeout).toNanos());
    }

    long getRemainingNanos(long nowNanos) {
        return timeoutNanos - (nowNanos - startNanos);
    }

    boolean isExpired(long nowNanos) {
        return getRemainingNanos(nowNanos) <= 0;
    }

    /** A later commit has a node timeout beyond this deadline, so the leader could grant a turn that nobody uses. */
    boolean canAwaitTurn(long nowNanos) {
        return getRemainingNanos(nowNanos) >= Math.min(timeoutNanos / 2, MIN_COMMIT_TIMEOUT_NANOS);
    }

    /**
     * Returns the timeout that a node gets for a copy. A commit sent just before the deadline still gets time to be
     * decided, because otherwise the last of many refused attempts would end as unknown.
     */
    int computeNodeTimeoutMillis(long nowNanos, boolean isCommit) {
        long minNanos = isCommit ? Math.min(timeoutNanos, MIN_COMMIT_TIMEOUT_NANOS) : 0;
        return (int) TimeUnit.NANOSECONDS.toMillis(Math.max(getRemainingNanos(nowNanos), minNanos)) + 1;
    }
}
