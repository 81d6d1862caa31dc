package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one group or table of a {@link Memtable}, as they were when {@code limit} bytes were published. Valid during one read. */
abstract sealed class MemtableRows permits RowArray, ListRows, HeaderRows {
    final ByteBuffer buffer;
    final int limit;

    /** The {@link SkipList} of deleted ranges, or 0. */
    private final int rangesHead;

    MemtableRows(ByteBuffer buffer, int rangesHead, int limit) {
        this.buffer = buffer;
        this.rangesHead = rangesHead;
        this.limit = limit;
    }

    /** Returns the {@link ValueRef} of {@code key}, or 0. */
    abstract int findValue(byte[] key);

    /** Returns rows whose cursors may omit the keys outside {@code range}. */
    MemtableRows limitToRange(KeyRange range) {
        return this;
    }

    /** Returns a cursor that need not be closed. */
    abstract RowCursor openCursor(boolean isReverse);

    /** Returns the value at an offset from {@link #findValue}, or null for a tombstone. */
    @Nullable
    ByteString copyValue(int value) {
        return ValueRef.getValueBytes(buffer, value) == RowCursor.TOMBSTONE
                ? null
                : UnsafeByteOperations.unsafeWrap(ValueRef.copyValue(buffer, value));
    }

    boolean hasDeletedRanges() {
        return rangesHead != 0;
    }

    /** Returns false if the key of {@code row} is below all deleted ranges. That needs no search and no copy. */
    boolean mayHaveDeleted(RowCursor row) {
        int first = hasDeletedRanges() ? SkipList.getNext(buffer, rangesHead) : 0;
        return first != 0
                && Keys.compareKeys(
                                buffer,
                                first + SkipList.KEY_FIELD,
                                SkipList.getKeyBytes(buffer, first),
                                row.buffer,
                                row.keyOffset,
                                row.keyBytes)
                        <= 0;
    }

    /** Returns the deleted range that contains {@code key}. It hides only the keys of older layers. */
    @Nullable
    KeyRange findDeletedRange(byte[] key) {
        if (rangesHead == 0) {
            return null;
        }
        int node = SkipList.findPredecessor(buffer, rangesHead, Arrays.copyOf(key, key.length + 1), null);
        int value = node == rangesHead ? 0 : SkipList.findVisibleValue(buffer, node, limit);
        if (value == 0) {
            return null;
        }
        byte[] end = ValueRef.copyValue(buffer, value);
        return Arrays.compareUnsigned(key, end) < 0 ? new KeyRange(SkipList.copyKey(buffer, node), end) : null;
    }

    /** Returns the deleted ranges in key order, with adjacent ones joined. */
    List<KeyRange> listDeletedRanges() {
        if (!hasDeletedRanges()) {
            return List.of();
        }
        List<KeyRange> ranges = new ArrayList<>();
        RowCursor cursor = new ListRows(buffer, rangesHead, limit).openCursor(false);
        for (cursor.seekKey(Keys.EMPTY); cursor.isValid; cursor.advanceRow()) {
            byte[] start = cursor.copyKey();
            boolean isAdjacent =
                    !ranges.isEmpty() && Arrays.equals(ranges.getLast().end(), start);
            ranges.add(new KeyRange(isAdjacent ? ranges.removeLast().start() : start, cursor.copyValueBytes()));
        }
        return ranges;
    }

    /** Makes the key of {@code node}, with the {@link ValueRef} {@code value}, the current row of {@code cursor}. */
    void loadRow(int node, int value, RowCursor cursor) {
        cursor.keyOffset = node + SkipList.KEY_FIELD;
        cursor.keyBytes = SkipList.getKeyBytes(buffer, node);
        cursor.valueOffset = ValueRef.getValueOffset(buffer, value);
        cursor.valueBytes = ValueRef.getValueBytes(buffer, value);
    }
}
