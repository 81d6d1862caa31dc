package io.kopra.api;

import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Iterates over all rows of a scan, and reads each page when it is needed. The scan's limit is the page size. */
public final class RowIterator implements Iterator<Row> {
    private final Function<Scan, QueryResult> pageReader;
    private @Nullable Scan nextScan;
    private Iterator<Row> pageRows = Collections.emptyIterator();

    public RowIterator(Scan scan, Function<Scan, QueryResult> pageReader) {
        this.nextScan = scan;
        this.pageReader = pageReader;
    }

    static List<Row> collectRows(Scan.Builder scan, int limit, Function<Scan, QueryResult> pageReader) {
        if (limit < 0) {
            throw new IllegalArgumentException("limit must not be negative: " + limit);
        }
        List<Row> rows = new ArrayList<>();
        RowIterator iterator = new RowIterator(scan.setLimit(limit).build(), pageReader);
        while (rows.size() < limit && iterator.hasNext()) {
            rows.add(iterator.next());
        }
        return rows;
    }

    @Override
    public boolean hasNext() {
        if (!pageRows.hasNext() && nextScan != null) {
            QueryResult page = pageReader.apply(nextScan);
            pageRows = page.getRowsList().iterator();
            nextScan = KeyRanges.continueScan(nextScan, page);
        }
        return pageRows.hasNext();
    }

    @Override
    public Row next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return pageRows.next();
    }
}
