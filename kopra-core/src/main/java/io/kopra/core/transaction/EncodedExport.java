package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.kopra.api.proto.DeadLetter;
import io.kopra.api.proto.ExportedMessage;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Row;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.EncodedDeadLetter;
import io.kopra.core.proto.EncodedLetterContent;
import io.kopra.core.proto.EncodedOutboxMessage;
import io.kopra.core.proto.EncodedQueueMessage;
import io.kopra.core.wire.SharingOutput;
import java.util.function.Predicate;

/**
 * A stored message or dead letter as an {@link ExportedMessage}, whose content is still encoded.
 *
 * @param envelope lacks the field {@code contentFieldNumber}
 */
public record EncodedExport(ExportedMessage envelope, int contentFieldNumber, ByteString content, int receiverCount) {
    /** Converts a row of {@link RowSpace#OUTBOX_MESSAGES}, with the receivers that pass {@code isUndelivered}. */
    public static EncodedExport convertOutboxMessage(Row row, Predicate<String> isUndelivered) {
        EncodedOutboxMessage stored = StoredMessages.parseMessage(EncodedOutboxMessage.parser(), row.getValue());
        EncodedQueueMessage.Builder message = stored.getMessage().toBuilder().clearReceiverGroupIds();
        stored.getMessage().getReceiverGroupIdsList().stream()
                .filter(isUndelivered)
                .forEach(message::addReceiverGroupIds);
        ExportedMessage.Builder envelope = createEnvelope(stored.getAuthority());
        if (stored.hasFiredTimer()) {
            envelope.setFiredTimer(stored.getFiredTimer());
        }
        return new EncodedExport(
                envelope.setSequence(RowSpace.decodeKey(row.getKey()))
                        .setShardGeneration(stored.getShardGeneration())
                        .setProposerId(stored.getProposerId())
                        .build(),
                ExportedMessage.UNDELIVERED_FIELD_NUMBER,
                SharingOutput.encodeMessage(message.build()),
                message.getReceiverGroupIdsCount());
    }

    /** Converts a row of {@link RowSpace#DEAD_LETTERS}. */
    public static EncodedExport convertDeadLetter(Row row) {
        EncodedDeadLetter stored = StoredMessages.parseMessage(EncodedDeadLetter.parser(), row.getValue());
        return new EncodedExport(
                createEnvelope(stored.getAuthority()).build(),
                ExportedMessage.DEAD_LETTER_FIELD_NUMBER,
                stored.getDeadLetter(),
                0);
    }

    /** Returns this dead letter without an error text that may quote a row. The error's codes stay. */
    EncodedExport omitErrorText() {
        EncodedLetterContent letter = StoredMessages.parseMessage(EncodedLetterContent.parser(), content);
        if (letter.getError().getMessage().isEmpty()
                || letter.getError().equals(Evaluator.RECEIVER_DELETED)
                || letter.getError().equals(Evaluator.SENDER_REVOKED)) {
            return this;
        }
        EncodedLetterContent.Builder erased = letter.toBuilder();
        erased.getErrorBuilder().setMessage(ErasureSteps.ERASED_ERROR_TEXT);
        return new EncodedExport(
                envelope, contentFieldNumber, SharingOutput.encodeMessage(erased.build()), receiverCount);
    }

    private static ExportedMessage.Builder createEnvelope(Authority authority) {
        return ExportedMessage.newBuilder()
                .setKeyId(authority.getKeyId())
                .setGroupPrefix(authority.getGroupPrefix())
                .setIsPrivileged(authority.getIsPrivileged());
    }

    /** On the wire, an unknown field with the number of a known one is that field. */
    ExportedMessage createEncodedMessage() {
        UnknownFieldSet.Field field =
                UnknownFieldSet.Field.newBuilder().addLengthDelimited(content).build();
        return envelope.toBuilder()
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .addField(contentFieldNumber, field)
                        .build())
                .build();
    }

    public ExportedMessage decodeMessage() {
        ExportedMessage.Builder message = envelope.toBuilder();
        if (contentFieldNumber == ExportedMessage.DEAD_LETTER_FIELD_NUMBER) {
            message.setDeadLetter(StoredMessages.parseMessage(DeadLetter.parser(), content));
        } else {
            message.setUndelivered(StoredMessages.parseMessage(QueueMessage.parser(), content));
        }
        return message.build();
    }
}
