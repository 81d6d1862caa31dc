package io.kopra.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.KeyRanges;
import io.kopra.api.proto.DeadLetter;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import java.io.UncheckedIOException;
import java.util.List;

/** Messages that a group could not apply, in id order. If {@code hasMore}, others may follow the last one. */
public record DeadLetterPage(List<Entry> entries, boolean hasMore) {
    public record Entry(ByteString id, DeadLetter deadLetter) {}

    static Query createQuery(ByteString afterId) {
        ByteString start = afterId.isEmpty() ? afterId : KeyRanges.computeSuccessor(afterId);
        return Query.newBuilder()
                .setScanDeadLetters(Scan.newBuilder().setRange(KeyRanges.createRange(start, ByteString.EMPTY)))
                .build();
    }

    /** Parses the result of a {@code scan_dead_letters} query. */
    public static DeadLetterPage parsePage(QueryResult page) {
        return new DeadLetterPage(
                page.getRowsList().stream().map(DeadLetterPage::parseEntry).toList(), page.getHasMore());
    }

    private static Entry parseEntry(Row row) {
        try {
            return new Entry(row.getKey(), DeadLetter.parseFrom(row.getValue()));
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException("The node returned a malformed dead letter", exception);
        }
    }
}
