package io.kopra.core.read;

import com.google.protobuf.ByteString;
import io.kopra.api.PageBuilder;
import io.kopra.api.ReadVersion;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.core.environment.CacheMissException;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.Storage;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.replica.Replica;
import io.kopra.core.transaction.RowSpace;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes small reads, and encodes their responses straight from the store's memory. One thread uses it at a time. */
final class CachedRows {
    static final int MAX_QUERIES = 16;

    // Every read searches the unwritten effects again. Beyond these limits, reads share that work in ReadBatcher.
    private static final int MAX_UNWRITTEN_EFFECTS = 4;
    private static final int MAX_UNWRITTEN_BYTES = 4 << 10;

    /** The user rows of a group, at {@code version}. */
    record Source(int shard, RowSpace space, ReadVersion version, List<ByteString> unwrittenEffects) {
        /** Returns null if a read of the replica's rows needs a worker. */
        static @Nullable Source fromReplica(Replica replica, ReadVersion version) {
            return replica.hasRows() && !replica.exceedsUnwrittenEffects(MAX_UNWRITTEN_EFFECTS, MAX_UNWRITTEN_BYTES)
                    ? new Source(
                            replica.getShard(),
                            RowSpace.getUserSpace(replica.getState()),
                            version,
                            replica.copyUnwrittenEffects())
                    : null;
        }
    }

    private final ResponseEncoder encoder = new ResponseEncoder();

    /** Like {@link #tryExecuteQueries}, for any read of {@code replica}, which is at {@code version}. */
    @Nullable
    ByteString tryExecuteRequest(Storage storage, Replica replica, ReadVersion version, Request request) {
        List<RowQuery> queries = new ArrayList<>(2);
        for (Query query : request.getRead().getQueriesList()) {
            RowQuery rowQuery = queries.size() < MAX_QUERIES ? RowQuery.fromQuery(query) : null;
            if (rowQuery == null) {
                return null;
            }
            queries.add(rowQuery);
        }
        Source source = Source.fromReplica(replica, version);
        try (StoreSnapshot snapshot = storage.acquireSnapshot()) {
            return source == null
                    ? null
                    : tryExecuteQueries(
                            snapshot,
                            replica.getGroupKey().toByteArray(),
                            source,
                            request.getRequestId(),
                            queries,
                            ReadMode.CACHE_ONLY);
        }
    }

    /** Returns the encoded {@link Response}, or null if the read needs a worker. */
    @Nullable
    ByteString tryExecuteQueries(
            StoreSnapshot snapshot,
            byte[] groupKey,
            Source source,
            long requestId,
            List<RowQuery> queries,
            ReadMode mode) {
        encoder.startResponse(requestId, source.version());
        try (GroupRows storedRows = snapshot.openGroup(groupKey, mode)) {
            if (mode == ReadMode.BLOCKING && queries.size() > 1) {
                storedRows.prefetchValues(listKeys(queries, source.space().getPrefixByte()));
            }
            GroupRows rows = source.unwrittenEffects().isEmpty()
                    ? storedRows
                    : new OverlaidRows(storedRows, source.space(), source.unwrittenEffects());
            for (int index = 0; index < queries.size(); index++) {
                executeQuery(queries.get(index), source.space().getPrefixByte(), rows);
            }
            return encoder.copyResponse();
        } catch (CacheMissException _) {
            return null;
        }
    }

    private static List<byte[]> listKeys(List<RowQuery> queries, byte prefixByte) {
        List<byte[]> keys = new ArrayList<>(queries.size());
        for (RowQuery query : queries) {
            if (query instanceof RowQuery.Get(byte[] key)) {
                key[0] = prefixByte;
                keys.add(key);
            }
        }
        return keys;
    }

    private void executeQuery(RowQuery query, byte prefixByte, GroupRows rows) {
        if (query instanceof RowQuery.Get(byte[] key)) {
            key[0] = prefixByte;
            encoder.startResult(1);
            rows.readValue(key, encoder);
        } else if (query instanceof RowQuery.RangeScan(byte[] start, byte[] end, int limit, boolean isReverse)) {
            start[0] = prefixByte;
            end[0] = (byte) (end.length == 1 ? prefixByte + 1 : prefixByte);
            encoder.startResult(PageBuilder.computeRowLimit(limit));
            rows.scanRows(start, end, isReverse, encoder);
        }
        encoder.finishResult();
    }
}
