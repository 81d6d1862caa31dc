package io.kopra.core.wire;

/**
 * A report of what the sender holds as rows.
 *
 * @param position the sender is a full replica that durably holds rows at this position; otherwise 0
 * @param endsCatchUp the sender has just caught up from the receiver, which should now ask the other full replicas
 */
public record Applied(String groupId, long position, long stablePosition, boolean endsCatchUp)
        implements ReplicaMessage {
    @Override
    public Kind getKind() {
        return Kind.APPLIED;
    }

    @Override
    public void writeFields(FieldWriter output) {
        output.writeString(groupId)
                .writeLong(position)
                .writeLong(stablePosition)
                .writeBoolean(endsCatchUp);
    }

    static Applied readFields(FieldReader input) {
        return new Applied(input.readString(), input.readLong(), input.readLong(), input.readBoolean());
    }
}
