package io.kopra.api.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.Descriptors.Descriptor;
import io.kopra.api.proto.IndexDefinition;
import io.kopra.api.proto.KeyField;
import java.util.List;

/**
 * An index by the names of its fields, for {@link Table.Builder#addIndex}. A name with dots is a field of a nested
 * message. At most one field is repeated, and each of its distinct values gets an entry. A row has no entry if it lacks
 * a field that has presence, or that field's parent message.
 */
public final class IndexDeclaration {
    /** Protobuf's limit on the nesting of messages, and the field itself. */
    private static final int MAX_PATH_LENGTH = 101;

    private final IndexDefinition template;
    private final List<String> fieldPaths;
    private final List<String> storedFieldNames;

    private IndexDeclaration(IndexDefinition template, List<String> fieldPaths, List<String> storedFieldNames) {
        this.template = template;
        this.fieldPaths = fieldPaths;
        this.storedFieldNames = storedFieldNames;
    }

    /** Declares an index in the row's group, which commits with the row. */
    public static IndexDeclaration declareLocal(String name, String... fieldPaths) {
        return new IndexDeclaration(createTemplate(name).build(), List.of(fieldPaths), List.of());
    }

    /** Declares a local index in which no two rows of a group have the same values. */
    public static IndexDeclaration declareUnique(String name, String... fieldPaths) {
        return new IndexDeclaration(createTemplate(name).setIsUnique(true).build(), List.of(fieldPaths), List.of());
    }

    /**
     * Declares an index of all groups' rows, which queued messages maintain. The first field's value selects one of the
     * groups {@code groupPrefix + 0} to {@code groupPrefix + (groupCount - 1)}.
     */
    public static IndexDeclaration declareGlobal(
            String name, String groupPrefix, int groupCount, String... fieldPaths) {
        checkArgument(groupCount > 0, "groupCount must be positive: %s", groupCount);
        IndexDefinition template = createTemplate(name)
                .setGroupPrefix(groupPrefix)
                .setGroupCount(groupCount)
                .build();
        return new IndexDeclaration(template, List.of(fieldPaths), List.of());
    }

    /** Makes a local index covering: each entry repeats these top-level fields of its row. */
    public IndexDeclaration withStoredFields(String... fieldNames) {
        checkArgument(template.getGroupCount() == 0, "Global index '%s' cannot store fields", template.getName());
        return new IndexDeclaration(template, fieldPaths, List.of(fieldNames));
    }

    IndexDefinition resolveFields(Descriptor rowType) {
        IndexDefinition.Builder definition = template.toBuilder();
        fieldPaths.forEach(path -> definition.addFields(KeyFields.resolveField(rowType, path)));
        storedFieldNames.stream()
                .map(name -> KeyFields.findField(rowType, name).getNumber())
                .distinct()
                .sorted()
                .forEach(definition::addStoredFieldNumbers);
        return checkDefinition(definition.build());
    }

    static IndexDefinition checkDefinition(IndexDefinition definition) {
        List<KeyField> fields = definition.getFieldsList();
        checkArgument(!fields.isEmpty(), "Index '%s' has no field", definition.getName());
        checkArgument(
                fields.stream().filter(KeyFields::isRepeated).count() <= 1,
                "Index '%s' has more than one repeated field",
                definition.getName());
        checkArgument(
                fields.stream().allMatch(IndexDeclaration::hasValidPath),
                "Each field of index '%s' must have a path of 1 to %s names",
                definition.getName(),
                MAX_PATH_LENGTH);
        return definition;
    }

    static boolean hasValidPath(KeyField field) {
        return field.getPathCount() > 0 && field.getPathCount() <= MAX_PATH_LENGTH;
    }

    private static IndexDefinition.Builder createTemplate(String name) {
        return IndexDefinition.newBuilder().setName(Table.checkName(name));
    }
}
