package io.kopra.testkit.history.record;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Tasks on virtual threads. The first exception of any of them is rethrown to their owner. */
public final class Tasks implements AutoCloseable {
    /** A task that ends when it is interrupted. */
    public interface Task {
        void runTask() throws IOException, InterruptedException;
    }

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();

    public void startTask(Task task) {
        executor.execute(() -> {
            try {
                task.runTask();
            } catch (InterruptedException _) {
                // The owner has closed the tasks.
            } catch (IOException | RuntimeException e) {
                firstFailure.compareAndSet(null, e);
            }
        });
    }

    public void rethrowFailure() {
        Exception failure = firstFailure.get();
        if (failure != null) {
            throw new IllegalStateException("A task failed: " + failure, failure);
        }
    }

    /** Waits for all tasks. None can be started afterwards. */
    public void awaitTasks() throws InterruptedException {
        executor.shutdown();
        var _ = executor.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
        rethrowFailure();
    }

    /** Interrupts the unfinished tasks, and waits for them. */
    @Override
    public void close() {
        executor.shutdownNow();
        Uninterruptibles.awaitTerminationUninterruptibly(executor);
    }
}
