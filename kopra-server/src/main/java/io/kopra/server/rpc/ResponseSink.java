package io.kopra.server.rpc;

import com.google.protobuf.ByteString;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import io.kopra.core.model.StoredMessages;
import io.kopra.server.reactor.Priority;
import io.kopra.server.reactor.Reactor;
import org.jspecify.annotations.Nullable;

/**
 * Takes the responses of one call or stream on the event loop, and keeps the bytes that its client has not read within the
 * connection's limit. Pending requests refer to their call only through this, so a waiting watch retains no closed call.
 */
final class ResponseSink {
    /** A response up to this size is no larger than the error that would replace it. */
    private static final int SMALL_RESPONSE_BYTES = 256;

    /** A response up to this size counts only from the flush on, which saves a task. */
    private static final int UNCOUNTED_RESPONSE_BYTES = 8 << 10;

    interface Receiver {
        void acceptResponse(Response response);

        default void acceptEncodedResponse(ByteString response) {
            acceptResponse(StoredMessages.parseMessage(Response.parser(), response));
        }
    }

    private final Reactor reactor;
    private final ClientConnection connection;
    private volatile @Nullable Receiver receiver;
    private @Nullable Runnable cancellationAction;

    /** {@code receiver} runs on the event loop, and counts what it sends in that iteration's flush. */
    ResponseSink(Reactor reactor, ClientConnection connection, Receiver receiver) {
        this.reactor = reactor;
        this.connection = connection;
        this.receiver = receiver;
    }

    ClientConnection getConnection() {
        return connection;
    }

    /** Discards all further responses. Any thread may call this. */
    void close() {
        receiver = null;
    }

    /** Like {@link #close}, for a call with one response that has not reached the client. */
    synchronized void cancelCall() {
        close();
        if (cancellationAction != null) {
            reactor.submitEvent(Priority.CLIENT, cancellationAction);
            cancellationAction = null;
        }
    }

    /** Keeps {@code action} for {@link #cancelCall} to run on the event loop. Returns false if the sink is closed. */
    synchronized boolean trySetCancellationAction(Runnable action) {
        if (receiver == null) {
            return false;
        }
        cancellationAction = action;
        return true;
    }

    /** Passes {@code response} on, or an error if it is large and there is no room. Returns what the client gets. */
    Response acceptResponse(Response response) {
        Receiver openReceiver = receiver;
        if (openReceiver == null) {
            return response;
        }
        Response sentResponse;
        if (response.getChangesCount() > 0
                && System.currentTimeMillis() > connection.getCredential().getExpiryMillis()) {
            // A watch can wait for days. The caller's next request is refused with the cause.
            sentResponse = Response.newBuilder()
                    .setRequestId(response.getRequestId())
                    .setError(KopraException.createError(
                            ErrorCode.UNAVAILABLE, "The connection's certificate expired while the watch waited"))
                    .build();
        } else if (response.hasError() || hasRoomFor(response.getSerializedSize())) {
            openReceiver.acceptResponse(response);
            countLargeResponse(response.getSerializedSize());
            return response;
        } else {
            // Only a commit has a result, and it has taken effect. A resend returns the result again.
            ErrorCode code = response.getResult().isEmpty() ? ErrorCode.OVERLOADED : ErrorCode.OUTCOME_UNKNOWN;
            sentResponse = createDropResponse(response.getRequestId(), response.getPinId(), code);
        }
        openReceiver.acceptResponse(sentResponse);
        return sentResponse;
    }

    /** Like {@link #acceptResponse}, for the encoded response of a successful read with no pin. Returns false if {@code OVERLOADED} replaces it. */
    boolean acceptEncodedRead(long requestId, ByteString response) {
        Receiver openReceiver = receiver;
        if (openReceiver == null) {
            return true;
        }
        if (hasRoomFor(response.size())) {
            openReceiver.acceptEncodedResponse(response);
            countLargeResponse(response.size());
            return true;
        }
        openReceiver.acceptResponse(createDropResponse(requestId, 0, ErrorCode.OVERLOADED));
        return false;
    }

    private boolean hasRoomFor(int byteCount) {
        return byteCount <= SMALL_RESPONSE_BYTES || connection.hasRoomFor(byteCount);
    }

    private void countLargeResponse(int byteCount) {
        if (byteCount > UNCOUNTED_RESPONSE_BYTES) {
            connection.addUnsentBytes(byteCount);
            reactor.runAfterIteration(() -> connection.runOnSocketThread(() -> connection.addUnsentBytes(-byteCount)));
        }
    }

    private Response createDropResponse(long requestId, long pinId, ErrorCode code) {
        return Response.newBuilder()
                .setRequestId(requestId)
                .setPinId(pinId)
                .setError(KopraException.createError(
                        code, "The response was dropped because " + connection.describeExceededLimit()))
                .build();
    }
}
