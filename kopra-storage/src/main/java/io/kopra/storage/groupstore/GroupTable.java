package io.kopra.storage.groupstore;

import com.google.common.primitives.Chars;
import io.kopra.core.environment.CacheLines;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The groups of a {@link Memtable}: a hash table with linear probing.
 *
 * <pre>
 * slot: node, the hash of its key, newest {@link RowArray} (4 bytes each)
 * </pre>
 *
 * A node is a {@link SkipList} node without links, whose key is the group's and whose value is the header. For range scans,
 * the nodes of each <em>partition</em>, a range of shards, form an unsorted list.
 */
final class GroupTable {
    private static final int HASH_FIELD = 4;
    private static final int ROWS_FIELD = 8;
    private static final int SLOT_BYTES = 12;
    private static final int NEXT_IN_PARTITION_FIELD = SkipList.PREVIOUS_FIELD;

    /** The number of shards. A group key starts with its shard, in two bytes. */
    private static final int MAX_PARTITION_COUNT = 4096;

    private static final double MAX_LOAD_FACTOR = 0.7;

    private final MemtableBuffer memory;

    /** Links to the current table, which is its slot count and then the slots. */
    private final int tableField;

    private final int firstPartitionField;
    private final int partitionCount;
    private int groupCount;

    /** {@code slotCount} is a power of two. */
    GroupTable(MemtableBuffer memory, int slotCount) {
        this.memory = memory;
        this.partitionCount = Math.min(slotCount, MAX_PARTITION_COUNT);
        this.firstPartitionField = memory.allocateZeros(Integer.BYTES * partitionCount);
        this.tableField = memory.allocateBytes(Integer.BYTES);
        memory.writeLink(tableField, allocateTable(slotCount));
    }

    static int measureTable(int slotCount) {
        return SLOT_BYTES * slotCount + Integer.BYTES * Math.min(slotCount, MAX_PARTITION_COUNT);
    }

    /** Returns 0 for an empty slot. */
    static int getNode(ByteBuffer buffer, int slot) {
        return MemtableBuffer.readLink(buffer, slot);
    }

    /** Returns 0 if no row of the group has been written. */
    static int getNewestArray(ByteBuffer buffer, int slot) {
        return MemtableBuffer.readLink(buffer, slot + ROWS_FIELD);
    }

    /** Loads the nodes and arrays of {@code slots}, and entries up to {@code maxBytes}. Each loop needs what the previous one has loaded. */
    static void prefetchSlots(ByteBuffer buffer, int[] slots, int maxBytes) {
        long sum = 0;
        for (int slot : slots) {
            sum += buffer.get(slot) + buffer.get(slot + ROWS_FIELD);
        }
        for (int slot : slots) {
            sum += buffer.get(getNode(buffer, slot) + SkipList.KEY_FIELD)
                    + buffer.get(getNewestArray(buffer, slot) + RowArray.USED_BYTES_FIELD);
        }
        CacheLines.retainLoad(sum);
        for (int slot : slots) {
            RowArray.prefetchEntries(buffer, getNewestArray(buffer, slot), maxBytes);
        }
    }

    void setNewestArray(int slot, int array) {
        memory.writeLink(slot + ROWS_FIELD, array);
    }

    int getGroupCount() {
        return groupCount;
    }

    /** Returns the slot at which the search for {@code group} starts. */
    int getFirstSlot(ByteBuffer buffer, GroupKey group) {
        return getSlot(buffer, MemtableBuffer.readLink(buffer, tableField), (int) group.hash());
    }

    /** Returns the slot of {@code group}, or 0. A table that was replaced still has every write that was published before. */
    int findSlot(ByteBuffer buffer, GroupKey group) {
        int table = MemtableBuffer.readLink(buffer, tableField);
        int hash = (int) group.hash();
        for (int index = hash; ; index++) {
            int slot = getSlot(buffer, table, index);
            int node = getNode(buffer, slot);
            if (node == 0) {
                return 0;
            }
            if (buffer.getInt(slot + HASH_FIELD) == hash && SkipList.compareKey(buffer, node, group.bytes()) == 0) {
                return slot;
            }
        }
    }

