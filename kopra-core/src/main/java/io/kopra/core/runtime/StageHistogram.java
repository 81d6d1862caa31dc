package io.kopra.core.runtime;

import com.google.common.primitives.Longs;
import io.kopra.api.proto.StageDelays;

/** Counts the delays of one stage, in the buckets of {@link StageDelays}. One thread uses it. */
public final class StageHistogram {
    private static final long FIRST_BOUND_NANOS = 250_000;
    private static final int BUCKET_COUNT = 14;

    private final String stageName;
    private final long[] counts = new long[BUCKET_COUNT];
    private long totalMicros;

    public StageHistogram(String stageName) {
        this.stageName = stageName;
    }

    /** Returns the exclusive upper bound of the bucket at {@code index}. */
    public static double getBoundSeconds(int index) {
        return index == BUCKET_COUNT - 1 ? Double.POSITIVE_INFINITY : (FIRST_BOUND_NANOS << index) / 1e9;
    }

    public void recordDelay(long delayNanos) {
        recordDelay(delayNanos, 1);
    }

    /** A negative {@code delayNanos} counts as 0. */
    public void recordDelay(long delayNanos, int sampleCount) {
        long nanos = Math.max(0, delayNanos);
        counts[Math.min(Long.SIZE - Long.numberOfLeadingZeros(nanos / FIRST_BOUND_NANOS), BUCKET_COUNT - 1)] +=
                sampleCount;
        totalMicros += nanos / 1_000 * sampleCount;
    }

    public StageDelays createSnapshot() {
        return StageDelays.newBuilder()
                .setStage(stageName)
                .addAllCounts(Longs.asList(counts))
                .setTotalMicros(totalMicros)
                .build();
    }
}
