package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.EncodedFields;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.proto.DeadLetter;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.RequestError;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Delivery;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.proto.StoredDeadLetter;
import java.util.HexFormat;

/** The receiver's replicated side of a queue: a high-water mark for each sender, and the dead letters. */
final class Inbox {
    private Inbox() {}

    static MessageSequence readHighWaterMark(String senderGroupId, EntryBuilder entry) {
        ByteString mark = entry.readValue(RowSpace.HIGH_WATER_MARKS, ByteString.copyFromUtf8(senderGroupId));
        return mark == null ? OutboxKeys.NO_SEQUENCE : OutboxKeys.decodeSequence(mark);
    }

    static void raiseHighWaterMark(Delivery delivery, EntryBuilder entry) {
        entry.getState().setUsesQueues(true);
        entry.addMutation(RowSpace.HIGH_WATER_MARKS.createPut(
                delivery.getSenderGroupIdBytes(), OutboxKeys.encodeSequence(delivery.getSequence())));
    }

    /** {@code message} is that of {@code delivery}, decoded. */
    static void addDeadLetter(
            Delivery delivery, QueueMessage message, String groupId, RequestError error, EntryBuilder entry) {
        StoredDeadLetter deadLetter = StoredDeadLetter.newBuilder()
                .setDeadLetter(DeadLetter.newBuilder()
                        .setSenderGroupId(delivery.getSenderGroupId())
                        .setMessage(message.toBuilder().addReceiverGroupIds(groupId))
                        .setError(error))
                .setAuthority(delivery.getAuthority())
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
            entry.addMutation(RowSpace.HIGH_WATER_MARKS.createPut(
                    ByteString.copyFromUtf8(groupId), OutboxKeys.encodeSequence(entry.createSequence(0))));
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
