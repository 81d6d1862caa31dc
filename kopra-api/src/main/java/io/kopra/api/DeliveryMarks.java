package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.DeliveryMark;
import io.kopra.api.proto.ExportedMessage;
import io.kopra.api.proto.ProposerMark;

/** Decides which messages a receiver has applied, for its inbox and for a restore (journal/shard-generations.md). */
public final class DeliveryMarks {
    /** The size of {@code DeliveryMark.proposer_marks}, above which the oldest is merged into {@code DeliveryMark.sequence}. */
    static final int MAX_PROPOSER_MARKS = 4;

    /** Identifies one message among those of its sender, also if a loss of commits has repeated {@code sequence}. */
    public record MessageId(long generation, int proposerId, ByteString sequence) {}

    private DeliveryMarks() {}

    public static MessageId getMessageId(ExportedMessage message) {
        return new MessageId(message.getShardGeneration(), message.getProposerId(), message.getSequence());
    }

    public static boolean coversMessage(DeliveryMark mark, MessageId id) {
        if (mark.getShardGeneration() != id.generation()) {
            return mark.getCoversAllGenerations() && coversSequence(mark.getSequence(), id);
        }
        for (ProposerMark proposerMark : mark.getProposerMarksList()) {
            if (proposerMark.getProposerId() == id.proposerId() && coversSequence(proposerMark.getSequence(), id)) {
                return true;
            }
        }
        return coversSequence(mark.getSequence(), id);
    }

    /** Returns {@code mark}, which must have the generation of {@code id}, after the receiver has applied that message. */
    public static DeliveryMark raiseMark(DeliveryMark mark, MessageId id) {
        DeliveryMark.Builder raised = mark.toBuilder().clearProposerMarks();
        for (ProposerMark proposerMark : mark.getProposerMarksList()) {
            if (proposerMark.getProposerId() != id.proposerId()) {
                raised.addProposerMarks(proposerMark);
            }
        }
        if (raised.getProposerMarksCount() == MAX_PROPOSER_MARKS) {
            ByteString oldestSequence = raised.getProposerMarks(0).getSequence();
            if (KeyRanges.compareKeys(oldestSequence, raised.getSequence()) > 0) {
                raised.setSequence(oldestSequence);
            }
            raised.removeProposerMarks(0);
        }
        return raised.addProposerMarks(
                        ProposerMark.newBuilder().setProposerId(id.proposerId()).setSequence(id.sequence()))
                .build();
    }

    private static boolean coversSequence(ByteString markSequence, MessageId id) {
        return KeyRanges.compareKeys(id.sequence(), markSequence) <= 0;
    }
}
