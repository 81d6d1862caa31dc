package io.kopra.storage.groupstore;

/**
 * The current state of the store, or of one part of it.
 *
 * @param memoryBytes all that counts against the memory budget
 * @param pendingCompactionBytes garbage in segments, and what RocksDB has yet to merge
 * @param isWriteStalled whether writes are slowed or stopped until checkpoints or compactions catch up
 */
public record StoreStatistics(
        long tableFileBytes, long memoryBytes, long pendingCompactionBytes, boolean isWriteStalled) {
    public static final StoreStatistics CLOSED = new StoreStatistics(0, 0, 0, false);

    public StoreStatistics addStatistics(StoreStatistics other) {
        return new StoreStatistics(
                tableFileBytes + other.tableFileBytes,
                memoryBytes + other.memoryBytes,
                pendingCompactionBytes + other.pendingCompactionBytes,
                isWriteStalled || other.isWriteStalled);
    }
}
