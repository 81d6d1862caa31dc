package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** The rows of {@code base} after the mutations of {@code buffer}. */
record OverlayReader(WriteBuffer buffer, RowReader base) implements RowReader {
    @Override
    public @Nullable ByteString getValue(ByteString key) {
        Mutation mutation = buffer.findPointMutation(key);
        if (mutation != null) {
            return mutation.hasPut() ? mutation.getPut().getValue() : null;
        }
        return buffer.findDeletedRange(key) == null ? base.getValue(key) : null;
    }

    @Override
    public List<@Nullable ByteString> getValues(List<ByteString> keys) {
        if (buffer.isEmpty()) {
            return base.getValues(keys);
        }
        List<ByteString> baseKeys =
                keys.stream().filter(key -> !buffer.isWritten(key)).toList();
        Iterator<@Nullable ByteString> baseValues = base.getValues(baseKeys).iterator();
        List<@Nullable ByteString> values = new ArrayList<>(keys.size());
        for (ByteString key : keys) {
            values.add(buffer.isWritten(key) ? getValue(key) : baseValues.next());
        }
        return values;
    }

    @Override
    public QueryResult scanRows(Scan scan) {
        if (KeyRanges.isEmptyRange(scan.getRange())) {
            return QueryResult.getDefaultInstance();
        }
        if (buffer.isEmpty()) {
            return base.scanRows(scan);
        }
        NavigableMap<ByteString, Mutation> mutations = buffer.findPointMutations(scan.getRange());
        if (mutations.isEmpty() && buffer.findLastDeletedRange(scan.getRange()) == null) {
            return base.scanRows(scan);
        }
        return mergeRows(scan, scan.getIsReverse() ? mutations.descendingMap() : mutations);
    }

    private QueryResult mergeRows(Scan scan, Map<ByteString, Mutation> mutations) {
        PageBuilder page = new PageBuilder(scan);
        BaseCursor cursor = new BaseCursor(scan);
        int direction = scan.getIsReverse() ? -1 : 1;
        Row baseRow = cursor.readRow();
        for (Map.Entry<ByteString, Mutation> entry : mutations.entrySet()) {
            while (baseRow != null && direction * KeyRanges.compareKeys(baseRow.getKey(), entry.getKey()) < 0) {
                if (!page.addRow(baseRow)) {
                    return page.build();
                }
                baseRow = cursor.readRow();
            }
            if (entry.getValue().hasPut() && !page.addRow(entry.getValue().getPut())) {
                return page.build();
            }
            if (baseRow != null && baseRow.getKey().equals(entry.getKey())) {
                baseRow = cursor.readRow();
            }
        }
        while (baseRow != null && page.addRow(baseRow)) {
            baseRow = cursor.readRow();
        }
        return page.build();
    }

    /** Reads the base rows outside the deleted ranges. It reads at most one page inside each deleted range. */
    private final class BaseCursor {
        private @Nullable Scan nextScan;
        private Iterator<Row> pageRows = Collections.emptyIterator();

        BaseCursor(Scan scan) {
            nextScan = scan;
        }

        @Nullable
        Row readRow() {
            while (true) {
                while (pageRows.hasNext()) {
                    Row row = pageRows.next();
                    if (buffer.findDeletedRange(row.getKey()) == null) {
                        return row;
                    }
                }
                Scan scan = nextScan == null ? null : buffer.skipDeletedRange(nextScan);
                if (scan == null) {
                    nextScan = null;
                    return null;
                }
                QueryResult page = base.scanRows(scan);
                pageRows = page.getRowsList().iterator();
                Scan continuation = KeyRanges.continueScan(scan, page);
                // Another page is read only if rows were deleted; doubling bounds the page count by a logarithm.
                nextScan = continuation == null
                        ? null
                        : continuation.toBuilder()
                                .setLimit(2 * PageBuilder.computeRowLimit(scan))
                                .build();
            }
        }
    }
}
