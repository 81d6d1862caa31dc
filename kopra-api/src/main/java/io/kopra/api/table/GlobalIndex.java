package io.kopra.api.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.kopra.api.Key;
import io.kopra.api.proto.Scan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An index of all groups' rows. The client's {@code GlobalIndexReader} queries it. */
public final class GlobalIndex<R extends Message> {
    /** An entry, and the row that it names. That row may have changed since. */
    public record Reference(Key entryKey, String groupId, Key rowKey) {}

    private final Table<R> table;
    private final IndexLayout layout;

    GlobalIndex(Table<R> table, IndexLayout layout) {
        this.table = table;
        this.layout = layout;
    }

    public List<String> listGroupIds() {
        return layout.streamGroupIds().toList();
    }

    /** Returns the group with the entries of {@code selection}, whose prefix must have the first field if there are several groups. */
    public String computeGroupId(Selection selection) {
        if (layout.definition().getGroupCount() == 1) {
            return listGroupIds().get(0);
        }
        checkArgument(
                !selection.getPrefix().isEmpty(),
                "A query of global index '%s' must match the value of its first field",
                layout.definition().getName());
        return layout.computeGroupId(
                KeyFields.appendValues(layout.keyPrefix(), layout.definition().getFieldsList(), selection.getPrefix()));
    }

    /** Returns the scan of the first page of entries. */
    public Scan createScan(Selection selection) {
        return selection.createScan(layout.keyPrefix(), layout.definition().getFieldsList());
    }

    public Reference parseReference(ByteString entryKey) {
        Key key = Key.fromBytes(entryKey);
        List<Object> elements = key.decodeElements();
        int groupIndex = 1 + layout.definition().getFieldsCount();
        return new Reference(
                key,
                key.getString(groupIndex),
                table.createKey(
                        elements.subList(groupIndex + 1, elements.size()).toArray()));
    }

    /** Returns the row if {@code value}, the present value of the reference's row, still has the entry. */
    public @Nullable R parseMatchingRow(Reference reference, @Nullable ByteString value) {
        return value != null && layout.hasEntry(value, reference.entryKey()) ? table.parseRow(value) : null;
    }

    /**
     * Returns whether a later member of a {@code oneof} replaces the entry's field in {@code row}, a result of {@link
     * #parseMatchingRow}. A query skips such an entry. It must not be deleted, since writers take it to exist.
     */
    public boolean isSuperseded(Reference reference, R row) {
        return table.hasOneofField(layout) && !layout.hasEntry(row.toByteString(), reference.entryKey());
    }
}
