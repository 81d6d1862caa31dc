package io.kopra.core.read;

import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.api.PageBuilder;
import io.kopra.api.RowReader;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.core.environment.CacheMissException;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.Storage;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.replica.Replica;
import io.kopra.core.transaction.QueryExecutor;
import io.kopra.core.transaction.RowSpace;
import org.jspecify.annotations.Nullable;

/**
 * The user rows of a replica, for a read on the event loop. It throws {@link CacheMissException} instead of waiting for
 * the disk or returning so much that other requests would wait.
 */
final class CachedRows implements RowReader {
    private static final int MAX_QUERIES = 16;

    /** Each row counts with {@link Limits#ROW_OVERHEAD_BYTES} more. */
    private static final int MAX_RESULT_BYTES = 64 << 10;

    private final StoreSnapshot snapshot;
    private final ByteString groupKey;
    private final RowSpace space;
    private long resultBytes;

    private CachedRows(StoreSnapshot snapshot, Replica replica) {
        this.snapshot = snapshot;
        groupKey = replica.getGroupKey();
        space = RowSpace.getUserSpace(replica.getState());
    }

    /** Adds the results of {@code read} to {@code response}, or returns false if it needs a worker. */
    static boolean tryAddResults(Storage storage, Replica replica, ReadRequest read, Response.Builder response) {
        if (replica.countUnwrittenEffects() > 0 || read.getQueriesCount() > MAX_QUERIES) {
            return false;
        }
        try (StoreSnapshot snapshot = storage.acquireSnapshot()) {
            CachedRows rows = new CachedRows(snapshot, replica);
            for (int index = 0; index < read.getQueriesCount(); index++) {
                response.addResults(rows.executeQuery(read.getQueries(index)));
            }
            return true;
        } catch (CacheMissException _) {

            return false;
        }
    }

    private QueryResult executeQuery(Query query) {
        if (query.hasGet()) {
            return QueryExecutor.getRow(query.getGet(), this);
        }
        if (query.hasScan()) {
            return scanRows(query.getScan());
        }
        throw CacheMissException.INSTANCE;
    }

    @Override
    public @Nullable ByteString getValue(ByteString key) {
        ByteString value = snapshot.getRow(groupKey, space.encodeKey(key), ReadMode.CACHE_ONLY);
        countRow(value == null ? 0 : value.size());
        return value;
    }

    @Override
    public QueryResult scanRows(Scan scan) {
        KeyRange range = space.encodeRange(scan.getRange());
        PageBuilder page = new PageBuilder(scan);
        snapshot.scanRows(
                groupKey, range.getStart(), range.getEnd(), scan.getIsReverse(), ReadMode.CACHE_ONLY, (key, value) -> {
                    countRow(key.size() + value.size());
                    return page.addRow(RowSpace.decodeKey(key), value);
                });
        return page.build();
    }

    private void countRow(int byteCount) {
        resultBytes += Limits.ROW_OVERHEAD_BYTES + byteCount;
        if (resultBytes > MAX_RESULT_BYTES) {
            throw CacheMissException.INSTANCE;
        }
    }
}
