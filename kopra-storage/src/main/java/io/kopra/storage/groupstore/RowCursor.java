package io.kopra.storage.groupstore;

import com.google.protobuf.UnsafeByteOperations;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.environment.StoreSnapshot.RowVisitor;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Iterates over rows and tombstones in one direction. The fields describe the current row, until the next move. */
abstract class RowCursor implements AutoCloseable {
    /** The value length of a deleted key. */
    static final int TOMBSTONE = -1;

    /** An operation that passes no more deleted keys than this counts as unaffected by them. */
    static final int FREE_SKIP_COUNT = 512;

    private static final ByteBuffer NO_BUFFER = ByteBuffer.allocate(0);

    final boolean isReverse;
    boolean isValid;
    ByteBuffer buffer = NO_BUFFER;
    int keyOffset;
    int keyBytes;
    int valueOffset;
    int valueBytes;
    /** The value is an encoded pointer, which only a page can have. */
    boolean isPointer;

    /** The number of deleted keys that the cursor has passed. */
    int skippedCount;

    RowCursor(boolean isReverse) {
        this.isReverse = isReverse;
    }

    /** Moves to the first key that is not below {@code bound}, or in reverse to the last key that is. */
    abstract void seekKey(byte[] bound);

    abstract void advanceRow();

    /** Unpins the cursor's pages. */
    @Override
    public void close() {}

    final boolean isTombstone() {
        return valueBytes == TOMBSTONE;
    }

    final PageRef getPointer() {
        return PageRef.decodePointer(buffer, valueOffset);
    }

    final int compareKey(byte[] key) {
        return Keys.compareKeys(buffer, keyOffset, keyBytes, key);
    }

    /** Returns whether a seek to {@code bound} would pass the current row. */
    final boolean isBefore(byte[] bound) {
        return isValid && (compareKey(bound) < 0) != isReverse;
    }

    /** Returns whether the cursor has a row, whose key is below {@code end} unless that is null. */
    final boolean isBelow(byte @Nullable [] end) {
        return isValid && (end == null || compareKey(end) < 0);
    }

    final byte[] copyKey() {
        return Keys.copyBytes(buffer, keyOffset, keyBytes);
    }

    final byte[] copyValueBytes() {
        return Keys.copyBytes(buffer, valueOffset, valueBytes);
    }

    /** Passes the current row to {@code sink}, unless it is a tombstone, and returns whether the scan continues. */
    final boolean passRow(GroupRows.RowSink sink) {
        if (isTombstone()) {
            skippedCount++;
            return true;
        }
        return sink.acceptRow(buffer, keyOffset, keyBytes, valueOffset, valueBytes);
    }

    /** Like {@link #passRow}, with a copy of the row. */
    final boolean visitRow(RowVisitor visitor) {
        return passRow((_, _, _, _, _) -> visitor.visitRow(
                UnsafeByteOperations.unsafeWrap(copyKey()), UnsafeByteOperations.unsafeWrap(copyValueBytes())));
    }
}
