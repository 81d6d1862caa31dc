package io.kopra.storage.groupstore;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Provides the memory of the memtables and the page cache. */
public interface MemorySource {
    /** For tests and the simulator. */
    MemorySource HEAP = new MemorySource() {
        @Override
        public Block allocateBlock(int sizeBytes) {
            return new Block(ByteBuffer.allocate(sizeBytes), () -> {});
        }

        @Override
        public Block spillBlock(ByteBuffer content) {
            return new Block(
                    ByteBuffer.allocate(content.remaining()).put(content).asReadOnlyBuffer(), () -> {});
        }
    };

    /** Memory that must not be accessed after {@code releaseAction} has run. */
    record Block(ByteBuffer buffer, Runnable releaseAction) {}

    Block allocateBlock(int sizeBytes);

    /** Returns a read-only copy of {@code content} that the operating system can page out. */
    Block spillBlock(ByteBuffer content) throws IOException;
}
