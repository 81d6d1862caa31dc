package io.kopra.storage.rows;

import com.google.protobuf.ByteString;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest values of small rows and short ranges that have been read, off the heap. A hit costs two cache misses, where a get in
 * RocksDB costs dozens (journal/row-cache.md).
 *
 * <p>Each write to the store has a <i>version</i>, and so has the snapshot after it. A cached row is the row's value in
 * every snapshot from its own version on. A write updates the cached rows before its snapshot is published, and only a
 * read of the latest snapshot adds a row.
 */
final class RowCache implements AutoCloseable {
    /** The value of a row from {@code version} on; null if the row is absent. */
    record CachedRow(long version, @Nullable ByteString value) {}

    private static final int SEGMENT_BITS = 8;

    private final Arena arena = Arena.ofShared();
    private final RowCacheSegment[] segments = new RowCacheSegment[1 << SEGMENT_BITS];

    /** The version of the latest write that has started to update the cache. */
    private volatile long writeVersion;

    RowCache(long capacityBytes) {
        Arrays.setAll(segments, _ -> new RowCacheSegment(arena, capacityBytes / segments.length));
    }

    /** Returns the row as the snapshot of {@code version} has it, or null if the cache cannot tell. */
    @Nullable
    CachedRow findRow(byte[] key, long version) {
        long hash = hashPrefix(key);
        RowCacheSegment segment = selectSegment(hash);
        synchronized (segment) {
            CachedRow row = segment.findRow(hash, key);
            return row != null && row.version() <= version ? row : null;
        }
    }

    /** Caches a row that was read from the snapshot of its version, unless a later write may have changed it. */
    void addRow(byte[] key, CachedRow row) {
        long hash = hashPrefix(key);
        RowCacheSegment segment = selectSegment(hash);
        synchronized (segment) {
            // Under the lock, so that a write that starts after this check finds the row.
            if (row.version() == writeVersion) {
                segment.putRow(hash, key, row);
            }
        }
    }

    /** Returns a range in which a scan of {@code range} begins, as the snapshot of {@code version} has it, or null. */
    @Nullable
    CachedRange findRange(KeyRange range, boolean isReverse, long version) {
        long hash = hashPrefix(range.start());
        RowCacheSegment segment = selectSegment(hash);
        synchronized (segment) {
            CachedRange cached = segment.findRange(hash, bounds -> bounds.containsScanStart(range, isReverse));
            return cached != null && cached.getVersion() <= version ? cached : null;
        }
    }

    /** Like {@link #addRow}, for a range within one prefix. */
    void addRange(CachedRange range) {
        long hash = hashPrefix(range.getBounds().start());
        RowCacheSegment segment = selectSegment(hash);
        synchronized (segment) {
            if (range.getVersion() == writeVersion) {
                segment.putRange(hash, range);
            }
        }
    }

    /** Applies the net effect of a write. One thread calls this, before it publishes the snapshot of {@code version}. */
    void applyWrite(long version, WriteSet.NetEffect effect) {
        writeVersion = version;
        effect.clearedRanges().forEach(this::removeRange);
        List<WriteSet.PointWrite> writes = effect.pointWrites();
        for (int startIndex = 0, endIndex = 0; startIndex < writes.size(); startIndex = endIndex) {
            long hash = hashPrefix(writes.get(startIndex).key());
            do {
                endIndex++;
            } while (endIndex < writes.size() && hashPrefix(writes.get(endIndex).key()) == hash);
            RowCacheSegment segment = selectSegment(hash);
            synchronized (segment) {
                segment.applyWrites(hash, version, writes.subList(startIndex, endIndex));
            }
        }
    }

    private void removeRange(KeyRange range) {
        if (range.isWithinOnePrefix(RocksOptions.PREFIX_BYTES)) {
            long hash = hashPrefix(range.start());
            RowCacheSegment segment = selectSegment(hash);
            synchronized (segment) {
                segment.clearBucket(hash);
            }
            return;
        }
        for (RowCacheSegment segment : segments) {
            synchronized (segment) {
                segment.clearRows();
            }
        }
    }

    /** The rows of a group share a bucket, so a transaction costs one cache miss however many rows it writes. */
    private static long hashPrefix(byte[] key) {
        long prefix = 0;
        for (int index = 0; index < Math.min(key.length, RocksOptions.PREFIX_BYTES); index++) {
            prefix = prefix << Byte.SIZE | Byte.toUnsignedLong(key[index]);
        }
        return prefix * 0x9E3779B97F4A7C15L;
    }

    private RowCacheSegment selectSegment(long hash) {
        return segments[(int) (hash >>> (Long.SIZE - SEGMENT_BITS))];
    }

    @Override
    public void close() {
        arena.close();
    }
}
