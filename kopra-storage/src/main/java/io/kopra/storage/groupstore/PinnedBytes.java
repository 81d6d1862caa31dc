package io.kopra.storage.groupstore;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that stay unchanged until they are closed, which must happen exactly once.
 *
 * @param pinCount that of the cache chunk with the bytes, or null if they are not in the cache
 */
record PinnedBytes(
        ByteBuffer buffer,
        int offset,
        int sizeBytes,
        @Nullable AtomicInteger pinCount) implements AutoCloseable {
    PinnedBytes(byte[] bytes) {
        this(ByteBuffer.wrap(bytes), 0, bytes.length, null);
    }

    @Override
    public void close() {
        if (pinCount != null) {
            pinCount.decrementAndGet();
        }
    }
}
