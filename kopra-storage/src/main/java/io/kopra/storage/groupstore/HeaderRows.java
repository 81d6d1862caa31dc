package io.kopra.storage.groupstore;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.PriorityQueue;

/** The headers in a {@link GroupTable}. Scans are rare, so a cursor sorts each partition that it enters. */
final class HeaderRows extends MemtableRows {
    private final GroupTable groups;
    private final int head;

    // Groups with rows and no header have nodes too, so an unbounded search for the next header may sort them all.
    private final int firstPartition;
    private final int lastPartition;

    /** The list at {@code head} has only the deleted ranges. */
    HeaderRows(ByteBuffer buffer, GroupTable groups, int head, int limit) {
        this(buffer, groups, head, limit, 0, groups.getLastPartition());
    }

    private HeaderRows(
            ByteBuffer buffer, GroupTable groups, int head, int limit, int firstPartition, int lastPartition) {
        super(buffer, SkipList.getRangesHead(buffer, head), limit);
        this.groups = groups;
        this.head = head;
        this.firstPartition = firstPartition;
        this.lastPartition = lastPartition;
    }

    @Override
    HeaderRows limitToRange(KeyRange range) {
        return new HeaderRows(
                buffer, groups, head, limit, groups.getPartition(range.start()), groups.getPartition(range.end()));
    }

    @Override
    int findValue(byte[] key) {
        int slot = groups.findSlot(buffer, new GroupKey(key));
        return slot == 0 ? 0 : SkipList.findVisibleValue(buffer, GroupTable.getNode(buffer, slot), limit);
    }

    @Override
    RowCursor openCursor(boolean isReverse) {
        return new PartitionCursor(isReverse);
    }

    private final class PartitionCursor extends NodeCursor {
        /** The rest of the current partition. */
        private final PriorityQueue<Integer> nodes;

        private int partition;

        PartitionCursor(boolean isReverse) {
            super(HeaderRows.this, isReverse);
            Comparator<Integer> keyOrder = (left, right) -> SkipList.compareNodes(buffer, left, right);
            this.nodes = new PriorityQueue<>(isReverse ? keyOrder.reversed() : keyOrder);
        }

        @Override
        int findFirstNode(byte[] bound) {
            partition = groups.getPartition(bound);
            nodes.clear();
            groups.listNodes(buffer, partition)
                    .filter(node -> (SkipList.compareKey(buffer, node, bound) < 0) == isReverse)
                    .forEach(nodes::add);
            return findFollowingNode(0);
        }

        @Override
        int findFollowingNode(int node) {
            while (nodes.isEmpty()) {
                partition += isReverse ? -1 : 1;
                if (partition < firstPartition || partition > lastPartition) {
                    return 0;
                }
                if (groups.getFirstNode(buffer, partition) != 0) {
                    groups.listNodes(buffer, partition).forEach(nodes::add);
                }
            }
            return nodes.remove();
        }
    }
}
