package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.api.PageBuilder;
import io.kopra.api.RowReader;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * All row spaces of one group at one position: a snapshot of the store under an overlay. The snapshot may already hold
 * some of the overlay's effects, which changes nothing, because effects are puts and deletes. Reads block.
 */
public final class RowView implements RowReader, AutoCloseable {
    private final StoreSnapshot snapshot;
    private final ByteString groupKey;
    private final RowOverlay overlay;
    private final RowReader storedRows = new StoredRows((_, _) -> true);
    private boolean isClosed;

    public RowView(StoreSnapshot snapshot, ByteString groupKey, RowOverlay overlay) {
        this.snapshot = snapshot;
        this.groupKey = groupKey;
        this.overlay = overlay;
    }

    @Override
    public @Nullable ByteString getValue(ByteString key) {
        return overlay.readThrough(storedRows).getValue(key);
    }

    @Override
    public QueryResult scanRows(Scan scan) {
        return overlay.readThrough(storedRows).scanRows(scan);
    }

    /** Shows each stored row to {@code monitor}. If that returns false, the page is wrong and must be discarded. */
    public QueryResult scanRows(Scan scan, StoreSnapshot.RowVisitor monitor) {
        return overlay.readThrough(new StoredRows(monitor)).scanRows(scan);
    }

    /** Passes the rows from {@code startKey} on to {@code visitor} while it returns true. */
    public void visitRows(ByteString startKey, Predicate<Row> visitor) {
        for (ByteString nextKey = startKey; ; ) {
            QueryResult page = scanRows(Scan.newBuilder()
                    .setRange(KeyRange.newBuilder().setStart(nextKey))
                    .build());
            for (Row row : page.getRowsList()) {
                if (!visitor.test(row)) {
                    return;
                }
            }
            if (!page.getHasMore()) {
                return;
            }
            nextKey = StoreKeys.createSuccessorKey(page.getRowsList().getLast().getKey());
        }
    }

    /** Returns a checksum of all keys and values. */
    public long computeChecksum() {
        CRC32C checksum = new CRC32C();
        visitRows(ByteString.EMPTY, row -> {
            checksum.update(row.toByteArray());
            return true;
        });
        return checksum.getValue();
    }

    /** May be called again, but not concurrently. */
    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            snapshot.close();
        }
    }

    private final class StoredRows implements RowReader {
        private final StoreSnapshot.RowVisitor monitor;

        StoredRows(StoreSnapshot.RowVisitor monitor) {
            this.monitor = monitor;
        }

        @Override
        public @Nullable ByteString getValue(ByteString key) {
            return snapshot.getRow(groupKey, key, ReadMode.BLOCKING);
        }

        @Override
        public QueryResult scanRows(Scan scan) {
            KeyRange range = scan.getRange();
            ByteString end = range.getEnd().isEmpty() ? StoreKeys.GROUP_END : range.getEnd();
            PageBuilder page = new PageBuilder(scan);
            snapshot.scanRows(
                    groupKey,
                    range.getStart(),
                    end,
                    scan.getIsReverse(),
                    ReadMode.BLOCKING,
                    (key, value) -> monitor.visitRow(key, value) && page.addRow(key, value));
            return page.build();
        }
    }
}
