package io.kopra.server.service;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.WatchRequest;
import io.kopra.server.loop.EventLoop;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** {@code Kopra.Watch}: each response starts the next watch request, once the client has read enough. */
final class WatchCall extends SingleRequestCall {
    private @Nullable Request nextRequest;

    WatchCall(ServerCall<InputStream, Response> call, EventLoop loop, RequestQueue requests) {
        super(call, loop, requests);
        call.sendHeaders(new Metadata());
    }

    @Override
    void handleRequest(InputStream message) {
        long requestId = 0;
        try {
            RequestDecoder decoder = RequestDecoder.readRequest(message);
            long _ = decoder.measureHeapBytes();
            Request request = decoder.decodeRequest();
            requestId = request.getRequestId();
            if (!request.hasWatch()) {
                throw new KopraException(
                        ErrorCode.INVALID_REQUEST,
                        "The operation is " + request.getOperationCase() + ", expected WATCH");
            }
            submitRequest(request);
        } catch (KopraException e) {
            sendError(createSubmission(_ -> {}).createRefusal(requestId, e.getError()));
        }
    }

    @Override
    public void onReady() {
        if (isClosed() || !call.isReady()) {
            return;
        }
        releaseUnsentBytes();
        Request request = nextRequest;
        nextRequest = null;
        if (request != null && !closeIfExpired()) {
            submitRequest(request);
        }
    }

    private void submitRequest(Request request) {
        RequestQueue.Submission submission =
                createSubmission(response -> runOnIoThreadAfterIteration(() -> sendResponse(request, response)));
        Response refusal = submission.addWatchRequest(request);
        submission.flush();
        if (refusal != null) {
            sendError(refusal);
        }
    }

    private void sendResponse(Request request, Response unreservedResponse) {
        if (isClosed()) {
            return;
        }
        Response response = reserveResponse(unreservedResponse);
        if (response.hasError()) {
            sendError(response);
            return;
        }
        long afterPosition = Math.max(response.getPosition(), request.getWatch().getAfterPosition());
        call.sendMessage(response);
        nextRequest = request.toBuilder()
                .setWatch(WatchRequest.newBuilder().setAfterPosition(afterPosition))
                .build();
        onReady();
    }

    private void sendError(Response response) {
        call.sendMessage(response);
        closeCall(Status.OK);
    }
}
