package io.kopra.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.storage.wal.BlockBuffer;
import io.kopra.storage.wal.WalFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageDirectoryTest {
    private static final int FILE_BYTES = 1 << 20;

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void readsExactRangesAndOmitsThoseThatFail(boolean usesDirectIo, boolean usesIoUring, @TempDir Path path)
            throws IOException {
        PageDirectory directory = new PageDirectory(path, usesDirectIo, usesIoUring);
        byte[] content = new byte[FILE_BYTES];
        new SplittableRandom(1).nextBytes(content);
        WalFile closedFile = directory.openFile("closed");
        closedFile.close();
        try (WalFile file = directory.openFile("pages")) {
            file.writeBlocks(
                    0, BlockBuffer.allocateBlocks(FILE_BYTES).put(content).flip());
            IntStream.range(0, 40).parallel().forEach(seed -> {
                SplittableRandom random = new SplittableRandom(seed);
                List<FileRange> ranges = new ArrayList<>(
                        List.of(new FileRange(closedFile, 0, 1), new FileRange(file, FILE_BYTES - 1, 2)));
                while (ranges.size() < FileRange.MAX_BATCH_SIZE - seed) {
                    ranges.add(new FileRange(file, random.nextInt(FILE_BYTES - 10_000), random.nextInt(1, 10_000)));
                }
                Map<Integer, byte[]> results = new HashMap<>();

                directory.readRanges(ranges, (bytes, index) -> results.put(index, bytes));

                assertThat(results).hasSize(ranges.size() - 2).doesNotContainKeys(0, 1);
                results.forEach((index, bytes) -> assertThat(ByteBuffer.wrap(bytes))
                        .isEqualTo(ByteBuffer.wrap(
                                content,
                                (int) ranges.get(index).offset(),
                                ranges.get(index).sizeBytes())));
            });
            ByteBuffer block = BlockBuffer.allocateBlocks(WalFile.BLOCK_BYTES);
            assertThatThrownBy(() -> file.readBlocks(FILE_BYTES, block)).isInstanceOf(EOFException.class);
            assertThatThrownBy(() -> closedFile.readBlocks(0, block)).isInstanceOf(ClosedChannelException.class);
        }
    }
}
