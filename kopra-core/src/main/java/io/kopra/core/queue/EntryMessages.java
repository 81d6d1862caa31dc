package io.kopra.core.queue;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Mutation;
import io.kopra.core.model.EffectsCursor;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.EncodedOutboxMessage;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.queue.OutboxReader.Envelope;
import io.kopra.core.queue.OutboxReader.Payload;
import io.kopra.core.transaction.OutboxKeys;
import io.kopra.core.transaction.RowSpace;
import java.util.ArrayList;
import java.util.List;

/** The messages that one entry has enqueued, in order. When they are the whole outbox, their delivery reads no row. */
record EntryMessages(List<Envelope> envelopes, List<Payload> payloads) {
    /** Bounds the work on the event loop, and is within the initial window of a {@link DeliveryStream}. */
    private static final int MAX_DELIVERIES = 16;

    private static final int MAX_EFFECTS_BYTES = 16 << 10;

    /** Returns whether the outbox of {@code state} has only the messages of the entry at {@code position}, and few. */
    static boolean isWholeOutbox(GroupState state, long position, ByteString effects) {
        long sequencePosition = OutboxKeys.computeSequencePosition(state, position);
        return state.getFirstOutboxPosition() == sequencePosition
                && state.getLastOutboxPosition() == sequencePosition
                && state.getRunningGeneration() == 0
                && state.getOutboxMessageCount() <= MAX_DELIVERIES
                && effects.size() <= MAX_EFFECTS_BYTES;
    }

    /** Returns the key id of the first message that {@code effects} enqueue, if they are small enough for the event loop. */
    static long findKeyId(ByteString effects) {
        if (effects.size() <= MAX_EFFECTS_BYTES) {
            for (EffectsCursor cursor = new EffectsCursor(effects); cursor.advanceMutation(); ) {
                if (isMessagePut(cursor)) {
                    return StoredMessages.parseMessage(EncodedOutboxMessage.parser(), cursor.getValue())
                            .getAuthority()
                            .getKeyId();
                }
            }
        }
        return DeliveryShare.UNKNOWN_KEY_ID;
    }

    private static boolean isMessagePut(EffectsCursor cursor) {
        return cursor.getKind() == Mutation.KindCase.PUT && RowSpace.OUTBOX_MESSAGES.containsKey(cursor.getKey());
    }

    static EntryMessages parseEffects(ByteString effects) {
        EntryMessages messages = new EntryMessages(new ArrayList<>(1), new ArrayList<>(1));
        for (EffectsCursor cursor = new EffectsCursor(effects); cursor.advanceMutation(); ) {
            if (isMessagePut(cursor)) {
                MessageSequence sequence = OutboxKeys.decodeSequence(cursor.getKey());
                EncodedOutboxMessage message =
                        StoredMessages.parseMessage(EncodedOutboxMessage.parser(), cursor.getValue());
                messages.envelopes.add(OutboxReader.createEnvelope(sequence, message, cursor.getValueBytes()));
                messages.payloads.add(OutboxReader.createPayload(sequence, message));
            }
        }
        return messages;
    }

    List<Payload> selectPayloads(String receiverGroupId) {
        List<Payload> selected = new ArrayList<>(1);
        for (int index = 0; index < envelopes.size(); index++) {
            if (envelopes.get(index).receiverGroupIds().contains(receiverGroupId)) {
                selected.add(payloads.get(index));
            }
        }
        return selected;
    }
}
