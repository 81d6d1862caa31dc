package io.kopra.server.loop;

import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A thread that runs only the event loop, while other threads do the socket I/O. */
public final class DedicatedLoopThread implements LoopThread {
    private volatile @Nullable Thread thread;

    @Override
    public void startIterations(Runnable iterations) {
        Thread newThread = Thread.ofPlatform().name("kopra-loop").unstarted(iterations);
        thread = newThread;
        newThread.start();
    }

    @Override
    public void readSockets() {}

    @Override
    public void writeSockets() {}

    @Override
    public void awaitWakeUp(long timeoutNanos) {
        LockSupport.parkNanos(this, timeoutNanos);
    }

    @Override
    public void wakeUp() {
        LockSupport.unpark(thread);
    }
}
