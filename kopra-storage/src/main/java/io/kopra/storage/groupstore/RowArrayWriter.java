package io.kopra.storage.groupstore;

import java.nio.ByteBuffer;

/** Builds the next version of a {@link RowArray}. No reader reaches it until the caller links it. */
record RowArrayWriter(MemtableBuffer memory, SkipListWriter lists) {
    /** Every write copies two bytes for each row of the array. */
    static final int MAX_ROW_COUNT = 192;

    /** The entries of replaced rows count, so this also bounds the versions that an old snapshot passes. */
    static final int MAX_ENTRIES_BYTES = 8 << 10;

    private static final int ENTRY_HEADER_BYTES = SkipList.KEY_FIELD;

    /** {@code older} may be 0, here and in all other methods. */
    boolean canAddMutations(int older, MutationList mutations) {
        return !isInList(older)
                && !mutations.hasRanges()
                && getRowCount(older) + mutations.getCount() <= MAX_ROW_COUNT
                && getUsedBytes(older) + measureEntries(mutations) <= MAX_ENTRIES_BYTES;
    }

    /** Returns an array with the rows of {@code older} and {@code mutations}, whose encoding is at {@code effectsOffset}. */
    int addMutations(int older, MutationList mutations, int effectsOffset) {
        int rowCount = getRowCount(older);
        int usedBytes = getUsedBytes(older);
        int neededBytes = usedBytes + measureEntries(mutations);
        int array = allocateArray(older, rowCount + mutations.getCount());
        if (older != 0) {
            int copiedBytes = RowArray.getOffsetField(0, rowCount) - RowArray.ENTRIES_FIELD;
            memory.bytes.put(array + RowArray.ENTRIES_FIELD, memory.bytes, older + RowArray.ENTRIES_FIELD, copiedBytes);
        }
        if (neededBytes > memory.bytes.getChar(array + RowArray.CAPACITY_FIELD)) {
            // Most groups have one or two writes in a memtable, so the first gets no spare capacity.
            moveEntries(array, neededBytes + usedBytes);
        }
        ByteBuffer buffer = memory.bytes;
        int entries = buffer.getInt(array + RowArray.ENTRIES_FIELD);
        for (int index = 0; index < mutations.getCount(); index++) {
            byte[] key = mutations.getKey(index);
            int entry = entries + usedBytes;
            ValueRef.writeRef(
                    buffer, entry, effectsOffset + mutations.getValueOffset(index), mutations.getValueBytes(index));
            SkipList.writeKey(buffer, entry, key);
            buffer.putChar(acquireOffsetField(buffer, array, key), (char) usedBytes);
            usedBytes += ENTRY_HEADER_BYTES + key.length;
        }
        buffer.putChar(array + RowArray.USED_BYTES_FIELD, (char) usedBytes);
        return array;
    }

    /** Returns an array without rows. */
    int removeRows(int older) {
        return allocateArray(older, 0);
    }

    /** Returns an array that links to a skip list with the rows of {@code older}. That may be {@code older} itself. */
    int moveToList(int older) {
        if (isInList(older)) {
            return older;
        }
        int array = allocateArray(older, 0);
        int head = lists.allocateHead();
        memory.bytes.putInt(array + RowArray.ENTRIES_FIELD, head).putShort(array + RowArray.ROW_COUNT_FIELD, (short)
                RowArray.IN_LIST);
        for (int index = 0; index < getRowCount(older); index++) {
            ByteBuffer buffer = memory.bytes;
            int entry = buffer.getInt(older + RowArray.ENTRIES_FIELD)
                    + buffer.getChar(RowArray.getOffsetField(older, index));
            lists.insertValue(
                    head,
                    SkipList.copyKey(buffer, entry),
                    ValueRef.getValueOffset(buffer, entry),
                    ValueRef.getValueBytes(buffer, entry));
        }
        return array;
    }

    /** Returns the offset field of {@code key}, which is inserted if necessary. */
    private static int acquireOffsetField(ByteBuffer buffer, int array, byte[] key) {
        int index = RowArray.searchKey(buffer, array, key);
        if (index >= 0) {
            return RowArray.getOffsetField(array, index);
        }
        int rowCount = RowArray.getRowCount(buffer, array);
        int field = RowArray.getOffsetField(array, ~index);
        if (~index < rowCount) {
            buffer.put(field + Short.BYTES, buffer, field, Short.BYTES * (rowCount - ~index));
        }
        buffer.putShort(array + RowArray.ROW_COUNT_FIELD, (short) (rowCount + 1));
        return field;
    }

    private void moveEntries(int array, int capacityBytes) {
        int entries = memory.allocateBytes(capacityBytes);
        ByteBuffer buffer = memory.bytes;
        buffer.put(entries, buffer, buffer.getInt(array + RowArray.ENTRIES_FIELD), getUsedBytes(array))
                .putInt(array + RowArray.ENTRIES_FIELD, entries)
                .putChar(array + RowArray.CAPACITY_FIELD, (char) capacityBytes);
    }

    private int allocateArray(int older, int maxRowCount) {
        int array = memory.allocateBytes(RowArray.getOffsetField(0, maxRowCount));
        memory.bytes
                .putInt(array + RowArray.OLDER_FIELD, older)
                .putInt(array + RowArray.ENTRIES_FIELD, 0)
                .putChar(array + RowArray.USED_BYTES_FIELD, (char) 0)
                .putChar(array + RowArray.CAPACITY_FIELD, (char) 0)
                .putShort(array + RowArray.ROW_COUNT_FIELD, (short) 0);
        return array;
    }

    private boolean isInList(int array) {
        return getRowCount(array) == RowArray.IN_LIST;
    }

    private int getRowCount(int array) {
        return array == 0 ? 0 : RowArray.getRowCount(memory.bytes, array);
    }

    private int getUsedBytes(int array) {
        return array == 0 ? 0 : memory.bytes.getChar(array + RowArray.USED_BYTES_FIELD);
    }

    private static int measureEntries(MutationList mutations) {
        return ENTRY_HEADER_BYTES * mutations.getCount() + mutations.getKeyBytes();
    }
}
