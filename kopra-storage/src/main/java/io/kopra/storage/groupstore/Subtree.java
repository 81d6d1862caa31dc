package io.kopra.storage.groupstore;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page on the way of a cursor's keys through a tree.
 *
 * @param index in the parent
 * @param startKey at most the first of the cursor's keys that belongs to the page
 * @param end above all keys that belong to the page, or null for the last page of a level
 */
@SuppressWarnings("ArrayRecordComponent") // Subtrees are never compared.
record Subtree(PageRef ref, int index, byte[] startKey, byte @Nullable [] end) {
    /** Returns the children of {@code parent} to which {@code keys} below {@code end} belong. It leaves the cursor anywhere. */
    static List<Subtree> listChildren(Page parent, RowCursor keys, byte @Nullable [] end) {
        List<Subtree> children = new ArrayList<>();
        while (keys.isBelow(end)) {
            byte[] key = keys.copyKey();
            Subtree child = createChild(parent, Math.max(0, parent.findFloor(key)), key, end);
            children.add(child);
            if (child.end == null) {
                break;
            }
            keys.seekKey(child.end);
        }
        return children;
    }

    static Subtree createChild(Page parent, int index, byte[] startKey, byte @Nullable [] parentEnd) {
        return new Subtree(
                parent.getChild(index),
                index,
                startKey,
                index + 1 == parent.getEntryCount() ? parentEnd : parent.copyKey(index + 1));
    }
}
