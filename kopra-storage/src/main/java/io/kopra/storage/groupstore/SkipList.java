package io.kopra.storage.groupstore;

import com.google.common.primitives.Shorts;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a memtable's skip lists.
 *
 * <pre>
 * node:  next[height - 1] ... next[0] | value, previous (4 bytes each), key length (2), key
 * value: {@link ValueRef}, older value (4)
 * </pre>
 */
final class SkipList {
    static final int MAX_HEIGHT = 10;

    static final int VALUE_FIELD = 0;
    static final int PREVIOUS_FIELD = 4;
    static final int KEY_LENGTH_FIELD = 8;
    static final int KEY_FIELD = 10;

    /** A head node has no value. The field holds the head of the list of deleted ranges instead. */
    static final int RANGES_FIELD = VALUE_FIELD;

    static final int OLDER_VALUE_FIELD = ValueRef.BYTES;

    /** The value length of a key that a range delete has removed. The list counts as not having the key. */
    static final int REMOVED = -2;

    private SkipList() {}

    static int getNextField(int node, int level) {
        return node - Integer.BYTES * (level + 1);
    }

    /** Returns 0 if the list has no deleted range. */
    static int getRangesHead(ByteBuffer buffer, int head) {
        return MemtableBuffer.readLink(buffer, head + RANGES_FIELD);
    }

    static int getNext(ByteBuffer buffer, int node) {
        return MemtableBuffer.readLink(buffer, getNextField(node, 0));
    }

    static int getKeyBytes(ByteBuffer buffer, int node) {
        return buffer.getShort(node + KEY_LENGTH_FIELD);
    }

    static int compareKey(ByteBuffer buffer, int node, byte[] key) {
        return Keys.compareKeys(buffer, node + KEY_FIELD, getKeyBytes(buffer, node), key);
    }

    static byte[] copyKey(ByteBuffer buffer, int node) {
        return Keys.copyBytes(buffer, node + KEY_FIELD, getKeyBytes(buffer, node));
    }

    static int compareNodes(ByteBuffer buffer, int left, int right) {
        return Keys.compareKeys(
                buffer,
                left + KEY_FIELD,
                getKeyBytes(buffer, left),
                buffer,
                right + KEY_FIELD,
                getKeyBytes(buffer, right));
    }

    static void writeKey(ByteBuffer buffer, int node, byte[] key) {
        buffer.putShort(node + KEY_LENGTH_FIELD, Shorts.checkedCast(key.length)).put(node + KEY_FIELD, key);
    }

    /** Returns the newest value or tombstone of {@code node} below {@code limit}, or 0. */
    static int findVisibleValue(ByteBuffer buffer, int node, int limit) {
        int value = MemtableBuffer.readLink(buffer, node + VALUE_FIELD);
        while (value >= limit) {
            value = buffer.getInt(value + OLDER_VALUE_FIELD);
        }
        return value == 0 || ValueRef.getValueBytes(buffer, value) == REMOVED ? 0 : value;
    }

    /**
     * Returns the last node below {@code key}, or {@code head}.
     *
     * @param predecessors receives that node for each level
     */
    static int findPredecessor(ByteBuffer buffer, int head, byte[] key, int @Nullable [] predecessors) {
        int node = head;
        int higherNode = 0;
        for (int level = MAX_HEIGHT - 1; level >= 0; level--) {
            int next = MemtableBuffer.readLink(buffer, getNextField(node, level));
            while (next != 0 && next != higherNode && compareKey(buffer, next, key) < 0) {
                node = next;
                next = MemtableBuffer.readLink(buffer, getNextField(node, level));
            }
            higherNode = next;
            if (predecessors != null) {
                predecessors[level] = node;
            }
        }
        return node;
    }

    /** Returns the first node that is not below {@code key}, or 0. */
    static int findCeiling(ByteBuffer buffer, int head, byte[] key) {
        int node = getNext(buffer, findPredecessor(buffer, head, key, null));
        // The writer may have inserted lower keys since the search.
        while (node != 0 && compareKey(buffer, node, key) < 0) {
            node = getNext(buffer, node);
        }
        return node;
    }
}
