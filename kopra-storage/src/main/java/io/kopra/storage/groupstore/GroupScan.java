package io.kopra.storage.groupstore;

import io.kopra.api.Limits;
import io.kopra.core.environment.GroupRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Opens the cursor of one scan of a group, and reads the values that lie outside its pages, ahead of the scan. */
final class GroupScan {
    private static final int FIRST_REQUEST_ROW_COUNT = 16;
    private static final int READ_AHEAD_GROWTH_FACTOR = 4;
    /** Bounds what a short scan of large values reads in vain. */
    private static final int MAX_BYTES_PER_ROW = 4 << 10;

    private final PageReader reader;
    private final Access access;
    private final List<MemtableRows> memtables;
    private final GroupRoot root;
    private final boolean isReverse;
    private final byte[] exitBound;
    private int readAheadRowCount;

    GroupScan(
            PageReader reader,
            Access access,
            List<MemtableRows> memtables,
            GroupRoot root,
            boolean isReverse,
            byte[] exitBound) {
        this.reader = reader;
        this.access = access;
        this.memtables = memtables;
        this.root = root;
        this.isReverse = isReverse;
        this.exitBound = exitBound;
        this.readAheadRowCount = access == Access.BLOCKING ? FIRST_REQUEST_ROW_COUNT : Limits.DEFAULT_PAGE_ROWS;
    }

    MergeCursor openCursor() {
        if (access != Access.CACHE_ONLY) {
            reader.readAhead(root.listTopPages());
        }
        MergeCursor cursor = new MergeCursor(memtables, isReverse);
        for (PageRef delta : root.deltas()) {
            cursor.addOlderLayer(new TreeCursor(reader, access, delta, isReverse, exitBound));
        }
        if (root.tree() != null) {
            cursor.addOlderLayer(new TreeCursor(reader, access, root.tree(), isReverse, exitBound));
        }
        return cursor;
    }

    /** Like {@link RowCursor#passRow}, for a {@code row} that has a pointer. */
    boolean passSeparatedRow(RowCursor row, GroupRows.RowSink sink) {
        PageRef pointer = row.getPointer();
        if (access != Access.CACHE_ONLY && reader.needsDiskRead(pointer)) {
            readValuesAhead(row.copyKey());
        }
        ByteBuffer buffer;
        try (PinnedBytes value = reader.readContent(pointer, access)) {
            buffer = ByteBuffer.allocate(row.keyBytes + value.sizeBytes())
                    .put(0, row.buffer, row.keyOffset, row.keyBytes)
                    .put(row.keyBytes, value.buffer(), value.offset(), value.sizeBytes());
        }
        return sink.acceptRow(buffer, 0, row.keyBytes, row.keyBytes, pointer.pageBytes());
    }

    private void readValuesAhead(byte[] firstKey) {
        List<PageRef> values = new ArrayList<>();
        long remainingBytes = Math.min((long) readAheadRowCount * MAX_BYTES_PER_ROW, Limits.MAX_PAGE_BYTES);
        try (MergeCursor cursor = openCursor()) {
            cursor.seekKey(isReverse ? Arrays.copyOf(firstKey, firstKey.length + 1) : firstKey);
            for (int count = 0;
                    count < readAheadRowCount && remainingBytes > 0 && cursor.isBefore(exitBound);
                    count++) {
                if (cursor.isPointer) {
                    values.add(cursor.getPointer());
                }
                remainingBytes -=
                        cursor.keyBytes + (cursor.isPointer ? values.getLast().pageBytes() : cursor.valueBytes);
                cursor.advanceRow();
            }
        }
        reader.readAhead(values);
        readAheadRowCount = Math.min(Limits.MAX_PAGE_ROWS, readAheadRowCount * READ_AHEAD_GROWTH_FACTOR);
    }
}
