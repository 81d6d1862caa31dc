package io.kopra.server.reactor;

import io.kopra.client.config.Channels;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The Netty threads for the sockets that would delay the {@link Reactor}. */
public final class IoThreads implements AutoCloseable {
    private static final int STOP_TIMEOUT_SECONDS = 5;

    private final EventLoopGroup handshakeThread = Channels.createEventLoops("kopra-handshake", 1);
    private final EventLoopGroup group;

    public IoThreads(int threadCount) {
        group = Channels.createEventLoops("kopra-io", threadCount);
    }

    /** Returns the thread that accepts and opens connections, and runs their TLS handshakes. */
    public EventLoop getHandshakeThread() {
        return handshakeThread.next();
    }

    /** Returns the threads of gRPC and bulk connections. */
    public EventLoopGroup getGroup() {
        return group;
    }

    /**
     * Moves {@code channel} from the caller's thread to {@code target}, and runs {@code onMoved} there before the next
     * read. It does not run if the channel closes first.
     */
    public static void moveChannel(Channel channel, EventLoop target, Runnable onMoved) {
        detachChannel(channel, () -> {
            if (target.isShuttingDown()) {
                var _ = channel.pipeline().firstContext().close();
                return;
            }
            ChannelPromise registration = new DefaultChannelPromise(channel, target);
            registration.addListener(result -> {
                if (result.isSuccess()) {
                    onMoved.run();
                }
            });
            var _ = target.register(registration);
        });
    }

    /** Takes {@code channel} off the caller's thread, which then runs {@code onDetached} unless the channel has closed. */
    public static void detachChannel(Channel channel, Runnable onDetached) {
        channel.deregister().addListener(_ -> {
            if (channel.isOpen()) {
                onDetached.run();
            }
        });
    }

    @Override
    public void close() {
        for (EventLoopGroup threads : List.of(handshakeThread, group)) {
            threads.shutdownGracefully(0, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .awaitUninterruptibly();
        }
    }
}
