package io.kopra.server.rpc;

import com.google.common.util.concurrent.RateLimiter;
import io.kopra.api.proto.StreamHello;
import io.kopra.client.transport.FramedStream;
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
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.internal.tcnative.SSL;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.logging.Logger;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The first handler of the listening socket, ahead of gRPC's. It keeps each new connection on the handshake thread until
 * its protocol is known, so that no TLS handshake delays an established connection.
 */
final class ConnectionAcceptor extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = Logger.getLogger(ConnectionAcceptor.class.getName());

    /** These find the connections of hosts that have disappeared. */
    private static final int KEEPALIVE_IDLE_SECONDS = 30;

    private static final int KEEPALIVE_INTERVAL_SECONDS = 5;
    private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 50_000;

    private final @Nullable Supplier<SslContext> sslContext;
    private final ConnectionLimiter limiter;
    private final GrpcConnections grpcConnections;
    private final StreamAcceptor streams;
    private final RevocationEnforcer revocations;
    private final AtomicLong failedHandshakeCount = new AtomicLong();
    private final RateLimiter failureLogRate = RateLimiter.create(1);
    private final ChannelGroup sockets = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);

    /** {@code sslContext} is null for plaintext. */
    ConnectionAcceptor(
            @Nullable Supplier<SslContext> sslContext,
            ConnectionLimiter limiter,
            GrpcConnections grpcConnections,
            StreamAcceptor streams,
            RevocationEnforcer revocations) {
        this.revocations = revocations;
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

    long getFailedHandshakeCount() {
        return failedHandshakeCount.get();
    }

    private SslHandler createTlsHandler(SslContext context, Channel socket) {
        SslHandler tls = context.newHandler(socket.alloc());
        // A resumed session would skip the verification of the client's certificates, which may have expired since.
        SSL.setOptions(((ReferenceCountedOpenSslEngine) tls.engine()).sslPointer(), SSL.SSL_OP_NO_TICKET);
        SocketAddress remoteAddress = socket.remoteAddress();
        tls.handshakeFuture().addListener(handshake -> {
            // A TCP health check only closes its connection, which is no SSLException.
            if (handshake.cause() instanceof SSLException failure) {
                failedHandshakeCount.incrementAndGet();
                if (failureLogRate.tryAcquire()) {
                    LOGGER.warning("A TLS handshake failed: remoteAddress=%s, cause=%s"
                            .formatted(remoteAddress, FramedStream.describeFailure(failure)));
                }
            }
        });
        return tls;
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
        SslHandler tls = sslContext == null ? null : createTlsHandler(sslContext.get(), socket);
        if (tls != null) {
            socket.pipeline().addLast(tls);
        }
        socket.pipeline().addLast(new ProtocolDetector(tls, new ProtocolDetector.Listener() {
            @Override
            public void acceptGrpc(Channel channel, Credential credential) {
                if (!revocations.tryAddAcceptedSocket(channel, credential)) {
                    return;
                }
                if (grpcConnections.tryAddSocket(channel, credential)) {
                    IoThreads.detachChannel(channel, () -> context.fireChannelRead(channel));
                } else {
                    var _ = channel.close();
                }
            }

            @Override
            public void acceptStream(Channel channel, Credential credential, StreamHello hello) {
                if (revocations.tryAddAcceptedSocket(channel, credential)) {
                    streams.acceptStream(channel, credential, hello);
                }
            }
        }));
        var _ = context.channel().eventLoop().register(socket);
        sockets.add(socket);
        limiter.startHandshake(socket);
    }
}
