package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.core.proto.GroupStateOrBuilder;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.replica.StoreKeys;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The keys of the outbox's row spaces. Encoded sequences have the order of {@link #isBefore}. */
public final class OutboxKeys {
    /** Precedes every message. */
    public static final MessageSequence NO_SEQUENCE = MessageSequence.getDefaultInstance();

    public static final int SEQUENCE_BYTES = Long.BYTES + Integer.BYTES;

    private static final int POSITION_BITS = 48;
    private static final int POSITION_BITS_PER_SECOND = 31;

    private OutboxKeys() {}

    /**
     * Returns the position in the sequences of the entry with {@code state}. Data formats 1 to 6 raised the base after each loss
     * of commits. It is constant since, and keeps new messages and dead letters behind the stored ones.
     */
    public static long computeSequencePosition(GroupStateOrBuilder state, long logPosition) {
        long base = Math.max(
                (long) state.getRecoveryCount() << POSITION_BITS, state.getJumpSeconds() << POSITION_BITS_PER_SECOND);
        return base + logPosition;
    }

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

    /** Returns the value of a row of {@link RowSpace#OUTBOX_DELIVERIES}: the fields of {@code sequence} that its key lacks. */
    static ByteString encodeDeliveryValue(MessageSequence sequence) {
        return sequence.toBuilder().clearPosition().clearIndex().build().toByteString();
    }

    public static String decodeReceiver(ByteString deliveryKey) {
        return deliveryKey
                .substring(Short.BYTES, deliveryKey.size() - SEQUENCE_BYTES)
                .toStringUtf8();
    }

    /** Returns a sequence above those of {@code position}, and below those of later positions. */
    public static MessageSequence createEndSequence(long position) {
        return MessageSequence.newBuilder()
                .setPosition(position)
                .setIndex(Integer.MAX_VALUE)
                .build();
    }

    public static boolean isBefore(MessageSequence first, MessageSequence second) {
        return first.getPosition() == second.getPosition()
                ? first.getIndex() < second.getIndex()
                : first.getPosition() < second.getPosition();
    }

    private static ByteString encodeReceiver(String receiverGroupId) {
        byte[] idBytes = receiverGroupId.getBytes(StandardCharsets.UTF_8);
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(Short.BYTES + idBytes.length)
                .putShort(StoreKeys.checkShort(idBytes.length))
                .put(idBytes)
                .array());
    }
}
