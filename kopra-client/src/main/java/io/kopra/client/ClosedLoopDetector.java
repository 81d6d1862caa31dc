package io.kopra.client;

import java.util.concurrent.TimeUnit;

/**
 * Recognizes a caller that starts a request whenever one ends, as a batch job does, by its constant number of unfinished requests.
 * Sending less only slows such a caller. The requests of any other would accumulate and fail.
 */
final class ClosedLoopDetector {
    private static final long MIN_CONSTANT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** After the number has risen above that of an apparent closed loop, the caller counts as an open loop for this long. */
    private static final long OPEN_LOOP_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final double MAX_RISE = 1.05;

    /** A caller that is late to replace its finished requests lowers the number for a moment. */
    private static final double MAX_FALL = 0.8;

    private int referenceCount;
    private long closedLoopStartNanos = Long.MIN_VALUE;
    private boolean isClosedLoop;

    /** Takes a sample, and returns whether the caller is a closed loop. */
    boolean recordRequestCount(int requestCount, long nowNanos) {
        boolean hasRisen = requestCount > MAX_RISE * referenceCount;
        if (hasRisen || requestCount < MAX_FALL * referenceCount) {
            referenceCount = requestCount;
            closedLoopStartNanos = Math.max(
                    closedLoopStartNanos, nowNanos + (isClosedLoop && hasRisen ? OPEN_LOOP_NANOS : MIN_CONSTANT_NANOS));
        }
        isClosedLoop = referenceCount > 0 && nowNanos >= closedLoopStartNanos;
        return isClosedLoop;
    }
}
