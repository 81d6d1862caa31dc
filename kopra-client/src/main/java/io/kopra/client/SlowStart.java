package io.kopra.client;

import java.util.concurrent.TimeUnit;

/**
 * Limits the requests in flight at a node that has failed and returned, since its code is not compiled yet. The limit
 * doubles each second from the node's first result. The other requests go to another site (journal/cold-start.md).
 */
final class SlowStart {
    private static final int INITIAL_LIMIT = 4;
    private static final int DURATION_SECONDS = 12;

    private boolean isLimited;
    private boolean hasResult;
    private long firstResultNanos;
    private int inFlightCount;

    void recordFailure() {
        isLimited = true;
        hasResult = false;
    }

    void recordSentRequest() {
        inFlightCount++;
    }

    /** {@code isResult} is false if the request must be sent again, as after a refusal by a node that is starting. */
    void recordEndedRequest(boolean isResult, long nowNanos) {
        inFlightCount--;
        if (isLimited && isResult && !hasResult) {
            hasResult = true;
            firstResultNanos = nowNanos;
        }
    }

    boolean isAtLimit(long nowNanos) {
        long elapsedSeconds = hasResult ? TimeUnit.NANOSECONDS.toSeconds(nowNanos - firstResultNanos) : 0;
        isLimited &= elapsedSeconds < DURATION_SECONDS;
        return isLimited && inFlightCount >= INITIAL_LIMIT << elapsedSeconds;
    }
}
