package io.kopra.api.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Key;
import io.kopra.api.proto.IndexDefinition;
import io.kopra.api.proto.QueueMessage;

/**
 * The row that proves that a program with access to a global index's groups has declared the index for one group. Any
 * writer of that group can replace its stored schema, so the schema alone proves nothing.
 */
public record IndexRegistration(String groupId, Key key) {
    public static final Key KEY_PREFIX = Key.fromElements("kopra.index");

    private static final String GROUP_INFIX = "kopra.index.";

    /** Returns false if no index stores its registrations in a group with this id. */
    public static boolean mayHaveRegistrations(String groupId) {
        return groupId.endsWith("0") || groupId.contains(GROUP_INFIX);
    }

    static IndexRegistration createRegistration(IndexLayout layout, String sourceGroupId) {
        IndexDefinition definition = layout.definition();
        HashCode hash = Hashing.sha256()
                .newHasher()
                .putInt(definition.getSerializedSize())
                .putBytes(definition.toByteArray())
                .putString(sourceGroupId, UTF_8)
                .hash();
        return new IndexRegistration(
                computeGroupPrefix(definition) + Math.floorMod(hash.asInt(), definition.getGroupCount()),
                KEY_PREFIX.appendElements(layout.keyPrefix().getString(0), ByteString.copyFrom(hash.asBytes(), 0, 16)));
    }

    static String computeGroupPrefix(IndexDefinition definition) {
        // A certificate can match exactly one of several numbered groups, so a row there proves no access to the rest.
        return definition.getGroupPrefix() + (definition.getGroupCount() == 1 ? "" : GROUP_INFIX);
    }

    /** The row's value is the definition, for {@link RegisteredIndex}. */
    QueueMessage createMessage(IndexDefinition definition) {
        return QueueMessage.newBuilder()
                .addReceiverGroupIds(groupId)
                .setConditionalWrite(new ConditionalWriteBuilder()
                        .putValue(key, definition.toByteString())
                        .build())
                .build();
    }
}
