package io.kopra.storage;

import io.kopra.core.environment.Storage.BatchReplayer;
import io.kopra.core.proto.WalBatch;
import io.kopra.storage.wal.WriteAheadLog.BatchConsumer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Holds recovered batches while their store reads are prefetched in parallel, and passes them on in order. With a cold
 * page cache, serial reads of headers would take most of a restart (journal/large-data.md).
 */
final class ReplayWindow implements BatchConsumer {
    static final long MAX_BYTES = 4 << 20;

    private record PendingBatch(long sequence, WalBatch records, CompletableFuture<Void> prefetch) {}

    private final BatchReplayer replayer;
    private final Executor executor;
    private final BatchConsumer consumer;
    private final ArrayDeque<PendingBatch> pendingBatches = new ArrayDeque<>();
    private long pendingBytes;

    ReplayWindow(BatchReplayer replayer, Executor executor, BatchConsumer consumer) {
        this.replayer = replayer;
        this.executor = executor;
        this.consumer = consumer;
    }

    @Override
    public void acceptBatch(long sequence, WalBatch records) throws IOException {
        pendingBytes += records.getSerializedSize();
        // The replay repeats a read that fails here, and throws the failure with its own type.
        CompletableFuture<Void> prefetch = CompletableFuture.runAsync(() -> replayer.prefetchBatch(records), executor)
                .exceptionally(_ -> null);
        pendingBatches.add(new PendingBatch(sequence, records, prefetch));
        while (pendingBytes > MAX_BYTES) {
            releaseOldestBatch();
        }
    }

    /** Passes on the remaining batches. */
    void drainBatches() throws IOException {
        while (!pendingBatches.isEmpty()) {
            releaseOldestBatch();
        }
    }

    private void releaseOldestBatch() throws IOException {
        PendingBatch batch = pendingBatches.remove();
        pendingBytes -= batch.records().getSerializedSize();
        batch.prefetch().join();
        consumer.acceptBatch(batch.sequence(), batch.records());
    }
}
