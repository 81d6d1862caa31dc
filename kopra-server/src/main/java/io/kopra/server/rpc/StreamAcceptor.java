package io.kopra.server.rpc;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.StreamHello;
import io.kopra.api.proto.StreamKind;
import io.kopra.client.transport.ClientProtocol;
import io.kopra.core.environment.Lane;
import io.kopra.server.peer.PeerProtocol;
import io.kopra.server.reactor.InputQueue;
import io.kopra.server.reactor.IoThreads;
import io.kopra.server.reactor.Reactor;
import io.kopra.server.security.Credential;
import io.kopra.server.security.Identity.Role;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.Objects;

/** Starts the framed stream that a hello asks for. */
record StreamAcceptor(
        RpcServer.Services services,
        IoThreads ioThreads,
        ConnectionLimiter limiter,
        UnfinishedMessages unfinishedMessages) {
    /** Called on the handshake thread. Throws {@link KopraException} to refuse the stream. */
    void acceptStream(Channel socket, Credential credential, StreamHello hello) {
        Lane lane = PeerProtocol.findLane(hello.getKind());
        if (lane != null) {
            services.peers().acceptConnection(socket, credential, lane, hello);
            limiter.endHandshake(socket);
            return;
        }
        credential.requireRole(Role.CLIENT, "A stream");
        String misdirection = services.findMisdirection(hello.getCalledAddress());
        if (misdirection != null) {
            throw new KopraException(ErrorCode.UNAVAILABLE, misdirection);
        }
        boolean isBulk = hello.getKind() == StreamKind.STREAM_KIND_CLIENT_BULK;
        if (hello.getVersion() != ClientProtocol.VERSION
                || (!isBulk && hello.getKind() != StreamKind.STREAM_KIND_CLIENT)) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    "The node serves client streams of version %d, not kind %d of version %d"
                            .formatted(ClientProtocol.VERSION, hello.getKindValue(), hello.getVersion()));
        }
        Reactor reactor = services.kopra().getReactor();
        EventLoop ioThread = ioThreads.getGroup().next();
        ClientConnection connection = services.kopra().openConnection(socket, credential);
        connection.setLive(!isBulk);
        connection.recordBootId(hello.getBootId());
        InputQueue input =
                isBulk || ioThreads.findLiveThread() != null ? null : new InputQueue(reactor, connection.getFlow());
        ClientStream stream = new ClientStream(connection, services.kopra(), unfinishedMessages, input, ioThread);
        socket.pipeline().addLast(stream);
        IoThreads.moveChannel(
                socket,
                isBulk ? ioThread : Objects.requireNonNullElse(ioThreads.findLiveThread(), reactor.getEventLoop()),
                () -> {
                    if (input != null) {
                        socket.pipeline().addFirst(input);
                    }
                    if (limiter.admitSocket(new MeteredFramedSocket(connection, stream))) {
                        stream.startServing();
                    }
                });
    }
}
