package io.kopra.storage.groupstore;

import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import java.io.IOException;
import java.util.List;

/**
 * An ordered store without a log of its own. It may flush at any time. After a crash it holds some prefix of
 * the {@link #applyWrites} calls, which includes every one below the flushed redo sequence. Of the later calls up to the flushed
 * applied sequence, it may hold only some writes to the rows of groups.
 */
public interface OrderedStore {
    /** Applies {@code writes} in order and records {@code progress}, all atomically. One thread at a time calls it. */
    void applyWrites(List<StoreWrite> writes, StoreProgress progress) throws IOException;

    /** Returns whether each call of {@link #applyWrites} should have as few writes as possible, because disk space is short. */
    default boolean needsSmallWrites() {
        return false;
    }

    /** Returns the progress of the last flushed write, or {@link StoreProgress#EMPTY}. */
    StoreProgress readFlushedProgress() throws IOException;

    /**
     * Starts to make all applied writes durable. {@link #readFlushedProgress} shows when they are.
     *
     * @return false if nothing was started, because the store is stalled behind earlier flushes
     */
    boolean requestFlush() throws IOException;

    /** Returns a view of all applied writes. */
    StoreSnapshot acquireSnapshot();
}
