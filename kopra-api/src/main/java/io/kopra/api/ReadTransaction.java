package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one group at one position. Not thread-safe. A failed read throws {@link KopraException}. */
public interface ReadTransaction {
    String getGroupId();

    /** Returns the position that the reads see. */
    long getPosition();

    /** Returns the history id of {@link #getPosition}: see {@link HistoryIds}. */
    long getHistoryId();

    /**
     * Returns a random value that changes when the group is restored, deleted, recovered or forced to start, and when an
     * operator declares a rollback. It is 0 until the first of those events. The group's creation, a power loss and an upgrade keep it.
     * Store it in a row to detect that the group's rows may have gone back in time.
     */
    long getResetToken();

    /** Returns the value of {@code key}, or null if the row is absent. */
    @Nullable
    ByteString getValue(Key key);

    /** Returns the value of each key, or null for an absent row, in order. */
    List<@Nullable ByteString> getValues(List<Key> keys);

    /** Returns one page. {@link KeyRanges#continueScan} gives the scan of the next page. */
    QueryResult scanPage(Scan scan);

    /** Returns the counter at {@code key}: see {@link Counters}. */
    default long getLong(Key key) {
        return Counters.decodeCounter(getValue(key));
    }

    /** Returns the first {@code limit} rows of {@code range}, or all if it has fewer. */
    default List<Row> scanRows(KeyRange range, int limit) {
        return RowIterator.collectRows(Scan.newBuilder().setRange(range), limit, this::scanPage);
    }

    /** Returns the last {@code limit} rows of {@code range}, or all if it has fewer, in descending key order. */
    default List<Row> scanRowsInReverse(KeyRange range, int limit) {
        return RowIterator.collectRows(Scan.newBuilder().setRange(range).setIsReverse(true), limit, this::scanPage);
    }

    /** Iterates over {@code range}, one page at a time. A write affects only the pages that are read after it. */
    default Iterable<Row> iterateRows(KeyRange range) {
        return () -> new RowIterator(Scan.newBuilder().setRange(range).build(), this::scanPage);
    }

    /** Like {@link #iterateRows}, in descending key order. */
    default Iterable<Row> iterateRowsInReverse(KeyRange range) {
        return () -> new RowIterator(
                Scan.newBuilder().setRange(range).setIsReverse(true).build(), this::scanPage);
    }
}
