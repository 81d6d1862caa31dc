package io.kopra.storage.groupstore;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Memory outside the heap.
 *
 * @param spillFile holds a spilled block, and is deleted as soon as it is open
 */
@SuppressWarnings("MustBeClosedChecker") // The release action of a block closes its arena.
public record NativeMemory(Path spillFile) implements MemorySource {
    @Override
    public Block allocateBlock(int sizeBytes) {
        Arena arena = Arena.ofShared();
        return new Block(arena.allocate(sizeBytes, Long.BYTES).asByteBuffer(), arena::close);
    }

    @Override
    public Block spillBlock(ByteBuffer content) throws IOException {
        try (FileChannel channel = FileChannel.open(
                spillFile,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            while (content.hasRemaining()) {
                channel.write(content);
            }
            // A failed write-back must show now, and not as a page of zeros later.
            channel.force(false);
            Arena arena = Arena.ofShared();
            return new Block(
                    channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena)
                            .asByteBuffer(),
                    arena::close);
        }
    }
}
