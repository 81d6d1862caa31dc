package io.kopra.storage.groupstore;

import com.google.common.hash.PrimitiveSink;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Describes a range of a group's rows without reading a leaf. An address is never reused, so the
 * {@linkplain PageRef#origin origins} of the leaves, with the newer rows above them, determine the rows.
 */
record RangeVersion(PageReader reader, KeyRange range, PrimitiveSink sink) {
    private enum Tag {
        BOUNDS,
        DELETED_RANGE,
        ROW,
        TOMBSTONE,
        POINTER,
        VALUE,
        LEAF
    }

    void describeRows(List<MemtableRows> memtables, GroupRoot root) {
        putFields(Tag.BOUNDS, range.start(), range.end());
        for (MemtableRows memtable : memtables) {
            for (KeyRange deleted : memtable.listDeletedRanges()) {
                if (Arrays.compareUnsigned(deleted.start(), range.end()) < 0
                        && Arrays.compareUnsigned(range.start(), deleted.end()) < 0) {
                    putFields(Tag.DELETED_RANGE, deleted.start(), deleted.end());
                }
            }
        }
        reader.readAhead(root.listTopPages());
        List<PageRef> values = new ArrayList<>();
        try (MergeCursor changes = new MergeCursor(memtables, false)) {
            root.deltas()
                    .forEach(delta ->
                            changes.addOlderLayer(new TreeCursor(reader, Access.UNCACHED, delta, false, null)));
            for (changes.seekKey(range.start()); changes.isBelow(range.end()); changes.advanceRow()) {
                if (changes.isTombstone()) {
                    putFields(Tag.TOMBSTONE, changes.copyKey());
                } else if (changes.isPointer) {
                    putFields(Tag.POINTER, changes.copyKey());
                    values.add(changes.getPointer());
                } else {
                    putFields(Tag.ROW, changes.copyKey(), changes.copyValueBytes());
                }
            }
        }
        reader.readAhead(values);
        for (PageRef pointer : values) {
            try (PinnedBytes value = reader.readContent(pointer, Access.UNCACHED)) {
                putFields(Tag.VALUE, Keys.copyBytes(value.buffer(), value.offset(), value.sizeBytes()));
            }
        }
        if (root.tree() != null) {
            describeSubtree(root.tree());
        }
    }

    private void describeSubtree(PageRef subtree) {
        if (subtree.level() == 0) {
            putFields(Tag.LEAF, Longs.toByteArray(subtree.origin()));
            return;
        }
        try (Page page = reader.readPage(subtree, Access.UNCACHED)) {
            int endIndex = page.findCeiling(range.end());
            for (int index = Math.max(0, page.findFloor(range.start())); index < endIndex; index++) {
                describeSubtree(page.getChild(index));
            }
        }
    }

    private void putFields(Tag tag, byte[]... fields) {
        sink.putChar(tag.name().charAt(0));
        for (byte[] field : fields) {
            sink.putInt(field.length).putBytes(field);
        }
    }
}
