package io.kopra.server.rpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.client.Backoff;
import io.kopra.server.reactor.Reactor;
import java.io.InputStream;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** {@code Kopra.Watch}: each response starts the next watch request, once the client has read enough. */
final class WatchCall extends SingleRequestCall {
    /** The stream keeps its request, and {@link RequestQueue}'s limit does not cover it. */
    private static final int MAX_REQUEST_HEAP_BYTES = 2 << 10;

    private static final Set<ErrorCode> RETRYABLE_CODES =
            Set.of(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE, ErrorCode.NO_MAJORITY);

    /** The request that waits for its response, or else the next one. */
    private Request request = Request.getDefaultInstance();

    private boolean isNextRequestDue;
    private int retryCount;
    private long lastSentNanos = System.nanoTime();

    WatchCall(ServerCall<InputStream, Response> call, Reactor reactor, RequestQueue requests) {
        super(call, reactor, requests);
        call.sendHeaders(new Metadata());
    }

    @Override
    void handleRequest(InputStream message) {
        try {
            RequestDecoder decoder = RequestDecoder.readRequest(message);
            Limits.checkLimit(
                    "The watch request's decoded size in bytes", decoder.measureHeapBytes(), MAX_REQUEST_HEAP_BYTES);
            request = decoder.decodeRequest();
            if (!request.hasWatch()) {
                throw new KopraException(
                        ErrorCode.INVALID_REQUEST,
                        "The operation is " + request.getOperationCase() + ", expected WATCH");
            }
            submitRequest();
        } catch (KopraException e) {
            sendError(createSubmission().createRefusal(request.getRequestId(), e.getError()));
        }
    }

    @Override
    public void onReady() {
        if (isClosed() || !call.isReady()) {
            return;
        }
        releaseUnsentBytes();
        if (isNextRequestDue && !closeIfExpired()) {
            isNextRequestDue = false;
            submitRequest();
        }
    }

    private void submitRequest() {
        RequestQueue.Submission submission = createSubmission();
        Response refusal = submission.addWatchRequest(request);
        submission.flush();
        if (refusal != null) {
            sendError(refusal);
        }
    }

    @Override
    void sendResponse(Response response) {
        if (isClosed()) {
            return;
        }
        if (RETRYABLE_CODES.contains(response.getError().getCode())) {
            scheduleRetry(response);
            return;
        }
        retryCount = 0;
        lastSentNanos = System.nanoTime();
        if (response.hasError()) {
            sendError(response);
            return;
        }

        sendMessage(response);
        isNextRequestDue = true;
        request = request.toBuilder()
                .setWatch(request.getWatch().toBuilder()
                        .setAfterPosition(response.getPosition())
                        .setHistoryId(response.getHistoryId()))
                .build();
        onReady();
    }

    /** The client gets {@code failure} only after a whole timeout without a response, and may then try another node. */
    private void scheduleRetry(Response failure) {
        if (System.nanoTime() - lastSentNanos >= TimeUnit.MILLISECONDS.toNanos(Limits.getTimeoutMillis(request))) {
            lastSentNanos = System.nanoTime();
            sendMessage(failure);
        }
        var _ = connection
                .getSocket()
                .eventLoop()
                .schedule(
                        () -> {
                            isNextRequestDue = true;
                            onReady();
                        },
                        Backoff.computeDelayNanos(retryCount++, ThreadLocalRandom.current()),
                        TimeUnit.NANOSECONDS);
    }

    private void sendError(Response response) {
        sendMessage(response);
        closeCall(Status.OK);
    }
}
