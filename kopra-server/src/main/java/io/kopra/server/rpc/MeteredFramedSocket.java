package io.kopra.server.rpc;

import io.kopra.api.proto.ErrorCode;

/** The socket of a {@link ClientStream}. */
final class MeteredFramedSocket extends MeteredSocket {
    private final ClientStream stream;

    MeteredFramedSocket(ClientConnection connection, ClientStream stream) {
        super(connection);
        this.stream = stream;
    }

    @Override
    long getProtocolBytes() {
        return stream.getQueuedBytes();
    }

    @Override
    void refuseConnection(String reason) {
        stream.refuseStream(ErrorCode.OVERLOADED, reason);
    }
}
