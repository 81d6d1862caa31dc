package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.RowReader;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import org.jspecify.annotations.Nullable;

/** One row space of a group, seen as a map of its own. */
public record RowSpaceReader(RowSpace space, RowReader allRowSpaces) implements RowReader {
    @Override
    public @Nullable ByteString getValue(ByteString key) {
        return allRowSpaces.getValue(space.encodeKey(key));
    }

    @Override
    public QueryResult scanRows(Scan scan) {
        QueryResult storedPage = allRowSpaces.scanRows(
                scan.toBuilder().setRange(space.encodeRange(scan.getRange())).build());
        QueryResult.Builder page = QueryResult.newBuilder().setHasMore(storedPage.getHasMore());
        for (Row storedRow : storedPage.getRowsList()) {
            page.addRows(RowSpace.decodeRow(storedRow));
        }
        return page.build();
    }
}
