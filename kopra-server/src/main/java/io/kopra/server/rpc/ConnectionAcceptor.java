package io.kopra.server.rpc;

import io.kopra.api.proto.StreamHello;
import io.kopra.server.reactor.IoThreads;
import io.kopra.server.security.Credential;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The first handler of the listening socket, ahead of gRPC's. It keeps each new connection on the handshake thread until
 * its protocol is known, so that no TLS handshake delays an established connection.
 */
final class ConnectionAcceptor extends ChannelInboundHandlerAdapter {
    /** These find the connections of hosts that have disappeared. */
    private static final int KEEPALIVE_IDLE_SECONDS = 30;

    private static final int KEEPALIVE_INTERVAL_SECONDS = 5;
    private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 50_000;

    private final @Nullable Supplier<SslContext> sslContext;
    private final ConnectionLimiter limiter;
    private final GrpcConnections grpcConnections;
    private final StreamAcceptor streams;
    private final ChannelGroup sockets = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);

    /** {@code sslContext} is null for plaintext. */
    ConnectionAcceptor(
            @Nullable Supplier<SslContext> sslContext,
            ConnectionLimiter limiter,
            GrpcConnections grpcConnections,
            StreamAcceptor streams) {
        this.sslContext = sslContext;
        this.limiter = limiter;
        this.grpcConnections = grpcConnections;
        this.streams = streams;
    }

    ServerChannel createServerSocket() {
        ServerChannel serverSocket = new EpollServerSocketChannel();
        serverSocket.pipeline().addLast(this);
        return serverSocket;
    }

    /** Starts to close every accepted connection. */
    void closeSockets() {
        var _ = sockets.close();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        EpollSocketChannel socket = (EpollSocketChannel) message;
        socket.config()
                .setAllocator(PooledByteBufAllocator.DEFAULT)
                .setKeepAlive(true)
                .setTcpKeepIdle(KEEPALIVE_IDLE_SECONDS)
                .setTcpKeepIntvl(KEEPALIVE_INTERVAL_SECONDS)
                .setTcpUserTimeout(UNACKNOWLEDGED_TIMEOUT_MILLIS);
        SslHandler tls = sslContext == null ? null : sslContext.get().newHandler(socket.alloc());
        if (tls != null) {
            socket.pipeline().addLast(tls);
        }
        socket.pipeline().addLast(new ProtocolDetector(tls, new ProtocolDetector.Listener() {
            @Override
            public void acceptGrpc(Channel channel, Credential credential) {
                grpcConnections.addSocket(channel, credential);
                IoThreads.detachChannel(channel, () -> context.fireChannelRead(channel));
            }

            @Override
            public void acceptStream(Channel channel, Credential credential, StreamHello hello) {
                streams.acceptStream(channel, credential, hello);
            }
        }));
        var _ = context.channel().eventLoop().register(socket);
        sockets.add(socket);
        limiter.startHandshake(socket);
    }
}
