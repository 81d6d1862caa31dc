package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.DeliveryMarks;
import io.kopra.api.EncodedFields;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.proto.DeadLetter;
import io.kopra.api.proto.DeliveryMark;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.RequestError;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Delivery;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.proto.StoredDeadLetter;
import java.util.HexFormat;

/** The receiver's replicated side of a queue: a high-water mark for each sender, generation and proposer, and the dead letters. */
final class Inbox {
    private Inbox() {}

    /** Returns the mark of the generation and proposer of {@code sequence}, or one that covers {@code sequence} in all generations. */
    static DeliveryMark readMark(Call call, MessageSequence sequence, EntryBuilder entry) {
        String senderGroupId = call.getDelivery().getSenderGroupId();
        if (senderGroupId.equals(call.getRequest().getGroupId())) {
            DeliveryMark deletionMark = readMarkRow(senderGroupId, 0, 0, entry);
            if (coversMessage(deletionMark, sequence)) {
                return deletionMark;
            }
        }
        return readMarkRow(senderGroupId, sequence.getShardGeneration(), sequence.getProposerId(), entry);
    }

    private static DeliveryMark readMarkRow(String senderGroupId, long generation, int proposerId, EntryBuilder entry) {
        ByteString key = MarkRows.encodeKey(senderGroupId, generation, proposerId);
        return MarkRows.decodeMark(key, entry.readValue(RowSpace.HIGH_WATER_MARKS, key));
    }

    static boolean coversMessage(DeliveryMark mark, MessageSequence sequence) {
        return DeliveryMarks.coversMessage(mark, createMessageId(sequence));
    }

    /** Returns whether the delivery of {@code call} has no unapplied predecessor. {@code mark} is that of its own generation. */
    static boolean isNextMessage(Call call, DeliveryMark mark, EntryBuilder entry) {
        MessageSequence predecessor = call.getDelivery().getPredecessor();
        return !call.getDelivery().hasPredecessor()
                || coversMessage(mark, predecessor)
                || coversMessage(readMark(call, predecessor, entry), predecessor);
    }

    static void raiseMark(DeliveryMark mark, MessageSequence sequence, EntryBuilder entry) {
        entry.getState().setUsesQueues(true);
        entry.addMutation(MarkRows.createPut(mark.toBuilder()
                .setSequence(OutboxKeys.encodeSequence(sequence))
                .build()));
    }

    private static DeliveryMarks.MessageId createMessageId(MessageSequence sequence) {
        return new DeliveryMarks.MessageId(
                sequence.getShardGeneration(), sequence.getProposerId(), OutboxKeys.encodeSequence(sequence));
    }

    /** {@code message} is that of {@code delivery}, decoded. */
    static void addDeadLetter(
            Delivery delivery,
            QueueMessage message,
            String groupId,
            RequestError error,
            long sequencePosition,
            EntryBuilder entry) {
        StoredDeadLetter deadLetter = StoredDeadLetter.newBuilder()
                .setDeadLetter(DeadLetter.newBuilder()
                        .setSenderGroupId(delivery.getSenderGroupId())
                        .setMessage(message.toBuilder().addReceiverGroupIds(groupId))
                        .setError(error))
                .setAuthority(delivery.getAuthority())
                .setSequencePosition(sequencePosition)
                .build();
        storeDeadLetter(deadLetter, 0, entry);
    }

    /** The id of a dead letter is its sequence in this group's log, so a listing is in order of arrival. */
    static void storeDeadLetter(StoredDeadLetter deadLetter, int index, EntryBuilder entry) {
        entry.addMutation(RowSpace.DEAD_LETTERS.createPut(
                OutboxKeys.encodeSequence(entry.createSequence(index)), deadLetter.toByteString()));
        entry.getState().setDeadLetterCount(entry.getState().getDeadLetterCount() + 1);
    }

    /** Makes the group's pending messages to itself count as applied, so that their data reaches no row or dead letter. */
    static void discardOwnMessages(String groupId, EntryBuilder entry) {
        if (entry.getState().getOutboxMessageCount() > 0) {
            entry.addMutation(MarkRows.createPut(DeliveryMark.newBuilder()
                    .setGroupId(groupId)
                    .setSequence(OutboxKeys.encodeSequence(entry.createSequence(0)))
                    .setCoversAllGenerations(true)
                    .build()));
        }
    }

    static void deleteDeadLetters(EntryBuilder entry) {
        if (entry.getState().getDeadLetterCount() > 0) {
            entry.addMutation(RowSpace.DEAD_LETTERS.createRangeDelete(KeyRanges.ALL_KEYS));
            entry.getState().clearDeadLetterCount();
        }
    }

    /** Returns the encoded dead letter. Throws {@code INVALID_REQUEST} if the group has none with that id. */
    static ByteString removeDeadLetter(ByteString deadLetterId, EntryBuilder entry) {
        ByteString value = entry.readValue(RowSpace.DEAD_LETTERS, deadLetterId);
        if (value == null) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    "The group has no dead letter with id " + HexFormat.of().formatHex(deadLetterId.toByteArray()));
        }
        entry.reserveBytes(value.size());
        entry.addMutation(RowSpace.DEAD_LETTERS.createDelete(deadLetterId));
        entry.getState().setDeadLetterCount(entry.getState().getDeadLetterCount() - 1);
        return value;
    }

    static StoredDeadLetter decodeDeadLetter(ByteString value, EntryBuilder entry) {
        int fieldCount = EncodedFields.countFields(value, StoredDeadLetter.getDescriptor());
        entry.reserveBytes((long) fieldCount * EncodedFields.HEAP_BYTES_PER_FIELD);
        return StoredMessages.parseMessage(StoredDeadLetter.parser(), value);
    }

    /** Release 0.2.0 made a dead letter of each message that a deleted group had pending for itself. */
    static boolean isOwnMessageOfDeletedGroup(DeadLetter letter) {
        return letter.getError().equals(Evaluator.RECEIVER_DELETED)
                && letter.getMessage().getReceiverGroupIdsList().contains(letter.getSenderGroupId());
    }
}
