package io.kopra.core.queue;

import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.api.RowReader;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.proto.OutboxMessage;
import io.kopra.core.transaction.OutboxKeys;
import io.kopra.core.transaction.RowSpace;
import io.kopra.core.transaction.RowSpaceReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Bounded reads of one outbox, on a worker. A range of sequences excludes its start and includes its end. */
final class OutboxReader {
    /** A read of payloads ends after the message that brings it to this size. */
    static final int MAX_READ_BYTES = 256 << 10;

    /** The heap that a delivery in flight needs besides its payload, roughly. */
    private static final int DELIVERY_OVERHEAD_BYTES = 512;

    private static final int MAX_LISTED_MESSAGES = 1_000;
    private static final int MAX_LISTED_RECEIVERS = 10_000;

    /** A message without its payload. */
    record Envelope(MessageSequence sequence, List<String> receiverGroupIds, int sizeBytes, long enqueuedMillis) {}

    /** Has every message of the requested range through {@code endSequence}. */
    record Listing(List<Envelope> envelopes, MessageSequence endSequence) {}

    /** A message without its receivers. */
    record Payload(MessageSequence sequence, OutboxMessage message, int sizeBytes, boolean isBroadcast) {}

    record PayloadRequest(String receiverGroupId, MessageSequence start, MessageSequence end, int maxCount) {}

    /** Has every message of the requested range through {@code endSequence} that the receiver may still lack. */
    record PayloadPage(List<Payload> payloads, MessageSequence endSequence) {}

    private final RowReader messageRows;
    private final RowReader deliveryRows;
    private final Map<MessageSequence, Payload> loadedPayloads = new HashMap<>();
    private long readBytes;

    OutboxReader(RowReader allRowSpaces) {
        this.messageRows = new RowSpaceReader(RowSpace.OUTBOX_MESSAGES, allRowSpaces);
        this.deliveryRows = new RowSpaceReader(RowSpace.OUTBOX_DELIVERIES, allRowSpaces);
    }

    Listing listMessages(MessageSequence start, MessageSequence end) {
        QueryResult page = messageRows.scanRows(
                createScan(OutboxKeys.encodeSequence(start), OutboxKeys.encodeSequence(end), MAX_LISTED_MESSAGES));
        List<Envelope> envelopes = new ArrayList<>();
        int receiverCount = 0;
        for (Row row : page.getRowsList()) {
            OutboxMessage message = StoredMessages.parseMessage(OutboxMessage.parser(), row.getValue());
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
        while (payloads.size() < page.getRowsCount() && readBytes < MAX_READ_BYTES) {
            MessageSequence sequence =
                    OutboxKeys.decodeSequence(page.getRows(payloads.size()).getKey());
            Payload payload = loadedPayloads.computeIfAbsent(sequence, this::loadPayload);
            payloads.add(payload);
            readBytes += payload.sizeBytes();
        }
        boolean isComplete = !page.getHasMore() && payloads.size() == page.getRowsCount();
        return new PayloadPage(
                payloads, isComplete ? request.end() : payloads.getLast().sequence());
    }

    private Payload loadPayload(MessageSequence sequence) {
        ByteString value = messageRows.getValue(OutboxKeys.encodeSequence(sequence));
        if (value == null) {
            throw new InvariantViolationError("Undelivered message has no payload: position=%d, index=%d"
                    .formatted(sequence.getPosition(), sequence.getIndex()));
        }
        return createPayload(sequence, StoredMessages.parseMessage(OutboxMessage.parser(), value));
    }

    static Envelope createEnvelope(MessageSequence sequence, OutboxMessage message, int messageBytes) {
        return new Envelope(
                sequence,
                List.copyOf(message.getMessage().getReceiverGroupIdsList()),
                messageBytes + DELIVERY_OVERHEAD_BYTES,
                message.getEnqueuedMillis());
    }

    static Payload createPayload(MessageSequence sequence, OutboxMessage storedMessage) {
        OutboxMessage.Builder message = storedMessage.toBuilder();
        boolean isBroadcast = message.getMessage().getReceiverGroupIdsCount() > 1;
        message.getMessageBuilder().clearReceiverGroupIds();
        OutboxMessage payload = message.build();
        return new Payload(sequence, payload, payload.getSerializedSize() + DELIVERY_OVERHEAD_BYTES, isBroadcast);
    }

    private static Scan createScan(ByteString excludedStart, ByteString includedEnd, int limit) {
        return Scan.newBuilder()
                .setRange(KeyRanges.createRange(
                        KeyRanges.computeSuccessor(excludedStart), KeyRanges.computeSuccessor(includedEnd)))
                .setLimit(limit)
                .build();
    }
}
