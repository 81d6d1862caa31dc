package io.kopra.server.transport;

import io.kopra.server.loop.SystemClock;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Keeps arriving data from waking an I/O thread while the event loop delays its next iteration, which is the earliest
 * that could use the data. The thread then reads all its sockets twice per iteration: just before it, and when it is
 * woken to write after it (journal/event-loop.md).
 */
final class PacedIoHandler implements IoHandler {
    /** Time to wake, read and decode before the iteration starts. */
    private static final long LEAD_NANOS = Duration.ofNanos(400_000).toNanos();

    /** If an iteration takes longer than this, the thread resumes waiting on its sockets. */
    private static final long MAX_ITERATION_NANOS = Duration.ofMillis(2).toNanos();

    private static final IoHandlerContext NON_BLOCKING = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return -1;
        }
    };

    private final IoHandler delegate;
    private volatile @Nullable Thread parkedThread;
    private volatile long nextIterationNanos;

    PacedIoHandler(IoHandler delegate) {
        this.delegate = delegate;
    }

    /** Called by the event loop after each iteration, with the start of the next, or 0 if that is not delayed. */
    void setNextIteration(long startNanos) {
        nextIterationNanos = startNanos;
        LockSupport.unpark(parkedThread);
    }

    @Override
    public int run(IoHandlerContext context) {
        long startNanos = nextIterationNanos;
        long nowNanos = SystemClock.INSTANCE.getMonotonicNanos();
        if (nowNanos >= startNanos + MAX_ITERATION_NANOS) {
            return delegate.run(context);
        }
        int readyCount = delegate.run(NON_BLOCKING);
        if (readyCount == 0) {
            long readNanos = startNanos - LEAD_NANOS;
            long wakeNanos = nowNanos < readNanos ? readNanos : startNanos + MAX_ITERATION_NANOS;
            parkedThread = Thread.currentThread();
            if (context.canBlock() && nextIterationNanos == startNanos) {
                LockSupport.parkNanos(this, wakeNanos - nowNanos);
            }
            parkedThread = null;
        }
        return readyCount;
    }

    @Override
    public void wakeup() {
        LockSupport.unpark(parkedThread);
        delegate.wakeup();
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return delegate.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }
}
