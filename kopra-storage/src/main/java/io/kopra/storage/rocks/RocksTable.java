package io.kopra.storage.rocks;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.core.environment.StoreSnapshot.RowVisitor;
import io.kopra.storage.groupstore.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;

/** The reads and writes of one column family. */
final class RocksTable implements AutoCloseable {
    /** A range with more keys than this is deleted by a range tombstone, which slows reads until it is compacted. */
    static final int MAX_POINT_DELETES = 1_024;

    /** A range with this many adjacent hidden keys is also deleted by a range tombstone, rather than searched. */
    private static final int MAX_SKIPPED_KEYS = 4_096;

    private final RocksDB database;
    private final ColumnFamilyHandle columnFamily;
    private final boolean hasPrefixFilter;
    private final CursorPools scanCursors;
    private final CursorPools deleteCursors;

    private record CursorPools(CursorPool withinPrefix, CursorPool acrossPrefixes) {}

    RocksTable(RocksDB database, ColumnFamilyHandle columnFamily, boolean hasPrefixFilter) {
        this.database = database;
        this.columnFamily = columnFamily;
        this.hasPrefixFilter = hasPrefixFilter;
        this.scanCursors = createCursorPools(0);
        this.deleteCursors = createCursorPools(MAX_SKIPPED_KEYS);
    }

    private CursorPools createCursorPools(int maxSkippedKeys) {
        return new CursorPools(
                new CursorPool(() -> new Cursor(database, columnFamily, true, maxSkippedKeys)),
                new CursorPool(() -> new Cursor(database, columnFamily, false, maxSkippedKeys)));
    }

    private CursorPool selectPool(CursorPools pools, KeyRange range) {
        return hasPrefixFilter && Arrays.mismatch(range.start(), range.end()) >= RocksOptions.PREFIX_BYTES
                ? pools.withinPrefix()
                : pools.acrossPrefixes();
    }

    @Nullable
    ByteString getValue(ReadOptions options, byte[] key) throws RocksDBException {
        byte[] value = database.get(columnFamily, options, key);
        return value == null ? null : UnsafeByteOperations.unsafeWrap(value);
    }

    void scanRange(Snapshot snapshot, KeyRange range, boolean isReverse, RowVisitor visitor) throws RocksDBException {
        if (range.isEmpty()) {
            return;
        }
        CursorPool pool = selectPool(scanCursors, range);
        Cursor cursor = pool.acquireCursor();
        try {
            RocksIterator iterator = cursor.seekRange(snapshot, range, isReverse);
            while (iterator.isValid()) {
                if (!visitor.visitRow(cursor.copyKey(iterator), cursor.copyValue(iterator))) {
                    return;
                }
                if (isReverse) {
                    iterator.prev();
                } else {
                    iterator.next();
                }
            }
            iterator.status();
        } finally {
            pool.releaseCursor(cursor);
        }
    }

    /** Returns the keys in {@code range}, or null if there are too many to delete one by one. */
    @Nullable
    List<byte[]> listFewKeys(Snapshot snapshot, KeyRange range) throws RocksDBException {
        CursorPool pool = selectPool(deleteCursors, range);
        Cursor cursor = pool.acquireCursor();
        try {
            List<byte[]> keys = new ArrayList<>();
            RocksIterator iterator = cursor.seekRange(snapshot, range, false);
            for (; iterator.isValid(); iterator.next()) {
                if (keys.size() == MAX_POINT_DELETES) {
                    return null;
                }
                keys.add(iterator.key());
            }
            iterator.status();
            return keys;
        } catch (RocksDBException e) {
            if (RocksFailures.isIncomplete(e)) {
                return null;
            }
            throw e;
        } finally {
            pool.releaseCursor(cursor);
        }
    }

    /** Returns the size of the files above the last level, which bounds the growth since the last full compaction. */
    long measureUncompactedBytes() {
        ColumnFamilyMetaData metadata = database.getColumnFamilyMetaData(columnFamily);
        return metadata.size() - metadata.levels().getLast().size();
    }

    ColumnFamilyHandle getColumnFamily() {
        return columnFamily;
    }

    void closeIdleIterators() {
        listPools().forEach(CursorPool::closeIdleIterators);
    }

    private List<CursorPool> listPools() {
        return List.of(
                scanCursors.withinPrefix(),
                scanCursors.acrossPrefixes(),
                deleteCursors.withinPrefix(),
                deleteCursors.acrossPrefixes());
    }

    @Override
    public void close() {
        listPools().forEach(CursorPool::close);
    }
}
