package io.kopra.storage;

import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.storage.groupstore.OrderedStore;
import io.kopra.storage.groupstore.StoreProgress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Applies the writes of replayed batches in runs, one run at a time, while the caller replays the next batches. */
final class ReplayWriter {
    private final OrderedStore store;
    private final Executor executor;

    private List<StoreWrite> run = new ArrayList<>();
    private long runBytes;
    private StoreProgress runProgress = StoreProgress.EMPTY;
    private CompletableFuture<Void> previousRun = CompletableFuture.completedFuture(null);

    ReplayWriter(OrderedStore store, Executor executor) {
        this.store = store;
        this.executor = executor;
    }

    /** Adds the writes of one batch. If one is a range delete or a header, all are applied before this returns. */
    void addWrites(List<StoreWrite> writes, StoreProgress progress) throws IOException {
        run.addAll(writes);
        runBytes += StoreWrite.measureBytes(writes);
        runProgress = progress;
        if (writes.stream().anyMatch(ReplayWriter::isReadByReplay)) {
            flushWrites();
        } else if (runBytes >= BatchQueue.MAX_RUN_BYTES || store.needsSmallWrites()) {
            startRun();
        }
    }

    /** Blocks until every added write is applied. */
    void flushWrites() throws IOException {
        if (!run.isEmpty()) {
            startRun();
        }
        awaitPreviousRun();
    }

    private static boolean isReadByReplay(StoreWrite write) {
        return write instanceof StoreWrite.DeleteRange
                || (write instanceof StoreWrite.Put put && put.table() == Table.HEADERS);
    }

    private void startRun() throws IOException {
        awaitPreviousRun();
        List<StoreWrite> writes = run;
        StoreProgress progress = runProgress;
        run = new ArrayList<>();
        runBytes = 0;
        previousRun = CompletableFuture.runAsync(() -> applyRun(writes, progress), executor);
    }

    private void applyRun(List<StoreWrite> writes, StoreProgress progress) {
        try {
            store.applyWrites(writes, progress);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Throws the run's own failure, because its type decides whether the node's data is set aside. */
    private void awaitPreviousRun() throws IOException {
        try {
            previousRun.join();
        } catch (CompletionException e) {
            switch (e.getCause()) {
                case UncheckedIOException failure -> throw failure.getCause();
                case RuntimeException failure -> throw failure;
                case Error failure -> throw failure;
                case null, default -> throw e;
            }
        }
    }
}
