package io.kopra.storage.rows;

/**
 * The current state of the store.
 *
 * @param memoryBytes all that counts against the memory budget, {@code memtableBytes} included
 * @param isWriteStalled whether writes are slowed or stopped until flushes or compactions catch up
 */
public record StoreStatistics(
        long tableFileBytes,
        long memoryBytes,
        long memtableBytes,
        long pendingCompactionBytes,
        long snapshotCount,
        boolean isWriteStalled) {
    static final StoreStatistics CLOSED = new StoreStatistics(0, 0, 0, 0, 0, false);
}
