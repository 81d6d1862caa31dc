package io.kopra.server.rpc;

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
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One gRPC call that carries requests. It runs on its connection's I/O thread, except where a method says otherwise,
 * and keeps the bytes that its client has not read within the connection's limit.
 */
abstract class DataCall<R extends MessageLite> extends ServerCall.Listener<InputStream> {
    /** A response up to this size is no larger than the error that would replace it. */
    private static final int SMALL_RESPONSE_BYTES = 256;

    /** A response up to this size counts only once it has reached the I/O thread, which saves a task. */
    static final int UNCOUNTED_HANDOVER_BYTES = 8 << 10;

    /** The objects that a message takes while it waits in gRPC and Netty, roughly. */
    private static final int MESSAGE_OVERHEAD_BYTES = 256;

    final ServerCall<InputStream, R> call;
    final EventLoop loop;
    final ClientConnection connection;
    private final RequestQueue requests;

    /** Pending requests refer to the call through this, so that a waiting watch does not retain a closed stream. */
    private final AtomicReference<@Nullable DataCall<R>> openCall = new AtomicReference<>(this);

    private long unsentBytes;
    private boolean isClosed;

    DataCall(ServerCall<InputStream, R> call, EventLoop loop, RequestQueue requests) {
        this.call = call;
        this.loop = loop;
        this.requests = requests;
        this.connection = ClientConnection.getConnection(call.getAttributes());
        // The call is then ready only when gRPC holds nothing, so no unsent byte goes uncounted.
        call.setOnReadyThreshold(1);
    }

    /** Runs on the event loop, for each request that was submitted at {@code arrivalNanos}. */
    abstract void handleResponse(Response response, long arrivalNanos);

    @Override
    public final void onComplete() {
        onCancel();
    }

    @Override
    public final void onCancel() {
        isClosed = true;
        openCall.set(null);
        releaseUnsentBytes();
    }

    final boolean isClosed() {
        return isClosed;
    }

    final RequestQueue.Submission createSubmission() {
        AtomicReference<@Nullable DataCall<R>> reference = openCall;
        long arrivalNanos = System.nanoTime();
        return requests.createSubmission(AccessControl.getIdentity(call), connection, response -> {
            DataCall<R> receiver = reference.get();
            if (receiver != null) {
                receiver.admitResponse(response, arrivalNanos);
            }
        });
    }

    /** Called on the event loop. */
    final void runOnIoThreadAfterIteration(Runnable task) {
        loop.runAfterIteration(() -> connection.runOnIoThread(task));
    }

    /** Closes the call and returns true if its certificate has expired. */
    final boolean closeIfExpired() {
        Status expiry = AccessControl.checkExpiry(call.getAttributes());
        if (expiry != null) {
            closeCall(expiry);
        }
        return isClosed;
    }

    /**
     * Passes {@code response} on, or an error if it is large and there is no room. This runs on the event loop, which
     * can produce responses faster than the I/O thread takes them.
     */
    private void admitResponse(Response response, long arrivalNanos) {
        int byteCount = response.getSerializedSize();
        if (byteCount > SMALL_RESPONSE_BYTES && !response.hasError() && !connection.hasRoomFor(byteCount)) {
            // Only a commit has a result, and it has taken effect. A resend returns the result again.
            ErrorCode code = response.getResult().isEmpty() ? ErrorCode.OVERLOADED : ErrorCode.OUTCOME_UNKNOWN;
            Response refusal = Response.newBuilder()
                    .setRequestId(response.getRequestId())
                    .setPinId(response.getPinId())
                    .setError(KopraException.createError(
                            code, "The response was dropped because the client has not read the previous ones"))
                    .build();
            handleResponse(refusal, arrivalNanos);
            return;
        }
        handleResponse(response, arrivalNanos);
        if (byteCount > UNCOUNTED_HANDOVER_BYTES) {
            connection.addUnsentBytes(byteCount);
            runOnIoThreadAfterIteration(() -> connection.addUnsentBytes(-byteCount));
        }
    }

    /** Sends {@code message}, and counts it as unsent until {@link #releaseUnsentBytes}. */
    final void sendMessage(R message) {
        int byteCount = MESSAGE_OVERHEAD_BYTES + message.getSerializedSize();
        unsentBytes += byteCount;
        connection.addUnsentBytes(byteCount);
        call.sendMessage(message);
    }

    final long getUnsentBytes() {
        return unsentBytes;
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
