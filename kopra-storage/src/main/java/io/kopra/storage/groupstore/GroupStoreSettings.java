package io.kopra.storage.groupstore;

import java.time.Duration;

/**
 * The sizes of a {@link GroupStore}. Tests use small ones. journal/group-store.md has the measurements.
 *
 * @param memtableBytes the size of the memtable that starts a checkpoint
 * @param pageBytes the usual size of a B-tree page before compression
 * @param foldBytes the size at which a group's deltas are folded into its tree
 * @param segmentBytes the size at which a checkpoint starts another segment
 * @param erasurePeriod one sweep rewrites all groups in this time, which bounds how long deleted rows stay on the disk
 */
public record GroupStoreSettings(
        int memtableBytes, long cacheBytes, int pageBytes, int foldBytes, int segmentBytes, Duration erasurePeriod) {
    public static final Duration DEFAULT_ERASURE_PERIOD = Duration.ofDays(5);

    /** A restart replays up to two memtables. */
    private static final int MAX_MEMTABLE_BYTES = 128 << 20;

    /** One takes writes, one is in a checkpoint, and one may wait for its last snapshots. */
    private static final int MAX_MEMTABLE_COUNT = 3;

    /** A memtable gets a sixteenth of the memory up to this size, and an eighth of the rest: a larger one means fewer deltas and index writes. */
    private static final long SMALL_MEMORY_BYTES = 256 << 20;

    public GroupStoreSettings(int memtableBytes, long cacheBytes, int pageBytes, int foldBytes, int segmentBytes) {
        this(memtableBytes, cacheBytes, pageBytes, foldBytes, segmentBytes, DEFAULT_ERASURE_PERIOD);
    }

    /** Divides {@code memoryBytes} between the memtables and the cache. */
    public static GroupStoreSettings fromMemory(long memoryBytes) {
        int memtableBytes =
                (int) Math.min((memoryBytes + Math.max(0, memoryBytes - SMALL_MEMORY_BYTES)) / 16, MAX_MEMTABLE_BYTES);
        long cacheBytes = memoryBytes - (long) MAX_MEMTABLE_COUNT * computeBlockBytes(memtableBytes);
        return new GroupStoreSettings(memtableBytes, cacheBytes, 8 << 10, 48 << 10, 64 << 20);
    }

    /** Returns the settings of a store with 1/{@code scaleFactor} of the groups. Sizes within one group do not change. */
    public GroupStoreSettings divideSizes(int scaleFactor) {
        return new GroupStoreSettings(
                memtableBytes / scaleFactor,
                cacheBytes / scaleFactor,
                pageBytes,
                foldBytes,
                segmentBytes / scaleFactor,
                erasurePeriod);
    }

    public GroupStoreSettings withMemtableBytes(int newMemtableBytes) {
        return new GroupStoreSettings(newMemtableBytes, cacheBytes, pageBytes, foldBytes, segmentBytes, erasurePeriod);
    }

    public GroupStoreSettings withCacheBytes(long newCacheBytes) {
        return new GroupStoreSettings(memtableBytes, newCacheBytes, pageBytes, foldBytes, segmentBytes, erasurePeriod);
    }

    public GroupStoreSettings withErasurePeriod(Duration newErasurePeriod) {
        return new GroupStoreSettings(memtableBytes, cacheBytes, pageBytes, foldBytes, segmentBytes, newErasurePeriod);
    }

    /**
     * Returns whether a value is stored outside its page, which costs a read of it one more step: from 768 bytes with short keys. The
     * summary of its segment repeats the key. journal/value-separation.md compares thresholds.
     */
    boolean separatesValue(int keyBytes, int valueBytes) {
        return valueBytes >= pageBytes * 3 / 32 + 4 * keyBytes;
    }

    /** Leaves room for the write that fills a memtable. */
    static int computeBlockBytes(int memtableBytes) {
        return memtableBytes + Math.min(memtableBytes / 4, 8 << 20);
    }
}
