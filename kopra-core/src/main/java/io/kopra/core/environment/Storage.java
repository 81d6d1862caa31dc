package io.kopra.core.environment;

import com.google.common.util.concurrent.Futures;
import io.kopra.core.proto.WalBatch;
import java.util.List;
import java.util.concurrent.Future;

/**
 * A write-ahead log in front of an ordered store. After a crash the WAL holds at least every batch that was reported
 * as synced, and the store holds the writes of some prefix of those batches. A failed write or sync stops the process.
 */
public interface Storage {
    /**
     * Turns a WAL batch into the store writes that redo it. A snapshot that it takes has the range deletes and headers of every
     * earlier batch, with all writes of their batches, but may lack the other writes of the latest ones.
     */
    interface BatchReplayer {
        List<StoreWrite> replayBatch(long sequence, WalBatch records);

        /**
         * Reads what {@link #replayBatch} will read for {@code records}, so that the replay need not wait. It may run on any
         * thread, concurrently with itself and with the replay of earlier batches, and must not affect their results.
         */
        default void prefetchBatch(WalBatch records) {}
    }

    /**
     * Replays the WAL from the {@link StorageBatch#redoSequence} that is durable in the store, and blocks until the
     * returned writes are applied. Called once, before any batch is submitted. Every replayed batch is durable.
     *
     * @return the sequence of the last batch that was ever appended and kept, or 0
     */
    long replayWal(BatchReplayer replayer);

    /**
     * Appends and syncs the batch, runs {@code onSynced}, applies its writes, and runs {@code onWritten}. Callbacks of
     * each kind run in batch order. The caller bounds the bytes in flight.
     */
    void submitBatch(StorageBatch batch, Runnable onSynced, Runnable onWritten);

    /** Returns a view that has the writes of every batch whose {@code onWritten} has run, and maybe later ones. */
    StoreSnapshot acquireSnapshot();

    /** Returns the last argument of {@link #saveClusterVersion}, or 0. Storage that no later process opens need not keep it. */
    default int getClusterVersion() {
        return 0;
    }

    /** Labels the data, so that a build without {@code version} refuses to open it. Blocks until the label is durable. */
    default void saveClusterVersion(int version) {}

    /** Returns whether free disk space is below the reserve that deletes, compaction and recovery need. */
    boolean isDiskFull();

    /**
     * Returns the largest batch that the WAL can take after its current segment: 0 if it has found no space for the next one, and
     * {@link Long#MAX_VALUE} unless the disk is full.
     */
    default long getWalCapacityBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns the size of the store's files, without their garbage. */
    default long getStoredBytes() {
        return 0;
    }

    /** Returns whether the data directory has data that was set aside, or cannot be listed. */
    default boolean hasSetAsideData() {
        return false;
    }

    /** Completes when no file has data that the written batches have deleted or replaced. */
    default Future<?> eraseDeletedData() {
        return Futures.immediateVoidFuture();
    }

    /** Returns by how much the store can grow before {@link #isDiskFull}. */
    default long getFreeBytes() {
        return 0;
    }

    /** Returns how many more bytes of rows a full disk can store, and still free space and restart. It may be negative. */
    default long getSpareBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns why the store counts as stuck, or an empty string. The event loop calls this about once a tick. */
    default String describeStall(long nowNanos) {
        return "";
    }
}
