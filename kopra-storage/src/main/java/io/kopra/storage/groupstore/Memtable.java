package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.core.model.InvariantViolationError;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The writes since a checkpoint, in one buffer: a {@link SkipList} for each {@link IndexTable}, and a hash table with
 * one for each group. One thread writes, and any thread reads without a lock.
 *
 * <p>A range delete removes the keys that its list has, and is recorded so that it hides those of older layers. The
 * recorded ranges of a list are disjoint, and never change.
 */
final class Memtable {
    private static final int INITIAL_FREE_BYTES = 4 << 10;
    private static final int BYTES_PER_BUCKET = 512;
    private static final int FIRST_BUCKET_OFFSET = Integer.BYTES;

    /** A group's head node has no previous node. The field holds the next head of its bucket instead. */
    private static final int NEXT_GROUP_FIELD = SkipList.PREVIOUS_FIELD;

    /**
     * A group's head node has one more link than it has levels: to the group's node in {@link IndexTable#HEADERS}, whose
     * list is so long that a search takes a dozen cache misses.
     */
    private static final int HEADER_LINK_LEVEL = SkipList.MAX_HEIGHT;

    private final MemtableMemory memory;
    private final int bucketCount;
    private final Map<IndexTable, Integer> tableHeads = new EnumMap<>(IndexTable.class);
    private final int[] predecessors = new int[SkipList.MAX_HEIGHT];
    private final SplittableRandom heightRandom = new SplittableRandom(0);
    private final AtomicLong skippedKeyCount = new AtomicLong();

    private volatile MemorySource.Block block;

    /** The end of the writes that snapshots may see. */
    private volatile int publishedBytes;

    private ByteBuffer buffer;
    private int usedBytes;
    private int groupCount;

    Memtable(MemtableMemory memory, int expectedBytes) {
        this.memory = memory;
        this.bucketCount = Integer.highestOneBit(Math.max(1, expectedBytes / BYTES_PER_BUCKET));
        this.usedBytes = getBucketField(bucketCount);
        this.block = memory.acquireBlock(usedBytes + INITIAL_FREE_BYTES);
        this.buffer = block.buffer();
        MemorySegment.ofBuffer(buffer.slice(0, usedBytes)).fill((byte) 0);
        for (IndexTable table : IndexTable.values()) {
            tableHeads.put(table, allocateNode(Keys.EMPTY, SkipList.MAX_HEIGHT));
        }
        publishWrites();
    }

    /** Makes all writes so far visible, atomically. */
    void publishWrites() {
        publishedBytes = usedBytes;
    }

    int getPublishedBytes() {
        return publishedBytes;
    }

    boolean hasRowWrites() {
        return getTable(IndexTable.GROUPS, publishedBytes).hasDeletedRanges() || groupCount > 0;
    }

    MemtableRows getTable(IndexTable table, int limit) {
        return getRows(getTableHead(table), limit);
    }

    MemtableRows getRows(int head, int limit) {
        return new MemtableRows(block.buffer(), head, limit);
    }

    int getTableHead(IndexTable table) {
        return Objects.requireNonNull(tableHeads.get(table));
    }

    /** Returns the head of the group's list, or 0. */
    int findGroupHead(GroupKey group) {
        ByteBuffer current = block.buffer();
        int head = SkipList.readLink(current, getBucketField(group));
        while (head != 0 && SkipList.compareKey(current, head, group.bytes()) != 0) {
            head = current.getInt(head + NEXT_GROUP_FIELD);
        }
        return head;
    }

    /** Returns the head of the group's list, which is created if necessary. */
    int addGroup(GroupKey group) {
        int head = findGroupHead(group);
        if (head == 0) {
            head = allocateNode(group.bytes(), HEADER_LINK_LEVEL + 1);
            buffer.putInt(head + NEXT_GROUP_FIELD, buffer.getInt(getBucketField(group)));
            writeLink(getBucketField(group), head);
            groupCount++;
        }
        return head;
    }

    /** Returns the heads of all groups, in no order. No write may run concurrently. */
    int[] listGroupHeads() {
        int[] heads = new int[groupCount];
        int index = 0;
        for (int bucket = 0; bucket < bucketCount; bucket++) {
            for (int head = buffer.getInt(getBucketField(bucket));
                    head != 0;
                    head = buffer.getInt(head + NEXT_GROUP_FIELD)) {
                heads[index++] = head;
            }
        }
        return heads;
    }

