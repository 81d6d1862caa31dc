package io.kopra.core.wire;

import io.kopra.core.proto.Ballot;

/** The leader of {@code ballot} has committed through {@code position}. */
public record Committed(String groupId, Ballot ballot, long position) implements ReplicaMessage {
    @Override
    public Kind getKind() {
        return Kind.COMMITTED;
    }

    @Override
    public void writeFields(FieldWriter output) {
        output.writeString(groupId).writeBallot(ballot).writeLong(position);
    }

    static Committed readFields(FieldReader input) {
        return new Committed(input.readString(), input.readBallot(), input.readLong());
    }
}
