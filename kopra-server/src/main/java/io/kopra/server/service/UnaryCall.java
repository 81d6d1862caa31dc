package io.kopra.server.service;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.kopra.api.KopraException;
import io.kopra.api.proto.Response;
import io.kopra.server.loop.EventLoop;
import java.io.InputStream;

/** {@code Kopra.Execute}. */
final class UnaryCall extends DataCall<Response> {
    private boolean hasRequest;

    UnaryCall(ServerCall<InputStream, Response> call, EventLoop loop, RequestQueue requests) {
        super(call, loop, requests);
        call.request(1);
    }

    @Override
    public void onMessage(InputStream message) {
        hasRequest = true;
        RequestQueue.Submission submission =
                createSubmission(response -> runOnIoThreadAfterIteration(() -> sendResponse(response)));
        Response refusal;
        try {
            refusal = submission.addEncodedRequest(RequestDecoder.readRequest(message));
        } catch (KopraException e) {
            refusal = submission.createRefusal(0, e.getError());
        }
        submission.flush();
        if (refusal != null) {
            sendResponse(refusal);
        }
    }

    @Override
    public void onHalfClose() {
        if (!hasRequest) {
            closeCall(Status.INVALID_ARGUMENT.withDescription("The call has no request"));
        }
    }

    private void sendResponse(Response response) {
        if (!isClosed()) {
            call.sendHeaders(new Metadata());
            call.sendMessage(reserveResponse(response));
            closeCall(Status.OK);
        }
    }
}
