package io.kopra.storage.groupstore;

import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The writes since a checkpoint, in one buffer: a {@link GroupTable} with each group's header and rows, and a
 * {@link SkipList} for each other {@link IndexTable}. One thread writes, and any thread reads without a lock.
 */
final class Memtable {
    private static final int INITIAL_FREE_BYTES = 4 << 10;
    private static final int BYTES_PER_SLOT = 512;

    private final MemtableBuffer memory;
    private final GroupTable groups;
    private final SkipListWriter lists;
    private final RowArrayWriter arrays;
    private final Map<IndexTable, Integer> tableHeads = new EnumMap<>(IndexTable.class);
    private final AtomicLong skippedKeyCount = new AtomicLong();

    /** The end of the writes that snapshots may see. */
    private volatile int publishedBytes;

    private volatile boolean hasDeletedGroups;

    /** Like the writes, it is guarded by the store's write lock. A range delete counts for each of its ends. */
    private long rowWriteCount;

    Memtable(MemtableMemory blocks, int expectedBytes) {
        int slotCount = IntMath.ceilingPowerOfTwo(Math.max(2, expectedBytes / BYTES_PER_SLOT));
        this.memory = new MemtableBuffer(blocks, GroupTable.measureTable(slotCount) + INITIAL_FREE_BYTES);
        this.groups = new GroupTable(memory, slotCount);
        this.lists = new SkipListWriter(memory);
        this.arrays = new RowArrayWriter(memory, lists);
        for (IndexTable table : IndexTable.values()) {
            tableHeads.put(table, lists.allocateHead());
        }
        publishWrites();
    }

    /** Makes all writes so far visible, atomically. */
    void publishWrites() {
        publishedBytes = memory.getUsedBytes();
        lists.discardEmptyRanges();
    }

    int getPublishedBytes() {
        return publishedBytes;
    }

    long getRowWriteCount() {
        return rowWriteCount;
    }

    boolean hasRowWrites() {
        return hasDeletedGroups || groups.getGroupCount() > 0;
    }

    MemtableRows getTable(IndexTable table, int limit) {
        return table == IndexTable.HEADERS
                ? new HeaderRows(getBuffer(), groups, getTableHead(table), limit)
                : new ListRows(getBuffer(), getTableHead(table), limit);
    }

    /** Returns null if {@code group} has no row, tombstone or deleted range below {@code limit}. */
    @Nullable
    MemtableRows findRows(GroupKey group, int limit) {
        ByteBuffer buffer = getBuffer();
        int slot = groups.findSlot(buffer, group);
        return slot == 0 ? null : RowArray.findVisibleRows(buffer, GroupTable.getNewestArray(buffer, slot), limit);
    }

    /** Returns whether a delete of whole groups hides the rows that {@code group} has in older layers. */
    boolean isGroupDeleted(GroupKey group, int limit) {
        return hasDeletedGroups && getTable(IndexTable.GROUPS, limit).findDeletedRange(group.bytes()) != null;
    }

    boolean hasGroup(GroupKey group) {
        return groups.findSlot(getBuffer(), group) != 0;
    }

    /** Returns all groups, nearly in key order. No write may run concurrently or later. */
    FrozenGroups listGroups() {
        return new FrozenGroups(getBuffer(), groups.listSortedSlots(), publishedBytes);
    }

    /** Overlaps the cache misses of about {@code searchCount} searches in each group of {@code keys}. Any thread may call this. */
    void prefetchGroups(List<GroupKey> keys, int searchCount) {
        ByteBuffer buffer = getBuffer();
        int[] slots = new int[keys.size()];
        for (int index = 0; index < slots.length; index++) {
            slots[index] = groups.getFirstSlot(buffer, keys.get(index));
        }
        GroupTable.prefetchSlots(buffer, slots, searchCount * RowArray.MAX_PREFETCHED_SEARCH_BYTES);
    }

    void addGroup(GroupKey group) {
        groups.addGroup(group);
    }

