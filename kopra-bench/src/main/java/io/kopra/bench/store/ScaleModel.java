package io.kopra.bench.store;

import io.kopra.bench.WorkloadKind;
import java.time.Duration;

/**
 * A node with 1.7 TB and 16 GiB, divided by {@code scaleFactor}. The store's clock advances by the time in which that share of
 * the real node would apply each commit, so the store's periods keep their real values.
 *
 * @param checkpointScaleFactor divides the memtable and the file size; journal/aged-store-benchmark.md compares its values
 * @param realCommitsPerSecond the commit rate of the real node
 */
public record ScaleModel(
        WorkloadKind workload,
        int scaleFactor,
        int checkpointScaleFactor,
        int medianMessageCount,
        int realCommitsPerSecond) {
    /** The store's memory and the operating system's page cache together. Direct I/O bypasses the latter. */
    public static final long REAL_STORE_MEMORY_BYTES = 8L << 30;

    private static final int REAL_GROUP_COUNT = 1_500_000;

    public int getGroupCount() {
        return REAL_GROUP_COUNT / scaleFactor;
    }

    /** Returns the commits for each second of the store's clock. */
    double getCommitsPerSecond() {
        return (double) realCommitsPerSecond / scaleFactor;
    }

    long countCommits(Duration modelTime) {
        return Math.max(1, Math.round(modelTime.toSeconds() * getCommitsPerSecond()));
    }

    Duration computeModelTime(long commitCount) {
        return Duration.ofSeconds(commitCount * scaleFactor).dividedBy(realCommitsPerSecond);
    }
}
