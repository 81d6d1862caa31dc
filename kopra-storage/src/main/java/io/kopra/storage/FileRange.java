package io.kopra.storage;

import io.kopra.storage.wal.WalFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/** The range of one read in a batch. It need not be aligned. */
public record FileRange(WalFile file, long offset, int sizeBytes) {
    public static final int MAX_BATCH_SIZE = IoUring.ENTRY_COUNT;

    /** Returns the whole blocks that contain this range. */
    FileRange alignToBlocks() {
        long start = offset & -WalFile.BLOCK_BYTES;
        return new FileRange(
                file, start, (int) (offset + sizeBytes - start + WalFile.BLOCK_BYTES - 1) & -WalFile.BLOCK_BYTES);
    }

    /** Returns null after any failure. Blocks. */
    public byte @Nullable [] tryReadBytes() {
        FileRange aligned = alignToBlocks();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment blocks = arena.allocate(aligned.sizeBytes, WalFile.BLOCK_BYTES);
            file.readBlocks(aligned.offset, blocks.asByteBuffer());
            return blocks.asSlice(offset - aligned.offset, sizeBytes).toArray(ValueLayout.JAVA_BYTE);
        } catch (IOException e) {
            return null;
        }
    }
}
