package io.kopra.api.table;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.ReadTransaction;
import io.kopra.api.Transaction;
import io.kopra.api.proto.IndexDefinition;
import io.kopra.api.proto.IndexState;
import io.kopra.api.proto.KeyField;
import io.kopra.api.proto.TableSchema;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The indexes that one group has of a table. They can differ from those that the caller has declared. Immutable. */
final class GroupSchema {
    static final Key SCHEMA_KEY_PREFIX = Key.fromElements("kopra.table");

    private final String tableName;
    private final TableSchema message;
    private final ByteString encodedMessage;
    private final List<IndexLayout> layouts;

    GroupSchema(String tableName, TableSchema message) {
        this.tableName = tableName;
        this.message = message;
        this.encodedMessage = message.toByteString();
        this.layouts = message.getIndexesList().stream()
                .map(state -> IndexLayout.createLayout(tableName, state.getDefinition()))
                .toList();
    }

    /** Returns the schema of a group that has finished exactly {@code definitions}. */
    static GroupSchema createDeclared(String tableName, List<KeyField> primaryKey, List<IndexDefinition> definitions) {
        TableSchema.Builder message = TableSchema.newBuilder().addAllPrimaryKey(primaryKey);
        definitions.forEach(definition ->
                message.addIndexesBuilder().setDefinition(definition).setIsRegistered(definition.getGroupCount() > 0));
        return new GroupSchema(tableName, message.build());
    }

    static Key createSchemaKey(String tableName) {
        return SCHEMA_KEY_PREFIX.appendElements(tableName);
    }

    List<IndexLayout> getLayouts() {
        return layouts;
    }

    IndexState getState(int position) {
        return message.getIndexes(position);
    }

    /** Returns the position of the index in {@link #getLayouts}, or -1. */
    int findIndex(String name) {
        for (int position = 0; position < layouts.size(); position++) {
            if (layouts.get(position).definition().getName().equals(name)) {
                return position;
            }
        }
        return -1;
    }

    /** Parses a group's schema row, and checks it against this declared schema. */
    GroupSchema parseStored(@Nullable ByteString value) {
        if (value == null ? layouts.isEmpty() : value.equals(encodedMessage)) {
            return this;
        }
        if (value == null) {
            return new GroupSchema(tableName, message.toBuilder().clearIndexes().build());
        }
        GroupSchema stored = new GroupSchema(tableName, EncodedRows.parseMessage(TableSchema.parser(), value));
        if (!stored.message.getPrimaryKeyList().equals(message.getPrimaryKeyList())) {
            throw new IllegalStateException("The group has table '" + tableName + "' with another primary key");
        }
        for (IndexLayout layout : layouts) {
            int position = stored.findIndex(layout.definition().getName());
            if (position >= 0 && !stored.layouts.get(position).equals(layout)) {
                throw new IllegalStateException(
                        "The group has index '%s' of table '%s' with another definition; give the new one a new name"
                                .formatted(layout.definition().getName(), tableName));
            }
        }
        return stored;
    }

    /** Returns whether every row has its entries in the index, or has queued them. */
    boolean isIndexReady(ReadTransaction transaction, String name) {
        int position = findIndex(name);
        boolean isFinished =
                position >= 0 && !getState(position).hasNextRowKey() && !needsRestart(transaction, position);
        return isFinished || !hasRows(transaction);
    }

    /**
     * Adds the indexes of {@code declared} that the group lacks, restarts the global ones after a reset, and queues the
     * {@link IndexRegistration} of each declared one.
     */
    GroupSchema registerIndexes(Transaction transaction, GroupSchema declared) {
        GroupSchema schema = restartAfterReset(transaction);
        for (IndexLayout layout : declared.layouts) {
            if (findIndex(layout.definition().getName()) < 0) {
                schema = schema.withState(schema.layouts.size(), startBuild(transaction, layout));
            }
            int position = schema.findIndex(layout.definition().getName());
            if (layout.isGlobal() && !schema.getState(position).getIsRegistered()) {
                transaction.enqueueMessage(IndexRegistration.createRegistration(layout, transaction.getGroupId())
                        .createMessage(layout.definition()));
                schema = schema.withState(
                        position,
                        schema.getState(position).toBuilder()
                                .setIsRegistered(true)
                                .build());
            }
        }
        if (!Objects.equals(schema, this)) {
            schema.writeSchema(transaction);
        }
        return schema;
    }

    /** Returns the schema in which each global index from before the group's last reset is unfinished. Writes nothing. */
    GroupSchema restartAfterReset(ReadTransaction transaction) {
        GroupSchema schema = this;
        for (int position = 0; position < layouts.size(); position++) {
            if (needsRestart(transaction, position)) {
                schema = schema.withState(position, startBuild(transaction, layouts.get(position)));
            }
        }
        return schema;
    }

    GroupSchema withState(int position, IndexState state) {
        TableSchema.Builder builder = message.toBuilder();
        return new GroupSchema(
                tableName,
                (position == layouts.size() ? builder.addIndexes(state) : builder.setIndexes(position, state)).build());
    }

    GroupSchema withoutIndex(int position) {
        return new GroupSchema(
                tableName, message.toBuilder().removeIndexes(position).build());
    }

    void writeSchema(Transaction transaction) {
        if (layouts.isEmpty()) {
            transaction.deleteRow(createSchemaKey(tableName));
        } else {
            transaction.putValue(createSchemaKey(tableName), encodedMessage);
        }
    }

    /** A restore can bring back rows whose global entries have been deleted. */
    private boolean needsRestart(ReadTransaction transaction, int position) {
        return layouts.get(position).isGlobal() && getState(position).getResetToken() != transaction.getResetToken();
    }

    IndexState startBuild(ReadTransaction transaction, IndexLayout layout) {
        IndexState.Builder state = IndexState.newBuilder().setDefinition(layout.definition());
        if (layout.isGlobal()) {
            state.setResetToken(transaction.getResetToken());
        }
        if (hasRows(transaction)) {
            state.setNextRowKey(Key.fromElements(tableName).bytes());
        }
        return state.build();
    }

    private boolean hasRows(ReadTransaction transaction) {
        return !transaction
                .scanRows(Key.fromElements(tableName).getPrefixRange(), 1)
                .isEmpty();
    }
}
