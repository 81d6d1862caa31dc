package io.kopra.server.transport;

import io.kopra.server.loop.LoopThread;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * One thread for the sockets and the event loop. It reads the sockets once an iteration, so an arriving packet wakes no
 * thread under load (journal/scale.md). Before and after an event loop runs on it, it serves the sockets alone.
 */
final class SharedLoopThread implements LoopThread {
    private static final long NO_TIMEOUT = 0;

    private final Thread thread = new FastThreadLocalThread(this::runThread, "kopra-loop");
    private final ManualIoEventLoop sockets = new ManualIoEventLoop(thread, EpollIoHandler.newFactory());
    private final Queue<Runnable> pendingIterations = new ConcurrentLinkedQueue<>();

    SharedLoopThread() {
        thread.start();
    }

    EventLoopGroup getGroup() {
        return sockets;
    }

    @Override
    public void startIterations(Runnable iterations) {
        pendingIterations.add(iterations);
        wakeUp();
    }

    @Override
    public void readSockets() {
        sockets.runNow();
    }

    @Override
    public void writeSockets() {
        sockets.runNonBlockingTasks(NO_TIMEOUT);
    }

    @Override
    public void awaitWakeUp(long timeoutNanos) {
        sockets.run(timeoutNanos);
    }

    /** Netty's own {@code wakeup} is lost if the thread has not blocked yet; a queued task is not. */
    @Override
    public void wakeUp() {
        if (!sockets.inEventLoop()) {
            sockets.execute(() -> {});
        }
    }

    private void runThread() {
        while (!sockets.isTerminated()) {
            Runnable iterations = pendingIterations.poll();
            if (iterations == null) {
                sockets.run(NO_TIMEOUT);
            } else {
                iterations.run();
            }
        }
    }
}
