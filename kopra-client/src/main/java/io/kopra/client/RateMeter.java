package io.kopra.client;

import java.util.concurrent.TimeUnit;

/** The rate of events in the last complete sample. A sample ends with its first event after a second. */
final class RateMeter {
    private static final long MIN_SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long sampleStartNanos;
    private int eventCount;
    private double ratePerSecond;

    void countEvent(long nowNanos) {
        if (eventCount++ == 0) {
            sampleStartNanos = nowNanos;
        } else if (nowNanos - sampleStartNanos >= MIN_SAMPLE_NANOS) {
            ratePerSecond = (eventCount - 1) * 1e9 / (nowNanos - sampleStartNanos);
            sampleStartNanos = nowNanos;
            eventCount = 1;
        }
    }

    double getRatePerSecond() {
        return ratePerSecond;
    }
}
