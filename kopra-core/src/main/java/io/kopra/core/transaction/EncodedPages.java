package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.api.Limits;
import io.kopra.api.PageBuilder;
import io.kopra.api.RowReader;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;

/** Reads a long page in slices and encodes each at once, so that no garbage collection finds many rows alive. */
final class EncodedPages {
    private static final int FIRST_SLICE_ROWS = 128;

    private EncodedPages() {}

    /** Returns the encoded result of {@code rows.scanRows(scan)}. Concatenated messages decode as one with all their rows. */
    static ByteString scanRows(RowReader rows, Scan scan) {
        ByteString page = ByteString.EMPTY;
        int rowLimit = PageBuilder.computeRowLimit(scan);
        int rowCount = 0;
        long byteCount = 0;
        for (Scan nextScan = scan; nextScan != null; ) {
            long expectedRows = rowCount == 0
                    ? FIRST_SLICE_ROWS
                    : 1 + (Limits.MAX_PAGE_BYTES - byteCount) * rowCount / Math.max(1, byteCount);
            int sliceRows = (int) Math.min(expectedRows, Math.min(rowLimit - rowCount, Limits.DEFAULT_PAGE_ROWS));
            QueryResult slice =
                    rows.scanRows(nextScan.toBuilder().setLimit(sliceRows).build());
            QueryResult.Builder keptRows = QueryResult.newBuilder();
            for (Row row : slice.getRowsList()) {
                keptRows.addRows(row);
                byteCount += row.getKey().size() + row.getValue().size();
                if (++rowCount == rowLimit || byteCount >= Limits.MAX_PAGE_BYTES) {
                    return page.concat(keptRows.setHasMore(true).build().toByteString());
                }
            }
            page = page.concat(keptRows.build().toByteString());
            nextScan = KeyRanges.continueScan(nextScan, slice);
        }
        return page;
    }
}
