package io.kopra.storage.groupstore;

import io.kopra.core.environment.CacheLines;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Groups of a {@link Memtable} that takes no more writes, by their slots in its {@link GroupTable}. */
@SuppressWarnings("ArrayRecordComponent") // Never compared with equals.
record FrozenGroups(ByteBuffer buffer, int[] slots, int limit) {
    int getCount() {
        return slots.length;
    }

    FrozenGroups sliceGroups(int startIndex, int maxCount) {
        return new FrozenGroups(
                buffer, Arrays.copyOfRange(slots, startIndex, Math.min(slots.length, startIndex + maxCount)), limit);
    }

    /** Starts the cache misses of reading the keys, headers and rows. */
    void prefetchContent() {
        GroupTable.prefetchSlots(buffer, slots, RowArrayWriter.MAX_ENTRIES_BYTES);
        for (int slot : slots) {
            // A header lies just before its reference.
            int header = buffer.getInt(GroupTable.getNode(buffer, slot) + SkipList.VALUE_FIELD);
            CacheLines.loadRange(
                    buffer, Math.max(0, header - CacheLines.LINE_BYTES), CacheLines.LINE_BYTES + ValueRef.BYTES);
            int array = GroupTable.getNewestArray(buffer, slot);
            if (array != 0) {
                RowArray.prefetchValues(buffer, array);
            }
        }
    }

    List<GroupKey> copyKeys() {
        List<GroupKey> keys = new ArrayList<>(slots.length);
        for (int slot : slots) {
            keys.add(new GroupKey(SkipList.copyKey(buffer, GroupTable.getNode(buffer, slot))));
        }
        return keys;
    }

    @Nullable
    MemtableRows findRows(int index) {
        return RowArray.findVisibleRows(buffer, GroupTable.getNewestArray(buffer, slots[index]), limit);
    }

    /** Adds the group's header or its deletion to {@code batch}, if the memtable has either. */
    void writeHeader(int index, GroupKey group, IndexStore.Batch batch) throws IOException {
        int header = SkipList.findVisibleValue(buffer, GroupTable.getNode(buffer, slots[index]), limit);
        if (header != 0) {
            boolean isDeleted = ValueRef.getValueBytes(buffer, header) == RowCursor.TOMBSTONE;
            batch.writeValue(IndexTable.HEADERS, group.bytes(), isDeleted ? null : ValueRef.copyValue(buffer, header));
        }
    }
}
