package io.kopra.core.replica;

import com.google.common.hash.PrimitiveSink;
import com.google.protobuf.ByteString;
import io.kopra.api.PageBuilder;
import io.kopra.api.RowReader;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import java.nio.ByteBuffer;
import java.util.List;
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
    private final RowReader storedRows = new StoredRows(ReadMode.BLOCKING, (_, _) -> true);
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

    /** Calls {@link GroupRows#prefetchValues}. */
    public void prefetchValues(List<byte[]> keys) {
        try (GroupRows rows = snapshot.openGroup(groupKey.toByteArray(), ReadMode.BLOCKING)) {
            rows.prefetchValues(keys);
        }
    }

    /** Shows each stored row to {@code monitor}. If that returns false, the page is wrong and must be discarded. */
    public QueryResult scanRows(Scan scan, StoreSnapshot.RowVisitor monitor) {
        return overlay.readThrough(new StoredRows(ReadMode.BLOCKING, monitor)).scanRows(scan);
    }

    /** Passes the rows from {@code startKey} on to {@code visitor} while it returns true. It fills no cache. */
    public void visitRows(ByteString startKey, Predicate<Row> visitor) {
        for (ByteString nextKey = startKey; ; ) {
            QueryResult page = createUncachedReader()
                    .scanRows(Scan.newBuilder()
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

    /** Returns a reader whose scans evict nothing from the store's cache. */
    public RowReader createUncachedReader() {
        return new RowReader() {
            @Override
            public @Nullable ByteString getValue(ByteString key) {
                return RowView.this.getValue(key);
            }

            @Override
            public QueryResult scanRows(Scan scan) {
                return overlay.readThrough(new StoredRows(ReadMode.UNCACHED, (_, _) -> true))
                        .scanRows(scan);
            }
        };
    }

    /** Like {@link #visitRows}. Unless the group has unwritten effects, it reads in place. */
    public void visitUncachedRows(ByteString startKey, GroupRows.RowSink sink) {
        if (overlay.getEffectsCount() > 0) {
            visitRows(
                    startKey,
                    row -> sink.acceptRow(
                            ByteBuffer.wrap(row.getKey().concat(row.getValue()).toByteArray()),
                            0,
                            row.getKey().size(),
                            row.getKey().size(),
                            row.getValue().size()));
            return;
        }
        try (GroupRows rows = snapshot.openGroup(groupKey.toByteArray(), ReadMode.UNCACHED)) {
            rows.scanRows(startKey.toByteArray(), StoreKeys.GROUP_END.toByteArray(), false, sink);
        }
    }

    /** Calls {@link GroupRows#describeVersion}, or returns false because the group has unwritten effects. */
    public boolean tryDescribeVersion(KeyRange range, PrimitiveSink sink) {
        if (overlay.getEffectsCount() > 0) {
            return false;
        }
        try (GroupRows rows = snapshot.openGroup(groupKey.toByteArray(), ReadMode.UNCACHED)) {
            rows.describeVersion(range.getStart().toByteArray(), range.getEnd().toByteArray(), sink);
            return true;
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

        private final ReadMode mode;

        StoredRows(ReadMode mode, StoreSnapshot.RowVisitor monitor) {
            this.mode = mode;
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
                    mode,
                    (key, value) -> monitor.visitRow(key, value) && page.addRow(key, value));
            return page.build();
        }
    }
}
