package io.kopra.client.config;

import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.kopra.api.Limits;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The settings of every gRPC channel to a node. The transport is epoll on Linux x86-64, and NIO elsewhere. */
public final class Channels {
    /** Allows 180 MB/s on a link with a round trip of 90 ms. */
    public static final int FLOW_CONTROL_WINDOW_BYTES = 16 << 20;

    /** In an admin call, the cluster that it is meant for, if not empty. In the trailers of its refusal, the node's own. */
    public static final Metadata.Key<String> CLUSTER_ID_HEADER =
            Metadata.Key.of("kopra-cluster-id", Metadata.ASCII_STRING_MARSHALLER);

    /** The minimum that gRPC allows. A connection that then answers no ping for 20 s is closed. */
    private static final int KEEPALIVE_SECONDS = 10;

    private Channels() {}

    /** Returns event loops on daemon threads, for {@link #createChannelBuilder}. */
    public static EventLoopGroup createEventLoops(String threadName, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(threadName, true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    /**
     * Returns a builder of a channel that runs callbacks on its event loop and never retries a call.
     *
     * @param nodeAddress the address whose host the node's certificate must name
     * @param dialAddress the address to connect to
     * @param sslContext null for plaintext
     */
    public static NettyChannelBuilder createChannelBuilder(
            String nodeAddress, String dialAddress, @Nullable SslContext sslContext, EventLoopGroup eventLoops) {
        InetSocketAddress target = Addresses.parseAddress(dialAddress);
        NettyChannelBuilder builder = NettyChannelBuilder.forAddress(target.getHostString(), target.getPort())
                .overrideAuthority(nodeAddress)
                .eventLoopGroup(eventLoops)
                .channelType(getSocketType())
                .directExecutor()
                .disableRetry()
                .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .disableServiceConfigLookUp()
                .proxyDetector(address -> null)
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(Limits.MAX_WIRE_MESSAGE_BYTES);
        return sslContext == null ? builder.usePlaintext() : builder.sslContext(sslContext);
    }

    /** Returns the type of socket that {@link #createEventLoops} can run. */
    public static Class<? extends SocketChannel> getSocketType() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }
}
