package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot.RowVisitor;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The ordered store of everything but rows. Each batch is one checkpoint. After a crash it holds a prefix of the
 * committed batches, which includes every flushed one.
 */
public interface IndexStore extends AutoCloseable {
    /** Writes that apply in order and atomically. Any thread may add to it. */
    interface Batch extends AutoCloseable {
        /** Deletes the key if {@code value} is null. */
        void writeValue(IndexTable table, byte[] key, byte @Nullable [] value) throws IOException;

        /** Must precede the batch's other writes within the non-empty {@code range}. */
        void deleteRange(IndexTable table, KeyRange range) throws IOException;

        /** Applies the writes. They are not durable before {@link #flushBatches}. */
        void commitBatch(StoreProgress progress) throws IOException;

        @Override
        void close();
    }

    /** An unchanging view. Any thread may read it. */
    interface View extends AutoCloseable {
        @Nullable
        ByteString getValue(IndexTable table, byte[] key);

        /** Scans a non-empty range. */
        void scanRange(IndexTable table, KeyRange range, boolean isReverse, RowVisitor visitor);

        @Override
        void close();
    }

    Batch startBatch();

    /** Blocks until the committed batches are durable, and returns false if the store is too busy to do that now. */
    boolean flushBatches() throws IOException;

    /** Blocks while it compacts flushed batches, if they take more disk space than the store may use now. */
    default void compactExcessBatches() throws IOException {}

    /** Returns the progress of the last committed batch, or {@link StoreProgress#EMPTY}. */
    StoreProgress readProgress() throws IOException;

    /** Returns a view of all committed batches. */
    View openView();

    /** Called after all views are closed. */
    @Override
    void close();
}
