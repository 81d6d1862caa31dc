package io.kopra.storage.wal;

import static io.kopra.storage.wal.WalFile.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.kopra.core.environment.StorageBatch;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.proto.WalBatch;
import io.kopra.storage.DataDamageException;
import io.kopra.storage.DiskFullException;
import io.kopra.storage.FaultyDirectory;
import io.kopra.storage.TestBatches;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WriteAheadLogTest {
    private static final WalSettings SETTINGS = new WalSettings(8 * BLOCK_BYTES, 8 * BLOCK_BYTES, 1 << 20);
    private static final long LOG_ID = 0x1234_5678_9abc_def0L;

    /** Makes a frame of two blocks. The first segment holds an empty frame and batches 1 to 3; later ones hold four. */
    private static final int VALUE_BYTES = 6_000;

    private final List<WalBatch> recoveredBatches = new ArrayList<>();
    private FaultyDirectory directory;
    private WriteAheadLog log;

    @BeforeEach
    void createLog() throws IOException {
        directory = new FaultyDirectory();
        recoverLog(1);
    }

    @Test
    void reportsBitFlipInAnyBlockOfSealedLog() throws IOException {
        for (int blockIndex = 0; blockIndex < 21; blockIndex++) {
            createLog();
            writeBatches(1, 10);
            log.sealLog();
            // The eighth block of the first segment is unused.
            int slot = blockIndex < 7 ? blockIndex : blockIndex + 1;
            directory.getContent(Segment.formatName(1 + slot / 8))[slot % 8 * BLOCK_BYTES + 17] ^= 4;
            assertThatThrownBy(() -> recoverLog(1), "block %d", blockIndex).isInstanceOf(DataDamageException.class);
        }
    }

    @Test
    void deletesExcessSegmentsOnlyIfThatFreesEnough() throws IOException {
        writeBatches(1, 40);
        log.releaseSegments(41);
        directory.setCapacityBytes(Long.MAX_VALUE - directory.measureFreeBytes());
        long excessBytes = 9L * SETTINGS.maxSegmentBytes();

        log.deleteExcessSegments(excessBytes + 1);
        assertThat(directory.measureFreeBytes()).isZero();
        log.deleteExcessSegments(excessBytes);
        assertThat(directory.measureFreeBytes()).isEqualTo(excessBytes);

        directory.setCapacityBytes(directory.listFiles().stream()
                .mapToLong(name -> directory.getContent(name).length)
                .sum());
        writeBatches(41, 47);
        assertThat(recoverLog(41)).isEqualTo(47);
    }

    @Test
    void reportsMissingSegmentOrLogId() throws IOException {
        for (String name : List.of("segment-1", "segment-2", LogIdFile.NAME)) {
            createLog();
            writeBatches(1, 10);
            directory.deleteFile(name);
            assertThatThrownBy(() -> recoverLog(1), name).isInstanceOf(DataDamageException.class);
        }
    }

    @Test
    void dropsTornFrameWhoseLaterBlockPersisted() throws IOException {
        writeBatches(1, 2);
        Arrays.fill(directory.getContent("segment-1"), 3 * BLOCK_BYTES, 4 * BLOCK_BYTES, (byte) 0);
        assertThat(recoverLog(1)).isEqualTo(1);
    }

    @Test
    void neverRevivesDroppedFrame() throws IOException {
        writeBatches(1, 2);
        byte[] content = directory.getContent("segment-1");
        content[4 * BLOCK_BYTES] ^= 1;
        assertThat(recoverLog(1)).isEqualTo(1);

        content[4 * BLOCK_BYTES] ^= 1;
        assertThat(recoverLog(1)).isEqualTo(1);
    }

    @Test
    void ignoresPayloadThatImitatesHeader() throws IOException {
        writeBatches(1, 2);
        ByteBuffer secondBlock =
                ByteBuffer.wrap(directory.getContent("segment-1")).slice(4 * BLOCK_BYTES, BLOCK_BYTES);
        new FrameHeader(1_000, 1_000, 0, 0, 0).encodeHeader(secondBlock, LOG_ID + 1);
        assertThat(recoverLog(1)).isEqualTo(1);
    }

    @Test
    void reusesSegmentsWithoutReplayingTheirStaleFrames() throws IOException {
        for (long sequence = 1; sequence <= 101; sequence++) {
            writeBatches(sequence, sequence);
            log.releaseSegments(sequence - 4);
            log.prepareSegment();
        }
        assertThat(directory.listFiles()).containsExactly("log-id", "segment-1", "segment-2", "segment-3");
        assertThat(recoverLog(97)).isEqualTo(101);
        assertThat(recoveredBatches).isEqualTo(createRecords(97, 101));
    }

    @Test
    void refusesUnknownFormatVersion() {
        ByteBuffer block = ByteBuffer.wrap(directory.getContent(LogIdFile.NAME)).putInt(LogIdFile.VERSION_OFFSET, 7);
        block.putInt(LogIdFile.CHECKSUM_OFFSET, FrameHeader.computeChecksum(block, 0, LogIdFile.CHECKSUM_OFFSET));
        assertThatThrownBy(() -> recoverLog(1))
                .isInstanceOf(IOException.class)
                .hasMessage("The WAL has format version 7, but this build reads only version 1");
    }

    @Test
    void refusesAllWorkAfterFailedSync() {
        directory.failNextSync();
        assertThatThrownBy(() -> writeBatches(1, 1)).hasMessage("Injected sync failure");
        assertThatThrownBy(log::syncBatches).isInstanceOf(InvariantViolationError.class);
        assertThatThrownBy(() -> writeBatches(1, 1)).isInstanceOf(InvariantViolationError.class);
    }

    /** The repeated append has more batches, so its frame may belong in another segment than the failed one. */
    @Test
    void repeatsAFrameWhoseOverwriteFoundNoSpace() throws IOException {
        for (int syncedCount = 0; syncedCount < 8; syncedCount++) {
            createLog();
            writeBatches(1, syncedCount);
            log.prepareSegment();
            long sequence = syncedCount + 1L;
            directory.setFailsOverwrites(true);
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatThrownBy(() -> writeBatches(sequence, sequence)).isInstanceOf(DiskFullException.class);
            }

            directory.setFailsOverwrites(false);
            log.appendBatches(List.of(
                    TestBatches.createBatch(sequence, VALUE_BYTES, 1),
                    TestBatches.createBatch(sequence + 1, VALUE_BYTES, 1)));
            log.syncBatches();

            directory.setFailsOverwrites(true);
            assertThat(recoverLog(1)).isEqualTo(sequence + 1);
            assertThat(recoveredBatches).isEqualTo(createRecords(1, sequence + 1));
        }
    }

    @Test
    void repeatsAFrameWhoseSyncFoundNoSpace() throws IOException {
        for (int syncedCount = 0; syncedCount < 8; syncedCount++) {
            createLog();
            writeBatches(1, syncedCount);
            log.prepareSegment();
            long sequence = syncedCount + 1L;
            directory.setLacksSpaceForSyncs(true);
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatThrownBy(() -> writeBatches(sequence, sequence)).isInstanceOf(DiskFullException.class);
            }

            directory.setLacksSpaceForSyncs(false);
            writeBatches(sequence, sequence + 1);

            assertThat(recoverLog(1)).isEqualTo(sequence + 1);
            assertThat(recoveredBatches).isEqualTo(createRecords(1, sequence + 1));
        }
    }

    @Test
    void restartsOnFullDiskAndResumesWhenThereIsSpace() throws IOException {
        writeBatches(1, 7);
        directory.setFull(true);
        assertThat(recoverLog(1)).isEqualTo(7);
        assertThatThrownBy(() -> writeBatches(8, 8)).isInstanceOf(DiskFullException.class);

        directory.setFull(false);
        writeBatches(8, 8);
        assertThat(recoverLog(1)).isEqualTo(8);
    }

    @Test
    @Timeout(60)
    void recoversPrefixOrReportsDamageAfterRandomCorruption() throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        List<WalBatch> expectedBatches = createRecords(1, 10);
        int damageCount = 0;
        int seedCount = 2_000;
        for (int seed = 1; seed <= seedCount; seed++) {
            createLog();
            writeBatches(1, 10);
            boolean isForged = corruptSegment(new SplittableRandom(seed));
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            try {
                recoverLog(1);
            } catch (DataDamageException e) {
                damageCount++;
            }
            assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                    .as("seed=%d", seed)
                    .isLessThan(8 << 20);
            if (!isForged) {
                assertThat(recoveredBatches)
                        .as("seed=%d", seed)
                        .isEqualTo(expectedBatches.subList(0, recoveredBatches.size()));
            }
        }
        assertThat(damageCount).isStrictlyBetween(seedCount / 2, seedCount);
    }

    /** Returns whether the corrupt frame was given valid checksums, so that it reaches the inner decoders. */
    private boolean corruptSegment(SplittableRandom random) {
        String name = Segment.formatName(random.nextInt(1, 4));
        byte[] content = directory.getContent(name);
        int offset = random.nextInt(7) * BLOCK_BYTES;
        int choice = random.nextInt(5);
        switch (choice) {
            case 0 -> directory.truncateFile(name, random.nextInt(content.length));
            case 1 ->
                System.arraycopy(
                        directory.getContent("segment-2"),
                        random.nextInt(8) * BLOCK_BYTES,
                        content,
                        offset,
                        BLOCK_BYTES);
            case 2 -> content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(8));
            default -> forgeFrame(ByteBuffer.wrap(content).slice(offset, 2 * BLOCK_BYTES), random);
        }
        return choice > 2;
    }

    private static void forgeFrame(ByteBuffer frame, SplittableRandom random) {
        FrameHeader header = FrameHeader.decodeHeader(frame, LOG_ID);
        if (header == null) {
            return;
        }
        frame.put(FrameHeader.BYTES + random.nextInt(32), (byte) random.nextInt());
        int checksum = FrameHeader.computeChecksum(frame, FrameHeader.BYTES, header.payloadBytes());
        new FrameHeader(
                        random.nextInt(8) == 0 ? random.nextLong() : header.frameNumber(),
                        random.nextInt(8) == 0 ? random.nextLong() : header.firstSequence(),
                        random.nextInt(4) == 0 ? random.nextInt() : header.batchCount(),
                        random.nextInt(4) == 0 ? random.nextInt() : header.payloadBytes(),
                        checksum)
                .encodeHeader(frame, LOG_ID);
    }

    private long recoverLog(long redoSequence) throws IOException {
        recoveredBatches.clear();
        log = new WriteAheadLog(directory, SETTINGS, LOG_ID);
        return log.recoverBatches(redoSequence, redoSequence - 1, (_, records) -> recoveredBatches.add(records));
    }

    private void writeBatches(long firstSequence, long lastSequence) throws IOException {
        for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
            log.appendBatches(List.of(TestBatches.createBatch(sequence, VALUE_BYTES, 1)));
            log.syncBatches();
        }
    }

    private static List<WalBatch> createRecords(long firstSequence, long lastSequence) {
        return LongStream.rangeClosed(firstSequence, lastSequence)
                .mapToObj(sequence -> TestBatches.createBatch(sequence, VALUE_BYTES, 1))
                .map(StorageBatch::records)
                .toList();
    }
}
