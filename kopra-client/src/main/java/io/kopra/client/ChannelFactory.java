package io.kopra.client;

import io.grpc.ManagedChannel;
import io.kopra.client.config.Channels;
import io.kopra.client.config.TlsFiles;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Creates channels to nodes, and owns the one event loop that runs them. */
final class ChannelFactory {
    /** After the channels are shut down, the loop runs until it has had no task for this long. */
    private static final long SHUTDOWN_QUIET_MILLIS = 200;

    private static final long SHUTDOWN_TIMEOUT_MILLIS = 5_000;

    private final ClientConfig config;
    private final @Nullable SslContext sslContext;
    private final EventLoopGroup eventLoops;

    ChannelFactory(ClientConfig config, String threadName) {
        this.config = config;
        TlsFiles tls = config.tls();
        sslContext = tls == null ? null : tls.createClientContext();
        eventLoops = Channels.createEventLoops(threadName, 1);
    }

    EventLoop getEventLoop() {
        return eventLoops.next();
    }

    ManagedChannel createChannel(String nodeAddress) {
        return Channels.createChannelBuilder(nodeAddress, config.getDialAddress(nodeAddress), sslContext, eventLoops)
                .build();
    }

    /** Does not wait for the thread, which is a daemon. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void stopEventLoop() {
        eventLoops.shutdownGracefully(SHUTDOWN_QUIET_MILLIS, SHUTDOWN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
}
