package io.kopra.storage.groupstore;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Allocates the blocks of memtables, and reuses one, because new memory must be cleared and faulted in. */
final class MemtableMemory {
    private final MemorySource source;
    private final int fullBlockBytes;
    private final List<MemorySource.Block> retiredBlocks = new ArrayList<>();
    private MemorySource.@Nullable Block spareBlock;

    /** A block grows beyond {@code fullBlockBytes} only for an unusually large write. */
    MemtableMemory(MemorySource source, int fullBlockBytes) {
        this.source = source;
        this.fullBlockBytes = fullBlockBytes;
    }

    /** Returns a block with any content. */
    synchronized MemorySource.Block acquireBlock(int minBytes) {
        MemorySource.Block block = spareBlock;
        if (block == null || block.buffer().capacity() < minBytes) {
            return source.allocateBlock(minBytes);
        }
        spareBlock = null;
        return block;
    }

    MemorySource.Block allocateLargerBlock(int minBytes) {
        return source.allocateBlock(Ints.saturatedCast(
                minBytes <= fullBlockBytes ? Math.min(4L * minBytes, fullBlockBytes) : minBytes + minBytes / 2L));
    }

    MemorySource.Block spillBlock(ByteBuffer content) throws IOException {
        return source.spillBlock(content);
    }

    /** Takes a block that only running reads may still use. */
    synchronized void retireBlock(MemorySource.Block block) {
        retiredBlocks.add(block);
    }

    /** Releases the retired blocks, after {@code readBarrier} has waited for the reads that are running now. */
    void reclaimBlocks(Runnable readBarrier) {
        List<MemorySource.Block> blocks;
        synchronized (this) {
            blocks = List.copyOf(retiredBlocks);
            retiredBlocks.clear();
        }
        if (!blocks.isEmpty()) {
            readBarrier.run();
            blocks.forEach(this::releaseBlock);
        }
    }

    /** Takes a block that no read uses. Keeps the larger of it and the spare block, which saves a memtable from growing. */
    private synchronized void releaseBlock(MemorySource.Block block) {
        MemorySource.Block freed = block;
        int capacityBytes = block.buffer().capacity();
        if (!block.buffer().isReadOnly() && capacityBytes > getSpareBytes() && capacityBytes <= fullBlockBytes) {
            freed = spareBlock;
            spareBlock = block;
        }
        if (freed != null) {
            freed.releaseAction().run();
        }
    }

    synchronized long getSpareBytes() {
        return spareBlock == null ? 0 : spareBlock.buffer().capacity();
    }

    /** Frees all blocks that no memtable has. No read may be running. */
    synchronized void freeBlocks() {
        reclaimBlocks(() -> {});
        if (spareBlock != null) {
            spareBlock.releaseAction().run();
            spareBlock = null;
        }
    }
}
