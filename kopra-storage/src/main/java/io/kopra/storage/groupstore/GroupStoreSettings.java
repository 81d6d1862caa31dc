package io.kopra.storage.groupstore;

/**
 * The sizes of a {@link GroupStore}. Tests use small ones. journal/group-store.md has the measurements.
 *
 * @param memtableBytes the size of the memtable that starts a checkpoint
 * @param pageBytes the usual size of a B-tree page before compression
 * @param foldBytes the size at which a group's deltas are folded into its tree
 * @param segmentBytes the size at which a checkpoint starts another segment
 */
public record GroupStoreSettings(int memtableBytes, long cacheBytes, int pageBytes, int foldBytes, int segmentBytes) {
    /** A restart replays up to two memtables. */
    private static final int MAX_MEMTABLE_BYTES = 128 << 20;

    /** One takes writes, one is in a checkpoint, and one may wait for its last snapshots. */
    private static final int MAX_MEMTABLE_COUNT = 3;

    /** A memtable gets a sixteenth of the memory up to this size, and an eighth of the rest: a larger one means fewer deltas and index writes. */
    private static final long SMALL_MEMORY_BYTES = 256 << 20;

    /** Divides {@code memoryBytes} between the memtables and the cache. */
    public static GroupStoreSettings fromMemory(long memoryBytes) {
        int memtableBytes =
                (int) Math.min((memoryBytes + Math.max(0, memoryBytes - SMALL_MEMORY_BYTES)) / 16, MAX_MEMTABLE_BYTES);
        long cacheBytes = memoryBytes - (long) MAX_MEMTABLE_COUNT * computeBlockBytes(memtableBytes);
        return new GroupStoreSettings(memtableBytes, cacheBytes, 8 << 10, 48 << 10, 64 << 20);
    }

    /** Leaves room for the write that fills a memtable. */
    static int computeBlockBytes(int memtableBytes) {
        return memtableBytes + Math.min(memtableBytes / 4, 8 << 20);
    }
}
