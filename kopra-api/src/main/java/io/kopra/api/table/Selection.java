package io.kopra.api.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.RowIterator;
import io.kopra.api.proto.KeyField;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Which rows of a table, or entries of an index, a query returns. Immutable. */
public final class Selection {
    public static final Selection ALL = matchPrefix();

    /** A page of this many small rows is near {@link io.kopra.api.Limits#MAX_PAGE_BYTES}. */
    public static final int PAGE_ROWS = 10_000;

    private final List<Object> prefix;
    private final List<Object> min;
    private final List<Object> max;
    private final @Nullable Key cursor;
    private final boolean isReverse;
    private final int limit;

    private Selection(
            List<Object> prefix,
            List<Object> min,
            List<Object> max,
            @Nullable Key cursor,
            boolean isReverse,
            int limit) {
        this.prefix = prefix;
        this.min = min;
        this.max = max;
        this.cursor = cursor;
        this.isReverse = isReverse;
        this.limit = limit;
    }

    /** Selects the keys whose first fields equal {@code values}. */
    public static Selection matchPrefix(Object... values) {
        List<Object> prefix = List.of(values);
        return new Selection(prefix, prefix, prefix, null, false, Integer.MAX_VALUE);
    }

    /** Sets the inclusive lower bound of the fields after the prefix. */
    public Selection withMin(Object... values) {
        return new Selection(prefix, extendPrefix(values), max, cursor, isReverse, limit);
    }

    /** Sets the inclusive upper bound of the fields after the prefix. */
    public Selection withMax(Object... values) {
        return new Selection(prefix, min, extendPrefix(values), cursor, isReverse, limit);
    }

    /** Continues after the last result of a page: {@link Table#createRowKey} of a row, or {@link IndexEntry#key}. */
    public Selection withCursor(Key lastKey) {
        return new Selection(prefix, min, max, lastKey, isReverse, limit);
    }

    public Selection withReverseOrder() {
        return new Selection(prefix, min, max, cursor, true, limit);
    }

    public Selection withLimit(int maxCount) {
        checkArgument(maxCount >= 0, "maxCount must not be negative: %s", maxCount);
        return new Selection(prefix, min, max, cursor, isReverse, maxCount);
    }

    public int getLimit() {
        return limit;
    }

    List<Object> getPrefix() {
        return prefix;
    }

    /** Returns the scan of the first page. The keys are {@code keyPrefix} extended by {@code fields}. */
    Scan createScan(Key keyPrefix, List<KeyField> fields) {
        KeyRange range = KeyRanges.createRange(
                KeyFields.appendValues(keyPrefix, fields, min).bytes(),
                KeyFields.appendValues(keyPrefix, fields, max).getPrefixRange().getEnd());
        if (cursor != null) {
            checkArgument(cursor.bytes().startsWith(keyPrefix.bytes()), "The cursor is no key of %s", keyPrefix);
            range = KeyRanges.intersectRanges(
                    range,
                    isReverse
                            ? KeyRanges.createRange(ByteString.EMPTY, cursor.bytes())
                            : KeyRanges.createRange(KeyRanges.computeSuccessor(cursor.bytes()), ByteString.EMPTY));
        }
        if (KeyRanges.isEmptyRange(range)) {
            range = KeyRanges.createRange(range.getEnd(), range.getEnd());
        }
        return Scan.newBuilder()
                .setRange(range)
                .setIsReverse(isReverse)
                .setLimit(Math.max(1, Math.min(limit, PAGE_ROWS)))
                .build();
    }

    Iterable<Row> iterateRows(Scan scan, Function<Scan, QueryResult> pageReader) {
        return Iterables.limit(() -> new RowIterator(scan, pageReader), limit);
    }

    private List<Object> extendPrefix(Object... values) {
        List<Object> bound = new ArrayList<>(prefix);
        bound.addAll(List.of(values));
        return bound;
    }
}