    /** Applies {@code mutations}, which were parsed from {@code effects}. Values stay in one copy of that encoding. */
    void writeEffects(GroupKey group, ByteString effects, MutationList mutations) {
        rowWriteCount += mutations.getCount();
        int effectsOffset = memory.appendBytes(effects);
        int slot = groups.addGroup(group);
        int older = GroupTable.getNewestArray(memory.bytes, slot);
        if (arrays.canAddMutations(older, mutations)) {
            groups.setNewestArray(slot, arrays.addMutations(older, mutations, effectsOffset));
            return;
        }
        int head = acquireList(slot);
        for (int index = 0; index < mutations.getCount(); index++) {
            KeyRange range = mutations.getRange(index);
            if (range == null) {
                lists.insertValue(
                        head,
                        mutations.getKey(index),
                        effectsOffset + mutations.getValueOffset(index),
                        mutations.getValueBytes(index));
            } else {
                rowWriteCount++;
                addSkippedKeys(lists.deleteRange(head, range));
            }
        }
    }

    /** Writes a tombstone if {@code value} is null. */
    void writeRow(GroupKey group, byte[] key, @Nullable ByteString value) {
        rowWriteCount++;
        lists.writeValue(acquireList(groups.addGroup(group)), key, value);
    }

    /** Writes a tombstone if {@code value} is null. */
    void writeHeader(GroupKey group, @Nullable ByteString value) {
        int slot = groups.addGroup(group);
        lists.writeValue(GroupTable.getNode(memory.bytes, slot), value);
    }

    /** Writes to a table other than {@link IndexTable#HEADERS}, a tombstone if {@code value} is null. */
    void writeValue(IndexTable table, byte[] key, @Nullable ByteString value) {
        lists.writeValue(getTableHead(table), key, value);
    }

    void deleteRows(GroupKey group, KeyRange range) {
        rowWriteCount += 2;
        addSkippedKeys(lists.deleteRange(acquireList(groups.addGroup(group)), range));
    }

    /** For {@link IndexTable#GROUPS}, deletes the rows of every group whose key is in {@code range}. */
    void deleteRange(IndexTable table, KeyRange range) {
        if (table == IndexTable.HEADERS) {
            Arrays.stream(listNodes(range)).forEach(lists::removeValue);
        } else if (table == IndexTable.GROUPS) {
            Arrays.stream(listNodes(range)).forEach(this::removeRows);
            hasDeletedGroups = true;
        }
        addSkippedKeys(lists.deleteRange(getTableHead(table), range));
    }

    /** Counts keys that were passed in vain, and would not have been after a checkpoint. */
    void addSkippedKeys(int keyCount) {
        if (keyCount > RowCursor.FREE_SKIP_COUNT) {
            skippedKeyCount.addAndGet(keyCount);
        }
    }

    long getSkippedKeyCount() {
        return skippedKeyCount.get();
    }

    void spillToFile() throws IOException {
        memory.spillToFile();
    }

    /** Returns the current memory. */
    MemorySource.Block getBlock() {
        return memory.getBlock();
    }

    private ByteBuffer getBuffer() {
        return getBlock().buffer();
    }

    private int getTableHead(IndexTable table) {
        return Objects.requireNonNull(tableHeads.get(table));
    }

    /** Returns the head of the group's skip list, which is created if necessary. */
    private int acquireList(int slot) {
        int array = arrays.moveToList(GroupTable.getNewestArray(memory.bytes, slot));
        groups.setNewestArray(slot, array);
        return memory.bytes.getInt(array + RowArray.ENTRIES_FIELD);
    }

    private void removeRows(int node) {
        int slot = groups.addGroup(new GroupKey(SkipList.copyKey(memory.bytes, node)));
        groups.setNewestArray(slot, arrays.removeRows(GroupTable.getNewestArray(memory.bytes, slot)));
    }

    private int[] listNodes(KeyRange range) {
        ByteBuffer buffer = memory.bytes;
        return IntStream.rangeClosed(groups.getPartition(range.start()), groups.getPartition(range.end()))
                .flatMap(partition -> groups.listNodes(buffer, partition))
                .filter(node -> SkipList.compareKey(buffer, node, range.start()) >= 0
                        && SkipList.compareKey(buffer, node, range.end()) < 0)
                .toArray();
    }
}
