package io.kopra.api.table;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.kopra.api.Key;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.ReadTransaction;
import io.kopra.api.proto.KeyField;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Queries of an index in one group. Entries are ordered by the index's fields and then by the primary key, and a {@link
 * Selection} may name both. A query throws {@link Table#INDEX_NOT_READY} unless the group has finished the index.
 */
public final class LocalIndex<R extends Message> {
    private final Table<R> table;
    private final IndexLayout layout;
    private final List<KeyField> keyFields;

    LocalIndex(Table<R> table, IndexLayout layout) {
        this.table = table;
        this.layout = layout;
        this.keyFields = ImmutableList.copyOf(
                Iterables.concat(layout.definition().getFieldsList(), table.getPrimaryKeyFields()));
    }

    /** Reads only the index, one page at a time. */
    public Iterable<IndexEntry<R>> iterateEntries(ReadTransaction transaction, Selection selection) {
        String name = layout.definition().getName();
        if (!table.isIndexReady(transaction, name)) {
            throw ProcedureRefusedException.createRetryable(
                    Table.INDEX_NOT_READY,
                    "The group has not finished index '%s' of table '%s'; call buildIndexes until it returns true"
                            .formatted(name, table.getName()));
        }
        return Iterables.transform(
                selection.iterateRows(createScan(selection), transaction::scanPage), this::parseEntry);
    }

    private List<Key> createRowKeys(List<IndexEntry<R>> entries) {
        return entries.stream()
                .map(entry -> table.createKey(entry.primaryKey().toArray()))
                .toList();
    }

    public List<IndexEntry<R>> readEntries(ReadTransaction transaction, Selection selection) {
        return ImmutableList.copyOf(iterateEntries(transaction, selection));
    }

    /** Returns the row of each entry, so a row with a repeated field appears once for each selected value. */
    public List<R> readRows(ReadTransaction transaction, Selection selection) {
        if (!table.hasOneofField(layout)) {
            return readEntryRows(transaction, readEntries(transaction, selection));
        }
        // Parsing a row keeps only the last member of each oneof, so an entry may be of a replaced member.
        List<R> rows = new ArrayList<>();
        Iterator<IndexEntry<R>> entries = iterateEntries(transaction, selection.withLimit(Integer.MAX_VALUE))
                .iterator();
        while (rows.size() < selection.getLimit() && entries.hasNext()) {
            List<IndexEntry<R>> batch =
                    ImmutableList.copyOf(Iterators.limit(entries, selection.getLimit() - rows.size()));
            List<R> batchRows = readEntryRows(transaction, batch);
            for (int index = 0; index < batch.size(); index++) {
                if (layout.hasEntry(
                        batchRows.get(index).toByteString(), batch.get(index).key())) {
                    rows.add(batchRows.get(index));
                }
            }
        }
        return rows;
    }

    private List<R> readEntryRows(ReadTransaction transaction, List<IndexEntry<R>> entries) {
        List<Key> rowKeys = createRowKeys(entries);
        List<R> rows = new ArrayList<>(rowKeys.size());
        for (ByteString value : transaction.getValues(rowKeys)) {
            if (value == null) {
                throw new IllegalStateException(
                        "Index '%s' has an entry of the absent row %s; it was deleted without its table"
                                .formatted(layout.definition().getName(), rowKeys.get(rows.size())));
            }
            rows.add(table.parseRow(value));
        }
        return rows;
    }

    /** Returns the scan of the first page, for a request with several queries. It does not check that the index is ready. */
    public Scan createScan(Selection selection) {
        return selection.createScan(layout.keyPrefix(), keyFields);
    }

    /** Parses a result of {@link #createScan}. */
    public IndexEntry<R> parseEntry(Row row) {
        Key key = Key.fromBytes(row.getKey());
        List<Object> elements = List.copyOf(key.decodeElements());
        int valuesEnd = 1 + layout.definition().getFieldsCount();
        return new IndexEntry<>(
                key,
                elements.subList(1, valuesEnd),
                elements.subList(valuesEnd, elements.size()),
                table.parsePartialRow(row.getValue()));
    }
}
