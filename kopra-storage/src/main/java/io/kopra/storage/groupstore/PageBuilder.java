package io.kopra.storage.groupstore;

import com.google.common.primitives.Chars;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Collects entries in key order, and writes prefixes of them as {@link Page}s of one level. */
final class PageBuilder {
    /** Without the tombstone bit. */
    static final int ENTRY_OVERHEAD_BYTES = Page.SLOT_BYTES;

    /** The keys, or the values, of all entries. */
    private static final class Column {
        byte[] bytes = new byte[1 << 10];

        /** The start of each entry, and then the end of the last. */
        int[] offsets = new int[64];

        /** Makes entry {@code index} the last, and returns its offset. */
        int reserveEntry(int index, int sizeBytes) {
            if (index + 1 == offsets.length) {
                offsets = Arrays.copyOf(offsets, 2 * offsets.length);
            }
            int offset = offsets[index];
            offsets[index + 1] = offset + sizeBytes;
            if (offset + sizeBytes > bytes.length) {
                bytes = Arrays.copyOf(bytes, 2 * offset + sizeBytes);
            }
            return offset;
        }

        void appendEntry(int index, ByteBuffer source, int sourceOffset, int sizeBytes) {
            int offset = reserveEntry(index, sizeBytes);
            source.get(sourceOffset, bytes, offset, sizeBytes);
        }

        /** Fills the reserved entries from {@code startIndex} up to, and excluding, {@code endIndex}. */
        void fillEntries(int startIndex, int endIndex, ByteBuffer source, int sourceOffset) {
            source.get(sourceOffset, bytes, offsets[startIndex], offsets[endIndex] - offsets[startIndex]);
        }

        void removePrefix(int removedCount, int keptCount) {
            int removedBytes = offsets[removedCount];
            for (int index = 0; index <= keptCount; index++) {
                offsets[index] = offsets[removedCount + index] - removedBytes;
            }
            System.arraycopy(bytes, removedBytes, bytes, 0, offsets[keptCount]);
        }
    }

    private final int level;
    private final Column keys = new Column();
    private final Column values = new Column();

    /** See {@link Page}. */
    private BitSet tombstoneBits = new BitSet();

    private int entryCount;

    PageBuilder(int level) {
        this.level = level;
    }

    boolean isDelta() {
        return level == PageRef.DELTA_LEVEL;
    }

    int getEntryCount() {
        return entryCount;
    }

    /** Returns the size of a page with the first {@code count} entries. */
    int measurePage(int count) {
        return Page.measureHeader(count) + keys.offsets[count] + values.offsets[count];
    }

    byte[] copyFirstKey() {
        return Arrays.copyOf(keys.bytes, keys.offsets[1]);
    }

    void addRow(RowCursor row) {
        if (row.isTombstone() || row.isPointer) {
            tombstoneBits.set(entryCount);
        }
        keys.appendEntry(entryCount, row.buffer, row.keyOffset, row.keyBytes);
        values.appendEntry(entryCount++, row.buffer, row.valueOffset, Math.max(0, row.valueBytes));
    }

    void addRow(ByteString key, ByteString value) {
        keys.appendEntry(entryCount, key.asReadOnlyByteBuffer().slice(), 0, key.size());
        values.appendEntry(entryCount++, value.asReadOnlyByteBuffer().slice(), 0, value.size());
    }

    /** Adds the key of {@code row}, with a pointer to its {@code value}. */
    void addPointer(RowCursor row, PageRef value) {
        tombstoneBits.set(entryCount);
        keys.appendEntry(entryCount, row.buffer, row.keyOffset, row.keyBytes);
        values.reserveEntry(entryCount, PageRef.POINTER_BYTES);
        setPointer(entryCount++, value);
    }

    private void setPointer(int index, PageRef value) {
        value.encodePointer(ByteBuffer.wrap(values.bytes, values.offsets[index], PageRef.POINTER_BYTES));
    }

    void addChild(byte[] firstKey, PageRef child) {
        keys.appendEntry(entryCount, ByteBuffer.wrap(firstKey), 0, firstKey.length);
        int offset = values.reserveEntry(entryCount++, child.getEncodedBytes());
        child.encodeRef(ByteBuffer.wrap(values.bytes, offset, child.getEncodedBytes()));
    }

    PageRef removeOnlyChild() {
        entryCount = 0;
        return getChild(0);
    }

    /** Adds the entries of the tree page {@code page} from {@code startIndex} up to, and excluding, {@code endIndex}. */
    void addEntries(Page page, int startIndex, int endIndex) {
        int firstAddedIndex = entryCount;
        for (int index = startIndex; index < endIndex; index++) {
            if (page.hasTombstoneBit(index)) {
                tombstoneBits.set(entryCount);
            }
            keys.reserveEntry(entryCount, page.getKeyOffset(index + 1) - page.getKeyOffset(index));
            values.reserveEntry(entryCount++, page.getValueOffset(index + 1) - page.getValueOffset(index));
        }
        keys.fillEntries(firstAddedIndex, entryCount, page.getBuffer(), page.getKeyOffset(startIndex));
        values.fillEntries(firstAddedIndex, entryCount, page.getBuffer(), page.getValueOffset(startIndex));
    }

