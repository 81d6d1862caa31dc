package io.kopra.core.wire;

import io.kopra.core.proto.LogId;
import org.jspecify.annotations.Nullable;

/**
 * The last message about an entry: the receiver may drop the log through {@code stablePosition}.
 *
 * @param held committed in its ballot, and durably accepted by {@code heldSites}, so their change lists omit it
 */
public record StableNotice(
        String groupId,
        long stablePosition,
        int heldSites,
        @Nullable LogId held) implements ReplicaMessage {
    @Override
    public Kind getKind() {
        return Kind.SETTLED;
    }

    @Override
    public void writeFields(FieldWriter output) {
        output.writeString(groupId)
                .writeLong(stablePosition)
                .writeInt(heldSites)
                .writeBoolean(held != null);
        if (held != null) {
            output.writeMessage(held);
        }
    }

    static StableNotice readFields(FieldReader input) {
        return new StableNotice(
                input.readString(),
                input.readLong(),
                input.readInt(),
                input.readBoolean() ? input.readMessage(LogId.parser()) : null);
    }
}
