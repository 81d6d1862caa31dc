package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.proto.FiredTimer;
import io.kopra.api.proto.QueueMessage;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.DeliveryReceipt;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.proto.OutboxMessage;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The sender's replicated side of a queue. A message has one row with its payload, and one small row for each receiver
 * that is not known to have it. The payload is deleted with the last of those.
 */
final class Outbox {
    private Outbox() {}

    /**
     * Refuses no message, since a restored or fired one was accepted earlier. Each receiver checks {@code authority}.
     *
     * @param index orders the messages of {@code entry}, and differs for each
     */
    static void enqueueMessage(QueueMessage message, int index, Authority authority, EntryBuilder entry) {
        enqueueMessage(message, index, authority, /* firedTimer= */ null, entry);
    }

    /** The same for a message that may be the call of {@code firedTimer}. */
    static void enqueueMessage(
            QueueMessage message, int index, Authority authority, @Nullable FiredTimer firedTimer, EntryBuilder entry) {
        MessageSequence sequence = entry.createSequence(index);
        ByteString messageKey = OutboxKeys.encodeSequence(sequence);
        OutboxMessage.Builder outboxMessage = OutboxMessage.newBuilder()
                .setMessage(message)
                .setAuthority(authority)
                .setShardGeneration(sequence.getShardGeneration())
                .setProposerId(sequence.getProposerId())
                .setEnqueuedMillis(Math.max(
                        entry.getContext().wallMillis(), entry.getContext().majorityMillis()));
        if (firedTimer != null) {
            outboxMessage.setFiredTimer(firedTimer);
        }
        entry.addMutation(RowSpace.OUTBOX_MESSAGES.createPut(
                messageKey, outboxMessage.build().toByteString()));
        for (String receiverGroupId : message.getReceiverGroupIdsList()) {
            entry.addMutation(RowSpace.OUTBOX_DELIVERIES.createPut(
                    OutboxKeys.encodeDeliveryKey(receiverGroupId, sequence), OutboxKeys.encodeDeliveryValue(sequence)));
        }
        int receiverCount = message.getReceiverGroupIdsCount();
        if (receiverCount > 1) {
            entry.addMutation(
                    RowSpace.OUTBOX_REFERENCE_COUNTS.createPut(messageKey, Counters.encodeCounter(receiverCount)));
        }
        GroupState.Builder state = entry.getState().setUsesQueues(true).setLastOutboxPosition(sequence.getPosition());
        if (state.getOutboxMessageCount() == 0) {
            state.setFirstOutboxPosition(sequence.getPosition());
        }
        state.setOutboxMessageCount(state.getOutboxMessageCount() + receiverCount);
    }

    /** Removes delivered messages. A receipt has no effect if its row is already removed, or belongs to a lost history. */
    static void applyReceipts(List<DeliveryReceipt> receipts, EntryBuilder entry) {
        if (receipts.isEmpty()) {
            return;
        }
        Map<MessageSequence, Integer> removedCounts = new LinkedHashMap<>();
        for (DeliveryReceipt receipt : new LinkedHashSet<>(receipts)) {
            ByteString deliveryKey = OutboxKeys.encodeDeliveryKey(receipt.getReceiverGroupId(), receipt.getSequence());
            if (OutboxKeys.encodeDeliveryValue(receipt.getSequence())
                    .equals(entry.readValue(RowSpace.OUTBOX_DELIVERIES, deliveryKey))) {
                entry.addMutation(RowSpace.OUTBOX_DELIVERIES.createDelete(deliveryKey));
                removedCounts.merge(receipt.getSequence(), 1, Integer::sum);
            }
        }
        removedCounts.forEach((sequence, removedCount) -> releaseMessage(sequence, removedCount, entry));
        if (entry.getState().getOutboxMessageCount() == 0) {
            entry.getState().clearFirstOutboxPosition().clearLastOutboxPosition();
        } else if (removedCounts.values().stream().mapToLong(Integer::longValue).sum()
                == entry.getContext().state().getOutboxMessageCount()) {
            // Only the messages of this entry remain.
            entry.getState().setFirstOutboxPosition(entry.getState().getLastOutboxPosition());
        }
    }

    private static void releaseMessage(MessageSequence sequence, int removedCount, EntryBuilder entry) {
        ByteString messageKey = OutboxKeys.encodeSequence(sequence);
        ByteString storedCount = entry.readValue(RowSpace.OUTBOX_REFERENCE_COUNTS, messageKey);
        long referenceCount = (storedCount == null ? 1 : Counters.decodeCounter(storedCount)) - removedCount;
        long outboxMessageCount = entry.getState().getOutboxMessageCount() - removedCount;
        if (entry.getState().getRecoveryCount() > 0 || entry.getState().getShardGeneration() != 0) {
            // A recovery by an earlier release may have left the counts of lost rows beside older delivery rows.
            outboxMessageCount = Math.max(0, outboxMessageCount);
        } else if (referenceCount < 0 || outboxMessageCount < 0) {
            throw new InvariantViolationError(
                    "Negative outbox count: messagePosition=%d, referenceCount=%d, outboxMessageCount=%d"
                            .formatted(sequence.getPosition(), referenceCount, outboxMessageCount));
        }
        entry.getState().setOutboxMessageCount(outboxMessageCount);
        if (referenceCount > 0) {
            entry.addMutation(
                    RowSpace.OUTBOX_REFERENCE_COUNTS.createPut(messageKey, Counters.encodeCounter(referenceCount)));
            return;
        }
        entry.addMutation(RowSpace.OUTBOX_MESSAGES.createDelete(messageKey));
        if (storedCount != null) {
            entry.addMutation(RowSpace.OUTBOX_REFERENCE_COUNTS.createDelete(messageKey));
        }
    }
}
