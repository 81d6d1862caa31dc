package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;

/**
 * The append-only memory of one {@link Memtable}. A structure is named by its offset, and 0 is none. An offset is also a
 * version: a snapshot sees what lies below its limit.
 */
final class MemtableBuffer {
    private final MemtableMemory memory;
    private volatile MemorySource.Block block;

    /** The writer's view of {@link #block}. Every allocation may replace it. */
    ByteBuffer bytes;

    private int usedBytes = Integer.BYTES;

    MemtableBuffer(MemtableMemory memory, int initialBytes) {
        this.memory = memory;
        this.block = memory.acquireBlock(initialBytes);
        this.bytes = block.buffer();
    }

    /** Reads a link that the writer may be changing. */
    static int readLink(ByteBuffer buffer, int field) {
        int link = buffer.getInt(field);
        VarHandle.acquireFence();
        return link;
    }

    /** Returns the current memory. Any thread may call this. */
    MemorySource.Block getBlock() {
        return block;
    }

    int getUsedBytes() {
        return usedBytes;
    }

    /** Links are aligned, so a reader sees the old one or the new one. */
    void writeLink(int field, int target) {
        VarHandle.releaseFence();
        bytes.putInt(field, target);
    }

    /** May replace {@link #bytes} with a larger copy. A running read finishes on the old one. */
    int allocateBytes(int sizeBytes) {
        int offset = usedBytes;
        int end = Math.addExact(offset, sizeBytes + Integer.BYTES - 1) & -Integer.BYTES;
        if (end > bytes.capacity()) {
            MemorySource.Block larger = memory.allocateLargerBlock(end);
            larger.buffer().put(0, bytes, 0, offset);
            replaceBlock(larger);
        }
        usedBytes = end;
        return offset;
    }

    int allocateZeros(int sizeBytes) {
        int offset = allocateBytes(sizeBytes);
        MemorySegment.ofBuffer(bytes.slice(offset, sizeBytes)).fill((byte) 0);
        return offset;
    }

    int appendBytes(ByteString content) {
        int offset = allocateBytes(content.size());
        content.copyTo(bytes.position(offset));
        return offset;
    }

    /** Moves a memtable that only old snapshots need out of the memory budget. */
    void spillToFile() throws IOException {
        replaceBlock(memory.spillBlock(bytes.slice(0, usedBytes)));
    }

    private void replaceBlock(MemorySource.Block replacement) {
        MemorySource.Block previous = block;
        block = replacement;
        bytes = replacement.buffer();
        memory.retireBlock(previous);
    }
}
