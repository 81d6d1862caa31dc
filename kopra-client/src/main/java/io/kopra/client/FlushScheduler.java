package io.kopra.client;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.AbstractEventExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs the flushes of a client's connections. While one is delayed, a new request does not wake the event loop: it would
 * wait for a flush anyway, and the wake-up costs more than the request (journal/client-transport.md).
 */
final class FlushScheduler {
    private final EventLoop eventLoop;
    private final AtomicInteger delayedFlushCount = new AtomicInteger();

    FlushScheduler(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** Called on the event loop. */
    @SuppressWarnings("FutureReturnValueIgnored") // A flush is never cancelled.
    void scheduleFlush(Runnable flush, long delayNanos) {
        if (delayNanos == 0) {
            eventLoop.execute(flush);
            return;
        }
        delayedFlushCount.incrementAndGet();
        eventLoop.schedule(
                () -> {
                    delayedFlushCount.decrementAndGet();
                    flush.run();
                },
                delayNanos,
                TimeUnit.NANOSECONDS);
    }

    /** Runs {@code task} on the event loop, no later than the next delayed flush. Any thread may call this. */
    void submitTask(Runnable task) {
        ((AbstractEventExecutor) eventLoop).lazyExecute(task);
        // Read after the task is queued: the loop empties its queue after the last flush, before it sleeps.
        if (delayedFlushCount.get() == 0) {
            eventLoop.execute(() -> {});
        }
    }
}
