package io.kopra.client;

import io.kopra.api.Limits;
import io.kopra.api.TimerChanges;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.GetShardMapRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestBatch;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ResponseBatch;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.StreamHello;
import io.kopra.api.proto.StreamKind;
import io.kopra.client.transport.BootId;
import io.kopra.client.transport.ClientProtocol;
import io.kopra.client.transport.FrameType;
import io.kopra.client.transport.FramedStream;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The client's end of one framed stream. It holds requests until the stream is established, so that a
 * failure to connect proves that they were not sent. Used only on the event loop.
 */
final class BatchStream extends FramedStream {
    /** Receives exactly one {@code handleCopyEnd} for each enqueued operation. */
    interface Listener {
        /** Returns the cluster that requests are meant for, or an empty string if that is not yet known. */
        String getClusterId();

        void handleConnected(BatchStream stream);

        /** Precedes the {@code handleCopyEnd} calls for the responses in {@code batch}. */
        void handleBatch(BatchStream stream, ResponseBatch batch);

        void handleShardMap(ShardMap shardMap);

        /** The response to a copy that already counted as lost has a pin, which no caller will use. */
        void handleUnusedPin(String groupId, long pinId);

        /** The operation's retry state has recorded how the copy ended, and returned {@code step}. */
        void handleCopyEnd(Operation operation, RetryState.Step step);

        /** Precedes the {@code handleCopyEnd} calls of the stream's operations. */
        void handleClosed(BatchStream stream, String cause);
    }

    /** A batch ends with the request that brings it to this size. */
    private static final int MAX_BATCH_BYTES = 256 << 10;

    /** Requests stay in the queue, where they can still be rerouted, while this much awaits the socket. */
    private static final WriteBufferWaterMark UNWRITTEN_BYTES = new WriteBufferWaterMark(512 << 10, 1 << 20);

    private final String nodeDescription;
    private final FlushScheduler flushScheduler;
    private final Listener listener;
    private final Queue<Operation> unsentOperations = new ArrayDeque<>();
    private final Map<Long, Operation> sentOperations = new HashMap<>();

    /** The groups of the lost copies that create a pin, until the node answers them. */
    private final Map<Long, String> pinGroupIdsByLostRequestId = new HashMap<>();

    private long lastRequestId;
    private int sentWatchCount;
    private long earliestResponseDueNanos = System.nanoTime();
    private boolean isFlushScheduled;
    private boolean isConnected;
    private boolean isDenied;

    /** The node has release 0.5.0 or an earlier one, which would commit a request without its timer changes. */
    private boolean ignoresTimers;

    private boolean isHoldingRequests;
    private boolean hasReceivedBytes;

    BatchStream(String nodeDescription, FlushScheduler flushScheduler, Listener listener) {
        super(Limits.MAX_WIRE_MESSAGE_BYTES);
        this.nodeDescription = nodeDescription;
        this.flushScheduler = flushScheduler;
        this.listener = listener;
    }

    void sendHello(StreamKind kind, String nodeAddress) {
        getChannel().config().setWriteBufferWaterMark(UNWRITTEN_BYTES);
        sendFrame(
                FrameType.HELLO,
                StreamHello.newBuilder()
                        .setKind(kind)
                        .setCalledAddress(nodeAddress)
                        .setVersion(ClientProtocol.VERSION)
                        .setBootId(BootId.VALUE)
                        .build());
    }

    void requestShardMap() {
        sendFrame(FrameType.SHARD_MAP, GetShardMapRequest.getDefaultInstance());
    }

    boolean isConnected() {
        return isConnected;
    }

    /** Returns whether the node has refused the hello because of the client's certificate. */
    boolean isDenied() {
        return isDenied;
    }

    boolean isHoldingRequests() {
        return isHoldingRequests;
    }

    boolean hasOperations() {
        return !unsentOperations.isEmpty() || !sentOperations.isEmpty();
    }

    /** Returns whether any bytes arrived since the last call, even if only a part of a large message. */
    boolean pollReceivedBytes() {
        boolean result = hasReceivedBytes;
        hasReceivedBytes = false;
        return result;
    }

    void enqueueOperation(Operation operation) {
        unsentOperations.add(operation);
        if (isFlushScheduled || !isConnected) {
            return;
        }
        isFlushScheduled = true;
        // A caller with one request at a time gains nothing from waiting.
        if (sentOperations.size() == sentWatchCount) {
            getChannel().eventLoop().execute(this::runScheduledFlush);
        } else {
            flushScheduler.scheduleFlush(this::runScheduledFlush);
        }
    }

    void sendProbe() {
        sendFrame(
                FrameType.DATA,
                RequestBatch.newBuilder().setSentNanos(System.nanoTime()).build());
    }

    /** Sends a probe, and no request until the node has answered. */
    void holdRequestsUntilAnswer() {
        isHoldingRequests = true;
        sendProbe();
    }

    /** Ends the queued operations past their deadline, and the sent ones whose response is overdue. */
    void expireOperations(long nowNanos) {
        releaseUnsentOperations(
                operation -> operation.deadline.isExpired(nowNanos),
                "the timeout passed before the request could be sent");
        if (nowNanos - earliestResponseDueNanos < 0) {
            return;
        }
        earliestResponseDueNanos = nowNanos + TimeUnit.HOURS.toNanos(1);
        List<Long> overdueIds = new ArrayList<>();
        sentOperations.forEach((requestId, operation) -> {
            if (nowNanos - operation.responseDueNanos >= 0) {
                overdueIds.add(requestId);
            } else {
                trackResponseDue(operation);
            }
        });
        loseOperations(overdueIds, "no response within the timeout");
    }

