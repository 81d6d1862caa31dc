package io.kopra.api.table;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.ReadTransaction;
import io.kopra.api.Transaction;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.TableSchema;
import java.util.ArrayList;
import java.util.List;

/** A global index as a group's stored schema defines it, for a tool that lacks the table's declaration. */
public final class StoredGlobalIndex {
    private final String tableName;
    private final IndexLayout layout;

    private StoredGlobalIndex(String tableName, IndexLayout layout) {
        this.tableName = tableName;
        this.layout = layout;
    }

    /** Omits a malformed schema row, through which no table can write. */
    public static List<StoredGlobalIndex> listIndexes(ReadTransaction transaction) {
        List<StoredGlobalIndex> indexes = new ArrayList<>();
        for (Row row : transaction.iterateRows(GroupSchema.SCHEMA_KEY_PREFIX.getPrefixRange())) {
            indexes.addAll(parseIndexes(row));
        }
        return indexes;
    }

    private static List<StoredGlobalIndex> parseIndexes(Row row) {
        try {
            String tableName = Table.checkName(Key.fromBytes(row.getKey()).getString(1));
            return EncodedRows.parseMessage(TableSchema.parser(), row.getValue()).getIndexesList().stream()
                    .map(state -> IndexLayout.createLayout(tableName, state.getDefinition()))
                    .filter(IndexLayout::isGlobal)
                    .map(layout -> new StoredGlobalIndex(tableName, layout))
                    .toList();
        } catch (IllegalArgumentException malformedRow) {
            return List.of();
        }
    }

    /** Returns {@code TABLE:INDEX}. */
    public String getName() {
        return layout.keyPrefix().getString(0);
    }

    public IndexRegistration getRegistration(String sourceGroupId) {
        return IndexRegistration.createRegistration(layout, sourceGroupId);
    }

    /**
     * Like {@link Table#buildIndexes}, for this index alone. Call it only if the row of {@link #getRegistration} exists,
     * since it writes to the groups that the stored schema names.
     */
    public boolean runBuildStep(Transaction transaction) {
        IndexDeclaration.checkDefinition(layout.definition());
        ByteString value = transaction.getValue(GroupSchema.createSchemaKey(tableName));
        if (value == null) {
            return true;
        }
        GroupSchema schema = new GroupSchema(tableName, EncodedRows.parseMessage(TableSchema.parser(), value))
                .restartAfterReset(transaction);
        return new IndexBuilder(transaction, Key.fromElements(tableName)).runStep(schema, layout::equals);
    }
}
