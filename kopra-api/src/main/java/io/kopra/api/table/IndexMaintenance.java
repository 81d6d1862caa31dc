package io.kopra.api.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Limits;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import io.kopra.api.proto.IndexDefinition;
import io.kopra.api.proto.KeyField;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.TableSchema;
import java.util.List;

/**
 * The built-in procedures that a node runs for a global index at the restore or deletion of a group. Not for applications.
 *
 * <p>A program that declares the index sets a <i>maintenance timer</i>, which never becomes due. It binds the index's definition to
 * that program's permissions. The schema row cannot do that, because each writer of the group can replace it.
 */
public enum IndexMaintenance implements Procedure {
    /** Queues the entries of all rows again, in a chain of messages to the group itself. */
    REBUILD("kopra.rebuild-index") {
        @Override
        void maintainIndex(Transaction transaction, String tableName, GroupSchema declared, ByteString argument) {
            IndexLayout layout = declared.getLayouts().get(0);
            String indexName = layout.definition().getName();
            GroupSchema schema = declared.parseStored(transaction.getValue(GroupSchema.createSchemaKey(tableName)));
            int position = schema.findIndex(indexName);
            if (position < 0) {
                transaction.cancelCall(createTimerKey(tableName, indexName));
                return;
            }
            // The restore has suspended the timer.
            declared.scheduleMaintenance(transaction, layout);
            if (!new IndexBuilder(transaction, Key.fromElements(tableName))
                    .runStep(schema.restartIfReset(transaction, position), layout::equals)) {
                transaction.enqueueCall(transaction.getGroupId(), getName(), argument);
            }
        }
    },

    /** Queues the deletes of the entries of the table's first rows, as many as one commit allows. */
    DELETE_ENTRIES("kopra.delete-index-entries") {
        @Override
        void maintainIndex(Transaction transaction, String tableName, GroupSchema declared, ByteString argument) {
            Key tablePrefix = Key.fromElements(tableName);
            IndexWriter writer = new IndexWriter(transaction, tablePrefix);
            long rowCount = 0;
            long rowBytes = 0;
            for (Row row : transaction.iterateRows(tablePrefix.getPrefixRange())) {
                if (Math.max(rowCount, writer.getEntryCount()) >= MAX_DELETED_ENTRIES
                        || rowBytes + writer.getEntryBytes() >= MAX_DELETED_BYTES) {
                    break;
                }
                writer.replaceEntries(declared.getLayouts(), Key.fromBytes(row.getKey()), row.getValue(), null);
                rowCount++;
                rowBytes += row.getValue().size();
            }
            writer.enqueueMessages();
        }
    };

    /** The first element of the key of each maintenance timer. */
    public static final Key TIMER_KEY_PREFIX = Key.fromElements("kopra.index");

    private static final int MAX_DELETED_ENTRIES = Limits.MAX_MESSAGES;
    private static final int MAX_DELETED_BYTES = 4 << 20;

    /** Bounds the work for one row, since a caller's definition is evaluated in the node's process. */
    private static final int MAX_FIELDS = 32;

    private final String procedureName;

    IndexMaintenance(String procedureName) {
        this.procedureName = procedureName;
    }

    @Override
    public String getName() {
        return procedureName;
    }

    @Override
    public ByteString execute(Transaction transaction, ByteString argument) {
        List<Object> elements = Key.fromBytes(argument).decodeElements();
        String tableName = Table.checkName((String) elements.get(0));
        TableSchema schema = EncodedRows.parseMessage(TableSchema.parser(), (ByteString) elements.get(1));
        checkArgument(
                schema.getIndexesCount() == 1
                        && isMaintainable(schema.getIndexes(0).getDefinition()),
                "The argument must define one global index with at most %s fields",
                MAX_FIELDS);
        maintainIndex(transaction, tableName, new GroupSchema(tableName, schema), argument);
        return ByteString.EMPTY;
    }

    /** {@code declared} has exactly the index that {@code argument} defines. */
    abstract void maintainIndex(Transaction transaction, String tableName, GroupSchema declared, ByteString argument);

    public static boolean isMaintenanceTimer(ByteString timerKey) {
        return timerKey.startsWith(TIMER_KEY_PREFIX.bytes());
    }

    static Key createTimerKey(String tableName, String indexName) {
        return TIMER_KEY_PREFIX.appendElements(tableName, indexName);
    }

    static void scheduleTimer(
            Transaction transaction, String tableName, List<KeyField> primaryKey, IndexDefinition definition) {
        TableSchema.Builder schema = TableSchema.newBuilder().addAllPrimaryKey(primaryKey);
        schema.addIndexesBuilder().setDefinition(definition);
        transaction.scheduleCall(
                createTimerKey(tableName, definition.getName()),
                Limits.MAX_DUE_TIME,
                REBUILD.getName(),
                Key.fromElements(tableName, schema.build().toByteString()).bytes());
    }

    private static boolean isMaintainable(IndexDefinition definition) {
        return definition.getGroupCount() > 0
                && !definition.getIsUnique()
                && definition.getStoredFieldNumbersCount() == 0
                && definition.getFieldsCount() <= MAX_FIELDS
                && definition.getFieldsList().stream()
                                .filter(KeyFields::isRepeated)
                                .count()
                        <= 1;
    }
}
