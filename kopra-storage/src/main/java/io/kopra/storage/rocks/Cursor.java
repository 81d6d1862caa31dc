package io.kopra.storage.rocks;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.storage.groupstore.KeyRange;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;

/**
 * A reusable bounded iterator over one table. A RocksDB iterator keeps pointers to its bounds and reads them on every
 * seek, so one iterator serves many ranges of one snapshot. One thread at a time uses a cursor.
 */
final class Cursor implements AutoCloseable {
    private static final int INITIAL_BOUND_BYTES = 256;
    private static final int COPY_BUFFER_BYTES = 2 << 10;

    private final RocksDB database;
    private final ColumnFamilyHandle columnFamily;
    private final ReadOptions options = new ReadOptions();

    /** Two copies through this buffer cost less than the allocation of an array in native code. */
    private final byte[] copyBuffer = new byte[COPY_BUFFER_BYTES];

    private Bound lowerBound = new Bound(INITIAL_BOUND_BYTES);
    private Bound upperBound = new Bound(INITIAL_BOUND_BYTES);
    private @Nullable RocksIterator iterator;
    private @Nullable Snapshot iteratorSnapshot;

    private record Bound(ByteBuffer buffer, DirectSlice slice) {
        Bound(int capacityBytes) {
            this(ByteBuffer.allocateDirect(capacityBytes));
        }

        private Bound(ByteBuffer buffer) {
            this(buffer, new DirectSlice(buffer, 0));
        }

        void setKey(byte[] key) {
            buffer.put(0, key);
            slice.setLength(key.length);
        }
    }

    /**
     * Creates a cursor without an iterator.
     *
     * @param usesPrefixFilter whether every range will be within one prefix of the table's Bloom filter
     * @param maxSkippedKeys the number of hidden keys after which one step fails as incomplete, or 0 for no limit
     */
    Cursor(RocksDB database, ColumnFamilyHandle columnFamily, boolean usesPrefixFilter, long maxSkippedKeys) {
        this.database = database;
        this.columnFamily = columnFamily;
        options.setTotalOrderSeek(!usesPrefixFilter)
                .setPrefixSameAsStart(usesPrefixFilter)
                .setMaxSkippableInternalKeys(maxSkippedKeys);
    }

    /** Returns an iterator at the first key of a non-empty {@code range}, or at its last key if {@code isReverse}. */
    RocksIterator seekRange(Snapshot snapshot, KeyRange range, boolean isReverse) {
        int boundBytes = Math.max(range.start().length, range.end().length);
        if (boundBytes > lowerBound.buffer().capacity()) {
            closeIteratorAndBounds();
            lowerBound = new Bound(2 * boundBytes);
            upperBound = new Bound(2 * boundBytes);
        }
        lowerBound.setKey(range.start());
        upperBound.setKey(range.end());
        if (iterator == null || !snapshot.equals(iteratorSnapshot)) {
            closeIterator();
            options.setSnapshot(snapshot)
                    .setIterateLowerBound(lowerBound.slice())
                    .setIterateUpperBound(upperBound.slice());
            iterator = database.newIterator(columnFamily, options);
            iteratorSnapshot = snapshot;
        }
        if (isReverse) {
            iterator.seekForPrev(range.end());
        } else {
            iterator.seek(range.start());
        }
        return iterator;
    }

    ByteString copyKey(RocksIterator positionedIterator) {
        int keyBytes = positionedIterator.key(copyBuffer);
        return keyBytes <= copyBuffer.length
                ? ByteString.copyFrom(copyBuffer, 0, keyBytes)
                : UnsafeByteOperations.unsafeWrap(positionedIterator.key());
    }

    ByteString copyValue(RocksIterator positionedIterator) {
        int valueBytes = positionedIterator.value(copyBuffer);
        return valueBytes <= copyBuffer.length
                ? ByteString.copyFrom(copyBuffer, 0, valueBytes)
                : UnsafeByteOperations.unsafeWrap(positionedIterator.value());
    }

    /** Releases the memtables and files that the iterator pins. The cursor stays usable. */
    void closeIterator() {
        if (iterator != null) {
            iterator.close();
            iterator = null;
        }
    }

    private void closeIteratorAndBounds() {
        closeIterator();
        lowerBound.slice().close();
        upperBound.slice().close();
    }

    @Override
    public void close() {
        closeIteratorAndBounds();
        options.close();
    }
}
