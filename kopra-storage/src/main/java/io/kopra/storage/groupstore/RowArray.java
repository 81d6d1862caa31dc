package io.kopra.storage.groupstore;

import io.kopra.core.environment.CacheLines;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One version of the rows that a group has in a {@link Memtable}. Each write adds a version, which shares the entries of the
 * previous one. The entries are contiguous and hold their keys, so that they can be prefetched.
 *
 * <pre>
 * array: older array, entries (4 bytes each), their used and allocated bytes, row count (2 each),
 *        in key order the offset of each row's entry among the entries (2)
 * entry: {@link ValueRef}, key length (2), key; the key lies as in a node of a {@link SkipList}
 * </pre>
 *
 * A group with many rows or a deleted range moves to a {@link SkipList}. Its last array then only links to the list's head.
 */
final class RowArray extends MemtableRows {
    static final int OLDER_FIELD = 0;
    static final int ENTRIES_FIELD = 4;
    static final int USED_BYTES_FIELD = 8;
    static final int CAPACITY_FIELD = 10;
    static final int ROW_COUNT_FIELD = 12;
    static final int OFFSETS_FIELD = 14;

    /** The row count of an array whose entries are a skip list. */
    static final int IN_LIST = -1;

    /** For one search, loading more lines than this takes longer than its dependent misses. */
    static final int MAX_PREFETCHED_SEARCH_BYTES = 12 * CacheLines.LINE_BYTES;

    private final int array;
    private final int entries;
    private final int rowCount;

    private RowArray(ByteBuffer buffer, int array, int limit) {
        super(buffer, 0, limit);
        this.array = array;
        this.entries = buffer.getInt(array + ENTRIES_FIELD);
        this.rowCount = getRowCount(buffer, array);
    }

    /** Returns the newest version below {@code limit}, or null. */
    static @Nullable MemtableRows findVisibleRows(ByteBuffer buffer, int newestArray, int limit) {
        int array = newestArray;
        while (array >= limit) {
            array = buffer.getInt(array + OLDER_FIELD);
        }
        if (array == 0 || getRowCount(buffer, array) == 0) {
            return null;
        }
        return getRowCount(buffer, array) == IN_LIST
                ? new ListRows(buffer, buffer.getInt(array + ENTRIES_FIELD), limit)
                : new RowArray(buffer, array, limit);
    }

    static int getRowCount(ByteBuffer buffer, int array) {
        return buffer.getShort(array + ROW_COUNT_FIELD);
    }

    static int getOffsetField(int array, int index) {
        return array + OFFSETS_FIELD + Short.BYTES * index;
    }

    /** Loads the entries of {@code array}, which may be 0, unless they exceed {@code maxBytes}. */
    static void prefetchEntries(ByteBuffer buffer, int array, int maxBytes) {
        int usedBytes = array == 0 ? 0 : buffer.getChar(array + USED_BYTES_FIELD);
        if (usedBytes > 0 && usedBytes <= maxBytes) {
            CacheLines.loadRange(buffer, buffer.getInt(array + ENTRIES_FIELD), usedBytes);
        }
    }

    /** Loads the start of each value. The processor follows the copying of a long one by itself. */
    static void prefetchValues(ByteBuffer buffer, int array) {
        int entries = buffer.getInt(array + ENTRIES_FIELD);
        long sum = 0;
        for (int index = getRowCount(buffer, array) - 1; index >= 0; index--) {
            sum += buffer.get(ValueRef.getValueOffset(buffer, entries + buffer.getChar(getOffsetField(array, index))));
        }
        CacheLines.retainLoad(sum);
    }

    /** Returns the index of {@code key}, or else the complement of its insertion point. */
    static int searchKey(ByteBuffer buffer, int array, byte[] key) {
        int entries = buffer.getInt(array + ENTRIES_FIELD);
        long keyPrefix = Keys.readPrefix(key);
        int low = 0;
        int high = getRowCount(buffer, array);
        while (low < high) {
            int middle = (low + high) >>> 1;
            int entry = entries + buffer.getChar(getOffsetField(array, middle));
            int order = Keys.compareKeys(
                    buffer, entry + SkipList.KEY_FIELD, SkipList.getKeyBytes(buffer, entry), key, keyPrefix);
            if (order == 0) {
                return middle;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return ~low;
    }

    @Override
    int findValue(byte[] key) {
        int index = prefetchAndSearch(key);
        return index < 0 ? 0 : getEntry(index);
    }

    @Override
    RowCursor openCursor(boolean isReverse) {
        return new ArrayCursor(isReverse);
    }

    private int prefetchAndSearch(byte[] key) {
        prefetchEntries(buffer, array, MAX_PREFETCHED_SEARCH_BYTES);
        return searchKey(buffer, array, key);
    }

    private int getEntry(int index) {
        return entries + buffer.getChar(getOffsetField(array, index));
    }

    private final class ArrayCursor extends RowCursor {
        private int index;

        ArrayCursor(boolean isReverse) {
            super(isReverse);
            this.buffer = RowArray.this.buffer;
        }

        @Override
        void seekKey(byte[] bound) {
            int found = bound.length == 0 ? 0 : prefetchAndSearch(bound);
            moveToIndex((found < 0 ? ~found : found) - (isReverse ? 1 : 0));
        }

        @Override
        void advanceRow() {
            moveToIndex(index + (isReverse ? -1 : 1));
        }

        private void moveToIndex(int nextIndex) {
            index = nextIndex;
            isValid = index >= 0 && index < rowCount;
            if (isValid) {
                int entry = getEntry(index);
                loadRow(entry, entry, this);
            }
        }
    }
}
