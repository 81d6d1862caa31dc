package io.kopra.client;

import io.kopra.client.transport.FlushPacer;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.AbstractEventExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Flushes a client's busy connections together, as often as {@link FlushPacer} allows. While a flush is delayed, a new
 * request does not wake the event loop: it would wait anyway, and the wake-up costs more than the request
 * (journal/client-transport.md).
 */
final class FlushScheduler {
    private final EventLoop eventLoop;
    private final FlushPacer pacer;
    private final Queue<Runnable> flushes = new ArrayDeque<>();
    private long nextFlushNanos = System.nanoTime();
    private volatile boolean isFlushDelayed;

    FlushScheduler(EventLoop eventLoop, Duration interval) {
        this.eventLoop = eventLoop;
        pacer = new FlushPacer(interval.toNanos(), nextFlushNanos);
    }

    /** Called on the event loop. */
    @SuppressWarnings("FutureReturnValueIgnored") // A flush is never cancelled.
    void scheduleFlush(Runnable flush) {
        flushes.add(flush);
        if (flushes.size() > 1) {
            return;
        }
        long delayNanos = nextFlushNanos - System.nanoTime();
        if (delayNanos > 0) {
            isFlushDelayed = true;
            eventLoop.schedule(this::runFlushes, delayNanos, TimeUnit.NANOSECONDS);
        } else {
            eventLoop.execute(this::runFlushes);
        }
    }

    /** Runs {@code task} on the event loop, no later than the next delayed flush. Any thread may call this. */
    void submitTask(Runnable task) {
        ((AbstractEventExecutor) eventLoop).lazyExecute(task);
        // Read after the task is queued: the loop empties its queue after the flush, before it sleeps.
        if (!isFlushDelayed) {
            eventLoop.execute(() -> {});
        }
    }

    private void runFlushes() {
        isFlushDelayed = false;
        nextFlushNanos = pacer.recordFlush(System.nanoTime());
        for (Runnable flush; (flush = flushes.poll()) != null; ) {
            flush.run();
        }
    }
}
