package io.kopra.client;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.QueryResult;
import org.jspecify.annotations.Nullable;

/** The value of a row at a position; null if the row is absent. {@link io.kopra.api.ReadTransaction} describes the other fields. */
public record ValueResult(
        long position,
        long historyId,
        long resetToken,
        @Nullable ByteString value) {
    static @Nullable ByteString extractValue(QueryResult result) {
        return result.hasValue() ? result.getValue() : null;
    }
}
