package io.kopra.api.table;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.proto.IndexDefinition;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.TableSchema;
import io.kopra.api.table.GlobalIndex.Reference;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** A global index as an {@link IndexRegistration} defines it, which outlives the groups with its rows. */
public record RegisteredIndex(String tableName, IndexDefinition definition) {
    /** What a group's stored schema says about its entries in an index group. */
    public enum SchemaMatch {
        /** The group has no index with this name and index group, so its entries there are stale. */
        ABSENT,
        SAME_DEFINITION,
        OTHER_DEFINITION
    }

    /** Returns nothing unless {@code row} is a registration, and its group {@code groupId} proves access to the index's groups. */
    public static Optional<RegisteredIndex> parseRegistration(String groupId, Row row) {
        try {
            Matcher name = StoredGlobalIndex.NAME_PATTERN.matcher(
                    Key.fromBytes(row.getKey()).getString(1));
            IndexDefinition definition = IndexDeclaration.checkDefinition(
                    EncodedRows.parseMessage(IndexDefinition.parser(), row.getValue()));
            if (!name.matches() || !name.group(2).equals(definition.getName())) {
                return Optional.empty();
            }
            return Optional.of(new RegisteredIndex(name.group(1), definition))
                    .filter(index -> index.createLayout()
                            .isNumberedGroup(groupId, IndexRegistration.computeGroupPrefix(definition)));
        } catch (IllegalArgumentException malformedRow) {
            return Optional.empty();
        }
    }

    public boolean hasGroup(String groupId) {
        return createLayout().hasGroup(groupId);
    }

    public KeyRange getEntryRange() {
        return createLayout().keyPrefix().getPrefixRange();
    }

    public Key getSchemaKey() {
        return GroupSchema.createSchemaKey(tableName);
    }

    public IndexRegistration getRegistration(String sourceGroupId) {
        return IndexRegistration.createRegistration(createLayout(), sourceGroupId);
    }

    /** The result can be wrong for an entry of another definition with this name. Its group then has no {@link #getRegistration}. */
    public Optional<Reference> parseReference(Key entryKey) {
        List<Object> elements = entryKey.findElements().orElse(List.of());
        int groupIndex = 1 + definition.getFieldsCount();
        if (groupIndex >= elements.size() || !(elements.get(groupIndex) instanceof String groupId)) {
            return Optional.empty();
        }
        Key rowKey = Key.fromElements(tableName)
                .appendElements(
                        elements.subList(groupIndex + 1, elements.size()).toArray());
        return Optional.of(new Reference(entryKey, groupId, rowKey));
    }

    /** {@code schemaValue} is a group's value of {@link #getSchemaKey}. */
    public SchemaMatch matchSchema(@Nullable ByteString schemaValue, String indexGroupId) {
        if (schemaValue == null) {
            return SchemaMatch.ABSENT;
        }
        try {
            return new GroupSchema(tableName, EncodedRows.parseMessage(TableSchema.parser(), schemaValue))
                    .getLayouts().stream()
                            .filter(layout -> layout.definition().getName().equals(definition.getName())
                                    && layout.hasGroup(indexGroupId))
                            .findFirst()
                            .map(layout -> layout.definition().equals(definition)
                                    ? SchemaMatch.SAME_DEFINITION
                                    : SchemaMatch.OTHER_DEFINITION)
                            .orElse(SchemaMatch.ABSENT);
        } catch (IllegalArgumentException malformedRow) {
            return SchemaMatch.ABSENT;
        }
    }

    /** Returns whether {@code row}, the present value of the reference's row, still has the entry. */
    public boolean hasEntry(Reference reference, @Nullable ByteString row) {
        try {
            return createLayout().hasEntry(row, reference.entryKey());
        } catch (IllegalArgumentException | KopraException rowWithoutEntries) {
            return false;
        }
    }

    private IndexLayout createLayout() {
        return IndexLayout.createLayout(tableName, definition);
    }
}
