package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.KeyRanges;
import io.kopra.api.proto.KeyRange;
import io.kopra.core.proto.MessageSequence;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;

/** The keys of the outbox's row spaces. Encoded sequences have the order of {@link #SEQUENCE_ORDER}. */
public final class OutboxKeys {
    /** Precedes every message. */
    public static final MessageSequence NO_SEQUENCE = MessageSequence.getDefaultInstance();

    public static final Comparator<MessageSequence> SEQUENCE_ORDER =
            Comparator.comparingLong(MessageSequence::getPosition).thenComparingInt(MessageSequence::getIndex);

    private static final int SEQUENCE_BYTES = Long.BYTES + Integer.BYTES;

    private OutboxKeys() {}

    public static ByteString encodeSequence(MessageSequence sequence) {
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(SEQUENCE_BYTES)
                .putLong(sequence.getPosition())
                .putInt(sequence.getIndex())
                .array());
    }

    /** Returns the sequence with which {@code key} ends. */
    public static MessageSequence decodeSequence(ByteString key) {
        ByteBuffer buffer = key.substring(key.size() - SEQUENCE_BYTES).asReadOnlyByteBuffer();
        return MessageSequence.newBuilder()
                .setPosition(buffer.getLong())
                .setIndex(buffer.getInt())
                .build();
    }

    /** Returns a key of {@link RowSpace#OUTBOX_DELIVERIES}. */
    public static ByteString encodeDeliveryKey(String receiverGroupId, MessageSequence sequence) {
        return encodeReceiver(receiverGroupId).concat(encodeSequence(sequence));
    }

    /** Returns the keys of {@link RowSpace#OUTBOX_DELIVERIES} for one receiver's messages after {@code sequence}. */
    public static KeyRange createDeliveryRange(String receiverGroupId, MessageSequence sequence) {
        return KeyRanges.createRange(
                KeyRanges.computeSuccessor(encodeDeliveryKey(receiverGroupId, sequence)),
                KeyRanges.createPrefixRange(encodeReceiver(receiverGroupId)).getEnd());
    }

    private static ByteString encodeReceiver(String receiverGroupId) {
        byte[] idBytes = receiverGroupId.getBytes(StandardCharsets.UTF_8);
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(Short.BYTES + idBytes.length)
                .putShort((short) idBytes.length)
                .put(idBytes)
                .array());
    }
}