    /** Returns the slot of {@code group}, which is added if necessary. The slot is valid until the next call. */
    int addGroup(GroupKey group) {
        int slot = findSlot(memory.bytes, group);
        if (slot != 0) {
            return slot;
        }
        if (groupCount + 1 > MAX_LOAD_FACTOR * getSlotCount()) {
            growTable();
        }
        groupCount++;
        int node = SkipListWriter.allocateNode(memory, group.bytes(), 0);
        int partitionField = getPartitionField(getPartition(group.bytes()));
        memory.bytes.putInt(node + NEXT_IN_PARTITION_FIELD, memory.bytes.getInt(partitionField));
        memory.writeLink(partitionField, node);
        return insertNode(memory.bytes.getInt(tableField), (int) group.hash(), node);
    }

    /**
     * Returns all used slots, ordered by the first four key bytes. RocksDB gains as much from that as from a full sort. No
     * write may run concurrently.
     */
    int[] listSortedSlots() {
        ByteBuffer buffer = memory.bytes;
        return Arrays.stream(listSlots())
                .mapToLong(
                        slot -> (long) buffer.getInt(buffer.getInt(slot) + SkipList.KEY_FIELD) << Integer.SIZE | slot)
                .sorted()
                .mapToInt(sortKey -> (int) sortKey)
                .toArray();
    }

    /** A higher key never has a lower partition. */
    int getPartition(byte[] key) {
        int shard = Chars.fromBytes(key.length > 0 ? key[0] : 0, key.length > 1 ? key[1] : 0);
        return Math.min(shard, MAX_PARTITION_COUNT - 1) * partitionCount / MAX_PARTITION_COUNT;
    }

    int getLastPartition() {
        return partitionCount - 1;
    }

    /** Returns the nodes of {@code partition}, in no order. */
    IntStream listNodes(ByteBuffer buffer, int partition) {
        return IntStream.iterate(
                getFirstNode(buffer, partition),
                node -> node != 0,
                node -> buffer.getInt(node + NEXT_IN_PARTITION_FIELD));
    }

    /** Returns 0 if {@code partition} is empty. */
    int getFirstNode(ByteBuffer buffer, int partition) {
        return MemtableBuffer.readLink(buffer, getPartitionField(partition));
    }

    private int getPartitionField(int partition) {
        return firstPartitionField + Integer.BYTES * partition;
    }

    private int getSlotCount() {
        return memory.bytes.getInt(memory.bytes.getInt(tableField));
    }

    private int[] listSlots() {
        ByteBuffer buffer = memory.bytes;
        int[] slots = new int[groupCount];
        int slot = getSlot(buffer, buffer.getInt(tableField), 0);
        for (int count = 0; count < slots.length; slot += SLOT_BYTES) {
            if (buffer.getInt(slot) != 0) {
                slots[count++] = slot;
            }
        }
        return slots;
    }

    private void growTable() {
        int table = allocateTable(2 * getSlotCount());
        ByteBuffer buffer = memory.bytes;
        for (int slot : listSlots()) {
            setNewestArray(
                    insertNode(table, buffer.getInt(slot + HASH_FIELD), getNode(buffer, slot)),
                    getNewestArray(buffer, slot));
        }
        memory.writeLink(tableField, table);
    }

    private int insertNode(int table, int hash, int node) {
        ByteBuffer buffer = memory.bytes;
        for (int index = hash; ; index++) {
            int slot = getSlot(buffer, table, index);
            if (buffer.getInt(slot) == 0) {
                buffer.putInt(slot + HASH_FIELD, hash);
                memory.writeLink(slot, node);
                return slot;
            }
        }
    }

    private int allocateTable(int slotCount) {
        int table = memory.allocateZeros(Integer.BYTES + SLOT_BYTES * slotCount);
        memory.bytes.putInt(table, slotCount);
        return table;
    }

    /** {@code index} wraps around. */
    private static int getSlot(ByteBuffer buffer, int table, int index) {
        return table + Integer.BYTES + SLOT_BYTES * (index & (buffer.getInt(table) - 1));
    }
}
