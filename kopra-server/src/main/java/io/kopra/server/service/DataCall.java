package io.kopra.server.service;

import com.google.protobuf.MessageLite;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import io.kopra.server.loop.EventLoop;
import io.kopra.server.security.AccessControl;
import java.io.InputStream;
import java.util.function.Consumer;

/**
 * One gRPC call that carries requests. It runs on its connection's I/O thread, except where a method says otherwise,
 * and keeps the bytes that its client has not read within the connection's limit.
 */
abstract class DataCall<R extends MessageLite> extends ServerCall.Listener<InputStream> {
    /** A response up to this size is no larger than the error that would replace it. */
    private static final int SMALL_RESPONSE_BYTES = 256;

    final ServerCall<InputStream, R> call;
    final EventLoop loop;
    final ClientConnection connection;
    private final RequestQueue requests;
    private long unsentBytes;
    private boolean isClosed;

    DataCall(ServerCall<InputStream, R> call, EventLoop loop, RequestQueue requests) {
        this.call = call;
        this.loop = loop;
        this.requests = requests;
        this.connection = ClientConnection.getConnection(call);
    }

    @Override
    public final void onComplete() {
        onCancel();
    }

    @Override
    public final void onCancel() {
        isClosed = true;
        releaseUnsentBytes();
    }

    final boolean isClosed() {
        return isClosed;
    }

    /** {@code onResponse} runs on the event loop. */
    final RequestQueue.Submission createSubmission(Consumer<Response> onResponse) {
        return requests.createSubmission(AccessControl.getIdentity(call), onResponse);
    }

    /** Called on the event loop. */
    final void runOnIoThreadAfterIteration(Runnable task) {
        loop.runAfterIteration(() -> connection.runOnIoThread(task));
    }

    /** Closes the call and returns true if its certificate has expired. */
    final boolean closeIfExpired() {
        Status expiry = AccessControl.checkExpiry(call);
        if (expiry != null) {
            closeCall(expiry);
        }
        return isClosed;
    }

    /** Counts {@code response} as unsent, after replacing it with an error if it is large and there is no room. */
    final Response reserveResponse(Response response) {
        Response reserved = response;
        if (response.getSerializedSize() > SMALL_RESPONSE_BYTES && !response.hasError() && !connection.hasRoom()) {
            // Only a commit has a result, and it has taken effect. A resend returns the result again.
            ErrorCode code = response.getResult().isEmpty() ? ErrorCode.OVERLOADED : ErrorCode.OUTCOME_UNKNOWN;
            reserved = Response.newBuilder()
                    .setRequestId(response.getRequestId())
                    .setError(KopraException.createError(
                            code, "The response was dropped because the client has not read the previous ones"))
                    .build();
        }
        unsentBytes += reserved.getSerializedSize();
        connection.addUnsentBytes(reserved.getSerializedSize());
        return reserved;
    }

    final void releaseUnsentBytes() {
        connection.addUnsentBytes(-unsentBytes);
        unsentBytes = 0;
    }

    final void closeCall(Status status) {
        if (!isClosed) {
            isClosed = true;
            call.close(status, new Metadata());
        }
    }
}
