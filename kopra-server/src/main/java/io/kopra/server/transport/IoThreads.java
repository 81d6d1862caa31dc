package io.kopra.server.transport;

import io.kopra.server.loop.DedicatedLoopThread;
import io.kopra.server.loop.LoopThread;
import org.jspecify.annotations.Nullable;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;

/** The Netty threads that do a node's socket I/O, TLS, encoding and decoding. */
public final class IoThreads implements AutoCloseable {
    private static final int STOP_TIMEOUT_SECONDS = 5;

    private final @Nullable SharedLoopThread sharedThread;
    private final EventLoopGroup group;

    /** With a {@code threadCount} of 0, the event loop's thread does the I/O. */
    public IoThreads(int threadCount) {
        sharedThread = threadCount == 0 ? new SharedLoopThread() : null;
        group = sharedThread != null ? sharedThread.getGroup() : new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("kopra-io", true), EpollIoHandler.newFactory());
    }

    /** Returns the thread for a new event loop. The previous one must have ended. */
    public LoopThread provideLoopThread() {
        return sharedThread != null ? sharedThread : new DedicatedLoopThread();
    }

    public EventLoopGroup getGroup() {
        return group;
    }

    /** Returns the thread that the caller runs on. With a direct executor, that is the thread of a call's connection. */
    public EventLoop getCurrentThread() {
        for (EventExecutor executor : group) {
            if (executor.inEventLoop()) {
                return (EventLoop) executor;
            }
        }
        throw new IllegalStateException(Thread.currentThread().getName() + " is not an I/O thread");
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
