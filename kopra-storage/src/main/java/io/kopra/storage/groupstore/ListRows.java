package io.kopra.storage.groupstore;

import java.nio.ByteBuffer;

/** The rows of a {@link SkipList}. */
final class ListRows extends MemtableRows {
    private final int head;

    ListRows(ByteBuffer buffer, int head, int limit) {
        super(buffer, SkipList.getRangesHead(buffer, head), limit);
        this.head = head;
    }

    @Override
    int findValue(byte[] key) {
        int node = SkipList.findCeiling(buffer, head, key);
        return node != 0 && SkipList.compareKey(buffer, node, key) == 0
                ? SkipList.findVisibleValue(buffer, node, limit)
                : 0;
    }

    @Override
    RowCursor openCursor(boolean isReverse) {
        return new NodeCursor(this, isReverse) {
            @Override
            int findFirstNode(byte[] bound) {
                int found = isReverse
                        ? SkipList.findPredecessor(buffer, head, bound, null)
                        : SkipList.findCeiling(buffer, head, bound);
                return found == head ? 0 : found;
            }

            @Override
            int findFollowingNode(int node) {
                return isReverse
                        ? MemtableBuffer.readLink(buffer, node + SkipList.PREVIOUS_FIELD)
                        : SkipList.getNext(buffer, node);
            }
        };
    }
}
