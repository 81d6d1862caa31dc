package io.kopra.core.queue;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.DeliveryReceipt;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.queue.OutboxReader.Envelope;
import io.kopra.core.queue.OutboxReader.Listing;
import io.kopra.core.queue.OutboxReader.Payload;
import io.kopra.core.queue.OutboxReader.PayloadPage;
import io.kopra.core.queue.OutboxReader.PayloadRequest;
import io.kopra.core.transaction.OutboxKeys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one group's outbox. It lists the messages in sequence order to learn their receivers, and keeps a {@link
 * DeliveryStream} for each receiver that has unacknowledged ones. A stream reads its payloads only when its window is
 * open, so the backlog of a slow receiver stays on disk and is never scanned on behalf of another.
 *
 * <p>If the node has too many streams, those that fail are evicted, and a second listing finds their receivers again.
 */
final class Sender {
    static final int CALL_TIMEOUT_MILLIS = 5_000;

    /** A delivery's timeout allows for a link of 1 MB/s. */
    private static final int BYTES_PER_MILLISECOND = 1_000;

    /** A payload of this size is sent again only after a probe has shown that its receiver lacks it. */
    private static final int MIN_PROBED_BYTES = 64 << 10;

    private static final long MIN_BACKOFF_NANOS = 20_000_000;
    private static final long MAX_BACKOFF_NANOS = 1_000_000_000;
    private static final int MAX_STREAMS_PER_READ = 512;

    /** Longer than a commit normally takes, and shorter than any restart or failover. */
    private static final long MAX_OWN_MESSAGE_AGE_MILLIS = 500;

    private final String groupId;
    private final long generation;
    private final long shardGeneration;
    private final OutboxDispatcher dispatcher;
    private final OutboxHost host;
    private final DispatchBudget budget;
    private final ReceiptQueue receipts;
    private final Map<String, DeliveryStream> streams = new HashMap<>();
    private final ArrayDeque<DeliveryStream> readableStreams = new ArrayDeque<>(1);

    private final long creationMillis;
    private final long initialEndPosition;

    /** That of the message that began the present streams. */
    private DeliveryShare share;

    /** The committed outbox has the messages after this sequence, through {@link #outboxEnd}. */
    private MessageSequence outboxStart;

    private MessageSequence outboxEnd;
    /** Each message through this sequence is acknowledged or has a stream, unless streams were evicted. */
    private MessageSequence listedSequence;
    /** The progress of the second listing, or null if none is running. */
    private @Nullable MessageSequence relistedSequence;

    /** The effects of the entry that enqueued the whole initial outbox, if they are known, until it is sent. */
    private @Nullable ByteString initialEffects;

    private boolean hasEvictedStreams;
    private boolean needsRelisting;
    private long oldestEvictedMillis = Long.MAX_VALUE;
    private int largestMessageBytes;
    private long outstandingBytes;
    private int readingStreamCount;
    private boolean isQueryRunning;
    private boolean wasLastQueryListing;
    private boolean isPollScheduled;
    private boolean isClosed;

    /** Whether the dispatcher's queue holds this sender. */
    boolean isQueued;

    Sender(
            String groupId,
            GroupState state,
            DeliveryShare share,
            OutboxDispatcher dispatcher,
            OutboxHost host,
            DispatchBudget budget) {
        this.groupId = groupId;
        this.generation = state.getGeneration();
        this.shardGeneration = state.getShardGeneration();
        this.share = share;
        this.dispatcher = dispatcher;
        this.host = host;
        this.budget = budget;
        this.receipts = new ReceiptQueue(groupId, host, () -> dispatcher.queueSender(this));
        this.outboxStart = OutboxKeys.createEndSequence(state.getFirstOutboxPosition() - 1);
        this.outboxEnd = outboxStart;
        this.creationMillis = host.getWallMillis();
        this.initialEndPosition = state.getLastOutboxPosition();
        this.listedSequence = outboxStart;
    }

    String getGroupId() {
        return groupId;
    }

    DeliveryShare getShare() {
        return share;
    }

    /** Returns whether a restore or a loss of commits may have replaced the messages that this sender has listed. */
    boolean isObsolete(GroupState state) {
        return generation != state.getGeneration() || shardGeneration != state.getShardGeneration();
    }

    Call attachReceipts(Call call) {
        return receipts.attachReceipts(call);
    }

    /** Returns when the oldest listed, unacknowledged message was enqueued, or {@link Long#MAX_VALUE}. */
    long findOldestEnqueuedMillis() {
        long oldestMillis = oldestEvictedMillis;
        for (DeliveryStream stream : streams.values()) {
            oldestMillis = Math.min(oldestMillis, stream.getOldestEnqueuedMillis());
        }
        return oldestMillis;
    }

