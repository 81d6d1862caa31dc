package io.kopra.storage.groupstore;

import com.google.protobuf.UnsafeByteOperations;
import java.util.List;

/**
 * Divides the row writes of a frozen memtable into slices, for checkpoints that each fit in the free disk space. A group's
 * range deletes precede its rows, which are newer. The WAL has all of these writes, and a replay repeats them over any slice.
 */
final class RowSlicer {
    /** The first write that is in no earlier slice. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared with equals.
    record Position(int groupIndex, int rangeIndex, byte[] key) {
        static Position createGroupStart(int groupIndex) {
            return new Position(groupIndex, 0, Keys.EMPTY);
        }
    }

    private final Memtable frozen;
    private final FrozenGroups groups;
    private Position position = Position.createGroupStart(0);

    RowSlicer(Memtable frozen) {
        this.frozen = frozen;
        this.groups = frozen.listGroups();
    }

    /** A shard log must match the stored headers, and a dropped shard's new rows must follow its deletion. */
    static boolean isSliced(Memtable frozen, GroupKey group) {
        return !group.isShardLog() && !frozen.isGroupDeleted(group, frozen.getPublishedBytes());
    }

    boolean hasMoreSlices() {
        return position.groupIndex() < groups.getCount();
    }

    /** Copies the next writes to {@code slice} until it has {@code maxWriteCount} or {@code maxBytes}, and returns its end. */
    Position copySlice(Memtable slice, long maxWriteCount, int maxBytes) {
        Position start = position;
        for (; start.groupIndex() < groups.getCount(); start = Position.createGroupStart(start.groupIndex() + 1)) {
            GroupKey group =
                    groups.sliceGroups(start.groupIndex(), 1).copyKeys().getFirst();
            MemtableRows rows = groups.findRows(start.groupIndex());
            if (rows == null || !isSliced(frozen, group)) {
                continue;
            }
            List<KeyRange> ranges = rows.listDeletedRanges();
            for (int index = start.rangeIndex(); index < ranges.size(); index++) {
                if (isFull(slice, maxWriteCount, maxBytes)) {
                    return new Position(start.groupIndex(), index, Keys.EMPTY);
                }
                slice.deleteRows(group, ranges.get(index));
                slice.publishWrites();
            }
            RowCursor cursor = rows.openCursor(false);
            for (cursor.seekKey(start.key()); cursor.isValid; cursor.advanceRow()) {
                if (isFull(slice, maxWriteCount, maxBytes)) {
                    return new Position(start.groupIndex(), ranges.size(), cursor.copyKey());
                }
                slice.writeRow(
                        group,
                        cursor.copyKey(),
                        cursor.isTombstone() ? null : UnsafeByteOperations.unsafeWrap(cursor.copyValueBytes()));
                slice.publishWrites();
            }
        }
        return start;
    }

    /** Called once a checkpoint has the slice that ends at {@code end}. */
    void finishSlice(Position end) {
        position = end;
    }

    private static boolean isFull(Memtable slice, long maxWriteCount, int maxBytes) {
        return slice.getRowWriteCount() > 0
                && (slice.getRowWriteCount() >= maxWriteCount || slice.getPublishedBytes() >= maxBytes);
    }
}
