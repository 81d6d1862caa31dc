package io.kopra.storage.groupstore;

/** Iterates over those of a sequence of {@link SkipList} nodes that have a visible value or tombstone. */
abstract class NodeCursor extends RowCursor {
    private final MemtableRows rows;
    private int currentNode;

    NodeCursor(MemtableRows rows, boolean isReverse) {
        super(isReverse);
        this.buffer = rows.buffer;
        this.rows = rows;
    }

    /** Returns the node at which {@link #seekKey} starts, or 0. */
    abstract int findFirstNode(byte[] bound);

    /** Returns the node after the one that was returned last, or 0. */
    abstract int findFollowingNode(int node);

    @Override
    final void seekKey(byte[] bound) {
        moveToVisibleNode(findFirstNode(bound));
    }

    @Override
    final void advanceRow() {
        moveToVisibleNode(findFollowingNode(currentNode));
    }

    private void moveToVisibleNode(int firstNode) {
        for (currentNode = firstNode; currentNode != 0; currentNode = findFollowingNode(currentNode)) {
            int value = SkipList.findVisibleValue(buffer, currentNode, rows.limit);
            if (value != 0) {
                rows.loadRow(currentNode, value, this);
                break;
            }
            skippedCount++;
        }
        isValid = currentNode != 0;
    }
}