    /** Returns the heads of all groups, ordered by their first four key bytes. RocksDB gains as much from that as from a full sort. */
    int[] listSortedGroupHeads() {
        return Arrays.stream(listGroupHeads())
                .mapToLong(head -> (long) buffer.getInt(head + SkipList.KEY_FIELD) << Integer.SIZE | head)
                .sorted()
                .mapToInt(sortKey -> (int) sortKey)
                .toArray();
    }

    /** Writes a tombstone if {@code value} is null. */
    void writeValue(int head, byte[] key, @Nullable ByteString value) {
        insertValue(head, key, copyValue(value));
    }

    /** The only way to add a key to {@link IndexTable#HEADERS}. */
    void writeHeader(GroupKey group, @Nullable ByteString header) {
        int field = SkipList.getNextField(addGroup(group), HEADER_LINK_LEVEL);
        int node = buffer.getInt(field);
        if (node == 0) {
            writeLink(field, insertValue(getTableHead(IndexTable.HEADERS), group.bytes(), copyValue(header)));
        } else {
            linkValue(node, copyValue(header));
        }
    }

    /** Returns false if a search of {@link IndexTable#HEADERS} would find neither the header nor a deleted range. */
    boolean mayChangeHeader(GroupKey group) {
        int head = findGroupHead(group);
        return (head != 0 && SkipList.readLink(block.buffer(), SkipList.getNextField(head, HEADER_LINK_LEVEL)) != 0)
                || getTable(IndexTable.HEADERS, publishedBytes).hasDeletedRanges();
    }

    void deleteRange(int head, KeyRange range) {
        if (range.isEmpty()) {
            return;
        }
        removeKeys(SkipList.findCeiling(buffer, head, range.start()), range.end());
        int rangesHead = buffer.getInt(head + SkipList.RANGES_FIELD);
        if (rangesHead == 0) {
            rangesHead = allocateNode(Keys.EMPTY, SkipList.MAX_HEIGHT);
            writeLink(head + SkipList.RANGES_FIELD, rangesHead);
        }
        addUncoveredParts(rangesHead, range);
    }

