package io.kopra.api.table;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.ReadTransaction;
import io.kopra.api.Transaction;
import io.kopra.api.proto.KeyField;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A global index as a group's stored schema defines it, for a tool that lacks the table's declaration. */
public final class StoredGlobalIndex {
    static final Pattern NAME_PATTERN = Pattern.compile("(" + Table.NAME_PATTERN + "):(" + Table.NAME_PATTERN + ")");

    private final String tableName;
    private final List<KeyField> primaryKey;
    private final IndexLayout layout;

    private StoredGlobalIndex(String tableName, List<KeyField> primaryKey, IndexLayout layout) {
        this.tableName = tableName;
        this.primaryKey = primaryKey;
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
            TableSchema schema = EncodedRows.parseMessage(TableSchema.parser(), row.getValue());
            return schema.getIndexesList().stream()
                    .map(state -> IndexLayout.createLayout(tableName, state.getDefinition()))
                    .filter(IndexLayout::isGlobal)
                    .map(layout -> new StoredGlobalIndex(tableName, schema.getPrimaryKeyList(), layout))
                    .toList();
        } catch (IllegalArgumentException malformedRow) {
            return List.of();
        }
    }

    /** Returns {@code TABLE:INDEX}. */
    public String getName() {
        return layout.keyPrefix().getString(0);
    }

    /** Returns whether {@code key} has the form of an entry of some global index. */
    public static boolean isEntryKey(Key key) {
        return key.findElements()
                .filter(elements -> elements.size() >= 3
                        && elements.get(0) instanceof String name
                        && NAME_PATTERN.matcher(name).matches())
                .isPresent();
    }

    /** Returns whether {@code groupId} is one of the groups with the index's entries. */
    public boolean hasGroup(String groupId) {
        return layout.hasGroup(groupId);
    }

    /** The stream is lazy, since a stored definition can have any group count. */
    public Stream<String> streamGroupIds() {
        return layout.streamGroupIds();
    }

    public IndexRegistration getRegistration(String sourceGroupId) {
        return IndexRegistration.createRegistration(layout, sourceGroupId);
    }

    /** Marks the index as unfinished and unregistered, if the group has it. It writes to no other group. */
    public void restartBuild(Transaction transaction) {
        GroupSchema schema = readSchema(transaction);
        int position = schema.getLayouts().indexOf(layout);
        if (position >= 0) {
            schema.withState(position, schema.startBuild(transaction, layout)).writeSchema(transaction);
        }
    }

    /**
     * Adds the unfinished index to a group that has rows of the table. Returns false, and writes nothing, if those have
     * another primary key, or the group has another index with this name.
     */
    public boolean addToSchema(Transaction transaction) {
        List<Row> rows = transaction.scanRows(Key.fromElements(tableName).getPrefixRange(), 1);
        if (rows.isEmpty()) {
            return true;
        }
        GroupSchema schema = readSchema(transaction);
        if (schema.findIndex(layout.definition().getName()) >= 0) {
            return schema.getLayouts().contains(layout);
        }
        if (!hasPrimaryKey(rows.get(0))) {
            return false;
        }
        schema.withState(schema.getLayouts().size(), schema.startBuild(transaction, layout))
                .writeSchema(transaction);
        return true;
    }

    /**
     * Like {@link Table#buildIndexes}, for this index alone. Call it only if the row of {@link #getRegistration} exists,
     * since it writes to the groups that the stored schema names.
     */
    public boolean runBuildStep(Transaction transaction) {
        IndexDeclaration.checkDefinition(layout.definition());
        return new IndexBuilder(transaction, Key.fromElements(tableName))
                .runStep(readSchema(transaction).restartAfterReset(transaction), layout::equals);
    }

    private boolean hasPrimaryKey(Row row) {
        List<Object> elements = Key.fromBytes(row.getKey()).decodeElements();
        return elements.size() == 1 + primaryKey.size()
                && IntStream.range(0, primaryKey.size())
                        .allMatch(index -> IndexDeclaration.hasValidPath(primaryKey.get(index))
                                && EncodedRows.extractValues(row.getValue(), primaryKey.get(index))
                                        .equals(List.of(elements.get(1 + index))));
    }

    private GroupSchema readSchema(ReadTransaction transaction) {
        ByteString value = transaction.getValue(GroupSchema.createSchemaKey(tableName));
        return value == null
                ? GroupSchema.createDeclared(tableName, primaryKey, List.of())
                : new GroupSchema(tableName, EncodedRows.parseMessage(TableSchema.parser(), value));
    }
}
