package io.kopra.client.transport;

import io.kopra.client.config.Addresses;
import io.kopra.client.config.Channels;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * Opens the connections of framed streams.
 *
 * @param eventLoop runs the TLS handshake and the stream
 * @param sslContext null for plaintext
 */
public record StreamDialer(EventLoop eventLoop, @Nullable SslContext sslContext, int connectTimeoutMillis) {
    /** Covers a node that has just started on a busy machine. */
    public static final int HANDSHAKE_TIMEOUT_MILLIS = 5_000;

    /**
     * Runs {@code onConnected} after the TLS handshake, or else closes {@code stream} with the cause. Both happen in a
     * later task of the event loop.
     *
     * @param nodeAddress the address whose host the node's certificate must name
     * @param dialAddress the address to connect to
     * @throws IllegalArgumentException if an address is malformed
     */
    @SuppressWarnings("FutureReturnValueIgnored") // It fails only if the event loop has stopped.
    public void connectStream(FramedStream stream, String nodeAddress, String dialAddress, Runnable onConnected) {
        InetSocketAddress node = Addresses.parseAddress(nodeAddress);
        InetSocketAddress target = Addresses.parseAddress(dialAddress);
        HostResolver resolver = HostResolver.getResolver(target);
        resolver.resolveHost()
                .thenAcceptAsync(
                        addresses -> {
                            if (addresses.isEmpty()) {
                                stream.closeStream("cannot resolve the host name " + target.getHostString());
                            } else if (!stream.isClosed()) {
                                InetAddress address = addresses.get(0);
                                stream.setConnectFailureHandler(() -> resolver.recordFailure(address));
                                connectSocket(
                                        stream, node, new InetSocketAddress(address, target.getPort()), onConnected);
                            }
                        },
                        eventLoop);
    }

    /** Returns a handler that accepts only a certificate for the host of {@code node}. */
    public static SslHandler createTlsHandler(SslContext context, ByteBufAllocator allocator, InetSocketAddress node) {
        SslHandler handler = context.newHandler(allocator, node.getHostString(), node.getPort());
        SSLParameters parameters = handler.engine().getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        handler.engine().setSSLParameters(parameters);
        return handler;
    }

    private void connectSocket(
            FramedStream stream, InetSocketAddress node, InetSocketAddress target, Runnable onConnected) {
        ChannelFuture connection = new Bootstrap()
                .group(eventLoop)
                .channel(Channels.getSocketType())
                .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, connectTimeoutMillis)
                .handler(stream)
                .connect(target);
        if (connection.cause() != null) {
            // Without a socket, as when file descriptors run out, Netty would call a listener on another thread.
            stream.closeStream(FramedStream.describeFailure(connection.cause()));
            return;
        }
        continueAfter(connection, stream, () -> startTls(stream, node, onConnected));
    }

    private void startTls(FramedStream stream, InetSocketAddress node, Runnable onConnected) {
        if (sslContext == null) {
            onConnected.run();
            return;
        }
        Channel channel = stream.getChannel();
        SslHandler tls = createTlsHandler(sslContext, channel.alloc(), node);
        tls.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
        channel.pipeline().addFirst(tls);
        continueAfter(tls.handshakeFuture(), stream, onConnected);
    }

    private static void continueAfter(Future<?> step, FramedStream stream, Runnable nextStep) {
        step.addListener(result -> {
            if (!result.isSuccess()) {
                stream.closeStream(FramedStream.describeFailure(result.cause()));
            } else if (!stream.isClosed()) {
                nextStep.run();
            }
        });
    }
}
