package io.kopra.core.read;

import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.Scan;
import io.kopra.core.transaction.RowSpace;
import org.jspecify.annotations.Nullable;

/** A get or a scan of user rows. Each key has a leading byte for its {@link RowSpace}, which is set when the query runs. */
@SuppressWarnings("ArrayRecordComponent") // The arrays go to the store without a copy; queries are never compared.
sealed interface RowQuery {
    record Get(byte[] key) implements RowQuery {}

    record RangeScan(byte[] start, byte[] end, int limit, boolean isReverse) implements RowQuery {}

    /** Returns null for any other kind of query. */
    static @Nullable RowQuery fromQuery(Query query) {
        if (!query.hasScan()) {
            return query.hasGet() ? new Get(encodeKey(query.getGet())) : null;
        }
        Scan scan = query.getScan();
        return new RangeScan(
                encodeKey(scan.getRange().getStart()),
                encodeKey(scan.getRange().getEnd()),
                scan.getLimit(),
                scan.getIsReverse());
    }

    default Query toQuery() {
        return switch (this) {
            case Get get -> Query.newBuilder().setGet(decodeKey(get.key)).build();
            case RangeScan scan ->
                Query.newBuilder()
                        .setScan(Scan.newBuilder()
                                .setRange(KeyRanges.createRange(decodeKey(scan.start), decodeKey(scan.end)))
                                .setLimit(scan.limit)
                                .setIsReverse(scan.isReverse))
                        .build();
        };
    }

    private static byte[] encodeKey(ByteString key) {
        return RowSpace.USER.encodeKey(key).toByteArray();
    }

    private static ByteString decodeKey(byte[] key) {
        return ByteString.copyFrom(key, 1, key.length - 1);
    }
}
