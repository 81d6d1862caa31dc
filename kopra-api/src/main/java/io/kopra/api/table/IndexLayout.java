package io.kopra.api.table;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Limits;
import io.kopra.api.proto.IndexDefinition;
import io.kopra.api.proto.KeyField;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one index. An entry's key is {@code keyPrefix}, the index's values, the row's group id if the index is
 * global, and the row's primary key.
 */
record IndexLayout(IndexDefinition definition, Key keyPrefix) {
    static IndexLayout createLayout(String tableName, IndexDefinition definition) {
        String separator = definition.getGroupCount() == 0 ? "." : ":";
        return new IndexLayout(definition, Key.fromElements(tableName + separator + definition.getName()));
    }

    boolean isGlobal() {
        return definition.getGroupCount() > 0;
    }

    Stream<String> streamGroupIds() {
        return IntStream.range(0, definition.getGroupCount()).mapToObj(number -> definition.getGroupPrefix() + number);
    }

    boolean hasGroup(String groupId) {
        return isNumberedGroup(groupId, definition.getGroupPrefix());
    }

    /** Returns whether {@code groupId} is {@code prefix} and a number below the index's group count. */
    boolean isNumberedGroup(String groupId, String prefix) {
        Integer number = groupId.startsWith(prefix) ? Ints.tryParse(groupId.substring(prefix.length())) : null;
        return number != null && number >= 0 && number < definition.getGroupCount() && groupId.equals(prefix + number);
    }

    /** Returns {@code keyPrefix} and the index's values, for each entry of {@code row}. An absent row has none. */
    Set<Key> computeValueKeys(@Nullable ByteString row) {
        if (row == null) {
            return Set.of();
        }
        List<Key> keys = List.of(keyPrefix);
        for (KeyField field : definition.getFieldsList()) {
            List<Object> values = EncodedRows.extractValues(row, field);
            Limits.checkLimit("The number of values of an indexed field", values.size(), Limits.MAX_MUTATIONS);
            List<Key> extendedKeys = new ArrayList<>(keys.size() * values.size());
            for (Key key : keys) {
                for (Object value : values) {
                    Key extendedKey = key.appendElements(value);
                    checkKeySize(extendedKey);
                    extendedKeys.add(extendedKey);
                }
            }
            keys = extendedKeys;
        }
        return keys.size() == 1 ? Set.of(keys.get(0)) : new LinkedHashSet<>(keys);
    }

    /** Returns whether {@code row} has the index's values of {@code entryKey}. */
    boolean hasEntry(@Nullable ByteString row, Key entryKey) {
        return computeValueKeys(row).stream()
                .anyMatch(valueKey -> entryKey.bytes().startsWith(valueKey.bytes()));
    }

    /** {@code primaryKey} is the row's key without the table's name. */
    Key createEntryKey(Key valueKey, String groupId, ByteString primaryKey) {
        Key key = Key.fromBytes((isGlobal() ? valueKey.appendElements(groupId) : valueKey)
                .bytes()
                .concat(primaryKey));
        checkKeySize(key);
        return key;
    }

    ByteString computeEntryValue(@Nullable ByteString row) {
        return row == null ? ByteString.EMPTY : EncodedRows.projectFields(row, definition.getStoredFieldNumbersList());
    }

    /** Returns the group of a global index for {@code key}, which has at least the first value. */
    String computeGroupId(Key key) {
        CRC32C checksum = new CRC32C();
        checksum.update(Key.fromElements(key.decodeElements().get(1)).bytes().asReadOnlyByteBuffer());
        return definition.getGroupPrefix() + checksum.getValue() % definition.getGroupCount();
    }

    private void checkKeySize(Key key) {
        if (key.bytes().size() > Limits.MAX_KEY_BYTES) {
            Limits.checkLimit(
                    "The key size in bytes of an entry of index '" + definition.getName() + "'",
                    key.bytes().size(),
                    Limits.MAX_KEY_BYTES);
        }
    }
}
