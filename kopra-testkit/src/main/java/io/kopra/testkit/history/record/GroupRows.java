package io.kopra.testkit.history.record;

import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.Mutations;
import io.kopra.api.ReadTransaction;
import io.kopra.api.Transaction;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Writes;
import io.kopra.testkit.history.GroupState;
import io.kopra.testkit.history.ListEntry;
import io.kopra.testkit.history.Token;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** The rows behind a {@link GroupState}, and the requests that append to them and read them. */
final class GroupRows {
    private static final Key LENGTH_KEY = Key.fromElements("length");
    private static final Key CHECKSUM_KEY = Key.fromElements("checksum");
    private static final Key LATEST_PREFIX = Key.fromElements("latest");
    private static final Key LIST_PREFIX = Key.fromElements("list");
    private static final Key PADDING_KEY = Key.fromElements("padding");

    private GroupRows() {}

    /** The write's first number is the index. */
    static ConditionalWriteBuilder createAppend(String token, ByteString padding) {
        ByteString value = ByteString.copyFromUtf8(token);
        return new ConditionalWriteBuilder()
                .addLong(LENGTH_KEY, 1)
                .addLong(CHECKSUM_KEY, Token.computeChecksumDelta(token))
                .deleteRange(LATEST_PREFIX.getPrefixRange())
                .putNumberedRow(LATEST_PREFIX, 0, value)
                .putNumberedRow(LIST_PREFIX, 0, value)
                .putValue(PADDING_KEY, padding);
    }

    static void requireLength(ConditionalWriteBuilder write, long length) {
        if (length == 0) {
            write.requireAbsent(LENGTH_KEY);
        } else {
            write.requireValue(LENGTH_KEY, Counters.encodeCounter(length));
        }
    }

    /** Returns the index of the token. */
    static long appendToken(Transaction transaction, String token) {
        ByteString value = ByteString.copyFromUtf8(token);
        long index = transaction.addLong(LENGTH_KEY, 1);
        transaction.addLong(CHECKSUM_KEY, Token.computeChecksumDelta(token));
        if (usesRangeDelete(index)) {
            transaction.deleteRange(LATEST_PREFIX.getPrefixRange());
        } else {
            transaction.deleteRow(LATEST_PREFIX.appendElements(index - 1));
        }
        transaction.putValue(LATEST_PREFIX.appendElements(index), value);
        transaction.putValue(LIST_PREFIX.appendElements(index), value);
        return index;
    }

    /** Returns unconditional puts, which overwrite another token if they are applied to any state but {@code base}. */
    static Writes.Builder createPuts(GroupState base, String token) {
        ByteString value = ByteString.copyFromUtf8(token);
        long index = base.length() + 1;
        long checksum = base.checksum() + Token.computeChecksumDelta(token);
        Mutation latestDelete = usesRangeDelete(index)
                ? Mutations.createDeleteRange(LATEST_PREFIX.getPrefixRange())
                : Mutations.createDelete(LATEST_PREFIX.appendElements(index - 1).bytes());
        return Writes.newBuilder()
                .addMutations(Mutations.createPut(LENGTH_KEY.bytes(), Counters.encodeCounter(index)))
                .addMutations(Mutations.createPut(CHECKSUM_KEY.bytes(), Counters.encodeCounter(checksum)))
                .addMutations(latestDelete)
                .addMutations(
                        Mutations.createPut(LATEST_PREFIX.appendElements(index).bytes(), value))
                .addMutations(
                        Mutations.createPut(LIST_PREFIX.appendElements(index).bytes(), value));
    }

    /** The store handles range deletes and point deletes differently, so the workload has both. */
    private static boolean usesRangeDelete(long index) {
        return index % 4 == 0;
    }

    static ReadRequest createRead(Consistency consistency, long minPosition) {
        Scan.Builder suffixScan = Scan.newBuilder()
                .setRange(LIST_PREFIX.getPrefixRange())
                .setIsReverse(true)
                .setLimit(GroupState.SUFFIX_LENGTH);
        return ReadRequest.newBuilder()
                .setConsistency(consistency)
                .setPosition(minPosition)
                .addQueries(Query.newBuilder().setGet(LENGTH_KEY.bytes()))
                .addQueries(Query.newBuilder().setGet(CHECKSUM_KEY.bytes()))
                .addQueries(Query.newBuilder().setScan(Scan.newBuilder().setRange(LATEST_PREFIX.getPrefixRange())))
                .addQueries(Query.newBuilder().setScan(suffixScan))
                .build();
    }

    /** Parses the response to {@link #createRead}. */
    static GroupState parseState(Response response) {
        return new GroupState(
                response.getPosition(),
                response.getHistoryId(),
                parseCounter(response.getResults(0)),
                parseCounter(response.getResults(1)),
                parseEntries(response.getResults(2).getRowsList()),
                parseEntries(response.getResults(3).getRowsList()).reversed());
    }

    /** Reads with four or more requests, and waits for {@code pause} after the first. */
    static GroupState readState(ReadTransaction transaction, int suffixLength, Duration pause) {
        long length = transaction.getLong(LENGTH_KEY);
        LockSupport.parkNanos(pause.toNanos());
        return new GroupState(
                transaction.getPosition(),
                transaction.getHistoryId(),
                length,
                transaction.getLong(CHECKSUM_KEY),
                parseEntries(transaction.scanRows(LATEST_PREFIX.getPrefixRange(), GroupState.SUFFIX_LENGTH)),
                parseEntries(transaction.scanRowsInReverse(LIST_PREFIX.getPrefixRange(), suffixLength))
                        .reversed());
    }

    static List<ListEntry> parseAppendedEntries(Change change) {
        return parseEntries(change.getMutationsList().stream()
                .map(Mutation::getPut)
                .filter(row -> row.getKey().startsWith(LIST_PREFIX.bytes()))
                .toList());
    }

    private static long parseCounter(QueryResult result) {
        return Counters.decodeCounter(result.hasValue() ? result.getValue() : null);
    }

    private static List<ListEntry> parseEntries(List<Row> rows) {
        return rows.stream()
                .map(row -> new ListEntry(
                        Key.fromBytes(row.getKey()).getLong(1), row.getValue().toStringUtf8()))
                .toList();
    }
}
