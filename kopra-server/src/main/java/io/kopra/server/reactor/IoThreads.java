package io.kopra.server.reactor;

import io.kopra.client.config.Channels;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The Netty threads for the sockets that would delay the {@link Reactor}. */
public final class IoThreads implements AutoCloseable {
    private static final int STOP_TIMEOUT_SECONDS = 5;

    /** With this many, the event loop limits the node while processors are idle (journal/reactor.md). */
    private static final int MIN_PROCESSORS_FOR_LIVE_THREAD = 8;

    private final EventLoopGroup handshakeThread = Channels.createEventLoops("kopra-handshake", 1);
    private final EventLoopGroup group;
    private final @Nullable EventLoop liveThread;

    public IoThreads(int threadCount) {
        this(threadCount, Runtime.getRuntime().availableProcessors() >= MIN_PROCESSORS_FOR_LIVE_THREAD);
    }

    public IoThreads(int threadCount, boolean hasLiveThread) {
        group = Channels.createEventLoops("kopra-io", threadCount);
        liveThread = hasLiveThread ? Channels.createEventLoops("kopra-live", 1).next() : null;
    }

    /** Returns the thread that accepts and opens connections, and runs their TLS handshakes. */
    public EventLoop getHandshakeThread() {
        return handshakeThread.next();
    }

    /** Returns the thread that takes live lanes and clients' streams off the event loop, or null if that runs them. */
    public @Nullable EventLoop findLiveThread() {
        return liveThread;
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
        for (EventLoopGroup threads : List.of(handshakeThread, liveThread == null ? group : liveThread, group)) {
            threads.shutdownGracefully(0, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .awaitUninterruptibly();
        }
    }
}
