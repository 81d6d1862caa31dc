package io.kopra.server.metrics;

import io.kopra.api.proto.LatencyBucket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/** Counts durations in buckets that are at most 1/16 of their lower bound wide. Any thread may call it. */
final class LatencyHistogram {
    private static final int MANTISSA_BITS = 4;
    private static final long MAX_MICROS = Integer.MAX_VALUE;

    private final AtomicLongArray counts = new AtomicLongArray(computeIndex(MAX_MICROS) + 1);

    void recordDuration(long durationNanos) {
        counts.incrementAndGet(computeIndex(Math.clamp(durationNanos / 1_000, 0, MAX_MICROS)));
    }

    /** Returns the buckets that are not empty, in ascending order. */
    List<LatencyBucket> listBuckets() {
        List<LatencyBucket> buckets = new ArrayList<>();
        for (int index = 0; index < counts.length(); index++) {
            long count = counts.get(index);
            if (count > 0) {
                buckets.add(LatencyBucket.newBuilder()
                        .setUpperBoundMicros(computeUpperBoundMicros(index))
                        .setCount(count)
                        .build());
            }
        }
        return buckets;
    }

    private static int computeIndex(long micros) {
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(micros) - MANTISSA_BITS - 1);
        return (shift << MANTISSA_BITS) + (int) (micros >> shift);
    }

    private static long computeUpperBoundMicros(int index) {
        int shift = Math.max(0, (index >> MANTISSA_BITS) - 1);
        return (index - (shift << MANTISSA_BITS) + 1L) << shift;
    }
}
