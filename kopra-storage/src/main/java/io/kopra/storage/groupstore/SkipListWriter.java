package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.core.model.InvariantViolationError;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Changes the {@link SkipList}s of one memtable.
 *
 * <p>A range delete removes the keys that its list has, and is recorded so that it hides those of older layers. The
 * recorded ranges of a list are disjoint, and never change.
 */
final class SkipListWriter {
    /** A list gets {@link EmptyRanges} once a delete has passed this many removed keys and recorded ranges. */
    private static final int MAX_UNTRACKED_SKIP_COUNT = 32;

    private final MemtableBuffer memory;
    private final SplittableRandom heightRandom = new SplittableRandom(0);

    /** For each level, the last node before the gap that the latest write ended at. Ascending keys need no search. */
    private final int[] predecessors = new int[SkipList.MAX_HEIGHT];

    private int latestHead;

    /** By head. Only a checkpoint drops removed keys, and none can start inside an atomic write. */
    private final Map<Integer, EmptyRanges> emptyRanges = new HashMap<>();

    SkipListWriter(MemtableBuffer memory) {
        this.memory = memory;
    }

    static int allocateNode(MemtableBuffer memory, byte[] key, int height) {
        if (key.length > Keys.MAX_KEY_BYTES) {
            throw new InvariantViolationError(
                    "Key too long: keyBytes=%d, maxKeyBytes=%d".formatted(key.length, Keys.MAX_KEY_BYTES));
        }
        // GroupTable.listSortedSlots reads four key bytes.
        int start =
                memory.allocateBytes(Integer.BYTES * height + SkipList.KEY_FIELD + Math.max(key.length, Integer.BYTES));
        int node = start + Integer.BYTES * height;
        for (int field = start; field < node + SkipList.KEY_LENGTH_FIELD; field += Integer.BYTES) {
            memory.bytes.putInt(field, 0);
        }
        SkipList.writeKey(memory.bytes, node, key);
        return node;
    }

    int allocateHead() {
        return allocateNode(memory, Keys.EMPTY, SkipList.MAX_HEIGHT);
    }

    /** Writes a tombstone if {@code value} is null. */
    void writeValue(int head, byte[] key, @Nullable ByteString value) {
        writeValue(acquireNode(head, key), value);
    }

    void writeValue(int node, @Nullable ByteString value) {
        if (value == null) {
            linkValue(node, 0, RowCursor.TOMBSTONE);
        } else {
            linkValue(node, memory.appendBytes(value), value.size());
        }
    }

    /** Writes a tombstone, or a value that is in the buffer already. */
    void insertValue(int head, byte[] key, int valueOffset, int valueBytes) {
        linkValue(acquireNode(head, key), valueOffset, valueBytes);
    }

    /** Makes the list count as not having the key of {@code node}, and returns whether it had it. */
    boolean removeValue(int node) {
        boolean hasValue = SkipList.findVisibleValue(memory.bytes, node, memory.getUsedBytes()) != 0;
        if (hasValue) {
            linkValue(node, 0, SkipList.REMOVED);
        }
        return hasValue;
    }

    /** Returns the number of removed keys and recorded ranges that it had to pass. */
    int deleteRange(int head, KeyRange range) {
        if (range.isEmpty()) {
            return 0;
        }
        EmptyRanges tracked = emptyRanges.get(head);
        if (tracked != null) {
            return tracked.addRange(range).stream()
                    .mapToInt(part -> deletePart(head, part))
                    .sum();
        }
        int skippedCount = deletePart(head, range);
        if (skippedCount > MAX_UNTRACKED_SKIP_COUNT) {
            emptyRanges.put(head, new EmptyRanges(range));
        }
        return skippedCount;
    }

    /** Called after each atomic write, whose size therefore bounds the heap that tracking takes. */
    void discardEmptyRanges() {
        emptyRanges.clear();
    }

    private int deletePart(int head, KeyRange range) {
        int skippedCount = 0;
        for (int node = SkipList.findCeiling(memory.bytes, head, range.start());
                node != 0 && SkipList.compareKey(memory.bytes, node, range.end()) < 0;
                node = SkipList.getNext(memory.bytes, node)) {
            skippedCount += removeValue(node) ? 0 : 1;
        }
        if (SkipList.getRangesHead(memory.bytes, head) == 0) {
            memory.writeLink(head + SkipList.RANGES_FIELD, allocateHead());
        }
        return skippedCount + addUncoveredParts(SkipList.getRangesHead(memory.bytes, head), range);
    }

