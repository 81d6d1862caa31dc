package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.primitives.Ints;
import com.google.common.reflect.Reflection;
import io.kopra.storage.DiskFullException;
import io.kopra.storage.wal.BlockBuffer;
import io.kopra.storage.wal.LocalWalDirectory;
import io.kopra.storage.wal.WalDirectory;
import io.kopra.storage.wal.WalFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentTest {
    private static final int MAX_OPEN_COUNT = 3;

    @Test
    void readsMoreSegmentsThanMayBeOpen(@TempDir Path path) throws IOException {
        try (SegmentSet segments = new SegmentSet(LocalWalDirectory.createForSyncedFiles(path), MAX_OPEN_COUNT)) {
            writeSegments(segments);
            IntStream.range(0, 2_000)
                    .parallel()
                    .forEach(index -> checkContent(segments.getLiveSegments().get(index % 10)));
            assertThat(segments.getLiveSegments())
                    .filteredOn(segment -> catchThrowable(segment.getFile()::getSizeBytes) == null)
                    .hasSize(MAX_OPEN_COUNT);
        }
    }

    @Test
    void readClosesAnotherSegmentIfNoDescriptorIsFree(@TempDir Path path) throws IOException {
        WalDirectory files = LocalWalDirectory.createForSyncedFiles(path);
        List<WalFile> openedFiles = new ArrayList<>();
        AtomicInteger descriptorLimit = new AtomicInteger(Integer.MAX_VALUE);
        WalDirectory directory = Reflection.newProxy(WalDirectory.class, (_, method, arguments) -> {
            if (!method.getName().equals("openFile")) {
                return method.invoke(files, arguments);
            }
            openedFiles.removeIf(file -> catchThrowable(file::getSizeBytes) != null);
            if (openedFiles.size() >= descriptorLimit.get()) {
                throw new DiskFullException("No file descriptor");
            }
            openedFiles.add(files.openFile((String) arguments[0]));
            return openedFiles.getLast();
        });
        try (SegmentSet segments = new SegmentSet(directory, MAX_OPEN_COUNT)) {
            writeSegments(segments);
            descriptorLimit.set(MAX_OPEN_COUNT);

            segments.getLiveSegments().forEach(SegmentTest::checkContent);
        }
    }

    private static void writeSegments(SegmentSet segments) throws IOException {
        SegmentWriter writer = new SegmentWriter(segments, BlockBuffer.allocateBlocks(WalFile.BLOCK_BYTES), 1, 1, 0);
        for (int number = 1; number <= 10; number++) {
            ByteBuffer record = new RecordCodec().encodeRecord(Ints.toByteArray(number), Integer.BYTES);
            writer.appendPage(record, new GroupKey(Keys.EMPTY), null);
        }
        segments.commitChanges(1);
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
