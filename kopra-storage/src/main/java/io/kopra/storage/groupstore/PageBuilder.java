package io.kopra.storage.groupstore;

import com.google.common.primitives.Chars;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Collects entries in key order, and writes prefixes of them as {@link Page}s of one level. */
final class PageBuilder {
    /** The key length and the offset. */
    static final int ENTRY_OVERHEAD_BYTES = 2 * Short.BYTES;

    private final int level;
    private ByteBuffer entries = ByteBuffer.allocate(1 << 10);
    private int[] offsets = new int[64];
    private int entryCount;

    PageBuilder(int level) {
        this.level = level;
    }

    int getEntryCount() {
        return entryCount;
    }

    /** Returns the size of a page with the first {@code count} entries. */
    int measurePage(int count) {
        return getOffset(count) + Short.BYTES * (count + 1);
    }

    byte[] copyFirstKey() {
        return Keys.copyBytes(entries, Short.BYTES, entries.getChar(0) & ~Page.TOMBSTONE_FLAG);
    }

    void addRow(RowCursor row) {
        int valueBytes = Math.max(0, row.valueBytes);
        startEntry(row.keyBytes + valueBytes, row.keyBytes | (row.isTombstone() ? Page.TOMBSTONE_FLAG : 0));
        appendBytes(row.buffer, row.keyOffset, row.keyBytes);
        appendBytes(row.buffer, row.valueOffset, valueBytes);
    }

    void addChild(byte[] firstKey, PageRef child) {
        startEntry(firstKey.length + PageRef.BYTES, firstKey.length);
        child.encodeRef(entries.put(firstKey));
    }

    PageRef removeOnlyChild() {
        PageRef child = PageRef.decodeRef(entries, entries.position() - PageRef.BYTES);
        entries.clear();
        entryCount = 0;
        return child;
    }

    /** Adds the entries of {@code page} from {@code startIndex} up to, and excluding, {@code endIndex}. */
    void addEntries(Page page, int startIndex, int endIndex) {
        int start = page.getEntryOffset(startIndex);
        int sizeBytes = page.getEntryOffset(endIndex) - start;
        reserveSpace(endIndex - startIndex, sizeBytes);
        for (int index = startIndex; index < endIndex; index++) {
            offsets[entryCount++] = entries.position() + page.getEntryOffset(index) - start;
        }
        appendBytes(page.getBuffer(), start, sizeBytes);
    }

    /** Writes the first {@code count} entries as a page, and removes them. */
    PageRef writePage(int count, PageWriter writer) throws IOException {
        int entriesBytes = getOffset(count);
        ByteBuffer page = writer.startPage(measurePage(count)).put(entries.slice(0, entriesBytes));
        for (int index = 0; index < count; index++) {
            page.putChar(Chars.checkedCast(offsets[index]));
        }
        page.putChar(Chars.checkedCast(count));
        PageRef ref =
                writer.finishPage(level, computeRefCount(count), copyFirstKey(), level == 0 && count < entryCount);

        entries.flip().position(entriesBytes).compact();
        entryCount -= count;
        for (int index = 0; index < entryCount; index++) {
            offsets[index] = offsets[count + index] - entriesBytes;
        }
        return ref;
    }

    /** Returns the {@link PageRef#count} of a page with the first {@code count} entries. */
    private int computeRefCount(int count) {
        if (level == 0) {
            return count;
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += level == PageRef.DELTA_LEVEL
                    ? entries.getChar(offsets[index]) / Page.TOMBSTONE_FLAG
                    : PageRef.decodeRef(entries, getOffset(index + 1) - PageRef.BYTES)
                            .count();
        }
        return Ints.saturatedCast(sum);
    }

    private int getOffset(int index) {
        return index == entryCount ? entries.position() : offsets[index];
    }

    private void startEntry(int contentBytes, int lengthField) {
        reserveSpace(1, Short.BYTES + contentBytes);
        offsets[entryCount++] = entries.position();
        entries.putChar((char) lengthField);
    }

    private void appendBytes(ByteBuffer source, int offset, int sizeBytes) {
        int position = entries.position();
        entries.put(position, source, offset, sizeBytes).position(position + sizeBytes);
    }

    private void reserveSpace(int addedCount, int addedBytes) {
        if (entryCount + addedCount > offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * entryCount + addedCount);
        }
        if (addedBytes > entries.remaining()) {
            entries = ByteBuffer.allocate(2 * entries.position() + addedBytes).put(entries.flip());
        }
    }
}
