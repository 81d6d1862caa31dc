package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sorted array of entries. In an inner page, a key is the lowest of a child, and its value is a {@link PageRef}.
 *
 * <pre>
 * page:  entries, the offset of each entry (2 bytes), the entry count (2)
 * entry: key length, with the top bit set for a tombstone (2 bytes), key, value
 * </pre>
 */
final class Page implements AutoCloseable {
    static final int TOMBSTONE_FLAG = 0x8000;

    private final PinnedBytes content;
    private final ByteBuffer buffer;
    private final int start;
    private final int entryCount;
    private final int offsetsStart;

    Page(PinnedBytes content) {
        this.content = content;
        this.buffer = content.buffer();
        this.start = content.offset();
        int countField = start + content.sizeBytes() - Short.BYTES;
        this.entryCount = buffer.getChar(countField);
        this.offsetsStart = countField - Short.BYTES * entryCount;
    }

    /** Returns whether every entry lies within the page, and has a value that is possible at {@code level}. */
    boolean isWellFormed(int level) {
        if (entryCount == 0 || offsetsStart < start) {
            return false;
        }
        int end = offsetsStart;
        for (int index = entryCount - 1; index >= 0; index--) {
            int entry = getEntryOffset(index);
            int valueBytes = entry + Short.BYTES > end ? -1 : end - entry - Short.BYTES - getKeyBytes(entry);
            if (valueBytes < 0 || (level > 0 && valueBytes != PageRef.BYTES)) {
                return false;
            }
            end = entry;
        }
        return true;
    }

    int getEntryCount() {
        return entryCount;
    }

    ByteBuffer getBuffer() {
        return buffer;
    }

    /** Returns the offset of an entry in the buffer. The entry count, as {@code index}, gives the end of the last entry. */
    int getEntryOffset(int index) {
        return index == entryCount ? offsetsStart : start + buffer.getChar(offsetsStart + Short.BYTES * index);
    }

    int compareKey(int index, byte[] key) {
        int entry = getEntryOffset(index);
        return Keys.compareKeys(buffer, entry + Short.BYTES, getKeyBytes(entry), key);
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
        int low = 0;
        int high = entryCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = compareKey(middle, key);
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

    byte[] copyKey(int index) {
        int entry = getEntryOffset(index);
        return Keys.copyBytes(buffer, entry + Short.BYTES, getKeyBytes(entry));
    }

    /** Returns null for a tombstone. */
    @Nullable
    ByteString copyValue(int index) {
        int entry = getEntryOffset(index);
        int valueOffset = getValueOffset(entry);
        return isTombstone(entry)
                ? null
                : UnsafeByteOperations.unsafeWrap(
                        Keys.copyBytes(buffer, valueOffset, getEntryOffset(index + 1) - valueOffset));
    }

    PageRef getChild(int index) {
        return PageRef.decodeRef(buffer, getValueOffset(getEntryOffset(index)));
    }

    /** Makes an entry the current row of {@code cursor}. */
    void loadRow(int index, RowCursor cursor) {
        int entry = getEntryOffset(index);
        cursor.buffer = buffer;
        cursor.keyOffset = entry + Short.BYTES;
        cursor.keyBytes = getKeyBytes(entry);
        cursor.valueOffset = cursor.keyOffset + cursor.keyBytes;
        cursor.valueBytes = isTombstone(entry) ? RowCursor.TOMBSTONE : getEntryOffset(index + 1) - cursor.valueOffset;
    }

    private boolean isTombstone(int entry) {
        return (buffer.getChar(entry) & TOMBSTONE_FLAG) != 0;
    }

    private int getKeyBytes(int entry) {
        return buffer.getChar(entry) & ~TOMBSTONE_FLAG;
    }

    private int getValueOffset(int entry) {
        return entry + Short.BYTES + getKeyBytes(entry);
    }

    @Override
    public void close() {
        content.close();
    }
}
