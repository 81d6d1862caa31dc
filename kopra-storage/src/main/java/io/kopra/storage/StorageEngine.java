package io.kopra.storage;

import io.kopra.core.environment.Storage.BatchReplayer;
import io.kopra.core.environment.StorageBatch;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.storage.groupstore.OrderedStore;
import io.kopra.storage.groupstore.StoreProgress;
import io.kopra.storage.wal.WalDirectory;
import io.kopra.storage.wal.WalSettings;
import io.kopra.storage.wal.WriteAheadLog;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The logic between the WAL and the store, as blocking steps without threads. After {@link #replayWal}, three callers
 * may run concurrently: one that appends and syncs, one that applies, and one that runs maintenance. A step that throws
 * {@link DiskFullException} may be repeated; after any other exception the engine must be discarded.
 */
public final class StorageEngine implements Closeable {
    private final WriteAheadLog wal;
    private final OrderedStore store;
    private final long maxWalBytes;

    private long appendedSequence;
    private volatile long nextWalSegmentBytes = Long.MAX_VALUE;
    private volatile boolean isAwaitingWriteBack;
    private volatile long syncedSequence;
    private volatile StoreProgress appliedProgress;

    /** The last batch that a requested flush covers. No other flush is requested until it is durable. */
    private long flushTargetSequence;

    private StorageEngine(WriteAheadLog wal, OrderedStore store, long maxWalBytes, StoreProgress progress) {
        this.wal = wal;
        this.store = store;
        this.maxWalBytes = maxWalBytes;
        this.appliedProgress = progress;
    }

    /**
     * Opens or creates the WAL in front of a store that has no unflushed writes.
     *
     * @param randomLogId identifies the frames of a new WAL; clients must not be able to predict it
     */
    public static StorageEngine open(WalDirectory directory, OrderedStore store, WalSettings settings, long randomLogId)
            throws IOException {
        StoreProgress progress = store.readFlushedProgress();
        return new StorageEngine(
                new WriteAheadLog(directory, settings, randomLogId), store, settings.maxWalBytes(), progress);
    }

    /**
     * Implements {@link io.kopra.core.environment.Storage#replayWal}. This step cannot be repeated.
     *
     * @param executor prefetches from the store and writes to it; after an exception, it must finish before the store is closed
     * @throws DataDamageException if a synced batch is corrupt or missing, possibly after some have been replayed
     */
    public long replayWal(BatchReplayer replayer, Executor executor) throws IOException {
        StoreProgress start = appliedProgress;
        ReplayWriter writer = new ReplayWriter(store, executor);
        ReplayWindow window = new ReplayWindow(replayer, executor, (sequence, records) -> {
            List<StoreWrite> writes = replayer.replayBatch(sequence, records);
            if (!writes.isEmpty()) {
                writer.addWrites(
                        writes, new StoreProgress(Math.max(sequence, start.appliedSequence()), start.redoSequence()));
            }
        });
        long lastSequence = wal.recoverBatches(start.redoSequence(), start.appliedSequence(), window);
        window.drainBatches();
        writer.flushWrites();
        appendedSequence = lastSequence;
        syncedSequence = lastSequence;
        appliedProgress = new StoreProgress(lastSequence, start.redoSequence());
        return lastSequence;
    }

    /** Writes the next batches to the WAL. {@link #syncWal} must follow before the next call. */
    public void appendBatches(List<StorageBatch> batches) throws IOException {
        wal.appendBatches(batches);
        appendedSequence = syncedSequence + batches.size();
    }

    /** Makes the appended batches durable. After a {@link DiskFullException}, repeat {@link #appendBatches} first. */
    public void syncWal() throws IOException {
        wal.syncBatches();
        syncedSequence = appendedSequence;
    }

    /** Applies the writes of the next synced batches, and the last one's redo sequence, in one atomic write. */
    public void applyBatches(List<StorageBatch> batches) throws IOException {
        StoreProgress progress = appliedProgress;
        List<StoreWrite> writes = new ArrayList<>();
        for (StorageBatch batch : batches) {
            if (batch.sequence() != progress.appliedSequence() + 1
                    || batch.sequence() > syncedSequence
                    || batch.redoSequence() < progress.redoSequence()
                    || batch.redoSequence() > batch.sequence() + 1) {
                throw new InvariantViolationError(
                        "Batch cannot be applied: sequence=%d, redoSequence=%d, syncedSequence=%d, previous=%s"
                                .formatted(batch.sequence(), batch.redoSequence(), syncedSequence, progress));
            }
            progress = new StoreProgress(batch.sequence(), batch.redoSequence());
            writes.addAll(batch.writes());
        }
        store.applyWrites(writes, progress);
        appliedProgress = progress;
    }

    /** See {@link OrderedStore#needsSmallWrites}. */
    boolean needsSmallWrites() {
        return store.needsSmallWrites();
    }

    /** Reuses the segments that flushes have made obsolete, bounds the WAL by a flush, and prepares the next segment. */
    public void runMaintenance() throws IOException {
        StoreProgress applied = appliedProgress;
        try {
            if (wal.canReleaseSegments(applied.redoSequence())) {
                StoreProgress flushed = store.readFlushedProgress();
                wal.releaseSegments(flushed.redoSequence());
                if (wal.computeLiveBytes() > maxWalBytes
                        && wal.canReleaseSegments(applied.redoSequence())
                        && flushed.appliedSequence() >= flushTargetSequence
                        && store.requestFlush()) {
                    flushTargetSequence = applied.appliedSequence();
                }
            }
            wal.prepareSegment();
            nextWalSegmentBytes = wal.computeLargestSpareBytes();
        } catch (DiskFullException e) {
            // Nothing waits for this work yet, and the next call repeats it.
            nextWalSegmentBytes = 0;
        }
    }

    /**
     * Takes the next step towards a WAL of two segments, if that frees at least {@code minBytes}. Called by the thread that runs maintenance.
     *
     * @param writeBack see {@link DiskStorage#startErasures}
     */
    void shrinkWal(long minBytes, Consumer<Runnable> writeBack) throws IOException {
        wal.deleteExcessSegments(minBytes);
        if (!isAwaitingWriteBack && wal.computeExcessBytes() >= minBytes) {
            // The flush makes the previous call's write-back durable.
            store.requestFlush();
            isAwaitingWriteBack = true;
            writeBack.accept(() -> isAwaitingWriteBack = false);
        }
    }

    /**
     * Returns the largest batch for which the WAL has space after its current segment, if the disk has {@code freeBytes}. It is 0 if the
     * last {@link #runMaintenance} has found no space. Any thread may call this.
     */
    public long computeWalCapacityBytes(long freeBytes) {
        long segmentBytes = nextWalSegmentBytes;
        return segmentBytes == 0 ? 0 : Math.max(segmentBytes, freeBytes);
    }

    /** Marks a clean end of the WAL, so that later corruption of the last batches is not taken for a torn end. */
    public void sealWal() throws IOException {
        wal.sealLog();
    }

    /** Returns the size of the WAL segments that recovery may need. */
    public long computeLiveWalBytes() {
        return wal.computeLiveBytes();
    }

    /** See {@link WriteAheadLog#expireSegments}. Any thread may call this. */
    void expireWalSegments() {
        wal.expireSegments();
    }

    boolean hasExpiredWalSegments() {
        return wal.hasExpiredSegments();
    }

    long getWrittenWalBytes() {
        return wal.getWrittenBytes();
    }

    /** Closes the WAL files, but not the store. */
    @Override
    public void close() throws IOException {
        wal.close();
    }
}
