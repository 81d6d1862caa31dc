package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Lies between a transaction's overlay and its stored rows, which never change. Once the transaction has deleted a row, its
 * scans fetch each stored row only once. They omit the rows that {@code writes} deletes, since no later write uncovers those.
 */
final class ScanCache implements RowReader {
    private final RowReader base;
    private final WriteBuffer writes;

    /** Its deleted ranges are the set of fetched ranges. */
    private final WriteBuffer fetchedRanges = new WriteBuffer();

    private final NavigableMap<ByteString, Row> fetchedRows = new TreeMap<>(KeyRanges.KEY_ORDER);
    private long fetchedBytes;
    private boolean isEnabled;

    // The only page that is kept until the cache is enabled.
    private Scan lastScan = Scan.getDefaultInstance();
    private @Nullable QueryResult lastPage;

    ScanCache(RowReader base, WriteBuffer writes) {
        this.base = base;
        this.writes = writes;
    }

    void enableCache() {
        isEnabled = true;
    }

    @Override
    public @Nullable ByteString getValue(ByteString key) {
        return base.getValue(key);
    }

    @Override
    public List<@Nullable ByteString> getValues(List<ByteString> keys) {
        return base.getValues(keys);
    }

    /** The range of {@code scan} must not be empty. */
    @Override
    public QueryResult scanRows(Scan scan) {
        if (!isEnabled) {
            lastPage = base.scanRows(scan);
            lastScan = scan;
            return lastPage;
        }
        if (lastPage != null) {
            addPage(lastScan, lastPage);
            lastPage = null;
        }
        if (fetchedBytes > Limits.MAX_READ_MEMORY_BYTES) {
            // Only a client's transaction can read this much.
            fetchedRanges.clear();
            fetchedRows.clear();
            fetchedBytes = 0;
        }
        return collectPage(scan);
    }

    private QueryResult collectPage(Scan scan) {
        PageBuilder page = new PageBuilder(scan);
        // Another fetch follows if rows are deleted; doubling bounds the fetch count by a logarithm.
        int fetchLimit = PageBuilder.computeRowLimit(scan);
        for (Scan remainder = scan; remainder != null; ) {
            KeyRange range = remainder.getRange();
            KeyRange nearest = scan.getIsReverse()
                    ? fetchedRanges.findLastDeletedRange(range)
                    : fetchedRanges.findFirstDeletedRange(range);
            KeyRange gap = range;
            if (nearest != null) {
                KeyRange fetched = KeyRanges.intersectRanges(range, nearest);
                if (scan.getIsReverse()
                        ? fetched.getEnd().equals(range.getEnd())
                        : fetched.getStart().equals(range.getStart())) {
                    if (!copyRows(fetched, scan.getIsReverse(), page)) {
                        break;
                    }
                    remainder = fetchedRanges.skipDeletedRange(remainder);
                    continue;
                }
                gap = scan.getIsReverse()
                        ? KeyRanges.createRange(fetched.getEnd(), range.getEnd())
                        : KeyRanges.createRange(range.getStart(), fetched.getStart());
            }
            Scan fetch = scan.toBuilder().setRange(gap).setLimit(fetchLimit).build();
            addPage(fetch, base.scanRows(fetch));
            fetchLimit = PageBuilder.computeRowLimit(2 * fetchLimit);
        }
        return page.build();
    }

    /** Returns whether {@code page} has capacity for another row. */
    private boolean copyRows(KeyRange range, boolean isReverse, PageBuilder page) {
        NavigableMap<ByteString, Row> rows = KeyRanges.selectRange(fetchedRows, range);
        for (Iterator<Row> iterator =
                        (isReverse ? rows.descendingMap() : rows).values().iterator();
                iterator.hasNext(); ) {
            Row row = iterator.next();
            Mutation mutation = writes.findPointMutation(row.getKey());
            if (mutation != null && mutation.hasDelete()) {
                iterator.remove();
            } else if (!page.addRow(row)) {
                return false;
            }
        }
        return true;
    }

    private void addPage(Scan scan, QueryResult page) {
        KeyRange range = scan.getRange();
        Scan nextScan = KeyRanges.continueScan(scan, page);
        if (nextScan != null) {
            range = scan.getIsReverse()
                    ? KeyRanges.createRange(nextScan.getRange().getEnd(), range.getEnd())
                    : KeyRanges.createRange(
                            range.getStart(), nextScan.getRange().getStart());
        }
        fetchedRanges.applyMutation(Mutations.createDeleteRange(range));
        for (Row row : page.getRowsList()) {
            fetchedRows.put(row.getKey(), row);
            fetchedBytes += Limits.ROW_OVERHEAD_BYTES
                    + row.getKey().size()
                    + row.getValue().size();
        }
    }
}
