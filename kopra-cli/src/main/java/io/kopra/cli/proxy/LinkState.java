package io.kopra.cli.proxy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The conditions of one direction between two sites. Thread-safe: the event loops of its connections share it. */
final class LinkState {
    private final AtomicLong busyUntilNanos = new AtomicLong(System.nanoTime());
    private volatile long delayNanos;
    private volatile long bytesPerSecond;

    /** Incomplete while the link is cut. */
    private volatile CompletableFuture<Boolean> healed = CompletableFuture.completedFuture(true);

    synchronized void applyConfig(ProxyConfig.Link link) {
        delayNanos = link.delayNanos();
        bytesPerSecond = link.bytesPerSecond();
        if (!link.isCut()) {
            healed.complete(true);
        } else if (!isCut()) {
            healed = new CompletableFuture<>();
        }
    }

    long getDelayNanos() {
        return delayNanos;
    }

    boolean isCut() {
        return !healed.isDone();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The future never fails, and the executor logs failed tasks.
    void runWhenHealed(Executor executor, Runnable task) {
        healed.thenRun(() -> executor.execute(task));
    }

    /** Reserves bandwidth for {@code byteCount} bytes, and returns the time at which the last of them is sent. */
    long reserveBandwidth(int byteCount, long nowNanos) {
        long rate = bytesPerSecond;
        if (rate == 0) {
            return nowNanos;
        }
        long durationNanos = TimeUnit.SECONDS.toNanos(byteCount) / rate;
        return busyUntilNanos.updateAndGet(untilNanos -> Math.max(untilNanos, nowNanos) + durationNanos);
    }
}
