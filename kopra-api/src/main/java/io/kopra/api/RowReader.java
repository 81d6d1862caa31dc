package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Scan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An ordered map of rows at one position. Keys compare as unsigned bytes. */
public interface RowReader {
    /** Returns the value of {@code key}, or null if the row is absent. */
    @Nullable
    ByteString getValue(ByteString key);

    /** Returns the value of each key, in order. A remote reader overrides this to save round trips. */
    default List<@Nullable ByteString> getValues(List<ByteString> keys) {
        List<@Nullable ByteString> values = new ArrayList<>(keys.size());
        for (ByteString key : keys) {
            values.add(getValue(key));
        }
        return values;
    }

    /**
     * Returns one page of {@code scan}. The page ends after the scan's limit, or after the row that brings its keys
     * and values to {@link Limits#MAX_PAGE_BYTES}; only then is {@code has_more} set.
     */
    QueryResult scanRows(Scan scan);
}
