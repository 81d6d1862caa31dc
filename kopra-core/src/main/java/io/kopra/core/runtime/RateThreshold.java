package io.kopra.core.runtime;

import java.time.Duration;

/** Tells whether events arrive at a minimum rate. */
public final class RateThreshold {
    /** Long enough that one burst, such as a batch of requests, does not count as a rate. */
    private static final long WINDOW_NANOS = Duration.ofMillis(250).toNanos();

    private final long minWindowCount;
    private long windowStartNanos;
    private long windowCount;
    private boolean wasPreviousWindowFull;

    public RateThreshold(int minEventsPerSecond) {
        minWindowCount =
                minEventsPerSecond * WINDOW_NANOS / Duration.ofSeconds(1).toNanos();
    }

    public void countEvent() {
        windowCount++;
    }

    /** Returns whether the last complete window reached the rate. A window ends with the first call after its length. */
    public boolean isReached(long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            wasPreviousWindowFull = windowCount >= minWindowCount && elapsedNanos < 2 * WINDOW_NANOS;
            windowStartNanos = nowNanos;
            windowCount = 0;
        }
        return wasPreviousWindowFull;
    }
}
