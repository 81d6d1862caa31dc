package io.kopra.storage.groupstore;

import io.kopra.core.environment.CacheLines;
import io.kopra.core.environment.GroupRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sorted array of entries. In an inner page, a key is the lowest of a child, and its value is a {@link PageRef}.
 * The keys precede all values, so that a search reads only the first cache lines. An entry whose tombstone bit is set
 * is a tombstone if its value is empty, and otherwise has a pointer to its value.
 *
 * <pre>
 * page: entry count (2 bytes), a slot for each entry, a tombstone bit for each entry, the keys, the values
 * slot: key offset (2 bytes), value offset (2)
 * </pre>
 */
final class Page implements AutoCloseable {
    static final int FIRST_SLOT_OFFSET = Short.BYTES;
    static final int SLOT_BYTES = 2 * Short.BYTES;

    /** Up to this size, loading all slots and keys at once takes less time than the cache misses of a search. */
    private static final int MAX_PREFETCHED_BYTES = 24 * CacheLines.LINE_BYTES;

    private final PinnedBytes content;
    private final ByteBuffer buffer;
    private final int start;
    private final int entryCount;

    Page(PinnedBytes content) {
        this.content = content;
        this.buffer = content.buffer();
        this.start = content.offset();
        this.entryCount = buffer.getChar(start);
    }

    /** Returns the offset of the first key in a page of {@code entryCount} entries. */
    static int measureHeader(int entryCount) {
        return getTombstoneField(entryCount, entryCount + Byte.SIZE - 1);
    }

    /** Returns the offset of the byte with the tombstone bit of entry {@code index}. */
    static int getTombstoneField(int entryCount, int index) {
        return FIRST_SLOT_OFFSET + SLOT_BYTES * entryCount + (index >>> 3);
    }

    static int getTombstoneMask(int index) {
        return 1 << (index & 7);
    }

    /** Returns whether every entry lies within the page, and has a value that is possible at {@code level}. */
    boolean isWellFormed(int level) {
        int headerBytes = measureHeader(entryCount);
        if (entryCount == 0 || headerBytes > content.sizeBytes() || getKeyOffset(0) != start + headerBytes) {
            return false;
        }
        for (int index = 0; index < entryCount; index++) {
            int valueBytes = getValueOffset(index + 1) - getValueOffset(index);
            if (getKeyOffset(index + 1) < getKeyOffset(index)
                    || valueBytes < 0
                    || getValueOffset(index + 1) > getValueOffset(entryCount)
                    || (level > 0
                            ? !isChildSize(index, valueBytes)
                            : hasTombstoneBit(index) && valueBytes != 0 && valueBytes != PageRef.POINTER_BYTES)) {
                return false;
            }
        }
        return true;
    }

    private boolean isChildSize(int index, int valueBytes) {
        return valueBytes == PageRef.LEGACY_BYTES
                || (valueBytes > PageRef.LEGACY_BYTES
                        && valueBytes == PageRef.measureRef(buffer, getValueOffset(index)));
    }

    int getEntryCount() {
        return entryCount;
    }

    ByteBuffer getBuffer() {
        return buffer;
    }

    /** Returns the offset of a key in the buffer. The entry count, as {@code index}, gives the end of the last key. */
    int getKeyOffset(int index) {
        return start
                + buffer.getChar(start + FIRST_SLOT_OFFSET + (index == entryCount ? Short.BYTES : SLOT_BYTES * index));
    }

    /** Like {@link #getKeyOffset}, for a value. */
    int getValueOffset(int index) {
        return start
                + (index == entryCount
                        ? content.sizeBytes()
                        : buffer.getChar(start + FIRST_SLOT_OFFSET + SLOT_BYTES * index + Short.BYTES));
    }

    int compareKey(int index, byte[] key) {
        return compareKey(index, key, Keys.readPrefix(key));
    }

    private int compareKey(int index, byte[] key, long keyPrefix) {
        int offset = getKeyOffset(index);
        return Keys.compareKeys(buffer, offset, getKeyOffset(index + 1) - offset, key, keyPrefix);
    }

    /** Returns the index of the first key that is not below {@code key}, or the entry count. */
    int findCeiling(byte[] key) {
        int index = searchKey(key);
        return index < 0 ? ~index : index;
    }

    /** Returns the index of the last key that is not above {@code key}, or -1. */
    int findFloor(byte[] key) {
        int index = searchKey(key);
        return index < 0 ? ~index - 1 : index;
    }

    /** Returns the index of {@code key}, or else the complement of its insertion point. */
    int searchKey(byte[] key) {
        long keyPrefix = Keys.readPrefix(key);
        int low = 0;
        int high = entryCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = compareKey(middle, key, keyPrefix);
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

    /** Prepares the first search of a page that is probably not in the processor's caches. */
    void prefetchKeys() {
        int searchedBytes = getKeyOffset(entryCount) - start;
        if (searchedBytes <= MAX_PREFETCHED_BYTES) {
            CacheLines.loadRange(buffer, start, searchedBytes);
        }
    }

    byte[] copyKey(int index) {
        int offset = getKeyOffset(index);
        return Keys.copyBytes(buffer, offset, getKeyOffset(index + 1) - offset);
    }

    /** Passes the value of an entry to {@code sink}, unless it is a tombstone or a pointer. */
    void readValue(int index, GroupRows.ValueSink sink) {
        if (!hasTombstoneBit(index)) {
            sink.acceptValue(buffer, getValueOffset(index), getInlineBytes(index));
        }
    }

    /** Returns the size of what the page itself has of an entry's value. */
    int getInlineBytes(int index) {
        return getValueOffset(index + 1) - getValueOffset(index);
    }

    /** Returns null unless the entry's value is outside the page. */
    @Nullable
    PageRef findPointer(int index) {
        return hasTombstoneBit(index) && getInlineBytes(index) > 0
                ? PageRef.decodePointer(buffer, getValueOffset(index))
                : null;
    }

    List<PageRef> listPointers() {
        List<PageRef> pointers = new ArrayList<>();
        for (int index = 0; index < entryCount; index++) {
            PageRef pointer = findPointer(index);
            if (pointer != null) {
                pointers.add(pointer);
            }
        }
        return pointers;
    }

    PageRef getChild(int index) {
        return PageRef.decodeRef(
                buffer, getValueOffset(index), getInlineBytes(index) > PageRef.LEGACY_BYTES, Keys.EMPTY);
    }

    /** Makes an entry the current row of {@code cursor}. */
    void loadRow(int index, RowCursor cursor) {
        cursor.buffer = buffer;
        cursor.keyOffset = getKeyOffset(index);
        cursor.keyBytes = getKeyOffset(index + 1) - cursor.keyOffset;
        cursor.valueOffset = getValueOffset(index);
        int inlineBytes = getValueOffset(index + 1) - cursor.valueOffset;
        boolean hasBit = hasTombstoneBit(index);
        cursor.valueBytes = hasBit && inlineBytes == 0 ? RowCursor.TOMBSTONE : inlineBytes;
        cursor.isPointer = hasBit && inlineBytes > 0;
    }

    boolean hasTombstoneBit(int index) {
        return (buffer.get(start + getTombstoneField(entryCount, index)) & getTombstoneMask(index)) != 0;
    }

    @Override
    public void close() {
        content.close();
    }
}
