package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.primitives.Ints;
import io.kopra.storage.wal.BlockBuffer;
import io.kopra.storage.wal.LocalWalDirectory;
import io.kopra.storage.wal.WalFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentTest {
    private static final int MAX_OPEN_COUNT = 3;

    @Test
    void readsMoreSegmentsThanMayBeOpen(@TempDir Path path) throws IOException {
        try (SegmentSet segments = new SegmentSet(LocalWalDirectory.createForSyncedFiles(path), MAX_OPEN_COUNT)) {
            SegmentWriter writer =
                    new SegmentWriter(segments, BlockBuffer.allocateBlocks(WalFile.BLOCK_BYTES), 1, 1, 0);
            for (int number = 1; number <= 10; number++) {
                ByteBuffer record = new RecordCodec().encodeRecord(Ints.toByteArray(number), Integer.BYTES);
                writer.appendPage(record, new GroupKey(Keys.EMPTY), null);
            }
            segments.commitChanges(1);
            IntStream.range(0, 2_000)
                    .parallel()
                    .forEach(index -> checkContent(segments.getLiveSegments().get(index % 10)));
            assertThat(segments.getLiveSegments())
                    .filteredOn(segment -> catchThrowable(segment.getFile()::getSizeBytes) == null)
                    .hasSize(MAX_OPEN_COUNT);
        }
    }

    private static void checkContent(Segment segment) {
        try {
            ByteBuffer record = segment.readRecord(0, segment.usage.pageBytes());
            assertThat(RecordCodec.decodeRecord(record, 0)).isEqualTo(Ints.toByteArray(segment.number));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
