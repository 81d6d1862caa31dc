package io.kopra.core.queue;

import io.kopra.api.proto.Response;
import io.kopra.core.proto.Delivery;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.queue.OutboxReader.Payload;
import io.kopra.core.queue.OutboxReader.PayloadRequest;
import io.kopra.core.transaction.OutboxKeys;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * The sliding window of one (sender, receiver) pair. After a failure it sends nothing until every outstanding call has
 * returned, and then starts again from the first unacknowledged message with a window of one.
 */
final class DeliveryStream {
    /** Until a message has this age, a retryable refusal delays it and the stream's later messages. */
    static final Duration MAX_DEFERRAL = Duration.ofHours(1);

    private static final int INITIAL_WINDOW_MESSAGES = 32;
    private static final int MAX_WINDOW_MESSAGES = 1_024;
    private static final long MAX_WINDOW_BYTES = 2 << 20;

    private final String receiverGroupId;
    private final ArrayDeque<MessageSequence> unacknowledgedSequences = new ArrayDeque<>(1);

    /** The receiver has every message through this sequence. */
    private MessageSequence acknowledgedSequence;
    /** Every message through this sequence is acknowledged or in flight. */
    private MessageSequence readSequence;
    /** The last message that is known to exist. */
    private MessageSequence listedSequence;

    /** Every message through this sequence was in flight at a failure, or is acknowledged. */
    private MessageSequence attemptedSequence = OutboxKeys.NO_SEQUENCE;

    private int windowMessages = INITIAL_WINDOW_MESSAGES;
    private int outstandingCallCount;
    private long outstandingBytes;
    private boolean isFailed;
    private int consecutiveFailureCount;
    private long oldestEnqueuedMillis;
    private int largestMessageBytes;

    /** Whether the stream waits for a read of payloads, or is part of one. */
    boolean isReading;
    /** What the attempt in progress has taken from the budget for retries. */
    long retryBytes;

    /** {@code start} is a sequence through which the receiver has every message. */
    DeliveryStream(String receiverGroupId, MessageSequence start, long enqueuedMillis) {
        this.receiverGroupId = receiverGroupId;
        this.acknowledgedSequence = start;
        this.readSequence = start;
        this.listedSequence = start;
        this.oldestEnqueuedMillis = enqueuedMillis;
    }

    String getReceiverGroupId() {
        return receiverGroupId;
    }

    int getConsecutiveFailureCount() {
        return consecutiveFailureCount;
    }

    /** Returns a time at or before which the first unacknowledged message was enqueued. */
    long getOldestEnqueuedMillis() {
        return oldestEnqueuedMillis;
    }

    int getLargestMessageBytes() {
        return largestMessageBytes;
    }

    void addListedMessage(MessageSequence sequence, int sizeBytes) {
        largestMessageBytes = Math.max(largestMessageBytes, sizeBytes);
        if (OutboxKeys.isBefore(listedSequence, sequence)) {
            listedSequence = sequence;
        }
    }

    boolean isFailed() {
        return isFailed;
    }

    boolean hasOutstandingCalls() {
        return outstandingCallCount > 0;
    }

    boolean hasUnreadMessages() {
        return OutboxKeys.isBefore(readSequence, listedSequence);
    }

    boolean isWindowOpen() {
        return outstandingCallCount < windowMessages && outstandingBytes < MAX_WINDOW_BYTES;
    }

    PayloadRequest createRequest() {
        return new PayloadRequest(
                receiverGroupId, readSequence, listedSequence, Math.max(1, windowMessages - outstandingCallCount));
    }

    /** Records that the payloads through {@code endSequence} are passed to {@link #startDelivery} next. */
    void advanceReadSequence(MessageSequence endSequence) {
        readSequence = endSequence;
    }

    /**
     * An acknowledged message is not named as predecessor: the receiver's mark is known to cover it.
     *
     * @param isInherited whether an earlier stream or leader may have sent the message
     */
    Delivery.Builder startDelivery(String senderGroupId, Payload payload, boolean isInherited, long majorityMillis) {
        Delivery.Builder delivery = Delivery.newBuilder()
                .setSenderGroupId(senderGroupId)
                .setSequence(payload.sequence())
                .setMessage(payload.message().getMessage())
                .setExpansionBytes(payload.expansionBytes())
                .setAuthority(payload.message().getAuthority())
                .setIsBroadcast(payload.isBroadcast())
                .setIsRedelivery(isInherited || !OutboxKeys.isBefore(attemptedSequence, payload.sequence()));
        delivery.setMayBeDeferred(!delivery.getIsRedelivery()
                || majorityMillis - payload.message().getEnqueuedMillis() < MAX_DEFERRAL.toMillis());
        if (!unacknowledgedSequences.isEmpty()) {
            delivery.setPredecessor(unacknowledgedSequences.getLast());
        }
        unacknowledgedSequences.add(payload.sequence());
        outstandingCallCount++;
        outstandingBytes += payload.sizeBytes();
        return delivery;
    }

    /** A success also acknowledges every earlier message; {@code onAcknowledged} receives each of them once. */
    void finishDelivery(Payload payload, Response response, Consumer<MessageSequence> onAcknowledged) {
        outstandingCallCount--;
        outstandingBytes -= payload.sizeBytes();
        if (response.hasError()) {
            isFailed = true;
            return;
        }
        consecutiveFailureCount = 0;
        windowMessages = Math.min(windowMessages + 1, MAX_WINDOW_MESSAGES);
        oldestEnqueuedMillis = Math.max(oldestEnqueuedMillis, payload.message().getEnqueuedMillis());
        while (!unacknowledgedSequences.isEmpty()
                && !OutboxKeys.isBefore(payload.sequence(), unacknowledgedSequences.getFirst())) {
            acknowledgedSequence = unacknowledgedSequences.remove();
            onAcknowledged.accept(acknowledgedSequence);
        }
    }

    /** Prepares to send the unacknowledged messages again. */
    void rewindWindow() {
        unacknowledgedSequences.clear();
        attemptedSequence = OutboxKeys.isBefore(attemptedSequence, readSequence) ? readSequence : attemptedSequence;
        readSequence = acknowledgedSequence;
        windowMessages = 1;
        consecutiveFailureCount++;
        isFailed = false;
    }
}