    /** Keeps {@code effects} if the budget allows. Otherwise their messages are read from the outbox. */
    void setInitialEffects(ByteString effects) {
        if (budget.canKeepInitialEffects()) {
            initialEffects = effects;
            budget.initialEffectsBytes += effects.size();
        }
    }

    private @Nullable ByteString takeInitialEffects() {
        ByteString effects = initialEffects;
        initialEffects = null;
        budget.initialEffectsBytes -= effects == null ? 0 : effects.size();
        return effects;
    }

    void handleCommit(GroupState state) {
        if (state.getLastOutboxPosition() > outboxEnd.getPosition()) {
            outboxStart = OutboxKeys.createEndSequence(state.getFirstOutboxPosition() - 1);
            outboxEnd = OutboxKeys.createEndSequence(state.getLastOutboxPosition());
            dispatcher.queueSender(this);
        }
    }

    /** Calls in flight return their bytes to the budget when they finish. */
    void close() {
        isClosed = true;
        takeInitialEffects();
        receipts.close();
        addStreamCount(-streams.size());
        streams.values().forEach(this::finishRetry);
        streams.clear();
        readableStreams.clear();
    }

    /** Starts the next read of the outbox, if there is one. Listings and reads of payloads alternate. */
    void startQuery() {
        if (isClosed || isQueryRunning) {
            return;
        }
        ByteString effects = takeInitialEffects();
        if (effects != null && dispatcher.canListNewMessages(share)) {
            sendInitialMessages(EntryMessages.parseEffects(effects));
            return;
        }
        boolean canReadPayloads =
                !readableStreams.isEmpty() && !receipts.isFull() && budget.isWithinSenderShare(outstandingBytes);
        boolean hasUnlistedMessages = OutboxKeys.isBefore(listedSequence, outboxEnd);
        MessageSequence relistingStart = relistedSequence;
        boolean canListNewMessages = hasUnlistedMessages && dispatcher.canListNewMessages(share);
        if (canReadPayloads && (wasLastQueryListing || !canListNewMessages)) {
            readPayloads();
        } else if (canListNewMessages) {
            listMessages(listedSequence, outboxEnd, listing -> listedSequence = listing.endSequence());
        } else if (relistingStart != null && budget.canListOldMessages()) {
            MessageSequence end = listedSequence;
            listMessages(relistingStart, end, listing -> advanceRelisting(listing.endSequence(), end));
        } else if (hasUnlistedMessages || relistingStart != null || needsRelisting) {
            schedulePoll();
        } else if (streams.isEmpty() && receipts.isEmpty()) {
            // A node that no longer stores the group never sees the commit that empties its outbox.
            dispatcher.closeSender(this);
        }
    }

    /** Waits for other senders to release streams, and for evicted receivers to recover. */
    private void schedulePoll() {
        if (isPollScheduled) {
            return;
        }
        isPollScheduled = true;
        host.scheduleAfter(needsRelisting ? MAX_BACKOFF_NANOS : MIN_BACKOFF_NANOS, () -> {
            isPollScheduled = false;
            if (needsRelisting && relistedSequence == null) {
                needsRelisting = false;
                relistedSequence = OutboxKeys.isBefore(outboxStart, listedSequence) ? outboxStart : null;
            }
            dispatcher.queueSender(this);
        });
    }

    private void advanceRelisting(MessageSequence sequence, MessageSequence end) {
        relistedSequence = OutboxKeys.isBefore(sequence, end) ? sequence : null;
        if (relistedSequence == null && !needsRelisting) {
            oldestEvictedMillis = Long.MAX_VALUE;
        }
    }

    private void listMessages(MessageSequence start, MessageSequence end, Consumer<Listing> onListed) {
        wasLastQueryListing = true;
        budget.runningListingCount++;
        queryOutbox(reader -> reader.listMessages(start, end), listing -> {
            addEnvelopes(listing.envelopes(), start);
            onListed.accept(listing);
        });
    }

    /** Has the effect of a listing of the initial outbox, and then of a read of its payloads. */
    private void sendInitialMessages(EntryMessages messages) {
        addEnvelopes(messages.envelopes(), listedSequence);
        listedSequence = OutboxKeys.createEndSequence(initialEndPosition);
        for (DeliveryStream stream; !isClosed && (stream = readableStreams.poll()) != null; ) {
            sendPage(
                    stream,
                    new PayloadPage(
                            messages.selectPayloads(stream.getReceiverGroupId()),
                            stream.createRequest().end()));
        }
        if (OutboxKeys.isBefore(listedSequence, outboxEnd)) {
            dispatcher.queueSender(this);
        }
    }

