package io.kopra.backup.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Applies a blocking function to many items, on virtual threads. Unlike with a stream, a slow item delays no other. */
public final class ConcurrentTasks {
    private static final int POLLS_PER_TIMEOUT = 8;

    /** The failure of {@link #callWithProgressTimeout}. */
    static final class ProgressTimeoutException extends UncheckedIOException {
        private static final long serialVersionUID = 1L;

        ProgressTimeoutException(String message) {
            super(message, new IOException(message));
        }
    }

    private ConcurrentTasks() {}

    public static <T> void runForEach(List<T> items, int maxConcurrency, Consumer<T> action) {
        mapItems(items, maxConcurrency, item -> {
            action.accept(item);
            return true;
        });
    }

    /** Returns the results in order. The first failure, or an interrupt, interrupts the other calls and is thrown at once. */
    public static <T, R> List<R> mapItems(List<T> items, int maxConcurrency, Function<T, R> function) {
        AtomicReferenceArray<R> results = new AtomicReferenceArray<>(items.size());
        AtomicInteger nextIndex = new AtomicInteger();
        int threadCount = Math.min(maxConcurrency, items.size());
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        CompletionService<Boolean> threads = new ExecutorCompletionService<>(executor);
        try {
            for (int count = 0; count < threadCount; count++) {
                var _ = threads.submit(() -> {
                    for (int index = nextIndex.getAndIncrement();
                            index < items.size();
                            index = nextIndex.getAndIncrement()) {
                        results.set(index, function.apply(items.get(index)));
                    }
                    return true;
                });
            }
            for (int count = 0; count < threadCount; count++) {
                callBlocking(() -> threads.take().get());
            }
        } finally {
            nextIndex.set(items.size());
            executor.shutdownNow();
        }
        return IntStream.range(0, items.size()).mapToObj(results::get).toList();
    }

    /** Returns the items that pass {@code predicate}, in their order. It runs as the function of {@link #mapItems} does. */
    public static <T> List<T> filterItems(List<T> items, int maxConcurrency, Predicate<T> predicate) {
        List<Boolean> results = mapItems(items, maxConcurrency, predicate::test);
        return IntStream.range(0, items.size())
                .filter(results::get)
                .mapToObj(items::get)
                .toList();
    }

    public static <T> T callWithPermits(Semaphore permits, int permitCount, Supplier<T> call) {
        return callBlocking(() -> {
            permits.acquire(permitCount);
            try {
                return call.get();
            } finally {
                permits.release(permitCount);
            }
        });
    }

    /** Waits for {@code call}. An interrupt of the waiting thread interrupts it too. */
    public static <T> T callOnExecutor(ExecutorService executor, Callable<T> call) {
        Future<T> result = executor.submit(call);
        try {
            return callBlocking(result::get);
        } finally {
            result.cancel(true);
        }
    }

    /**
     * Like {@link #callOnExecutor}, but throws {@link UncheckedIOException}, which names {@code subject}, once {@code
     * progressCount} is unchanged for {@code timeout}.
     */
    public static <T> T callWithProgressTimeout(
            ExecutorService executor, Callable<T> call, LongSupplier progressCount, Duration timeout, Object subject) {
        Future<T> result = executor.submit(call);
        try {
            return callBlocking(() -> {
                int idlePollCount = 0;
                while (idlePollCount < POLLS_PER_TIMEOUT) {
                    long previousCount = progressCount.getAsLong();
                    try {
                        return result.get(timeout.toNanos() / POLLS_PER_TIMEOUT, TimeUnit.NANOSECONDS);
                    } catch (TimeoutException _) {
                        idlePollCount = progressCount.getAsLong() == previousCount ? idlePollCount + 1 : 0;
                    }
                }
                throw new ProgressTimeoutException(
                        "%s made no progress within its timeout of %d s".formatted(subject, timeout.toSeconds()));
            });
        } finally {
            result.cancel(true);
        }
    }

    /** Returns a pool of daemon platform threads, which end when they are idle. */
    public static ExecutorService createThreadPool(String namePrefix, int maxThreadCount) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                maxThreadCount,
                maxThreadCount,
                5,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    public static void sleepFor(Duration duration) {
        callBlocking(() -> {
            Thread.sleep(duration);
            return true;
        });
    }

    /** A wait that may be interrupted, or end with the failure of a future. */
    public interface BlockingCall<T> {
        T call() throws InterruptedException, ExecutionException;
    }

    /** Throws the cause of a future's failure, and {@link BackupException} on an interrupt. */
    public static <T> T callBlocking(BlockingCall<T> call) {
        try {
            return call.call();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new BackupException("INTERRUPTED", "The command was interrupted");
        } catch (ExecutionException exception) {
            Throwables.throwIfUnchecked(requireNonNull(exception.getCause()));
            throw new IllegalStateException(exception);
        }
    }
}
