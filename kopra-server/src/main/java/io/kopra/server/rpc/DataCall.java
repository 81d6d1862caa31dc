package io.kopra.server.rpc;

import com.google.protobuf.MessageLite;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.kopra.server.security.Identity.Role;
import java.io.InputStream;

/** One gRPC call that carries requests. It runs on its connection's I/O thread, and counts the bytes that its client has not read. */
abstract class DataCall<R extends MessageLite> extends ServerCall.Listener<InputStream> {

    final ServerCall<InputStream, R> call;
    final ClientConnection connection;

    private long unsentBytes;
    private boolean isClosed;

    DataCall(ServerCall<InputStream, R> call) {
        this.call = call;
        this.connection = ClientConnection.getConnection(call.getAttributes());
        // The call is then ready only when gRPC holds nothing, so no unsent byte goes uncounted.
        call.setOnReadyThreshold(1);
    }

    /** Called when the call has ended. If {@code isCancelled}, gRPC has not written its status. */
    abstract void discardResponses(boolean isCancelled);

    @Override
    public final void onComplete() {
        endCall(/* isCancelled= */ false);
    }

    @Override
    public final void onCancel() {
        endCall(/* isCancelled= */ true);
    }

    private void endCall(boolean isCancelled) {
        isClosed = true;
        discardResponses(isCancelled);
        releaseUnsentBytes();
    }

    final boolean isClosed() {
        return isClosed;
    }

    /** Closes the call and returns true if its certificate has expired. */
    final boolean closeIfExpired() {
        Status expiry = connection.getCredential().checkRole(Role.CLIENT, "A request");
        if (expiry != null) {
            closeCall(expiry);
        }
        return isClosed;
    }

    /** Sends {@code message}, and counts it as unsent until {@link #releaseUnsentBytes}. */
    final void sendMessage(R message) {
        int byteCount = ClientConnection.MESSAGE_OVERHEAD_BYTES + message.getSerializedSize();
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
