package io.kopra.bench.store;

import java.util.List;

/**
 * The costs of the store after one phase of aging. docs/benchmarks.md defines each component.
 *
 * @param pageBytesPerCommit includes {@code overdueBytesPerCommit}
 * @param overdueBytesPerCommit the size of the files that erasure should have rewritten during the phase, and has not
 * @param windows those of the phase, followed by the timed ones
 */
public record StoreCosts(
        double pageBytesPerCommit,
        double overdueBytesPerCommit,
        double indexBytesPerCommit,
        double checkpointReadsPerCommit,
        ColdReads coldReads,
        double cpuMicrosPerTransaction,
        double requestReadsPerTransaction,
        CommitRates commitsPerSecond,
        GroupRead groupRead,
        double fileBytesPerRowByte,
        List<TrafficWindow> windows) {
    /** The cost of the first request to a mailbox after a restart. */
    public record ColdReads(ColdRead list, ColdRead body, ColdRead changes) {}

    /** The means of one request. */
    public record ColdRead(double stepCount, double readCount) {}

    /** The rates of writes alone, with no growing backlog. */
    public record CommitRates(
            double withReadAndSyncDelay,
            double withReadDelay,
            double withCheckpointReadAndSyncDelay,
            double withoutDelay) {}

    /**
     * Checksums of the largest groups, one after another, with the read delay.
     *
     * @param extrapolatedSeconds the time for 2 GB of rows at the same rate
     */
    public record GroupRead(long rowBytes, long readCount, double seconds, double extrapolatedSeconds) {}
}
