package io.kopra.storage;

import io.kopra.storage.wal.WalSettings;

/**
 * The resources that storage may use.
 *
 * @param memoryBytes native memory for the block cache, memtables, indexes and filters together
 * @param diskReserveBytes the disk counts as full when less than this is free, besides the space that compaction needs
 * @param usesDirectIo bypasses the page cache for the WAL; turn it off on a file system without {@code O_DIRECT}
 */
public record StorageSettings(long memoryBytes, long diskReserveBytes, boolean usesDirectIo, WalSettings wal) {
    public static final long MIN_MEMORY_BYTES = 16L << 20;
    public static final StorageSettings DEFAULT = new StorageSettings(256L << 20, 1L << 30, true, WalSettings.DEFAULT);

    public StorageSettings {
        if (memoryBytes < MIN_MEMORY_BYTES) {
            throw new IllegalArgumentException(
                    "Storage memory is %d bytes, but must be at least %d".formatted(memoryBytes, MIN_MEMORY_BYTES));
        }
        if (diskReserveBytes < 0) {
            throw new IllegalArgumentException(
                    "The disk reserve is %d bytes, but must not be negative".formatted(diskReserveBytes));
        }
    }
}
