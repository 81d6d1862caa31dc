package io.kopra.testkit.simulation.workload;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ConditionalWriteResult;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import java.io.UncheckedIOException;

/**
 * The rows that order a group's writes without the help of positions. Each action increments a count, and writes its id
 * to the row with that number. Scratch rows take the other mutations.
 */
public final class Ledger {
    public static final Key COUNT_KEY = Key.fromElements("count");
    public static final Key ROW_PREFIX = Key.fromElements("ledger");
    public static final Key SCRATCH_PREFIX = Key.fromElements("scratch");

    private Ledger() {}

    public static ByteString createRowKey(long number) {
        return ROW_PREFIX.appendElements(number).bytes();
    }

    public static boolean isLedgerRow(Row row) {
        return row.getKey().startsWith(ROW_PREFIX.bytes());
    }

    public static long decodeNumber(Row row) {
        return Key.fromBytes(row.getKey()).getLong(1);
    }

    public static long decodeActionId(ByteString rowValue) {
        return rowValue.asReadOnlyByteBuffer().getLong();
    }

    /** Returns a read of the count, as its first query, and of the last few ledger rows. */
    public static ReadRequest.Builder createRead(Consistency consistency) {
        Scan.Builder lastRows = Scan.newBuilder()
                .setRange(ROW_PREFIX.getPrefixRange())
                .setIsReverse(true)
                .setLimit(2);
        return ReadRequest.newBuilder()
                .setConsistency(consistency)
                .addQueries(Query.newBuilder().setGet(COUNT_KEY.bytes()))
                .addQueries(Query.newBuilder().setScan(lastRows));
    }

    /** Returns the count from the response to a {@link #createRead}. */
    public static long decodeCount(Response response) {
        QueryResult result = response.getResults(0);
        return Counters.decodeCounter(result.hasValue() ? result.getValue() : null);
    }

    /** Returns the number that a successful commit took, or 0 if it was not of an {@link Action}. */
    public static long decodeCommittedNumber(CommitRequest commit, Response response) {
        try {
            return switch (commit.getActionCase()) {
                case WRITES ->
                    decodeNumber(commit.getWrites().getMutationsList().getLast().getPut());
                case PROCEDURE_CALL -> Counters.decodeCounter(response.getResult());
                case CONDITIONAL_WRITE ->
                    ConditionalWriteResult.parseFrom(response.getResult()).getNumbers(0);
                default -> 0;
            };
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
