package io.kopra.bench.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The mutable form of a {@link LatencySummary}. Not thread-safe. */
public final class LatencyCounter {
    private static final int SIGNIFICANT_DIGITS = 2;

    private final Histogram latenciesMicros = new Histogram(SIGNIFICANT_DIGITS);
    private long commitCount;
    private long failedCount;
    private long withinBudgetCount;

    /** How a transaction ended. */
    public enum Outcome {
        COMMITTED,
        /** A read, or a write action that found nothing to change. */
        READ,
        FAILED
    }

    public void recordTransaction(Outcome outcome, long latencyMicros, boolean isWithinBudget) {
        latenciesMicros.recordValue(latencyMicros);
        commitCount += outcome == Outcome.COMMITTED ? 1 : 0;
        failedCount += outcome == Outcome.FAILED ? 1 : 0;
        withinBudgetCount += isWithinBudget ? 1 : 0;
    }

    /** Adds this counter to {@code target} and resets it. */
    public void drainTo(LatencyCounter target) {
        target.latenciesMicros.add(latenciesMicros);
        target.commitCount += commitCount;
        target.failedCount += failedCount;
        target.withinBudgetCount += withinBudgetCount;
        latenciesMicros.reset();
        commitCount = 0;
        failedCount = 0;
        withinBudgetCount = 0;
    }

    void addSummary(LatencySummary summary) {
        if (summary.histogram() == null) {
            throw new IllegalArgumentException("A result has no histograms: it was not run with --generator-count");
        }
        try {
            ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(summary.histogram()));
            latenciesMicros.add(Histogram.decodeFromCompressedByteBuffer(bytes, 0));
        } catch (DataFormatException exception) {
            throw new IllegalArgumentException("A result has a damaged histogram", exception);
        }
        commitCount += summary.commitCount();
        failedCount += summary.failedCount();
        withinBudgetCount += summary.withinBudgetCount();
    }

    public LatencySummary createSummary(boolean includesHistogram) {
        return new LatencySummary(
                latenciesMicros.getTotalCount(),
                commitCount,
                failedCount,
                withinBudgetCount,
                computePercentileMs(50),
                computePercentileMs(99),
                computePercentileMs(99.9),
                computePercentileMs(100),
                includesHistogram ? encodeHistogram() : null);
    }

    private double computePercentileMs(double percentile) {
        return latenciesMicros.getValueAtPercentile(percentile) / 1e3;
    }

    private String encodeHistogram() {
        ByteBuffer bytes = ByteBuffer.allocate(latenciesMicros.getNeededByteBufferCapacity());
        int length = latenciesMicros.encodeIntoCompressedByteBuffer(bytes);
        return Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), length));
    }
}