    private void addEnvelopes(List<Envelope> envelopes, MessageSequence listingStart) {
        // Without a stream, no delivery or read of payloads is in flight, so the share counts only the sender itself.
        if (streams.isEmpty() && !envelopes.isEmpty() && envelopes.getFirst().keyId() != share.keyId) {
            dispatcher.releaseShare(share);
            share = dispatcher.acquireShare(envelopes.getFirst().keyId());
        }
        for (Envelope envelope : envelopes) {
            largestMessageBytes = Math.max(largestMessageBytes, envelope.sizeBytes());
            for (String receiverGroupId : envelope.receiverGroupIds()) {
                addListedMessage(receiverGroupId, envelope, listingStart);
            }
        }
    }

    private void addListedMessage(String receiverGroupId, Envelope envelope, MessageSequence listingStart) {
        DeliveryStream stream = streams.get(receiverGroupId);
        if (stream == null) {
            // Starting at the listing skips rows that only wait for their cleanup, and the tombstones of older ones.
            MessageSequence start = hasEvictedStreams ? outboxStart : listingStart;
            stream = new DeliveryStream(receiverGroupId, start, envelope.enqueuedMillis());
            streams.put(receiverGroupId, stream);
            addStreamCount(1);
        }
        stream.addListedMessage(envelope.sequence(), envelope.sizeBytes());
        advanceStream(stream);
    }

    private void readPayloads() {
        wasLastQueryListing = false;
        List<DeliveryStream> readStreams = new ArrayList<>();
        List<PayloadRequest> requests = new ArrayList<>();
        int maxStreamCount = Math.min(MAX_STREAMS_PER_READ, budget.countFreeDeliveries());
        while (!readableStreams.isEmpty() && readStreams.size() < maxStreamCount) {
            readStreams.add(readableStreams.remove());
            requests.add(readStreams.getLast().createRequest());
        }
        readingStreamCount = readStreams.size();
        budget.readingStreamCount += readingStreamCount;
        share.deliveryCount += readingStreamCount;
        queryOutbox(reader -> reader.readPayloads(requests), pages -> {
            readStreams.subList(pages.size(), readStreams.size()).reversed().forEach(readableStreams::addFirst);
            for (int index = 0; index < pages.size() && !isClosed; index++) {
                sendPage(readStreams.get(index), pages.get(index));
            }
        });
    }

    private <T> void queryOutbox(Function<OutboxReader, T> query, Consumer<T> onResult) {
        long reservedBytes = (long) OutboxReader.MAX_READ_BYTES + largestMessageBytes;
        budget.memory.addBytes(reservedBytes);
        isQueryRunning = true;
        boolean isRecovered = host.isRecovered(groupId);
        host.queryRows(
                groupId,
                rows -> query.apply(new OutboxReader(rows, isRecovered)),
                result -> {
                    if (!isClosed) {
                        onResult.accept(result);
                    }
                    finishQuery(reservedBytes);
                },
                () -> {
                    dispatcher.closeSender(this);
                    finishQuery(reservedBytes);
                });
    }

    private void finishQuery(long reservedBytes) {
        isQueryRunning = false;
        budget.readingStreamCount -= readingStreamCount;
        share.deliveryCount -= readingStreamCount;
        readingStreamCount = 0;
        budget.runningListingCount -= wasLastQueryListing ? 1 : 0;
        releaseBytes(reservedBytes);
    }

    private void releaseBytes(long byteCount) {
        budget.memory.addBytes(-byteCount);
        dispatcher.queueSender(this);
    }

    private void sendPage(DeliveryStream stream, PayloadPage page) {
        stream.advanceReadSequence(page.endSequence());
        for (Payload payload : page.payloads()) {
            if (stream.isFailed()) {
                break; // The window is rewound, and the remaining payloads are read again.
            }
            sendPayload(stream, payload);
        }
        stream.isReading = false;
        advanceStream(stream);
    }

