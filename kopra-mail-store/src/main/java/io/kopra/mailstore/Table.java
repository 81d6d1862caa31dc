package io.kopra.mailstore;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Limits;
import io.kopra.api.ReadTransaction;
import io.kopra.api.RowIterator;
import io.kopra.api.Transaction;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows whose tuple keys start with {@code name}, and whose values are protobuf messages of type V. */
public record Table<V extends Message>(String name, Parser<V> parser) {
    /** A page of this many small rows is near {@link Limits#MAX_PAGE_BYTES}. */
    public static final int PAGE_ROWS = 10_000;

    public Key createKey(Object... elements) {
        return Key.fromElements(name).appendElements(elements);
    }

    public KeyRange createPrefixRange(Object... elements) {
        return createKey(elements).getPrefixRange();
    }

    /** Returns the range of the keys of {@code folderId} whose next element is from {@code first} through {@code last}. */
    public KeyRange createRange(long folderId, long first, long last) {
        return KeyRanges.createRange(
                createKey(folderId, first).bytes(),
                createPrefixRange(folderId, last).getEnd());
    }

    public Query createGetQuery(Object... elements) {
        return Query.newBuilder().setGet(createKey(elements).bytes()).build();
    }

    public Query createPrefixQuery(Object... elements) {
        return createScanQuery(createPrefixRange(elements), PAGE_ROWS);
    }

    public static Query createScanQuery(KeyRange range, int limit) {
        return Query.newBuilder()
                .setScan(Scan.newBuilder().setRange(range).setLimit(limit))
                .build();
    }

    public @Nullable V getRow(ReadTransaction transaction, Object... elements) {
        ByteString value = transaction.getValue(createKey(elements));
        return value == null ? null : parseValue(value);
    }

    /** Reads one page at a time. */
    public Iterable<V> iterateRows(ReadTransaction transaction, KeyRange range) {
        return Iterables.transform(iteratePages(transaction, range), row -> parseValue(row.getValue()));
    }

    /** Returns the rows under a prefix in key order. Element 0 of each key is {@link #name}. */
    public Map<Key, V> readRows(ReadTransaction transaction, Object... prefixElements) {
        Map<Key, V> rows = new LinkedHashMap<>();
        for (Row row : iteratePages(transaction, createPrefixRange(prefixElements))) {
            rows.put(Key.fromBytes(row.getKey()), parseValue(row.getValue()));
        }
        return rows;
    }

    public void putRow(Transaction transaction, V value, Object... elements) {
        transaction.putValue(createKey(elements), value.toByteString());
    }

    public void deleteRow(Transaction transaction, Object... elements) {
        transaction.deleteRow(createKey(elements));
    }

    public V parseValue(ByteString value) {
        return parseMessage(parser, value);
    }

    static <M> M parseMessage(Parser<M> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException(
                    "The " + bytes.size() + " bytes are not the expected protobuf message", exception);
        }
    }

    private static Iterable<Row> iteratePages(ReadTransaction transaction, KeyRange range) {
        return () -> new RowIterator(createScanQuery(range, PAGE_ROWS).getScan(), transaction::scanPage);
    }
}
