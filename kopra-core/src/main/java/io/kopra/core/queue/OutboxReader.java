package io.kopra.core.queue;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.kopra.api.EncodedFields;
import io.kopra.api.KeyRanges;
import io.kopra.api.RowReader;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.EncodedOutboxMessage;
import io.kopra.core.proto.EncodedQueueMessage;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.transaction.OutboxKeys;
import io.kopra.core.transaction.RowSpace;
import io.kopra.core.transaction.RowSpaceReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Bounded reads of one outbox, on a worker. A range of sequences excludes its start and includes its end. */
final class OutboxReader {
    /** A read of payloads ends after the message that brings it to this size. */
    static final int MAX_READ_BYTES = 256 << 10;

    /** The heap that a delivery in flight needs besides its payload, roughly. */
    private static final int DELIVERY_OVERHEAD_BYTES = 512;

    private static final int MAX_LISTED_MESSAGES = 1_000;
    private static final int MAX_LISTED_RECEIVERS = 10_000;

    /** A message without its payload. {@code sizeBytes} is at least that of its {@link Payload}. */
    record Envelope(
            MessageSequence sequence, List<String> receiverGroupIds, int sizeBytes, long enqueuedMillis, long keyId) {}

    /** Has every message of the requested range through {@code endSequence}. */
    record Listing(List<Envelope> envelopes, MessageSequence endSequence) {}

    /** A message without its receivers. It takes {@code expansionBytes} more once its receiver has decoded it. */
    record Payload(
            MessageSequence sequence,
            EncodedOutboxMessage message,
            int sizeBytes,
            int expansionBytes,
            boolean isBroadcast) {}

    record PayloadRequest(String receiverGroupId, MessageSequence start, MessageSequence end, int maxCount) {}

    /** Has every message of the requested range through {@code endSequence} that the receiver may still lack. */
    record PayloadPage(List<Payload> payloads, MessageSequence endSequence) {}

    private final RowReader messageRows;
    private final RowReader deliveryRows;
    private final boolean isRecovered;
    private final Map<MessageSequence, Payload> loadedPayloads = new HashMap<>();
    private long readBytes;

    /** {@code isRecovered} says that the group may have been recovered from a lost majority. */
    OutboxReader(RowReader allRowSpaces, boolean isRecovered) {
        this.isRecovered = isRecovered;
        this.messageRows = new RowSpaceReader(RowSpace.OUTBOX_MESSAGES, allRowSpaces);
        this.deliveryRows = new RowSpaceReader(RowSpace.OUTBOX_DELIVERIES, allRowSpaces);
    }

    Listing listMessages(MessageSequence start, MessageSequence end) {
        QueryResult page = messageRows.scanRows(
                createScan(OutboxKeys.encodeSequence(start), OutboxKeys.encodeSequence(end), MAX_LISTED_MESSAGES));
        List<Envelope> envelopes = new ArrayList<>();
        int receiverCount = 0;
        for (Row row : page.getRowsList()) {
            EncodedOutboxMessage message = StoredMessages.parseMessage(EncodedOutboxMessage.parser(), row.getValue());
            envelopes.add(createEnvelope(
                    OutboxKeys.decodeSequence(row.getKey()),
                    message,
                    row.getValue().size()));
            receiverCount += message.getMessage().getReceiverGroupIdsCount();
            if (receiverCount >= MAX_LISTED_RECEIVERS) {
                break;
            }
        }
        boolean isComplete = !page.getHasMore() && envelopes.size() == page.getRowsCount();
        return new Listing(envelopes, isComplete ? end : envelopes.getLast().sequence());
    }

    long readOldestEnqueuedMillis() {
        QueryResult page = messageRows.scanRows(Scan.newBuilder().setLimit(1).build());
        return page.getRowsCount() == 0
                ? Long.MAX_VALUE
                : StoredMessages.parseMessage(
                                EncodedOutboxMessage.parser(), page.getRows(0).getValue())
                        .getEnqueuedMillis();
    }

