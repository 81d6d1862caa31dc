package io.kopra.storage.groupstore;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that stay unchanged until they are closed, which must happen exactly once.
 *
 * @param pinCounts those of the cache's chunks, or null if the bytes are not in the cache
 */
record PinnedBytes(
        ByteBuffer buffer,
        int offset,
        int sizeBytes,
        @Nullable AtomicIntegerArray pinCounts,
        int chunkIndex) implements AutoCloseable {
    PinnedBytes(byte[] bytes) {
        this(ByteBuffer.wrap(bytes), 0, bytes.length, null, 0);
    }

    @Override
    public void close() {
        if (pinCounts != null) {
            pinCounts.decrementAndGet(chunkIndex);
        }
    }
}
