package io.kopra.server.rpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.server.reactor.Reactor;
import java.io.InputStream;

/** {@code Kopra.Watch}: each response starts the next watch request, once the client has read enough. */
final class WatchCall extends SingleRequestCall {
    /** The stream keeps its request, and {@link RequestQueue}'s limit does not cover it. */
    private static final int MAX_REQUEST_HEAP_BYTES = 2 << 10;

    /** The request that waits for its response, or else the next one. */
    private Request request = Request.getDefaultInstance();

    private boolean isNextRequestDue;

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

    private void sendError(Response response) {
        sendMessage(response);
        closeCall(Status.OK);
    }
}
