package io.kopra.client;

import com.google.common.base.Throwables;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestBatch;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ResponseBatch;
import io.netty.channel.EventLoop;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * One connection with one {@code ExecuteBatches} stream. It holds requests until the stream is established, so that a
 * failure to connect proves that they were not sent. Used only on the event loop.
 */
final class BatchStream {
    /** Receives exactly one {@code handleCopyEnd} for each enqueued operation. */
    interface Listener {
        /** Returns the cluster that requests are meant for, or an empty string if that is not yet known. */
        String getClusterId();

        void handleConnected(BatchStream stream);

        void handleBatch(BatchStream stream, long shardMapVersion);

        /** The operation's retry state has recorded how the copy ended, and returned {@code step}. */
        void handleCopyEnd(Operation operation, RetryState.Step step);

        /** Precedes the {@code handleCopyEnd} calls of the stream's operations. */
        void handleClosed(BatchStream stream, String cause);
    }

    /** A batch ends with the request that brings it to this size. */
    private static final int MAX_BATCH_BYTES = 256 << 10;

    /** Requests stay in the queue, where they can still be rerouted, while this much awaits the socket. */
    private static final int MAX_UNWRITTEN_BYTES = 1 << 20;

    /** How long after a request's timeout the node's response may still arrive. */
    private static final long RESPONSE_GRACE_MILLIS = 500;

    private final String nodeDescription;
    private final ManagedChannel channel;
    private final FlushScheduler flushScheduler;
    private final FlushPacer pacer;
    private final Listener listener;
    private final ClientCall<RequestBatch, ResponseBatch> call;
    private final Queue<Operation> unsentOperations = new ArrayDeque<>();
    private final Map<Long, Operation> sentOperations = new HashMap<>();
    private long lastRequestId;
    private int sentWatchCount;
    private long earliestResponseDueNanos = System.nanoTime();
    private boolean isFlushScheduled;
    private boolean isConnected;
    private boolean isHoldingRequests;
    private boolean isClosed;
    private volatile boolean hasReceivedBytes;

    BatchStream(
            String nodeDescription,
            ManagedChannel channel,
            EventLoop eventLoop,
            FlushScheduler flushScheduler,
            FlushPacer pacer,
            Listener listener) {
        this.nodeDescription = nodeDescription;
        this.channel = channel;
        this.flushScheduler = flushScheduler;
        this.pacer = pacer;
        this.listener = listener;
        // The callbacks already come from this thread; queueing them keeps them from re-entering a caller.
        call = channel.newCall(
                KopraGrpc.getExecuteBatchesMethod(),
                CallOptions.DEFAULT
                        .withExecutor(eventLoop)
                        .withOnReadyThreshold(MAX_UNWRITTEN_BYTES)
                        .withStreamTracerFactory(new ProgressTracerFactory()));
        call.start(new CallListener(), new Metadata());
        call.request(Integer.MAX_VALUE);
    }

    ManagedChannel getChannel() {
        return channel;
    }

    boolean isConnected() {
        return isConnected;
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
        boolean isIdle = sentOperations.size() == sentWatchCount;
        flushScheduler.scheduleFlush(this::runScheduledFlush, isIdle ? 0 : pacer.reserveWrite(System.nanoTime()));
    }

    void sendProbe() {
        call.sendMessage(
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

    void close(String cause) {
        if (isClosed) {
            return;
        }
        isClosed = true;
        channel.shutdownNow();
        listener.handleClosed(this, describeFailure(cause));
        loseOperations(List.copyOf(sentOperations.keySet()), cause);
        releaseUnsentOperations(operation -> true, cause);
    }

    String describeFailure(String cause) {
        return nodeDescription + ": " + cause;
    }

    static String describeStatus(Status status) {
        if (status.getCode() == Status.Code.DEADLINE_EXCEEDED) {
            return "no answer within the timeout";
        }
        Throwable cause = status.getCause() == null ? null : Throwables.getRootCause(status.getCause());
        if (cause instanceof ClosedChannelException) {
            return "the connection was closed";
        }
        String detail = cause == null
                ? status.getDescription()
                : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
        return detail == null ? "the stream ended with " + status.getCode() : detail;
    }

    private void runScheduledFlush() {
        isFlushScheduled = false;
        flushOperations();
    }

    private void flushOperations() {
        while (!unsentOperations.isEmpty() && !isHoldingRequests && call.isReady()) {
            long nowNanos = System.nanoTime();
            RequestBatch.Builder batch = RequestBatch.newBuilder().setClusterId(listener.getClusterId());
            int byteCount = 0;
            while (byteCount < MAX_BATCH_BYTES && !unsentOperations.isEmpty()) {
                Operation operation = unsentOperations.remove();
                byteCount += operation.byteCount;
                batch.addRequests(registerCopy(operation, nowNanos));
            }
            call.sendMessage(batch.setSentNanos(System.nanoTime()).build());
        }
    }

    private Request registerCopy(Operation operation, long nowNanos) {
        Request request = operation.getRequest();
        int timeoutMillis = operation.deadline.computeNodeTimeoutMillis(nowNanos, request.hasCommit());
        operation.responseDueNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis + RESPONSE_GRACE_MILLIS);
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

    /** The node rejected the whole stream, so it executed none of its requests. */
    private void denyOperations(String cause) {
        Response denial = RetryState.createErrorResponse(ErrorCode.PERMISSION_DENIED, describeFailure(cause));
        for (long requestId : List.copyOf(sentOperations.keySet())) {
            endCopy(requestId, retryState -> retryState.handleResponse(denial));
        }
    }

    private final class CallListener extends ClientCall.Listener<ResponseBatch> {
        private boolean isStreamAccepted;

        @Override
        public void onReady() {
            if (isClosed) {
                return;
            }
            if (!isConnected) {
                isConnected = true;
                listener.handleConnected(BatchStream.this);
            }
            flushOperations();
        }

        @Override
        public void onHeaders(Metadata headers) {
            isStreamAccepted = true;
        }

        @Override
        public void onMessage(ResponseBatch batch) {
            if (isClosed) {
                return;
            }
            hasReceivedBytes = true;
            listener.handleBatch(BatchStream.this, batch.getShardMapVersion());
            for (Response response : batch.getResponsesList()) {
                endCopy(response.getRequestId(), retryState -> retryState.handleResponse(response));
            }
            if (isHoldingRequests) {
                isHoldingRequests = false;
                flushOperations();
            }
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            Status.Code code = status.getCode();
            if (!isStreamAccepted && (code == Status.Code.PERMISSION_DENIED || code == Status.Code.UNAUTHENTICATED)) {
                denyOperations(describeStatus(status));
            }
            close(describeStatus(status));
        }
    }

    private final class ProgressTracerFactory extends ClientStreamTracer.Factory {
        @Override
        public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
            return new ClientStreamTracer() {
                @Override
                public void inboundWireSize(long byteCount) {
                    if (byteCount > 0) {
                        hasReceivedBytes = true;
                    }
                }
            };
        }
    }
}
