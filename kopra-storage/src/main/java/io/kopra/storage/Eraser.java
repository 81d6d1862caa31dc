package io.kopra.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Removes deleted data from every file. A daily pass covers the WAL and the stored log entries, and cleaning rewrites old
 * segments by itself. A requested pass also rewrites all segments.
 */
final class Eraser {
    private static final Duration PASS_INTERVAL = Duration.ofDays(1);

    /** Short enough for a node that restarts daily. The actual delay is random, so that nodes differ. */
    private static final Duration MIN_FIRST_PASS_DELAY = Duration.ofHours(1);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration WRITE_BACK_INTERVAL = Duration.ofMillis(500);
    private static final Duration MAX_WRITE_BACK_INTERVAL = Duration.ofMinutes(1);

    private final DataDirectory directory;
    private final StorageEngine engine;
    private final LocalStore store;
    private final BooleanSupplier isRunning;
    private final BlockingQueue<CompletableFuture<Void>> requests = new LinkedBlockingQueue<>();

    Eraser(DataDirectory directory, StorageEngine engine, LocalStore store, BooleanSupplier isRunning) {
        this.directory = directory;
        this.engine = engine;
        this.store = store;
        this.isRunning = isRunning;
    }

    /**
     * Completes once a pass that began after this call has ended. It fails with a {@link DiskFullException}, or after the pass
     * if the data directory has data that was set aside.
     */
    CompletableFuture<Void> requestErasure() {
        CompletableFuture<Void> request = new CompletableFuture<>();
        requests.add(request);
        return request;
    }

    /** Makes {@link #runPasses} notice that the storage is no longer running. */
    void wakeThread() {
        requests.add(new CompletableFuture<>());
    }

    /** See {@link DiskStorage#startErasures}. */
    void runPasses(Consumer<Runnable> writeBack) throws IOException, InterruptedException {
        long delayMillis = (long)
                (MIN_FIRST_PASS_DELAY.toMillis() * ThreadLocalRandom.current().nextDouble(1, 2));
        for (; isRunning.getAsBoolean(); delayMillis = PASS_INTERVAL.toMillis()) {
            List<CompletableFuture<Void>> served = new ArrayList<>();
            long startMillis = System.currentTimeMillis();
            // The deadline for erasure is in days of the wall clock, like the age of a segment. A step back counts too.
            while (served.isEmpty() && Math.abs(System.currentTimeMillis() - startMillis) < delayMillis) {
                Stream.ofNullable(requests.poll(1, TimeUnit.SECONDS)).forEach(served::add);
            }
            requests.drainTo(served);
            try {
                runPass(writeBack, !served.isEmpty());
                completeRequests(served);
            } catch (DiskFullException | CancellationException e) {
                served.forEach(request -> request.completeExceptionally(e));
            }
        }
    }

    private void completeRequests(List<CompletableFuture<Void>> served) throws IOException {
        List<Path> paths = directory.listSetAsideDirectories();
        for (CompletableFuture<Void> request : served) {
            if (paths.isEmpty()) {
                request.complete(null);
            } else {
                request.completeExceptionally(new IllegalStateException(
                        "No deletion reaches the data in %s. Delete that once the node is rebuilt".formatted(paths)));
            }
        }
    }

    private void runPass(Consumer<Runnable> writeBack, boolean rewritesSegments)
            throws IOException, InterruptedException {
        engine.expireWalSegments();
        // The node needs its latest batches for a short while after a write-back, so one round may not be enough.
        long pauseNanos = WRITE_BACK_INTERVAL.toNanos();
        do {
            checkRunning();
            AtomicBoolean isWrittenBack = new AtomicBoolean();
            writeBack.accept(() -> isWrittenBack.set(true));
            waitUntil(isWrittenBack::get);
            store.groups().writeCheckpoint();
            long deadlineNanos = System.nanoTime() + pauseNanos;
            waitUntil(() -> !engine.hasExpiredWalSegments() || System.nanoTime() - deadlineNanos > 0);
            pauseNanos = Math.min(2 * pauseNanos, MAX_WRITE_BACK_INTERVAL.toNanos());
        } while (engine.hasExpiredWalSegments());
        if (rewritesSegments) {
            store.groups().startErasure();
            waitUntil(store.groups()::isErasureComplete);
        }
        store.index().compactUserData();
    }

    private interface Condition {
        boolean isSatisfied() throws IOException;
    }

    private void waitUntil(Condition condition) throws IOException, InterruptedException {
        while (!condition.isSatisfied()) {
            checkRunning();
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private void checkRunning() {
        if (!isRunning.getAsBoolean()) {
            throw new CancellationException("The storage is closing");
        }
    }
}
