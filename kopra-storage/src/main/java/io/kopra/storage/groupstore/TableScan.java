package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot.RowVisitor;
import org.jspecify.annotations.Nullable;

/** One scan of an {@link IndexTable}, which merges the writes in the memtables into the rows of a checkpoint. */
final class TableScan {
    /** A seek in the index costs as much as passing this many deleted keys. */
    private static final int SKIPS_PER_SEEK = 64;

    private final MergeCursor writes;
    private final RowVisitor visitor;
    private boolean isStopped;

    /** Where the scan of the checkpoint continues after a deleted range. */
    private byte @Nullable [] resumeBound;

    TableScan(MergeCursor writes, RowVisitor visitor) {
        this.writes = writes;
        this.visitor = visitor;
    }

    void scanRange(IndexStore.View view, IndexTable table, KeyRange range) {
        boolean isReverse = writes.isReverse;
        resumeBound = range.getEntryBound(isReverse);
        writes.seekKey(resumeBound);
        while (resumeBound != null) {
            KeyRange remainder =
                    isReverse ? new KeyRange(range.start(), resumeBound) : new KeyRange(resumeBound, range.end());
            resumeBound = null;
            if (!remainder.isEmpty()) {
                view.scanRange(table, remainder, isReverse, this::visitStoredRow);
            }
        }
        while (!isStopped && writes.isBefore(range.getExitBound(isReverse))) {
            visitWrite();
        }
    }

    private boolean visitStoredRow(ByteString storedKey, ByteString value) {
        byte[] key = storedKey.toByteArray();
        while (writes.isValid) {
            int order = Integer.signum(writes.compareKey(key));
            if (order == (writes.isReverse ? -1 : 1)) {
                break;
            }
            visitWrite();
            if (isStopped || order == 0) {
                return !isStopped;
            }
        }
        KeyRange deletedRange = writes.findDeletedRange(key);
        if (deletedRange != null) {
            resumeBound = deletedRange.getExitBound(writes.isReverse);
            writes.skippedCount += SKIPS_PER_SEEK;
            return false;
        }
        isStopped = !visitor.visitRow(storedKey, value);
        return !isStopped;
    }

    private void visitWrite() {
        isStopped = !writes.visitRow(visitor);
        if (!isStopped) {
            writes.advanceRow();
        }
    }
}
