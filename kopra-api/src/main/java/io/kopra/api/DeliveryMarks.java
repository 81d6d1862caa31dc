package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.DeliveryMark;
import io.kopra.api.proto.ExportedMessage;

/** Decides which messages a receiver has applied, for its inbox and for a restore (journal/shard-generations.md). */
public final class DeliveryMarks {

    /** Identifies one message among those of its sender, also if a loss of commits has repeated {@code sequence}. */
    public record MessageId(long generation, int proposerId, ByteString sequence) {}

    private DeliveryMarks() {}

    public static MessageId getMessageId(ExportedMessage message) {
        return new MessageId(message.getShardGeneration(), message.getProposerId(), message.getSequence());
    }

    public static boolean coversMessage(DeliveryMark mark, MessageId id) {
        return (mark.getCoversAllGenerations()
                        || (mark.getShardGeneration() == id.generation() && mark.getProposerId() == id.proposerId()))
                && KeyRanges.compareKeys(id.sequence(), mark.getSequence()) <= 0;
    }
}
