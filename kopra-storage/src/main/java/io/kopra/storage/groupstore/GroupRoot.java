package io.kopra.storage.groupstore;

import io.kopra.storage.DataDamageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows of a group: a B-tree, under a few pages of newer rows and tombstones.
 *
 * @param deltas newest first; empty if there is no tree
 * @param tree null if the group has no rows
 */
record GroupRoot(List<PageRef> deltas, @Nullable PageRef tree) {
    /** A cold read takes one file read for each. */
    static final int MAX_DELTA_COUNT = 4;

    static final GroupRoot EMPTY = new GroupRoot(List.of(), null);

    static GroupRoot decodeRoot(ByteBuffer buffer, int offset, int sizeBytes) {
        if (sizeBytes == 0) {
            return EMPTY;
        }
        int deltaCount = sizeBytes / PageRef.BYTES - 1;
        if (sizeBytes % PageRef.BYTES != 0 || deltaCount > MAX_DELTA_COUNT) {
            throw new DataDamageException("The store is damaged: a group root has sizeBytes=" + sizeBytes);
        }
        List<PageRef> deltas = new ArrayList<>(deltaCount);
        for (int index = 0; index < deltaCount; index++) {
            deltas.add(PageRef.decodeRef(buffer, offset + index * PageRef.BYTES));
        }
        return new GroupRoot(deltas, PageRef.decodeRef(buffer, offset + deltaCount * PageRef.BYTES));
    }

    static GroupRoot decodeRoot(byte[] encodedRoot) {
        return decodeRoot(ByteBuffer.wrap(encodedRoot), 0, encodedRoot.length);
    }

    /** Returns the deltas, and then the top page of the tree. */
    List<PageRef> listTopPages() {
        List<PageRef> pages = new ArrayList<>(deltas);
        if (tree != null) {
            pages.add(tree);
        }
        return pages;
    }

    byte[] encodeRoot() {
        if (tree == null) {
            return Keys.EMPTY;
        }
        byte[] encodedRoot = new byte[(deltas.size() + 1) * PageRef.BYTES];
        ByteBuffer target = ByteBuffer.wrap(encodedRoot);
        deltas.forEach(delta -> delta.encodeRef(target));
        tree.encodeRef(target);
        return encodedRoot;
    }
}
