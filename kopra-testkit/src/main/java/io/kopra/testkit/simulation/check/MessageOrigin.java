package io.kopra.testkit.simulation.check;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Row;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.OutboxMessage;
import io.kopra.core.transaction.RowSpace;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Identifies the entry that sent a message, among the entries of all histories of its sender. */
record MessageOrigin(long shardGeneration, int proposerId, long sequencePosition) {
    private static final MessageOrigin NONE = new MessageOrigin(0, 0, 0);

    /** No UTF-8 text contains the byte that precedes the generation and the proposer in the key of a high-water mark. */
    private static final byte GENERATION_TAG = (byte) 0xff;

    /** Returns the origin of the messages that the entry of {@code node} adds to its outbox. */
    static MessageOrigin decodeSentOrigin(HistoryNode node) {
        return findPut(node, RowSpace.OUTBOX_MESSAGES)
                .map(row -> {
                    OutboxMessage message = StoredMessages.parseMessage(OutboxMessage.parser(), row.getValue());
                    return new MessageOrigin(
                            message.getShardGeneration(),
                            message.getProposerId(),
                            decodePosition(RowSpace.decodeKey(row.getKey())));
                })
                .orElse(NONE);
    }

    /** Returns the origin of the message to which the entry of {@code node} raises a high-water mark. */
    static MessageOrigin decodeConsumedOrigin(HistoryNode node) {
        return findPut(node, RowSpace.HIGH_WATER_MARKS)
                .map(row -> {
                    ByteString key = RowSpace.decodeKey(row.getKey());
                    int suffixIndex = key.size() - Long.BYTES - Integer.BYTES;
                    ByteBuffer suffix = suffixIndex > 0 && key.byteAt(suffixIndex - 1) == GENERATION_TAG
                            ? key.substring(suffixIndex).asReadOnlyByteBuffer()
                            : ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
                    return new MessageOrigin(suffix.getLong(), suffix.getInt(), decodePosition(row.getValue()));
                })
                .orElse(NONE);
    }

    private static long decodePosition(ByteString sequence) {
        return sequence.asReadOnlyByteBuffer().getLong();
    }

    private static Optional<Row> findPut(HistoryNode node, RowSpace space) {
        return Optional.ofNullable(node.entry).stream()
                .flatMap(entry ->
                        StoredMessages.parseMessage(Effects.parser(), entry.getEffects()).getMutationsList().stream())
                .filter(mutation -> mutation.hasPut() && space.containsMutation(mutation))
                .map(Mutation::getPut)
                .findFirst();
    }
}