    /** Returns a page for each of the first requests: at least one, and fewer than all after the byte limit. */
    List<PayloadPage> readPayloads(List<PayloadRequest> requests) {
        List<PayloadPage> pages = new ArrayList<>();
        while (pages.size() < requests.size() && readBytes < MAX_READ_BYTES) {
            pages.add(readPage(requests.get(pages.size())));
        }
        return pages;
    }

    private PayloadPage readPage(PayloadRequest request) {
        QueryResult page = deliveryRows.scanRows(createScan(
                OutboxKeys.encodeDeliveryKey(request.receiverGroupId(), request.start()),
                OutboxKeys.encodeDeliveryKey(request.receiverGroupId(), request.end()),
                request.maxCount()));
        List<Payload> payloads = new ArrayList<>();
        MessageSequence sequence = request.start();
        int rowCount = 0;
        while (rowCount < page.getRowsCount() && readBytes < MAX_READ_BYTES) {
            sequence = OutboxKeys.decodeSequence(page.getRows(rowCount++).getKey());
            Payload payload = loadedPayloads.computeIfAbsent(sequence, this::loadPayload);
            if (payload != null) {
                payloads.add(payload);
                readBytes += payload.sizeBytes();
            }
        }
        boolean isComplete = !page.getHasMore() && rowCount == page.getRowsCount();
        return new PayloadPage(payloads, isComplete ? request.end() : sequence);
    }

    /** Returns null if a recovery by an earlier release has left a delivery row without its message. */
    private @Nullable Payload loadPayload(MessageSequence sequence) {
        ByteString value = messageRows.getValue(OutboxKeys.encodeSequence(sequence));
        if (value != null) {
            return createPayload(sequence, StoredMessages.parseMessage(EncodedOutboxMessage.parser(), value));
        }
        if (!isRecovered) {
            throw new InvariantViolationError("Undelivered message has no payload: position=%d, index=%d"
                    .formatted(sequence.getPosition(), sequence.getIndex()));
        }
        return null;
    }

    static Envelope createEnvelope(MessageSequence sequence, EncodedOutboxMessage message, int messageBytes) {
        List<String> receiverGroupIds = List.copyOf(message.getMessage().getReceiverGroupIdsList());
        int receiverBytes = receiverGroupIds.stream()
                .mapToInt(id ->
                        CodedOutputStream.computeStringSize(EncodedQueueMessage.RECEIVER_GROUP_IDS_FIELD_NUMBER, id))
                .sum();
        return new Envelope(
                sequence,
                receiverGroupIds,
                messageBytes - receiverBytes + DELIVERY_OVERHEAD_BYTES,
                message.getEnqueuedMillis(),
                message.getAuthority().getKeyId());
    }

    static Payload createPayload(MessageSequence sequence, EncodedOutboxMessage storedMessage) {
        EncodedOutboxMessage.Builder message = storedMessage.toBuilder();
        boolean isBroadcast = message.getMessage().getReceiverGroupIdsCount() > 1;
        message.clearShardGeneration().clearProposerId().getMessageBuilder().clearReceiverGroupIds();
        // The fields of storedMessage keep its whole row or entry on the heap, which sizeBytes does not count.
        EncodedOutboxMessage payload = StoredMessages.parseMessage(
                EncodedOutboxMessage.parser(), message.build().toByteString());
        int fieldCount =
                EncodedFields.countFields(payload.getMessage().getConditionalWrite(), ConditionalWrite.getDescriptor());
        return new Payload(
                sequence.toBuilder()
                        .setShardGeneration(storedMessage.getShardGeneration())
                        .setProposerId(storedMessage.getProposerId())
                        .build(),
                payload,
                payload.getSerializedSize() + DELIVERY_OVERHEAD_BYTES,
                fieldCount * EncodedFields.HEAP_BYTES_PER_FIELD,
                isBroadcast);
    }

    private static Scan createScan(ByteString excludedStart, ByteString includedEnd, int limit) {
        return Scan.newBuilder()
                .setRange(KeyRanges.createRange(
                        KeyRanges.computeSuccessor(excludedStart), KeyRanges.computeSuccessor(includedEnd)))
                .setLimit(limit)
                .build();
    }
}
