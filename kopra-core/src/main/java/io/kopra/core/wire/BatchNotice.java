package io.kopra.core.wire;

import io.kopra.core.model.Ballots;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Frame;
import java.util.ArrayList;
import java.util.List;

/**
 * Stands for one {@link ReplicaMessage} about each of several proposals, which their {@link Accept}s have numbered.
 *
 * @param indexes a bit mask of the proposals, by {@link Accept#batchIndex}
 */
public record BatchNotice(long batchId, long indexes, Content content) {
    private static final int VOTE = 0;
    private static final int COMMITTED = 1;
    private static final int APPLIED = 2;
    private static final int SETTLEMENT = 3;

    /** What the notice says of each proposal. */
    public sealed interface Content {}

    /** Stands for {@link Accepted}. {@code servedReadIndexes} selects the proposals that have its read flag. */
    public record Vote(long servedReadIndexes, int substituteSites, List<Integer> grantLeftMicros) implements Content {}

    /** Stands for {@link Committed} or {@link Applied}. */
    public enum Progress implements Content {
        COMMITTED,
        APPLIED
    }

    /** Stands for {@link StableNotice}. {@code isStable} says that each proposal's last position is stable. */
    public record Settlement(int heldSites, boolean isStable) implements Content {}

    /** Returns the message for the proposal at {@code index}, which ends at {@code position}. */
    public ReplicaMessage expandNotice(int index, String groupId, Ballot ballot, long position) {
        return switch (content) {
            case Vote vote ->
                new Accepted(
                        groupId,
                        ballot,
                        position,
                        false,
                        (vote.servedReadIndexes >>> index & 1) != 0,
                        vote.substituteSites,
                        vote.grantLeftMicros);
            case Progress.COMMITTED -> new Committed(groupId, ballot, position);
            case Progress.APPLIED -> new Applied(groupId, position, 0, false);
            case Settlement(int heldSites, boolean isStable) ->
                new StableNotice(groupId, isStable ? position : 0, heldSites, Ballots.createMark(ballot, position));
        };
    }

    public void writeTo(FieldWriter output) {
        output.writeLong(batchId).writeLong(indexes);
        switch (content) {
            case Vote vote ->
                output.writeInt(VOTE)
                        .writeLong(vote.servedReadIndexes)
                        .writeInt(vote.substituteSites)
                        .writeInts(vote.grantLeftMicros);
            case Progress.COMMITTED -> output.writeInt(COMMITTED);
            case Progress.APPLIED -> output.writeInt(APPLIED);
            case Settlement(int heldSites, boolean isStable) ->
                output.writeInt(SETTLEMENT).writeInt(heldSites).writeBoolean(isStable);
        }
    }

    public static List<BatchNotice> decodeNotices(Frame frame) {
        if (frame.getBatchNotices().isEmpty()) {
            return List.of();
        }
        List<BatchNotice> notices = new ArrayList<>(4);
        for (FieldReader input = new FieldReader(frame.getBatchNotices()); input.hasNext(); ) {
            notices.add(new BatchNotice(input.readLong(), input.readLong(), readContent(input)));
        }
        return notices;
    }

    private static Content readContent(FieldReader input) {
        int kind = input.readInt();
        return switch (kind) {
            case VOTE -> new Vote(input.readLong(), input.readInt(), input.readInts());
            case COMMITTED -> Progress.COMMITTED;
            case APPLIED -> Progress.APPLIED;
            case SETTLEMENT -> new Settlement(input.readInt(), input.readBoolean());
            default -> throw new InvariantViolationError("Unknown batch notice: kind=" + kind);
        };
    }
}
