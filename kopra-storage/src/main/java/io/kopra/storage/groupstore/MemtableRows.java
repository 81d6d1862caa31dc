package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One list of a {@link Memtable}, as it was when {@code limit} bytes were published. Valid during one read. */
record MemtableRows(ByteBuffer buffer, int head, int limit) {
    GroupKey copyGroupKey() {
        return new GroupKey(SkipList.copyKey(buffer, head));
    }

    /** Returns the offset of the value or tombstone of {@code key}, or 0. */
    int findValue(byte[] key) {
        int node = SkipList.findCeiling(buffer, head, key);
        return node != 0 && SkipList.compareKey(buffer, node, key) == 0
                ? SkipList.findVisibleValue(buffer, node, limit)
                : 0;
    }

    /** Returns the value at an offset from {@link #findValue}, or null for a tombstone. */
    @Nullable
    ByteString copyValue(int value) {
        return SkipList.getValueBytes(buffer, value) == RowCursor.TOMBSTONE
                ? null
                : UnsafeByteOperations.unsafeWrap(SkipList.copyValue(buffer, value));
    }

    boolean isEmpty() {
        return SkipList.getNext(buffer, head) == 0 && !hasDeletedRanges();
    }

    boolean hasDeletedRanges() {
        return getRangesHead() != 0;
    }

    /** Returns false if the key of {@code row} is below all deleted ranges. That needs no search and no copy. */
    boolean mayHaveDeleted(RowCursor row) {
        int first = hasDeletedRanges() ? SkipList.getNext(buffer, getRangesHead()) : 0;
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
        int rangesHead = getRangesHead();
        if (rangesHead == 0) {
            return null;
        }
        int node = SkipList.findPredecessor(buffer, rangesHead, Arrays.copyOf(key, key.length + 1), null);
        int value = node == rangesHead ? 0 : SkipList.findVisibleValue(buffer, node, limit);
        if (value == 0) {
            return null;
        }
        byte[] end = SkipList.copyValue(buffer, value);
        return Arrays.compareUnsigned(key, end) < 0 ? new KeyRange(SkipList.copyKey(buffer, node), end) : null;
    }

    /** Returns the deleted ranges in key order, with adjacent ones joined. */
    List<KeyRange> listDeletedRanges() {
        if (!hasDeletedRanges()) {
            return List.of();
        }
        List<KeyRange> ranges = new ArrayList<>();
        RowCursor cursor = new MemtableRows(buffer, getRangesHead(), limit).openCursor(false);
        for (cursor.seekKey(Keys.EMPTY); cursor.isValid; cursor.advanceRow()) {
            byte[] start = cursor.copyKey();
            boolean isAdjacent =
                    !ranges.isEmpty() && Arrays.equals(ranges.getLast().end(), start);
            ranges.add(new KeyRange(isAdjacent ? ranges.removeLast().start() : start, cursor.copyValueBytes()));
        }
        return ranges;
    }

    /** Returns a cursor that need not be closed. */
    RowCursor openCursor(boolean isReverse) {
        return new ListCursor(this, isReverse);
    }

    private int getRangesHead() {
        return SkipList.readLink(buffer, head + SkipList.RANGES_FIELD);
    }

    private static final class ListCursor extends RowCursor {
        private final int head;
        private final int limit;
        private int node;

        ListCursor(MemtableRows rows, boolean isReverse) {
            super(isReverse);
            this.buffer = rows.buffer;
            this.head = rows.head;
            this.limit = rows.limit;
        }

        @Override
        void seekKey(byte[] bound) {
            int found = isReverse
                    ? SkipList.findPredecessor(buffer, head, bound, null)
                    : SkipList.findCeiling(buffer, head, bound);
            moveToVisibleNode(found == head ? 0 : found);
        }

        @Override
        void advanceRow() {
            moveToVisibleNode(getFollowingNode());
        }

        private int getFollowingNode() {
            return isReverse
                    ? SkipList.readLink(buffer, node + SkipList.PREVIOUS_FIELD)
                    : SkipList.getNext(buffer, node);
        }

        private void moveToVisibleNode(int firstNode) {
            for (node = firstNode; node != 0 && !loadRow(); node = getFollowingNode()) {
                skippedCount++;
            }
            isValid = node != 0;
        }

        private boolean loadRow() {
            int value = SkipList.findVisibleValue(buffer, node, limit);
            if (value == 0) {
                return false;
            }
            keyOffset = node + SkipList.KEY_FIELD;
            keyBytes = SkipList.getKeyBytes(buffer, node);
            valueOffset = value + SkipList.VALUE_BYTES_FIELD;
            valueBytes = SkipList.getValueBytes(buffer, value);
            return true;
        }
    }
}
