package io.kopra.server.peer;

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

    private final EventLoopGroup group;

    public IoThreads(int threadCount) {
        group = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("kopra-io", true), EpollIoHandler.newFactory());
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