    /** Writes the first {@code count} entries as a page, and removes them. */
    PageRef writePage(int count, PageWriter writer) throws IOException {
        int flags = level > 0 ? combineChildFlags(count) : retainValues(count, writer.values);
        int keysOffset = Page.measureHeader(count);
        int valuesOffset = keysOffset + keys.offsets[count];
        ByteBuffer page = writer.startPage(measurePage(count)).putChar(Chars.checkedCast(count));
        for (int index = 0; index < count; index++) {
            page.putChar(Chars.checkedCast(keysOffset + keys.offsets[index]))
                    .putChar(Chars.checkedCast(valuesOffset + values.offsets[index]));
        }
        writeTombstones(count, page);
        page.put(keys.bytes, 0, keys.offsets[count]).put(values.bytes, 0, values.offsets[count]);
        PageRef ref = writer.finishPage(
                level,
                computeRefCount(count),
                flags,
                buildKeyFilter(count),
                copyFirstKey(),
                level == 0 && count < entryCount);
        entryCount -= count;
        keys.removePrefix(count, entryCount);
        values.removePrefix(count, entryCount);
        if (!tombstoneBits.isEmpty()) {
            tombstoneBits = tombstoneBits.get(count, count + entryCount);
        }
        return ref;
    }

    private int combineChildFlags(int count) {
        int flags = 0;
        for (int index = 0; index < count; index++) {
            flags |= getChild(index).flags();
        }
        return flags & ~PageRef.IS_LEGACY;
    }

    /** Keeps the values of the first {@code count} entries live, moves those that must move, and returns the flags of their page. */
    private int retainValues(int count, ValueWriter writer) throws IOException {
        int maxValueBytes = 0;
        for (int index = 0; index < count && values.offsets[count] >= PageRef.LARGE_VALUE_BYTES; index++) {
            maxValueBytes = Math.max(maxValueBytes, values.offsets[index + 1] - values.offsets[index]);
        }
        int flags = 0;
        ByteBuffer buffer = ByteBuffer.wrap(values.bytes);
        List<ValueWriter.Move> moves = new ArrayList<>();
        for (int index = tombstoneBits.nextSetBit(0);
                index >= 0 && index < count;
                index = tombstoneBits.nextSetBit(index + 1)) {
            if (values.offsets[index + 1] > values.offsets[index]) {
                PageRef value = PageRef.decodePointer(buffer, values.offsets[index]);
                flags = PageRef.HAS_POINTERS;
                maxValueBytes = Math.max(maxValueBytes, value.pageBytes());
                byte[] key = Arrays.copyOfRange(keys.bytes, keys.offsets[index], keys.offsets[index + 1]);
                if (!writer.tryRetainValue(key, value)) {
                    moves.add(new ValueWriter.Move(index, key, value));
                }
            }
        }
        writer.moveValues(moves, (value, index) -> setPointer(index, value));
        return maxValueBytes >= PageRef.LARGE_VALUE_BYTES ? flags | PageRef.HAS_LARGE_VALUE : flags;
    }

    private byte[] buildKeyFilter(int count) {
        byte[] filter = level == PageRef.DELTA_LEVEL ? KeyFilter.allocateFilter(count) : Keys.EMPTY;
        for (int index = 0; index < count && filter.length > 0; index++) {
            KeyFilter.addKey(
                    filter,
                    KeyFilter.hashKey(keys.bytes, keys.offsets[index], keys.offsets[index + 1] - keys.offsets[index]));
        }
        return filter;
    }

    private void writeTombstones(int count, ByteBuffer page) {
        int index = tombstoneBits.nextSetBit(0);
        for (int firstIndex = 0; firstIndex < count; firstIndex += Byte.SIZE) {
            int bits = 0;
            for (; index >= 0 && index < firstIndex + Byte.SIZE; index = tombstoneBits.nextSetBit(index + 1)) {
                bits |= Page.getTombstoneMask(index);
            }
            page.put((byte) bits);
        }
    }

    /** Returns the {@link PageRef#count} of a page with the first {@code count} entries. */
    private int computeRefCount(int count) {
        if (level <= 0) {
            return level == 0 ? count : tombstoneBits.cardinality();
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += getChild(index).count();
        }
        return Ints.saturatedCast(sum);
    }

    private PageRef getChild(int index) {
        return PageRef.decodeRef(
                ByteBuffer.wrap(values.bytes),
                values.offsets[index],
                values.offsets[index + 1] - values.offsets[index] > PageRef.LEGACY_BYTES,
                Keys.EMPTY);
    }
}