    private void sendPayload(DeliveryStream stream, Payload payload) {
        budget.memory.addBytes(payload.sizeBytes());
        outstandingBytes += payload.sizeBytes();
        Call call = Call.newBuilder()
                .setRequest(Request.newBuilder()
                        .setGroupId(stream.getReceiverGroupId())
                        .setTimeoutMillis(CALL_TIMEOUT_MILLIS + payload.sizeBytes() / BYTES_PER_MILLISECOND))
                .setIsPrivileged(true)
                .setDelivery(stream.startDelivery(groupId, payload, isInherited(payload), host.getMajorityMillis())
                        .setGeneration(generation))
                .build();
        budget.startDelivery();
        share.deliveryCount++;
        boolean isProbed = stream.getConsecutiveFailureCount() > 0 && payload.sizeBytes() >= MIN_PROBED_BYTES;
        submitDelivery(call, isProbed, response -> {
            budget.finishDelivery(response);
            share.deliveryCount--;
            outstandingBytes -= payload.sizeBytes();
            releaseBytes(payload.sizeBytes());
            if (isClosed) {
                return;
            }
            if (response.getError().getCode() == ErrorCode.STALE_POSITION) {
                receipts.raiseGeneration();
            }
            finishRetry(stream);
            stream.finishDelivery(
                    payload,
                    response,
                    sequence -> receipts.addReceipt(DeliveryReceipt.newBuilder()
                            .setReceiverGroupId(stream.getReceiverGroupId())
                            .setSequence(sequence)
                            .build()));
            advanceStream(stream);
        });
    }

    /** A copy that outlasts every timeout on a slow link is still applied, and the probe of a later attempt finds that. */
    private void submitDelivery(Call call, boolean isProbed, Consumer<Response> onResponse) {
        if (!isProbed) {
            host.submitCall(call, onResponse);
            return;
        }
        Call.Builder probe = call.toBuilder();
        probe.getRequestBuilder().setTimeoutMillis(CALL_TIMEOUT_MILLIS);
        probe.getDeliveryBuilder().clearMessage().clearExpansionBytes();
        host.submitCall(probe.build(), response -> {
            if (response.getError().getCode() == ErrorCode.CONDITION_FAILED && !isClosed) {
                host.submitCall(call, onResponse);
            } else {
                onResponse.accept(response);
            }
        });
    }

    private boolean isInherited(Payload payload) {
        return hasEvictedStreams
                || (payload.sequence().getPosition() <= initialEndPosition
                        && Math.abs(creationMillis - payload.message().getEnqueuedMillis())
                                > MAX_OWN_MESSAGE_AGE_MILLIS);
    }

    /** Takes the stream's next step, unless it waits for a read, a response or its backoff. */
    private void advanceStream(DeliveryStream stream) {
        if (isClosed || stream.isReading) {
            return;
        }
        if (stream.isFailed()) {
            if (!stream.hasOutstandingCalls()) {
                handleFailedStream(stream);
            }
        } else if (stream.hasUnreadMessages()) {
            if (stream.isWindowOpen()) {
                stream.isReading = true;
                readableStreams.add(stream);
            }
        } else if (!stream.hasOutstandingCalls()) {
            removeStream(stream);
        }
    }

    private void handleFailedStream(DeliveryStream stream) {
        if (!budget.mustEvictFailedStreams()) {
            stream.rewindWindow();
            stream.isReading = true;
            scheduleRetry(stream);
            return;
        }
        removeStream(stream);
        hasEvictedStreams = true;
        needsRelisting = true;
        oldestEvictedMillis = Math.min(oldestEvictedMillis, stream.getOldestEnqueuedMillis());
        boolean isListed = !OutboxKeys.isBefore(listedSequence, outboxEnd) && relistedSequence == null;
        if (streams.isEmpty() && receipts.isEmpty() && isListed && dispatcher.mustEvictFailedSenders()) {
            dispatcher.closeSender(this);
        }
    }

    private void scheduleRetry(DeliveryStream stream) {
        int doublingCount = Math.min(stream.getConsecutiveFailureCount() - 1, Short.SIZE);
        host.scheduleAfter(Math.min(MIN_BACKOFF_NANOS << doublingCount, MAX_BACKOFF_NANOS), () -> {
            if (isClosed) {
                return;
            }
            if (!budget.canStartRetry()) {
                scheduleRetry(stream);
                return;
            }
            stream.retryBytes = stream.getLargestMessageBytes();
            budget.retryBytes += stream.retryBytes;
            readableStreams.add(stream);
            dispatcher.queueSender(this);
        });
    }

    private void finishRetry(DeliveryStream stream) {
        budget.retryBytes -= stream.retryBytes;
        stream.retryBytes = 0;
    }

    private void removeStream(DeliveryStream stream) {
        finishRetry(stream);
        streams.remove(stream.getReceiverGroupId());
        addStreamCount(-1);
    }

    private void addStreamCount(int count) {
        budget.streamCount += count;
        share.streamCount += count;
    }
}
