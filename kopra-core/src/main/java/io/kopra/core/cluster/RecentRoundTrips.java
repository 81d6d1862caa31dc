package io.kopra.core.cluster;

import com.google.common.primitives.Longs;
import java.util.Arrays;

/** The shortest of a route's latest round trips. A pause or a burst delays too few of them to raise it. */
final class RecentRoundTrips {
    static final long UNKNOWN = Long.MAX_VALUE;

    private static final int SAMPLE_COUNT = 15;

    private final long[] samplesNanos = new long[SAMPLE_COUNT];
    private int nextIndex;
    private long minNanos = UNKNOWN;

    RecentRoundTrips() {
        Arrays.fill(samplesNanos, UNKNOWN);
    }

    /** Returns 0 for {@link #UNKNOWN}, and otherwise at least 1. */
    static int convertToMicros(long nanos) {
        return nanos == UNKNOWN ? 0 : (int) Math.max(1, nanos / 1000);
    }

    void addSample(long roundTripNanos) {
        samplesNanos[nextIndex] = roundTripNanos;
        nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
        minNanos = Longs.min(samplesNanos);
    }

    /** Returns 0 before the first sample. */
    int getMicros() {
        return convertToMicros(minNanos);
    }
}
