package io.kopra.server;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;

/** Helpers for tests that use threads. */
public final class Fixtures {
    public static final Duration TIMEOUT = Duration.ofSeconds(30);

    private Fixtures() {}

    public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.call()) {
            if (System.nanoTime() > deadlineNanos) {
                throw new AssertionError("Timeout while waiting until " + description);
            }
            Thread.sleep(5);
        }
    }

    public static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
        T element = queue.poll(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        if (element == null) {
            throw new AssertionError("The queue stayed empty for " + TIMEOUT);
        }
        return element;
    }
}
