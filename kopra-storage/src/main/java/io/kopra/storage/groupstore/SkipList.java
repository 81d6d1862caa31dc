package io.kopra.storage.groupstore;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a memtable's skip lists. A node or a value is named by its offset in the buffer, and 0 is none.
 *
 * <pre>
 * node:  next[height - 1] ... next[0] | value, previous (4 bytes each), key length (2), key
 * value: older value, length (4 bytes each), bytes
 * </pre>
 *
 * The buffer only grows, so a value's offset is also its version: a snapshot sees the values below its limit.
 */
final class SkipList {
    static final int MAX_HEIGHT = 10;

    static final int VALUE_FIELD = 0;
    static final int PREVIOUS_FIELD = 4;
    static final int KEY_LENGTH_FIELD = 8;
    static final int KEY_FIELD = 10;

    /** A head node has no value. The field holds the head of the list of deleted ranges instead. */
    static final int RANGES_FIELD = VALUE_FIELD;

    static final int OLDER_VALUE_FIELD = 0;
    static final int VALUE_LENGTH_FIELD = 4;
    static final int VALUE_BYTES_FIELD = 8;

    /** The value length of a key that a range delete has removed. The list counts as not having the key. */
    static final int REMOVED = -2;

    private SkipList() {}

    static int getNextField(int node, int level) {
        return node - Integer.BYTES * (level + 1);
    }

    /** Reads a link that the writer may be changing. */
    static int readLink(ByteBuffer buffer, int field) {
        int link = buffer.getInt(field);
        VarHandle.acquireFence();
        return link;
    }

    static int getNext(ByteBuffer buffer, int node) {
        return readLink(buffer, getNextField(node, 0));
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

    static int getValueBytes(ByteBuffer buffer, int value) {
        return buffer.getInt(value + VALUE_LENGTH_FIELD);
    }

    static byte[] copyValue(ByteBuffer buffer, int value) {
        return Keys.copyBytes(buffer, value + VALUE_BYTES_FIELD, getValueBytes(buffer, value));
    }

    /** Returns the newest value or tombstone of {@code node} below {@code limit}, or 0. */
    static int findVisibleValue(ByteBuffer buffer, int node, int limit) {
        int value = readLink(buffer, node + VALUE_FIELD);
        while (value >= limit) {
            value = buffer.getInt(value + OLDER_VALUE_FIELD);
        }
        return value == 0 || getValueBytes(buffer, value) == REMOVED ? 0 : value;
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
            int next = readLink(buffer, getNextField(node, level));
            while (next != 0 && next != higherNode && compareKey(buffer, next, key) < 0) {
                node = next;
                next = readLink(buffer, getNextField(node, level));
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
