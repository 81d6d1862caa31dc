package io.kopra.server.rpc;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.kopra.api.KopraException;
import io.kopra.api.proto.Response;
import io.kopra.server.reactor.Reactor;
import java.io.InputStream;

/** {@code Kopra.Execute}. */
final class UnaryCall extends SingleRequestCall {

    UnaryCall(ServerCall<InputStream, Response> call, Reactor reactor, RequestQueue requests) {
        super(call, reactor, requests);
    }

    @Override
    void handleRequest(InputStream message) {
        RequestQueue.Submission submission = createSubmission();
        submission.setDeadline(Context.current().getDeadline());
        Response refusal;
        try {
            refusal = submission.addEncodedRequest(RequestDecoder.readRequest(message), null);
        } catch (KopraException e) {
            refusal = submission.createRefusal(0, e.getError());
        }
        submission.flush();
        if (refusal != null) {
            sendResponse(refusal);
        }
    }

    @Override
    void sendResponse(Response response) {
        if (!isClosed()) {
            call.sendHeaders(new Metadata());
            sendMessage(response);
            closeCall(Status.OK);
        }
    }
}
