package io.kopra.backup.task;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.GroupChunk;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The process that executes tasks. The defaults are those of a process that is no node. Thread-safe. */
public interface TaskHost {
    /** A group at one position. One thread uses it. */
    interface GroupView extends AutoCloseable {
        /** Returns a chunk with only the fields that describe the whole group. */
        GroupChunk getHead();

        long getClientPosition();

        /**
         * Returns the contents from {@code pageToken} up to a key that the nearby rows determine. Blocks.
         *
         * @param requireBytes gets the total heap size of the chunk's messages before they are allocated, and may throw
         */
        GroupChunk readChunk(ByteString pageToken, LongConsumer requireBytes);

        /**
         * Returns a value that no view gives for other contents between the tokens, or nothing. It reads far less than
         * {@link #readChunk}, and may differ for equal contents.
         */
        OptionalLong computeFingerprint(ByteString pageToken, ByteString nextPageToken);

        @Override
        void close();
    }

    /** Returns null unless this process has the group's rows at {@code minClientPosition} or later. */
    default @Nullable GroupView openGroup(String groupId, long cutEpoch, long minClientPosition) {
        return null;
    }

    /** Blocks until live traffic leaves capacity for {@code byteCount} uncompressed bytes. */
    default void awaitBandwidth(int byteCount) {}
}
