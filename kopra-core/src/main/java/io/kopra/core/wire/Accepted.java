package io.kopra.core.wire;

import io.kopra.core.proto.Ballot;
import java.util.List;

/**
 * The sender has durably accepted the log of {@code ballot} through {@code position}.
 *
 * @param isMark the sender durably marked the position and did not accept it: a receipt, but not a vote
 * @param hasServedRead the sender served a local read since its previous receipt
 * @param substituteSites the successors that may hold a grant of the sender as substitutes for one of the readers
 * @param grantLeftMicros by site, the time left on the sender's grants. Empty if only the leader reads locally.
 */
public record Accepted(
        String groupId,
        Ballot ballot,
        long position,
        boolean isMark,
        boolean hasServedRead,
        int substituteSites,
        List<Integer> grantLeftMicros)
        implements ReplicaMessage {
    @Override
    public Kind getKind() {
        return Kind.ACCEPTED;
    }

    @Override
    public void writeFields(FieldWriter output) {
        output.writeString(groupId)
                .writeBallot(ballot)
                .writeLong(position)
                .writeBoolean(isMark)
                .writeBoolean(hasServedRead)
                .writeInt(substituteSites)
                .writeInts(grantLeftMicros);
    }

    static Accepted readFields(FieldReader input) {
        return new Accepted(
                input.readString(),
                input.readBallot(),
                input.readLong(),
                input.readBoolean(),
                input.readBoolean(),
                input.readInt(),
                input.readInts());
    }
}
