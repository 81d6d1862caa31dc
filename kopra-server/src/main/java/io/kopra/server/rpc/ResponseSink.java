package io.kopra.server.rpc;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import io.kopra.server.reactor.Reactor;
import java.util.function.Consumer;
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

    private final Reactor reactor;
    private final ClientConnection connection;
    private volatile @Nullable Consumer<Response> receiver;

    /** {@code receiver} runs on the event loop, and counts what it sends in that iteration's flush. */
    ResponseSink(Reactor reactor, ClientConnection connection, Consumer<Response> receiver) {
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

    /** Passes {@code response} on, or an error if it is large and there is no room. */
    void acceptResponse(Response response) {
        Consumer<Response> openReceiver = receiver;
        if (openReceiver == null) {
            return;
        }
        int byteCount = response.getSerializedSize();
        if (byteCount > SMALL_RESPONSE_BYTES && !response.hasError() && !connection.hasRoomFor(byteCount)) {
            // Only a commit has a result, and it has taken effect. A resend returns the result again.
            ErrorCode code = response.getResult().isEmpty() ? ErrorCode.OVERLOADED : ErrorCode.OUTCOME_UNKNOWN;
            openReceiver.accept(Response.newBuilder()
                    .setRequestId(response.getRequestId())
                    .setPinId(response.getPinId())
                    .setError(KopraException.createError(
                            code, "The response was dropped because the client has not read the previous ones"))
                    .build());
            return;
        }
        openReceiver.accept(response);
        if (byteCount > UNCOUNTED_RESPONSE_BYTES) {
            connection.addUnsentBytes(byteCount);
            reactor.runAfterIteration(() -> connection.runOnSocketThread(() -> connection.addUnsentBytes(-byteCount)));
        }
    }
}
