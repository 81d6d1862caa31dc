package io.kopra.storage;

import io.kopra.storage.groupstore.StoreStatistics;

/**
 * Measurements for metrics. The components of {@code walCounters} are totals since the storage was opened.
 *
 * @param liveWalBytes the size of the WAL segments that recovery may need
 * @param unwrittenBatchCount batches that are submitted and not yet applied
 * @param freeDiskBytes excludes the space that compaction needs
 */
public record StorageStatistics(
        WalCounters walCounters,
        long liveWalBytes,
        long unwrittenBatchCount,
        long freeDiskBytes,
        boolean isDiskFull,
        StoreStatistics store) {
    /**
     * WAL activity.
     *
     * @param syncNanos time spent to write and sync
     * @param writtenBytes includes the padding of frames to whole blocks
     */
    public record WalCounters(long syncCount, long syncNanos, long batchCount, long writtenBytes) {}
}
