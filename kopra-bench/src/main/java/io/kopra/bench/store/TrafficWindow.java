package io.kopra.bench.store;

/**
 * The costs of one interval of traffic.
 *
 * @param ageDays the store's clock at the end
 * @param stalledFraction the part of {@code seconds} in which the generator waited for a checkpoint
 */
public record TrafficWindow(
        String label,
        double ageDays,
        double seconds,
        double stalledFraction,
        long commitCount,
        double pageBytesPerCommit,
        double indexBytesPerCommit,
        double checkpointReadsPerCommit,
        double pageSyncsPerCommit,
        double garbageGrowthBytesPerCommit,
        double requestReadsPerTransaction,
        double cpuMicrosPerTransaction,
        long fileBytes,
        long garbageBytes) {
    private static final double STEADY_TOLERANCE = 0.05;

    /** Returns whether cleaning frees the garbage that is created, at the same cost as in {@code other}. */
    boolean isSteadyWith(TrafficWindow other) {
        double toleranceBytes = STEADY_TOLERANCE * pageBytesPerCommit;
        return Math.abs(garbageGrowthBytesPerCommit) <= toleranceBytes
                && Math.abs(pageBytesPerCommit - other.pageBytesPerCommit) <= toleranceBytes;
    }

    double getCommitsPerSecond() {
        return commitCount / seconds;
    }
}
