package io.kopra.storage.wal;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A reusable direct buffer with the alignment that direct I/O needs. */
public final class BlockBuffer implements AutoCloseable {
    private static final int MAX_RETAINED_BYTES = 8 << 20;

    private ByteBuffer retainedBuffer = allocateBlocks(WalFile.BLOCK_BYTES);
    private @Nullable Arena oversizeArena;

    public static ByteBuffer allocateBlocks(int sizeBytes) {
        return ByteBuffer.allocateDirect(sizeBytes + WalFile.BLOCK_BYTES)
                .alignedSlice(WalFile.BLOCK_BYTES)
                .slice(0, sizeBytes);
    }

    /** Returns {@code sizeBytes} of undefined content, valid until the next call of any method. */
    @SuppressWarnings("MustBeClosedChecker") // close() closes the arena.
    ByteBuffer acquireBytes(int sizeBytes) {
        close();
        if (sizeBytes > MAX_RETAINED_BYTES) {
            oversizeArena = Arena.ofShared();
            return oversizeArena.allocate(sizeBytes, WalFile.BLOCK_BYTES).asByteBuffer();
        }
        if (sizeBytes > retainedBuffer.capacity()) {
            retainedBuffer = allocateBlocks(Integer.highestOneBit(sizeBytes - 1) << 1);
        }
        return retainedBuffer.clear().limit(sizeBytes);
    }

    /** Frees the memory of an oversize request. The buffer stays usable. */
    @Override
    public void close() {
        if (oversizeArena != null) {
            oversizeArena.close();
            oversizeArena = null;
        }
    }
}
