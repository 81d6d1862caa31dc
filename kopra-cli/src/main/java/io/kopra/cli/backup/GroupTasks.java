package io.kopra.cli.backup;

import io.kopra.cli.framework.CommandException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking tasks on virtual threads: in order within a group, and concurrently across groups. After a failure no
 * task starts, and the failure is thrown to the one thread that submits tasks.
 */
final class GroupTasks implements AutoCloseable {
    /** Enough to hide a 90 ms round trip, and to bound the heap at about one page of rows for each. */
    private static final int MAX_TASKS = 256;

    private static final int BYTES_PER_PERMIT = 256 << 10;

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Semaphore permits = new Semaphore(MAX_TASKS);
    private final Map<String, CompletableFuture<Void>> lastTasks = new ConcurrentHashMap<>();
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

    /** Blocks while too many tasks, or too many of their {@code sizeBytes}, are pending. */
    void submitTask(String groupId, int sizeBytes, Runnable task) {
        int permitCount = Math.min(1 + sizeBytes / BYTES_PER_PERMIT, MAX_TASKS);
        acquirePermits(permitCount);
        CompletableFuture<Void> completion = new CompletableFuture<>();
        CompletableFuture<Void> previous = lastTasks.put(groupId, completion);
        executor.execute(() -> {
            try {
                if (previous != null) {
                    previous.join();
                }
                if (firstFailure.get() == null) {
                    task.run();
                }
            } catch (RuntimeException | Error failure) {
                firstFailure.compareAndSet(null, failure);
            } finally {
                lastTasks.remove(groupId, completion);
                completion.complete(null);
                permits.release(permitCount);
            }
        });
    }

    void awaitTasks() {
        acquirePermits(MAX_TASKS);
        permits.release(MAX_TASKS);
    }

    /** Does not wait for running tasks, which end when their client is closed. */
    @Override
    public void close() {
        firstFailure.compareAndSet(null, new CommandException("INTERRUPTED", "The command has ended"));
        executor.shutdown();
    }

    private void acquirePermits(int permitCount) {
        try {
            permits.acquire(permitCount);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new CommandException("INTERRUPTED", "The command was interrupted");
        }
        switch (firstFailure.get()) {
            case null -> {}
            case RuntimeException exception -> throw exception;
            case Throwable error -> throw new IllegalStateException(error);
        }
    }
}