    /** Deletes every group whose key is in {@code range}. */
    void deleteGroups(KeyRange range) {
        for (int head : listGroupHeads()) {
            if (SkipList.compareKey(buffer, head, range.start()) >= 0
                    && SkipList.compareKey(buffer, head, range.end()) < 0) {
                removeKeys(SkipList.getNext(buffer, head), null);
            }
        }
        addSkippedKeys(groupCount);
        deleteRange(getTableHead(IndexTable.GROUPS), range);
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

    /** Moves a memtable that only old snapshots need out of the memory budget. */
    void spillToFile() throws IOException {
        replaceBlock(memory.spillBlock(buffer.slice(0, usedBytes)));
    }

    /** Returns the current memory. */
    MemorySource.Block getBlock() {
        return block;
    }

    private void removeKeys(int firstNode, byte @Nullable [] end) {
        int skippedCount = 0;
        for (int node = firstNode;
                node != 0 && (end == null || SkipList.compareKey(buffer, node, end) < 0);
                node = SkipList.getNext(buffer, node)) {
            if (SkipList.findVisibleValue(buffer, node, usedBytes) == 0) {
                skippedCount++;
            } else {
                linkValue(node, allocateValue(SkipList.REMOVED));
            }
        }
        addSkippedKeys(skippedCount);
    }

    /** A recorded range is a node whose key is the start, and whose only value is the end. */
    private void addUncoveredParts(int rangesHead, KeyRange range) {
        byte[] start = range.start();
        int predecessor = SkipList.findPredecessor(buffer, rangesHead, start, null);
        int skippedCount = 0;
        for (int node = predecessor == rangesHead ? SkipList.getNext(buffer, rangesHead) : predecessor;
                node != 0 && SkipList.compareKey(buffer, node, range.end()) < 0;
                node = SkipList.getNext(buffer, node)) {
            if (SkipList.compareKey(buffer, node, start) > 0) {
                writeValue(rangesHead, start, UnsafeByteOperations.unsafeWrap(SkipList.copyKey(buffer, node)));
            }
            byte[] coveredEnd = SkipList.copyValue(buffer, buffer.getInt(node + SkipList.VALUE_FIELD));
            if (Arrays.compareUnsigned(coveredEnd, start) > 0) {
                start = coveredEnd;
            }
            skippedCount++;
        }
        if (Arrays.compareUnsigned(start, range.end()) < 0) {
            writeValue(rangesHead, start, UnsafeByteOperations.unsafeWrap(range.end()));
        }
        addSkippedKeys(skippedCount);
    }

    /** Returns the node of {@code key}. */
    private int insertValue(int head, byte[] key, int value) {
        int predecessor = SkipList.findPredecessor(buffer, head, key, predecessors);
        int successor = SkipList.getNext(buffer, predecessor);
        if (successor != 0 && SkipList.compareKey(buffer, successor, key) == 0) {
            linkValue(successor, value);
            return successor;
        }
        int height = Math.min(SkipList.MAX_HEIGHT, 1 + Integer.numberOfTrailingZeros(heightRandom.nextInt()) / 2);
        int node = allocateNode(key, height);
        buffer.putInt(node + SkipList.VALUE_FIELD, value);
        buffer.putInt(node + SkipList.PREVIOUS_FIELD, predecessor == head ? 0 : predecessor);
        for (int level = 0; level < height; level++) {
            int field = SkipList.getNextField(predecessors[level], level);
            buffer.putInt(SkipList.getNextField(node, level), buffer.getInt(field));
            writeLink(field, node);
        }
        if (successor != 0) {
            writeLink(successor + SkipList.PREVIOUS_FIELD, node);
        }
        return node;
    }

    private void linkValue(int node, int value) {
        buffer.putInt(value + SkipList.OLDER_VALUE_FIELD, buffer.getInt(node + SkipList.VALUE_FIELD));
        writeLink(node + SkipList.VALUE_FIELD, value);
    }

    /** Links are aligned, so a reader sees the old one or the new one. */
    private void writeLink(int field, int target) {
        VarHandle.releaseFence();
        buffer.putInt(field, target);
    }

    private int allocateNode(byte[] key, int height) {
        if (key.length > Keys.MAX_KEY_BYTES) {
            throw new InvariantViolationError(
                    "Key too long: keyBytes=%d, maxKeyBytes=%d".formatted(key.length, Keys.MAX_KEY_BYTES));
        }
        // listSortedGroupHeads reads four key bytes.
        int start = allocateBytes(Integer.BYTES * height + SkipList.KEY_FIELD + Math.max(key.length, Integer.BYTES));
        int node = start + Integer.BYTES * height;
        for (int field = start; field < node + SkipList.KEY_LENGTH_FIELD; field += Integer.BYTES) {
            buffer.putInt(field, 0);
        }
        buffer.putShort(node + SkipList.KEY_LENGTH_FIELD, (short) key.length).put(node + SkipList.KEY_FIELD, key);
        return node;
    }

    private int copyValue(@Nullable ByteString value) {
        if (value == null) {
            return allocateValue(RowCursor.TOMBSTONE);
        }
        int offset = allocateValue(value.size());
        value.copyTo(buffer.position(offset + SkipList.VALUE_BYTES_FIELD));
        return offset;
    }

    private int allocateValue(int valueBytes) {
        int value = allocateBytes(SkipList.VALUE_BYTES_FIELD + Math.max(0, valueBytes));
        buffer.putInt(value + SkipList.OLDER_VALUE_FIELD, 0).putInt(value + SkipList.VALUE_LENGTH_FIELD, valueBytes);
        return value;
    }

    /** May replace {@link #buffer} with a larger copy. A running read finishes on the old one. */
    private int allocateBytes(int sizeBytes) {
        int offset = usedBytes;
        int end = Math.addExact(offset, sizeBytes + Integer.BYTES - 1) & -Integer.BYTES;
        if (end > buffer.capacity()) {
            MemorySource.Block larger = memory.allocateLargerBlock(end);
            larger.buffer().put(0, buffer, 0, offset);
            replaceBlock(larger);
        }
        usedBytes = end;
        return offset;
    }

    private void replaceBlock(MemorySource.Block replacement) {
        MemorySource.Block previous = block;
        block = replacement;
        buffer = replacement.buffer();
        memory.retireBlock(previous);
    }

    private int getBucketField(GroupKey group) {
        return getBucketField((int) group.hash() & (bucketCount - 1));
    }

    private static int getBucketField(int bucket) {
        return FIRST_BUCKET_OFFSET + Integer.BYTES * bucket;
    }
}
