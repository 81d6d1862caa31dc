package io.kopra.server.rpc;

import io.grpc.ServerCall;
import io.grpc.Status;
import io.kopra.api.proto.Response;
import io.kopra.server.reactor.Reactor;
import java.io.InputStream;

/** A call that carries exactly one request. */
abstract class SingleRequestCall extends DataCall<Response> {
    private final RequestQueue requests;
    private final ResponseSink sink;
    private boolean hasRequest;

    SingleRequestCall(ServerCall<InputStream, Response> call, Reactor reactor, RequestQueue requests) {
        super(call);
        this.requests = requests;
        sink = new ResponseSink(
                reactor,
                connection,
                response ->
                        reactor.runAfterIteration(() -> connection.runOnSocketThread(() -> sendResponse(response))));
        // gRPC cancels the call at a second message. Unrequested, it would escape the count of UnfinishedMessages.
        call.request(2);
    }

    abstract void handleRequest(InputStream message);

    abstract void sendResponse(Response response);

    final RequestQueue.Submission createSubmission() {
        return requests.createSubmission(sink, System.nanoTime());
    }

    @Override
    final void discardResponses(boolean isCancelled) {
        if (isCancelled) {
            sink.cancelCall();
        } else {
            sink.close();
        }
    }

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
