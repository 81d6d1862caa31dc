package io.kopra.api.table;

import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.Transaction;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Row;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes the index entries of one call of a {@link Table}. The changes of each global index group form one message. */
final class IndexWriter {
    /** {@code value} is null for a delete, and {@code indexGroupId} for a local entry. */
    private record EntryChange(
            Key key, @Nullable ByteString value, @Nullable String indexGroupId) {}

    /** Is called before {@link Table#DUPLICATE_KEY} is thrown. */
    interface ConflictResolver {
        /** Returns whether it has deleted {@code entryKey}, an entry of the row {@code rowKey}. */
        boolean resolveConflict(IndexLayout layout, Key entryKey, Key rowKey);
    }

    private final Transaction transaction;
    private final Key tablePrefix;
    private final Map<String, ConditionalWriteBuilder> writesByGroupId = new LinkedHashMap<>();
    private long entryCount;
    private long entryBytes;

    IndexWriter(Transaction transaction, Key tablePrefix) {
        this.transaction = transaction;
        this.tablePrefix = tablePrefix;
    }

    long getEntryCount() {
        return entryCount;
    }

    long getEntryBytes() {
        return entryBytes;
    }

    /** Replaces the entries of {@code oldRow} by those of {@code newRow}. A duplicate throws before the first write. */
    void replaceEntries(
            List<IndexLayout> layouts, Key rowKey, @Nullable ByteString oldRow, @Nullable ByteString newRow) {
        replaceEntries(layouts, rowKey, oldRow, newRow, (layout, entryKey, otherRowKey) -> false);
    }

    void replaceEntries(
            List<IndexLayout> layouts,
            Key rowKey,
            @Nullable ByteString oldRow,
            @Nullable ByteString newRow,
            ConflictResolver resolver) {
        ByteString primaryKey = rowKey.bytes().substring(tablePrefix.bytes().size());
        List<EntryChange> changes = new ArrayList<>();
        for (IndexLayout layout : layouts) {
            Set<Key> oldKeys = computeStoredKeys(layout, oldRow, primaryKey);
            Set<Key> newKeys = layout.computeValueKeys(newRow);
            ByteString value = layout.computeEntryValue(newRow);
            boolean hasSameValue = value.equals(layout.computeEntryValue(oldRow));
            for (Key valueKey : oldKeys) {
                if (!newKeys.contains(valueKey)) {
                    changes.add(createChange(layout, valueKey, primaryKey, null));
                }
            }
            for (Key valueKey : newKeys) {
                if (!hasSameValue || !oldKeys.contains(valueKey)) {
                    EntryChange change = createChange(layout, valueKey, primaryKey, value);
                    if (layout.definition().getIsUnique()) {
                        checkUniqueness(layout, valueKey, change.key(), resolver);
                    }
                    changes.add(change);
                }
            }
        }
        changes.forEach(this::applyChange);
    }

    void enqueueMessages() {
        writesByGroupId.forEach((groupId, write) -> transaction.enqueueMessage(QueueMessage.newBuilder()
                .addReceiverGroupIds(groupId)
                .setConditionalWrite(write.build())
                .build()));
        writesByGroupId.clear();
    }

    /** A row whose entry would exceed a limit stops the index's build, so it has no entries, and can be replaced. */
    private Set<Key> computeStoredKeys(IndexLayout layout, @Nullable ByteString row, ByteString primaryKey) {
        try {
            Set<Key> valueKeys = layout.computeValueKeys(row);
            valueKeys.forEach(valueKey -> layout.createEntryKey(valueKey, transaction.getGroupId(), primaryKey));
            return valueKeys;
        } catch (KopraException exceededLimit) {
            return Set.of();
        }
    }

    private EntryChange createChange(
            IndexLayout layout, Key valueKey, ByteString primaryKey, @Nullable ByteString value) {
        return new EntryChange(
                layout.createEntryKey(valueKey, transaction.getGroupId(), primaryKey),
                value,
                layout.isGlobal() ? layout.computeGroupId(valueKey) : null);
    }

    private void checkUniqueness(IndexLayout layout, Key valueKey, Key entryKey, ConflictResolver resolver) {
        for (Row entry : transaction.scanRows(valueKey.getPrefixRange(), 1)) {
            Key rowKey = Key.fromBytes(tablePrefix
                    .bytes()
                    .concat(entry.getKey().substring(valueKey.bytes().size())));
            if (!entry.getKey().equals(entryKey.bytes())
                    && !resolver.resolveConflict(layout, Key.fromBytes(entry.getKey()), rowKey)) {
                throw new ProcedureRefusedException(
                        Table.DUPLICATE_KEY,
                        "The unique index entry %s conflicts with %s"
                                .formatted(entryKey, Key.fromBytes(entry.getKey())));
            }
        }
    }

    private void applyChange(EntryChange change) {
        ByteString value = change.value();
        entryCount++;
        entryBytes += change.key().bytes().size() + (value == null ? 0 : value.size());
        if (change.indexGroupId() != null) {
            ConditionalWriteBuilder write =
                    writesByGroupId.computeIfAbsent(change.indexGroupId(), groupId -> new ConditionalWriteBuilder());
            if (value == null) {
                write.deleteRow(change.key());
            } else {
                write.putValue(change.key(), value);
            }
        } else if (value == null) {
            transaction.deleteRow(change.key());
        } else {
            transaction.putValue(change.key(), value);
        }
    }
}
