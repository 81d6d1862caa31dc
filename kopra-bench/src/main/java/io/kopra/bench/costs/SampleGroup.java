package io.kopra.bench.costs;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Mutations;
import io.kopra.api.ReadTransaction;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Writes;
import io.kopra.bench.workload.Payloads;
import java.util.List;

/** A group of {@code rowCount} incompressible 1 KB rows. The value of a row is a function of its index. */
record SampleGroup(String groupId, int rowCount) {
    static final int ROW_BYTES = 1_000;
    static final Key ROWS = Key.fromElements("row");

    /** Holds the rows that operations write and delete again. It sorts after {@link #ROWS}. */
    static final Key TEMPORARY_ROWS = Key.fromElements("temporary");

    private static final int ROWS_PER_LOAD_COMMIT = 4_000;

    /** Returns puts of {@code rowCount} rows under {@code prefix}, from {@code firstIndex} on. */
    static Writes createPuts(Key prefix, int firstIndex, int rowCount, int valueBytes) {
        Writes.Builder writes = Writes.newBuilder();
        for (int index = firstIndex; index < firstIndex + rowCount; index++) {
            writes.addMutations(Mutations.createPut(
                    prefix.appendElements(index).bytes(), Payloads.createRandomRow(index, valueBytes)));
        }
        return writes.build();
    }

    static Writes createRangeDelete(Key prefix) {
        return Writes.newBuilder()
                .addMutations(Mutations.createDeleteRange(prefix.getPrefixRange()))
                .build();
    }

    /** Returns a queued message that puts one temporary row in this group. */
    Writes createMessage() {
        Writes.Builder writes = Writes.newBuilder();
        writes.addMessagesBuilder()
                .addReceiverGroupIds(groupId)
                .getConditionalWriteBuilder()
                .addStepsBuilder()
                .setMutation(createPuts(TEMPORARY_ROWS, 0, 1, ROW_BYTES).getMutations(0));
        return writes.build();
    }

    void loadRows(Caller caller) {
        for (int index = 0; index < rowCount; index += ROWS_PER_LOAD_COMMIT) {
            int count = Math.min(ROWS_PER_LOAD_COMMIT, rowCount - index);
            caller.commitWrites(groupId, createPuts(ROWS, index, count, ROW_BYTES));
        }
    }

    /** Gets {@code count} consecutive rows in one request, and checks them. */
    void getRows(Caller caller, Key prefix, int firstIndex, int count) {
        ReadRequest.Builder read = ReadRequest.newBuilder();
        for (int offset = 0; offset < count; offset++) {
            read.addQueriesBuilder()
                    .setGet(prefix.appendElements(firstIndex + offset).bytes());
        }
        List<QueryResult> results = caller.reader().apply(groupId, read.build()).getResultsList();
        for (int offset = 0; offset < count; offset++) {
            checkValue(results.get(offset).getValue(), firstIndex + offset);
        }
    }

    /** Scans {@code count} consecutive rows in one request, and checks them. */
    void scanRows(Caller caller, int firstIndex, int count, boolean isReverse) {
        Scan.Builder scan = Scan.newBuilder()
                .setRange(ROWS.appendElements(firstIndex).getRangeUntil(ROWS.appendElements(firstIndex + count)))
                .setIsReverse(isReverse);
        ReadRequest read = ReadRequest.newBuilder()
                .addQueries(Query.newBuilder().setScan(scan))
                .build();
        QueryResult page = caller.reader().apply(groupId, read).getResults(0);
        for (int offset = 0; offset < count; offset++) {
            checkValue(page.getRows(isReverse ? count - 1 - offset : offset).getValue(), firstIndex + offset);
        }
    }

    /** Checks that {@code transaction} sees exactly the loaded rows. */
    void checkAllRows(ReadTransaction transaction) {
        int index = 0;
        for (Row row : transaction.iterateRows(KeyRanges.ALL_KEYS)) {
            checkValue(row.getValue(), index++);
        }
        if (index != rowCount) {
            throw new IllegalStateException("Group %s has %d rows, expected %d".formatted(groupId, index, rowCount));
        }
    }

    private void checkValue(ByteString value, int index) {
        if (value.size() < Long.BYTES || Payloads.readLong(value, 0) != index) {
            throw new IllegalStateException("Row %d of group %s has a wrong value".formatted(index, groupId));
        }
    }
}
