package io.kopra.backup.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Repeats an operation on a repository with exponential backoff. A failure after {@code timeout} is final. */
public record RetryPolicy(Duration timeout) {
    /** S3 answers {@code SlowDown} for up to minutes while it scales a prefix. */
    public static final RetryPolicy DEFAULT = new RetryPolicy(Duration.ofSeconds(150));

    private static final long MIN_BACKOFF_MILLIS = 200;
    private static final long MAX_BACKOFF_MILLIS = 8_000;

    /** The only failure that is retried. */
    static final class TransientException extends UncheckedIOException {
        private static final long serialVersionUID = 1L;

        TransientException(IOException cause) {
            super(cause);
        }
    }

    public <T> T callWithRetries(Supplier<T> operation) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (long backoffMillis = MIN_BACKOFF_MILLIS;
                ;
                backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS)) {
            try {
                return operation.get();
            } catch (TransientException exception) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw exception;
                }
            }
            ConcurrentTasks.sleepFor(
                    Duration.ofMillis(ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis)));
        }
    }
}
