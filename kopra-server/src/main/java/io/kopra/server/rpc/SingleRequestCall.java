package io.kopra.server.rpc;

import io.grpc.ServerCall;
import io.grpc.Status;
import io.kopra.api.proto.Response;
import io.kopra.server.loop.EventLoop;
import java.io.InputStream;

/** A call that carries exactly one request. */
abstract class SingleRequestCall extends DataCall<Response> {
    private boolean hasRequest;

    SingleRequestCall(ServerCall<InputStream, Response> call, EventLoop loop, RequestQueue requests) {
        super(call, loop, requests);
        // gRPC cancels the call at a second message. Unrequested, it would escape the count of UnfinishedMessages.
        call.request(2);
    }

    abstract void handleRequest(InputStream message);

    @Override
    public final void onMessage(InputStream message) {
        hasRequest = true;
        handleRequest(message);
    }

    @Override
    public final void onHalfClose() {
        if (!hasRequest) {
            closeCall(Status.INVALID_ARGUMENT.withDescription("The call has no request"));
        }
    }
}
