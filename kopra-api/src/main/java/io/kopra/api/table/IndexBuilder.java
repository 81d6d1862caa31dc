package io.kopra.api.table;

import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Transaction;
import io.kopra.api.proto.IndexState;
import io.kopra.api.proto.Row;
import java.util.List;
import java.util.function.Predicate;

/** One bounded step of the builds of a table's indexes in one group. */
final class IndexBuilder {
    /** Keeps a step far below the limits of a transaction, and the group's other writes waiting for milliseconds. */
    private static final int MAX_ROWS = 1_000;

    private static final int MAX_ENTRIES = 2_000;
    private static final int MAX_BYTES = 2 << 20;

    private final Transaction transaction;
    private final Key tablePrefix;
    private final IndexWriter writer;
    private long rowCount;
    private long rowBytes;

    IndexBuilder(Transaction transaction, Key tablePrefix) {
        this.transaction = transaction;
        this.tablePrefix = tablePrefix;
        this.writer = new IndexWriter(transaction, tablePrefix);
    }

    /** Returns whether every index of {@code schema} that passes {@code isSelected} is finished. */
    boolean runStep(GroupSchema schema, Predicate<IndexLayout> isSelected) {
        boolean isFinished = true;
        for (int position = 0; isFinished && position < schema.getLayouts().size(); position++) {
            if (schema.getState(position).hasNextRowKey()
                    && isSelected.test(schema.getLayouts().get(position))) {
                IndexState state = addEntries(schema.getLayouts().get(position), schema.getState(position));
                schema = schema.withState(position, state);
                schema.writeSchema(transaction);
                isFinished = !state.hasNextRowKey();
            }
        }
        return isFinished;
    }

    private IndexState addEntries(IndexLayout layout, IndexState state) {
        IndexState.Builder nextState = state.toBuilder().clearNextRowKey();
        for (Row row : transaction.iterateRows(KeyRanges.createRange(
                state.getNextRowKey(), tablePrefix.getPrefixRange().getEnd()))) {
            if (rowCount >= MAX_ROWS
                    || writer.getEntryCount() >= MAX_ENTRIES
                    || rowBytes + writer.getEntryBytes() >= MAX_BYTES) {
                nextState.setNextRowKey(row.getKey());
                break;
            }
            writer.replaceEntries(List.of(layout), Key.fromBytes(row.getKey()), null, row.getValue());
            rowCount++;
            rowBytes += row.getValue().size();
        }
        writer.enqueueMessages();
        return nextState.build();
    }
}
