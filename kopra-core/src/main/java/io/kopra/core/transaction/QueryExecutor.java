package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.PageBuilder;
import io.kopra.api.RowReader;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.StoredDeadLetter;
import java.util.ArrayList;
import java.util.List;

/** Executes the validated queries of a read request. It may run on any thread. */
public final class QueryExecutor {

    private QueryExecutor() {}

    /**
     * Throws {@link io.kopra.api.KopraException} if several results together exceed {@link Limits#MAX_READ_BYTES}.
     */
    public static List<QueryResult> executeQueries(List<Query> queries, GroupState state, RowReader allRowSpaces) {
        RowReader userRows = new RowSpaceReader(RowSpace.getUserSpace(state), allRowSpaces);
        List<QueryResult> results = new ArrayList<>(queries.size());
        long encodedBytes = 0;
        for (Query query : queries) {
            QueryResult result = switch (query.getKindCase()) {
                case GET -> getRow(query.getGet(), userRows);
                case SCAN -> userRows.scanRows(query.getScan());
                case SCAN_DEAD_LETTERS -> scanDeadLetters(query.getScanDeadLetters(), allRowSpaces);
                case GET_TIMER -> TimerRows.getLiveRows(state).getTimer(query.getGetTimer(), allRowSpaces);
                case SCAN_TIMERS -> TimerRows.getLiveRows(state).scanTimers(query.getScanTimers(), allRowSpaces);
                case EXPORT_GROUP ->
                    QueryResult.newBuilder()
                            .setValue(GroupExport.exportChunk(query.getExportGroup(), state, allRowSpaces))
                            .build();
                case KIND_NOT_SET -> throw new IllegalArgumentException("query has no kind");
            };
            results.add(result);
            encodedBytes += result.hasValue() ? result.getValue().size() : result.getSerializedSize();
            checkResultSize(queries, encodedBytes);
        }
        return results;
    }

    /** Returns whether the scans of {@code queries} may return more rows than one default page. */
    public static boolean mayReturnManyRows(List<Query> queries) {
        long rowCount = 0;
        for (Query query : queries) {
            rowCount += query.hasScan() ? PageBuilder.computeRowLimit(query.getScan()) : 0;
        }
        return rowCount > Limits.DEFAULT_PAGE_ROWS;
    }

    /** Like {@link #executeQueries}, but returns each result encoded, and never holds many rows as objects. */
    public static List<ByteString> encodeResults(List<Query> queries, GroupState state, RowReader allRowSpaces) {
        RowReader userRows = new RowSpaceReader(RowSpace.getUserSpace(state), allRowSpaces);
        List<ByteString> results = new ArrayList<>(queries.size());
        long encodedBytes = 0;
        for (Query query : queries) {
            results.add(
                    query.hasScan()
                            ? EncodedPages.scanRows(userRows, query.getScan())
                            : executeQueries(List.of(query), state, allRowSpaces)
                                    .getFirst()
                                    .toByteString());
            encodedBytes += results.getLast().size();
            checkResultSize(queries, encodedBytes);
        }
        return results;
    }

    /** One page is always returned, so that a dead letter of the largest size can be read. */
    private static void checkResultSize(List<Query> queries, long encodedBytes) {
        if (queries.size() > 1) {
            Limits.checkLimit("Read result size in bytes", encodedBytes, Limits.MAX_READ_BYTES);
        }
    }

    public static QueryResult getRow(ByteString key, RowReader userRows) {
        ByteString value = userRows.getValue(key);
        return value == null
                ? QueryResult.getDefaultInstance()
                : QueryResult.newBuilder().setValue(value).build();
    }

    private static QueryResult scanDeadLetters(Scan scan, RowReader allRowSpaces) {
        QueryResult storedPage = new RowSpaceReader(RowSpace.DEAD_LETTERS, allRowSpaces).scanRows(scan);
        QueryResult.Builder page = QueryResult.newBuilder().setHasMore(storedPage.getHasMore());
        for (Row row : storedPage.getRowsList()) {
            StoredDeadLetter stored = StoredMessages.parseMessage(StoredDeadLetter.parser(), row.getValue());
            page.addRows(
                    Mutations.createRow(row.getKey(), stored.getDeadLetter().toByteString()));
        }
        return page.build();
    }
}
