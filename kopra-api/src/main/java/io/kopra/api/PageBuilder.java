package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;

/** Collects one page of a scan, and applies its row and byte limits. */
public final class PageBuilder {
    private final QueryResult.Builder page = QueryResult.newBuilder();
    private final int rowLimit;
    private long byteCount;

    public PageBuilder(Scan scan) {
        rowLimit = computeRowLimit(scan);
    }

    /** Returns the most rows that a page of {@code scan} has. */
    public static int computeRowLimit(Scan scan) {
        return computeRowLimit(scan.getLimit());
    }

    /** Returns the most rows that a page has if {@link Scan#getLimit} is {@code limit}. */
    public static int computeRowLimit(int limit) {
        return limit == 0
                ? Limits.DEFAULT_PAGE_ROWS
                : (int) Math.min(Integer.toUnsignedLong(limit), Limits.MAX_PAGE_ROWS);
    }

    /** Always adds the row. Returns whether the page has capacity for another; after false, call {@link #build}. */
    public boolean addRow(ByteString key, ByteString value) {
        return addRow(Mutations.createRow(key, value));
    }

    /** See {@link #addRow(ByteString, ByteString)}. */
    public boolean addRow(Row row) {
        page.addRows(row);
        byteCount += row.getKey().size() + row.getValue().size();
        return !isFull();
    }

    /** Returns the page, with {@code has_more} set if it reached a limit. */
    public QueryResult build() {
        return page.setHasMore(isFull()).build();
    }

    private boolean isFull() {
        return page.getRowsCount() >= rowLimit || byteCount >= Limits.MAX_PAGE_BYTES;
    }
}