    /** A recorded range is a node whose key is the start, and whose only value is the end. */
    private int addUncoveredParts(int rangesHead, KeyRange range) {
        byte[] start = range.start();
        int predecessor = SkipList.findPredecessor(memory.bytes, rangesHead, start, null);
        int skippedCount = 0;
        for (int node = predecessor == rangesHead ? SkipList.getNext(memory.bytes, rangesHead) : predecessor;
                node != 0 && SkipList.compareKey(memory.bytes, node, range.end()) < 0;
                node = SkipList.getNext(memory.bytes, node)) {
            if (SkipList.compareKey(memory.bytes, node, start) > 0) {
                writeValue(rangesHead, start, UnsafeByteOperations.unsafeWrap(SkipList.copyKey(memory.bytes, node)));
            }
            byte[] coveredEnd = ValueRef.copyValue(memory.bytes, memory.bytes.getInt(node + SkipList.VALUE_FIELD));
            if (Arrays.compareUnsigned(coveredEnd, start) > 0) {
                start = coveredEnd;
            }
            skippedCount++;
        }
        if (Arrays.compareUnsigned(start, range.end()) < 0) {
            writeValue(rangesHead, start, UnsafeByteOperations.unsafeWrap(range.end()));
        }
        return skippedCount;
    }

    /** Returns the node of {@code key}. A new one has no value, so readers pass it. */
    private int acquireNode(int head, byte[] key) {
        if (!emptyRanges.isEmpty() && emptyRanges.containsKey(head)) {
            emptyRanges.get(head).removeKey(key);
        }
        int predecessor = isInLatestGap(head, key)
                ? predecessors[0]
                : SkipList.findPredecessor(memory.bytes, head, key, predecessors);
        latestHead = head;
        int successor = SkipList.getNext(memory.bytes, predecessor);
        if (successor != 0 && SkipList.compareKey(memory.bytes, successor, key) == 0) {
            for (int level = 0;
                    level < SkipList.MAX_HEIGHT
                            && memory.bytes.getInt(SkipList.getNextField(predecessors[level], level)) == successor;
                    level++) {
                predecessors[level] = successor;
            }
            return successor;
        }
        int height = Math.min(SkipList.MAX_HEIGHT, 1 + Integer.numberOfTrailingZeros(heightRandom.nextInt()) / 2);
        int node = allocateNode(memory, key, height);
        ByteBuffer buffer = memory.bytes;
        buffer.putInt(node + SkipList.PREVIOUS_FIELD, predecessor == head ? 0 : predecessor);
        for (int level = 0; level < height; level++) {
            int field = SkipList.getNextField(predecessors[level], level);
            buffer.putInt(SkipList.getNextField(node, level), buffer.getInt(field));
            memory.writeLink(field, node);
            predecessors[level] = node;
        }
        if (successor != 0) {
            memory.writeLink(successor + SkipList.PREVIOUS_FIELD, node);
        }
        return node;
    }

    private boolean isInLatestGap(int head, byte[] key) {
        ByteBuffer buffer = memory.bytes;
        if (head != latestHead || SkipList.compareKey(buffer, predecessors[0], key) >= 0) {
            return false;
        }
        int successor = SkipList.getNext(buffer, predecessors[0]);
        return successor == 0 || SkipList.compareKey(buffer, successor, key) >= 0;
    }

    private void linkValue(int node, int valueOffset, int valueBytes) {
        int value = memory.allocateBytes(SkipList.OLDER_VALUE_FIELD + Integer.BYTES);
        ByteBuffer buffer = memory.bytes;
        ValueRef.writeRef(buffer, value, valueOffset, valueBytes);
        buffer.putInt(value + SkipList.OLDER_VALUE_FIELD, buffer.getInt(node + SkipList.VALUE_FIELD));
        memory.writeLink(node + SkipList.VALUE_FIELD, value);
    }
}
