package io.kopra.mailserver.account;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The results of earlier gets and scans, which answer any later query that they cover. */
final class RowCache {
    private final NavigableMap<Key, ByteString> values = new TreeMap<>();
    private final RangeSet<Key> coveredKeys = TreeRangeSet.create();

    /** Scans must be ascending, with a limit and an end key. */
    void addResults(List<Query> queries, List<QueryResult> results) {
        for (int index = 0; index < Math.min(queries.size(), results.size()); index++) {
            addResult(queries.get(index), results.get(index));
        }
    }

    /** Returns null unless the cache has the value of a get, or the first rows of a scan. */
    @Nullable
    QueryResult findResult(Query query) {
        Range<Key> keys = computeKeys(query);
        Range<Key> covered = coveredKeys.rangeContaining(keys.lowerEndpoint());
        if (covered == null) {
            return null;
        }
        QueryResult.Builder result = QueryResult.newBuilder();
        if (query.hasGet()) {
            ByteString value = values.get(keys.lowerEndpoint());
            return (value == null ? result : result.setValue(value)).build();
        }
        Map<Key, ByteString> rows =
                values.subMap(keys.lowerEndpoint(), keys.intersection(covered).upperEndpoint());
        for (Map.Entry<Key, ByteString> row :
                Iterables.limit(rows.entrySet(), query.getScan().getLimit())) {
            result.addRows(Row.newBuilder().setKey(row.getKey().bytes()).setValue(row.getValue()));
        }
        result.setHasMore(result.getRowsCount() == query.getScan().getLimit() || !covered.encloses(keys));
        return result.getHasMore() && result.getRowsCount() == 0 ? null : result.build();
    }

    void clearResults() {
        values.clear();
        coveredKeys.clear();
    }

    private void addResult(Query query, QueryResult result) {
        Range<Key> keys = computeKeys(query);
        if (result.getHasMore()) {
            keys = createRange(
                    keys.lowerEndpoint().bytes(),
                    KeyRanges.computeSuccessor(result.getRowsList().getLast().getKey()));
        }
        coveredKeys.add(keys);
        values.subMap(keys.lowerEndpoint(), keys.upperEndpoint()).clear();
        if (result.hasValue()) {
            values.put(keys.lowerEndpoint(), result.getValue());
        }
        result.getRowsList().forEach(row -> values.put(Key.fromBytes(row.getKey()), row.getValue()));
    }

    private static Range<Key> computeKeys(Query query) {
        return query.hasGet()
                ? createRange(query.getGet(), KeyRanges.computeSuccessor(query.getGet()))
                : createRange(
                        query.getScan().getRange().getStart(),
                        query.getScan().getRange().getEnd());
    }

    private static Range<Key> createRange(ByteString start, ByteString end) {
        return Range.closedOpen(Key.fromBytes(start), Key.fromBytes(end));
    }
}
