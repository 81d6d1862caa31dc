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
    /** A cold scan reads all of them. */
    static final int MAX_DELTA_COUNT = 4;

    static final GroupRoot EMPTY = new GroupRoot(List.of(), null);

    /** Set in the first byte, which also has the number of deltas. A legacy root starts with a positive address. */
    private static final int FORMAT_BIT = 0x80;
    /** A reference with flags and no origin, and the size of the key filter that follows. */
    private static final int DELTA_BYTES = PageRef.LEGACY_BYTES + 2;

    static GroupRoot decodeRoot(ByteBuffer buffer, int offset, int sizeBytes) {
        if (sizeBytes == 0) {
            return EMPTY;
        }
        boolean isLegacy = isLegacy(buffer, offset);
        int deltaCount = countDeltas(buffer, offset, sizeBytes);
        int end = offset + sizeBytes;
        int position = isLegacy ? offset : offset + 1;
        checkRoot(deltaCount >= 0 && deltaCount <= MAX_DELTA_COUNT, sizeBytes);
        List<PageRef> deltas = new ArrayList<>(deltaCount);
        while (deltas.size() < deltaCount) {
            checkRoot(position + DELTA_BYTES <= end, sizeBytes);
            int next = skipDelta(buffer, position, isLegacy);
            checkRoot(next + PageRef.LEGACY_BYTES <= end, sizeBytes);
            deltas.add(PageRef.decodeRef(
                    buffer,
                    position,
                    !isLegacy,
                    isLegacy
                            ? Keys.EMPTY
                            : Keys.copyBytes(buffer, position + DELTA_BYTES, next - position - DELTA_BYTES)));
            position = next;
        }
        checkRoot(
                isLegacy
                        ? end - position == PageRef.LEGACY_BYTES
                        : end - position > PageRef.LEGACY_BYTES
                                && end - position == PageRef.measureRef(buffer, position),
                sizeBytes);
        return new GroupRoot(deltas, PageRef.decodeRef(buffer, position, !isLegacy, Keys.EMPTY));
    }

    /** Stores the addresses of the top pages of a valid encoded root from {@code startIndex} on, and returns the next index. */
    static int decodeAddresses(ByteBuffer buffer, int offset, int sizeBytes, long[] addresses, int startIndex) {
        if (sizeBytes == 0) {
            return startIndex;
        }
        boolean isLegacy = isLegacy(buffer, offset);
        int position = isLegacy ? offset : offset + 1;
        int treeIndex = startIndex + countDeltas(buffer, offset, sizeBytes);
        for (int index = startIndex; index < treeIndex; index++) {
            addresses[index] = buffer.getLong(position);
            position = skipDelta(buffer, position, isLegacy);
        }
        addresses[treeIndex] = buffer.getLong(position);
        return treeIndex + 1;
    }

    private static boolean isLegacy(ByteBuffer buffer, int offset) {
        return (buffer.get(offset) & FORMAT_BIT) == 0;
    }

    private static int countDeltas(ByteBuffer buffer, int offset, int sizeBytes) {
        return isLegacy(buffer, offset) ? sizeBytes / PageRef.LEGACY_BYTES - 1 : buffer.get(offset) & (FORMAT_BIT - 1);
    }

    private static int skipDelta(ByteBuffer buffer, int position, boolean isLegacy) {
        return position
                + (isLegacy
                        ? PageRef.LEGACY_BYTES
                        : DELTA_BYTES + Byte.toUnsignedInt(buffer.get(position + DELTA_BYTES - 1)));
    }

    private static void checkRoot(boolean isValid, int sizeBytes) {
        if (!isValid) {
            throw new DataDamageException("The store is damaged: a malformed group root has sizeBytes=" + sizeBytes);
        }
    }

    static GroupRoot decodeRoot(byte[] encodedRoot) {
        return decodeRoot(ByteBuffer.wrap(encodedRoot), 0, encodedRoot.length);
    }

    boolean hasFlag(int flag) {
        for (PageRef delta : deltas) {
            if (delta.hasFlag(flag)) {
                return true;
            }
        }
        return tree != null && tree.hasFlag(flag);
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
        int sizeBytes = 1 + tree.getEncodedBytes();
        for (PageRef delta : deltas) {
            sizeBytes += DELTA_BYTES + delta.keyFilter().length;
        }
        ByteBuffer target = ByteBuffer.allocate(sizeBytes).put((byte) (FORMAT_BIT | deltas.size()));
        for (PageRef delta : deltas) {
            delta.encodeRef(target);
            target.put((byte) delta.keyFilter().length).put(delta.keyFilter());
        }
        tree.encodeRef(target);
        return target.array();
    }
}