    void releaseUnsentOperations(Predicate<Operation> filter, String cause) {
        for (int remainingCount = unsentOperations.size(); remainingCount > 0; remainingCount--) {
            Operation operation = unsentOperations.remove();
            if (filter.test(operation)) {
                listener.handleCopyEnd(operation, operation.retryState.handleUnsentCopy(describeFailure(cause)));
            } else {
                unsentOperations.add(operation);
            }
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        hasReceivedBytes = true;
        super.channelRead(context, message);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (isConnected && context.channel().isWritable()) {
            context.executor().execute(this::flushOperations);
        }
    }

    @Override
    protected void handleFrame(FrameType type, ByteBuffer payload) throws IOException {
        switch (type) {
            case HELLO -> {
                ignoresTimers = StreamHello.parseFrom(payload).getHighestClusterVersion() == 0;
                isConnected = true;
                listener.handleConnected(this);
                flushOperations();
            }
            case DATA -> handleBatch(ResponseBatch.parseFrom(payload));
            case SHARD_MAP -> listener.handleShardMap(ShardMap.parseFrom(payload));
            case KEEPALIVE, ERROR -> {}
        }
    }

    /** A node that denies the hello would deny each request. After the hello, it may have executed those that were sent. */
    @Override
    protected void handleError(RequestError error) {
        List<Operation> deniedOperations = new ArrayList<>();
        isDenied = !isConnected && error.getCode() == ErrorCode.PERMISSION_DENIED;
        if (isDenied) {
            deniedOperations.addAll(unsentOperations);
            unsentOperations.clear();
        }
        closeStream(error.getMessage());
        Response denial =
                RetryState.createErrorResponse(ErrorCode.PERMISSION_DENIED, describeFailure(error.getMessage()));
        deniedOperations.forEach(
                operation -> listener.handleCopyEnd(operation, operation.retryState.handleResponse(denial)));
    }

    @Override
    protected void handleClose(String cause) {
        listener.handleClosed(this, describeFailure(cause));
        loseOperations(List.copyOf(sentOperations.keySet()), cause);
        releaseUnsentOperations(operation -> true, cause);
    }

    String describeFailure(String cause) {
        return nodeDescription + ": " + cause;
    }

    private void handleBatch(ResponseBatch batch) {
        listener.handleBatch(this, batch);
        for (Response response : batch.getResponsesList()) {
            endCopy(response.getRequestId(), retryState -> retryState.handleResponse(response));
            String groupId = pinGroupIdsByLostRequestId.remove(response.getRequestId());
            if (groupId != null && response.getPinId() != 0) {
                listener.handleUnusedPin(groupId, response.getPinId());
            }
        }
        if (isHoldingRequests) {
            isHoldingRequests = false;
            flushOperations();
        }
    }

    private void runScheduledFlush() {
        isFlushScheduled = false;
        flushOperations();
    }

    private static boolean hasTimerChanges(Operation operation) {
        return TimerChanges.hasChanges(operation.getRequest().getCommit());
    }

    private void flushOperations() {
        while (!unsentOperations.isEmpty() && !isHoldingRequests && getChannel().isWritable()) {
            if (ignoresTimers && unsentOperations.stream().anyMatch(BatchStream::hasTimerChanges)) {
                // Another node may have executed an earlier copy. A callback may add another such operation.
                releaseUnsentOperations(
                        BatchStream::hasTimerChanges,
                        "Its release has no timers. Upgrade all nodes, and run `kopra upgrade finalize`");
                continue;
            }
            long nowNanos = System.nanoTime();
            RequestBatch.Builder batch = RequestBatch.newBuilder().setClusterId(listener.getClusterId());
            int byteCount = 0;
            while (byteCount < MAX_BATCH_BYTES
                    && batch.getRequestsCount() < ClientProtocol.MAX_BATCH_REQUESTS
                    && !unsentOperations.isEmpty()) {
                Operation operation = unsentOperations.remove();
                byteCount += operation.byteCount;
                batch.addRequests(registerCopy(operation, nowNanos));
            }
            sendFrame(FrameType.DATA, batch.setSentNanos(System.nanoTime()).build());
        }
    }

    private Request registerCopy(Operation operation, long nowNanos) {
        Request request = operation.getRequest();
        int timeoutMillis = operation.deadline.computeNodeTimeoutMillis(nowNanos, request.hasCommit());
        operation.responseDueNanos =
                nowNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis + operation.responseGraceMillis);
        trackResponseDue(operation);
        lastRequestId++;
        sentOperations.put(lastRequestId, operation);
        sentWatchCount += request.hasWatch() ? 1 : 0;
        return request.toBuilder()
                .setRequestId(lastRequestId)
                .setTimeoutMillis(timeoutMillis)
                .build();
    }

    private void trackResponseDue(Operation operation) {
        if (operation.responseDueNanos - earliestResponseDueNanos < 0) {
            earliestResponseDueNanos = operation.responseDueNanos;
        }
    }

    private void loseOperations(List<Long> requestIds, String cause) {
        for (long requestId : requestIds) {
            Operation operation = sentOperations.get(requestId);
            if (operation != null && operation.getRequest().getRead().getCreatesPin()) {
                pinGroupIdsByLostRequestId.put(requestId, operation.getRequest().getGroupId());
            }
            endCopy(requestId, retryState -> retryState.handleLostResponse(describeFailure(cause)));
        }
    }

    /** Ignores the late response of a copy that already counted as lost. */
    private void endCopy(long requestId, Function<RetryState, RetryState.Step> recordEnd) {
        Operation operation = sentOperations.remove(requestId);
        if (operation != null) {
            sentWatchCount -= operation.getRequest().hasWatch() ? 1 : 0;
            listener.handleCopyEnd(operation, recordEnd.apply(operation.retryState));
        }
    }
}
