package io.kopra.api.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Field.Kind;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.kopra.api.Key;
import io.kopra.api.ReadTransaction;
import io.kopra.api.Transaction;
import io.kopra.api.proto.IndexDefinition;
import io.kopra.api.proto.KeyField;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Protobuf rows with a declared primary key and indexes. Each group has its own rows of a table. Immutable and
 * thread-safe; the same instance works in clients and in procedures.
 *
 * <pre>{@code
 * static final Table<Order> ORDERS = Table.createBuilder("order", Order.getDefaultInstance())
 *         .setPrimaryKey("id")
 *         .addIndex(IndexDeclaration.declareLocal("by_status", "status"))
 *         .build();
 * }</pre>
 *
 * A key value is a String, ByteString, byte[], Long, Integer, Boolean or enum constant, as its field's type requires.
 */
public final class Table<R extends Message> {
    /** The refusal code of a write or a build that would give two rows the same values in a unique index. */
    public static final String DUPLICATE_KEY = "DUPLICATE_KEY";

    /** The refusal code of a query of an index that its group has not finished. */
    public static final String INDEX_NOT_READY = "INDEX_NOT_READY";

    static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9_-]{1,64}");

    private final String name;
    private final Descriptor rowType;
    private final Parser<R> parser;
    private final List<KeyField> primaryKey;
    private final Key keyPrefix;
    private final Key schemaKey;
    private final GroupSchema declaredSchema;

    private Table(
            String name,
            Descriptor rowType,
            Parser<R> parser,
            List<KeyField> primaryKey,
            List<IndexDefinition> indexes) {
        this.name = name;
        this.rowType = rowType;
        this.parser = parser;
        this.primaryKey = primaryKey;
        this.keyPrefix = Key.fromElements(name);
        this.schemaKey = GroupSchema.createSchemaKey(name);
        this.declaredSchema = GroupSchema.createDeclared(name, primaryKey, indexes);
    }

    /** {@code name} is 1 to 64 ASCII letters, digits, underscores or hyphens. It is the first element of each row's key. */
    public static <R extends Message> Builder<R> createBuilder(String name, R defaultRow) {
        return new Builder<>(checkName(name), defaultRow);
    }

    public String getName() {
        return name;
    }

    public @Nullable R getRow(ReadTransaction transaction, Object... primaryKeyValues) {
        ByteString value = transaction.getValue(createKey(primaryKeyValues));
        return value == null ? null : parseRow(value);
    }

    /** Reads one page at a time, in the order of the primary key. */
    public Iterable<R> iterateRows(ReadTransaction transaction, Selection selection) {
        return Iterables.transform(
                selection.iterateRows(createScan(selection), transaction::scanPage), row -> parseRow(row.getValue()));
    }

    public List<R> readRows(ReadTransaction transaction, Selection selection) {
        return ImmutableList.copyOf(iterateRows(transaction, selection));
    }

    /** Inserts or replaces the row, with its entries in all of the group's indexes. It may throw {@link #DUPLICATE_KEY}. */
    public void putRow(Transaction transaction, R row) {
        ByteString value = encodeRow(row);
        writeRows(transaction, Collections.singletonMap(computeRowKey(row, value), value));
    }

    /** Like {@link #putRow} for each row, with one read for all. Of several rows with one primary key, only the last is written, at the index of the first. After an exception, some of the rows may be written. */
    public void putRows(Transaction transaction, Collection<R> rows) {
        Map<Key, @Nullable ByteString> values = new LinkedHashMap<>();
        for (R row : rows) {
            ByteString value = encodeRow(row);
            values.put(computeRowKey(row, value), value);
        }
        writeRows(transaction, values);
    }

    public void deleteRow(Transaction transaction, Object... primaryKeyValues) {
        writeRows(transaction, Collections.<Key, @Nullable ByteString>singletonMap(createKey(primaryKeyValues), null));
    }

    /** Without indexes and a limit, this is one range delete. Otherwise it reads each row. */
    public void deleteRows(Transaction transaction, Selection selection) {
        Scan scan = createScan(selection);
        if (selection.getLimit() == Integer.MAX_VALUE
                && readSchema(transaction).getLayouts().isEmpty()) {
            transaction.deleteRange(scan.getRange());
            return;
        }
        Map<Key, @Nullable ByteString> values = new LinkedHashMap<>();
        for (Row row : selection.iterateRows(scan, transaction::scanPage)) {
            values.put(Key.fromBytes(row.getKey()), null);
        }
        writeRows(transaction, values);
    }

    public LocalIndex<R> getLocalIndex(String indexName) {
        return new LocalIndex<>(this, getDeclaredLayout(indexName, /* isGlobal= */ false));
    }

    public GlobalIndex<R> getGlobalIndex(String indexName) {
        return new GlobalIndex<>(this, getDeclaredLayout(indexName, /* isGlobal= */ true));
    }

    /** Returns whether each row of the group has its entries in the index, or for a global one, has queued them. */
    public boolean isIndexReady(ReadTransaction transaction, String indexName) {
        checkArgument(declaredSchema.findIndex(indexName) >= 0, "Table '%s' has no index '%s'", name, indexName);
        return readSchema(transaction).isIndexReady(transaction, indexName);
    }

    /**
     * Adds up to 1,000 existing rows to the indexes that the group has not finished, and returns whether it has now
     * finished all. Call it in one transaction after another. It writes nothing to a group that has never had this table.
     * It omits the global indexes that this table does not declare.
     */
    public boolean buildIndexes(Transaction transaction) {
        if (transaction.getValue(schemaKey) == null
                && transaction.scanRows(keyPrefix.getPrefixRange(), 1).isEmpty()) {
            return true;
        }
        GroupSchema schema = readSchema(transaction).registerIndexes(transaction, declaredSchema);
        // A job has an admin's permissions, and any writer of the group can make the stored schema name another
        // tenant's groups.
        return new IndexBuilder(transaction, keyPrefix)
                .runStep(
                        schema,
                        layout -> !layout.isGlobal()
                                || declaredSchema.getLayouts().contains(layout));
    }

    /**
     * Removes an index from the group, with its local entries. A later write through a table that declares the index
     * starts to build it again.
     */
    public void dropIndex(Transaction transaction, String indexName) {
        GroupSchema schema = readSchema(transaction);
        int position = schema.findIndex(indexName);
        if (position >= 0) {
            IndexLayout layout = schema.getLayouts().get(position);
            if (!layout.isGlobal()) {
                transaction.deleteRange(layout.keyPrefix().getPrefixRange());
            }
            schema.withoutIndex(position).writeSchema(transaction);
        }
    }

    /** Returns the key of a row, for a request with several queries, or a watch. */
    public Key createKey(Object... primaryKeyValues) {
        checkArgument(
                primaryKeyValues.length == primaryKey.size(),
                "The primary key of table '%s' has %s fields, but got %s values",
                name,
                primaryKey.size(),
                primaryKeyValues.length);
        return KeyFields.appendValues(keyPrefix, primaryKey, Arrays.asList(primaryKeyValues));
    }

    public Key createRowKey(R row) {
        return computeRowKey(row, row.toByteString());
    }

    /** Returns the scan of the first page, for a request with several queries, or a watch. */
    public Scan createScan(Selection selection) {
        return selection.createScan(keyPrefix, primaryKey);
    }

    public R parseRow(ByteString value) {
        return EncodedRows.parseMessage(parser, value);
    }

    /** Allows required fields to be absent. */
    R parsePartialRow(ByteString value) {
        try {
            return parser.parsePartialFrom(value);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException("An index entry of table '" + name + "' has no row's fields", exception);
        }
    }

    /** A writer whose row type lacks a member of a {@code oneof} can store several members, each with its entries. */
    boolean hasOneofField(IndexLayout layout) {
        return layout.definition().getFieldsList().stream().anyMatch(field -> KeyFields.isInOneof(rowType, field));
    }

    List<KeyField> getPrimaryKeyFields() {
        return primaryKey;
    }

    static String checkName(String name) {
        checkArgument(NAME_PATTERN.matcher(name).matches(), "A name must match %s, but is '%s'", NAME_PATTERN, name);
        return name;
    }

    /** A null value deletes its row. */
    private void writeRows(Transaction transaction, Map<Key, ? extends @Nullable ByteString> newRows) {
        List<Key> keys = new ArrayList<>(newRows.size() + 1);
        keys.add(schemaKey);
        // With declared indexes, one request reads the old rows too. Without, they are rarely needed.
        boolean readsOldRows = !declaredSchema.getLayouts().isEmpty();
        if (readsOldRows) {
            keys.addAll(newRows.keySet());
        }
        List<@Nullable ByteString> values = transaction.getValues(keys);
        GroupSchema schema = declaredSchema.parseStored(values.get(0)).registerIndexes(transaction, declaredSchema);
        if (schema.getLayouts().isEmpty()) {
            newRows.forEach((key, value) -> writeValue(transaction, key, value));
            return;
        }
        List<@Nullable ByteString> oldRows =
                readsOldRows ? values.subList(1, values.size()) : transaction.getValues(List.copyOf(newRows.keySet()));
        IndexWriter writer = new IndexWriter(transaction, keyPrefix);
        Map<Key, ByteString> reencodedRows = new HashMap<>();
        IndexWriter.ConflictResolver resolver = (layout, entryKey, rowKey) -> {
            ByteString storedRow = hasOneofField(layout) ? transaction.getValue(rowKey) : null;
            if (storedRow == null) {
                return false;
            }
            // Parsing keeps only the last member of each oneof.
            ByteString reencodedRow = parsePartialRow(storedRow).toByteString();
            if (layout.hasEntry(reencodedRow, entryKey) || !layout.hasEntry(storedRow, entryKey)) {
                return false;
            }
            writer.replaceEntries(schema.getLayouts(), rowKey, storedRow, reencodedRow);
            transaction.putValue(rowKey, reencodedRow);
            reencodedRows.put(rowKey, reencodedRow);
            return true;
        };
        int index = 0;
        try {
            for (Map.Entry<Key, ? extends @Nullable ByteString> row : newRows.entrySet()) {
                ByteString oldRow = reencodedRows.getOrDefault(row.getKey(), oldRows.get(index++));
                writer.replaceEntries(schema.getLayouts(), row.getKey(), oldRow, row.getValue(), resolver);
                writeValue(transaction, row.getKey(), row.getValue());
            }
        } finally {
            // A caller that catches a later row's exception commits the earlier rows, which need their entries.
            writer.enqueueMessages();
        }
    }

    private static void writeValue(Transaction transaction, Key key, @Nullable ByteString value) {
        if (value == null) {
            transaction.deleteRow(key);
        } else {
            transaction.putValue(key, value);
        }
    }

    private ByteString encodeRow(R row) {
        ByteString value = row.toByteString();
        for (IndexLayout layout : declaredSchema.getLayouts()) {
            for (KeyField field : layout.definition().getFieldsList()) {
                if (layout.definition().getIsUnique() && field.getType() == Kind.TYPE_STRING) {
                    EncodedRows.checkUnicode(row, value, field);
                }
            }
        }
        return value;
    }

    private Key computeRowKey(R row, ByteString encodedRow) {
        for (KeyField field : primaryKey) {
            if (field.getType() == Kind.TYPE_STRING) {
                EncodedRows.checkUnicode(row, encodedRow, field);
            }
        }
        Object[] elements = new Object[primaryKey.size()];
        for (int index = 0; index < elements.length; index++) {
            List<Object> values = EncodedRows.extractValues(encodedRow, primaryKey.get(index));
            checkArgument(!values.isEmpty(), "The row lacks field %s of the primary key of table '%s'", index, name);
            elements[index] = values.get(0);
        }
        return keyPrefix.appendElements(elements);
    }

    private GroupSchema readSchema(ReadTransaction transaction) {
        return declaredSchema.parseStored(transaction.getValue(schemaKey));
    }

    private IndexLayout getDeclaredLayout(String indexName, boolean isGlobal) {
        int position = declaredSchema.findIndex(indexName);
        checkArgument(
                position >= 0 && declaredSchema.getLayouts().get(position).isGlobal() == isGlobal,
                "Table '%s' has no %s index '%s'",
                name,
                isGlobal ? "global" : "local",
                indexName);
        return declaredSchema.getLayouts().get(position);
    }

    /** Declares a {@link Table}. Each method throws {@link IllegalArgumentException} for an unsuitable field. */
    public static final class Builder<R extends Message> {
        private final String name;
        private final R defaultRow;
        private final List<IndexDefinition> indexes = new ArrayList<>();
        private @Nullable List<KeyField> primaryKey;

        private Builder(String name, R defaultRow) {
            this.name = name;
            this.defaultRow = defaultRow;
        }

        /** A name with dots is a field of a nested message. With no fields, each group has at most one row. */
        public Builder<R> setPrimaryKey(String... fieldPaths) {
            List<KeyField> fields = Arrays.stream(fieldPaths)
                    .map(path -> KeyFields.resolveField(defaultRow.getDescriptorForType(), path))
                    .toList();
            checkArgument(
                    fields.stream().noneMatch(KeyFields::isRepeated),
                    "The primary key of table '%s' has a repeated field",
                    name);
            primaryKey = fields;
            return this;
        }

        public Builder<R> addIndex(IndexDeclaration declaration) {
            IndexDefinition definition = declaration.resolveFields(defaultRow.getDescriptorForType());
            checkArgument(
                    indexes.stream().noneMatch(index -> index.getName().equals(definition.getName())),
                    "Table '%s' has two indexes named '%s'",
                    name,
                    definition.getName());
            checkArgument(
                    !GroupSchema.createSchemaKey(name)
                            .bytes()
                            .startsWith(IndexLayout.createLayout(name, definition)
                                    .keyPrefix()
                                    .bytes()),
                    "Index '%s' of table '%s' would have the keys of the tables' schemas",
                    definition.getName(),
                    name);
            indexes.add(definition);
            return this;
        }

        @SuppressWarnings("unchecked") // A message's parser returns the message's own class.
        public Table<R> build() {
            if (primaryKey == null) {
                throw new IllegalStateException("Table '" + name + "' needs setPrimaryKey");
            }
            return new Table<>(
                    name,
                    defaultRow.getDescriptorForType(),
                    (Parser<R>) defaultRow.getParserForType(),
                    primaryKey,
                    indexes);
        }
    }
}
