package io.kopra.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.kopra.api.Mutations;
import io.kopra.api.proto.BackupTask;
import io.kopra.backup.BackupVerifier;
import io.kopra.backup.TaskRunner;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.repository.StoredGroup;
import io.kopra.cli.framework.CommandException;
import io.kopra.core.proto.BackupChunk;
import io.kopra.core.proto.BackupFooter;
import io.kopra.core.proto.BackupHeader;
import io.kopra.core.proto.BackupRecord;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.proto.OutboxMessage;
import io.kopra.core.transaction.OutboxKeys;
import io.kopra.core.transaction.RowSpace;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class BackupFormatTest {
    private static final BackupHeader HEADER =
            BackupHeader.newBuilder().setBackupId(7).build();
    private static final MessageSequence SEQUENCE =
            MessageSequence.newBuilder().setPosition(3).build();

    @TempDir
    private Path directory;

    @Test
    void skipsChunksOfACopyThatStartedAgain() throws IOException {
        List<BackupChunk> chunks = List.of(
                createChunk("a", 5, 0, false),
                createChunk("b", 1, 0, true),
                createChunk("a", 9, 0, false),
                createChunk("a", 9, 1, true));
        try (Repository repository = BackupFiles.openFile(writeFile(chunks), _ -> true, _ -> {})) {
            Backup backup = repository.openBackup(null);

            assertThat(backup.findGroup("a").getChunksCount()).isEqualTo(2);
            assertThat(backup.findGroup("a").getClientPosition()).isEqualTo(9);
            assertThat(backup.findGroup("b").getChunksCount()).isEqualTo(1);
            assertThat(backup.getManifest().getGroupCount()).isEqualTo(2);
            assertThat(backup.getManifest().getRowCount()).isEqualTo(3);
        }
    }

    @Test
    void reportsTheFileSizeWithoutConvertingAnyGroup() throws IOException {
        Path file = writeFile(List.of(createChunk("a", 1, 0, true)));
        try (Repository repository = BackupFiles.openFile(file, _ -> false, _ -> {})) {
            assertThat(repository.openBackup(null).getManifest().getTotalBytes())
                    .isEqualTo(Files.size(file));
        }
    }

    @Test
    void splitsBroadcastsAndOmitsTheAcknowledgedReceiversThatTheFileLacks() throws IOException {
        List<String> receiverIds =
                IntStream.range(0, 3_001).mapToObj(index -> "member" + index).toList();
        OutboxMessage.Builder message = OutboxMessage.newBuilder();
        message.getMessageBuilder()
                .addAllReceiverGroupIds(receiverIds)
                .getProcedureCallBuilder()
                .setName("invite");
        BackupChunk.Builder messages = BackupChunk.newBuilder().setGroupId("calendar");
        BackupChunk.Builder deliveries = messages.clone().setChunkIndex(1).setIsLast(true);
        for (int position = 1; position <= 9; position++) {
            MessageSequence sequence =
                    MessageSequence.newBuilder().setPosition(position).build();
            messages.addInternalRows(RowSpace.OUTBOX_MESSAGES
                    .createPut(
                            OutboxKeys.encodeSequence(sequence), message.build().toByteString())
                    .getPut());
            for (String receiverId : receiverIds.subList(1, receiverIds.size())) {
                deliveries.addInternalRows(RowSpace.OUTBOX_DELIVERIES
                        .createPut(OutboxKeys.encodeDeliveryKey(receiverId, sequence), ByteString.EMPTY)
                        .getPut());
            }
        }
        Path file = writeFile(List.of(messages.build(), deliveries.build()));

        try (Repository repository = BackupFiles.openFile(file, _ -> true, _ -> {})) {
            Backup backup = repository.openBackup(null);
            TaskRunner runner = TaskRunner.createLocalRunner(BackupTask.getDefaultInstance(), () -> repository, () -> {
                throw new AssertionError("Verification needs no cluster");
            });
            BackupVerifier.verifyBackup(backup, runner, _ -> {});

            StoredGroup stored = new StoredGroup(repository, backup.findGroup("calendar"));
            assertThat(IntStream.range(0, stored.getBatchCount())
                            .mapToObj(stored::readBatch)
                            .flatMap(chunk -> chunk.getMessagesList().stream())
                            .map(exported -> exported.getUndelivered().getReceiverGroupIdsCount()))
                    .hasSize(9)
                    .containsOnly(3_000);
        }
    }

    @Test
    void namesTheCauseOfEachRefusal() throws IOException {
        byte[] futureVersion = Files.readAllBytes(writeFile(List.of()));
        futureVersion[11] = 2;
        assertRefused(futureVersion, "format version 2");
        assertRefused("site: a\nseeds: {}\n".getBytes(StandardCharsets.UTF_8), "not a Kopra backup");
        assertRefused(Files.readAllBytes(writeFile(List.of(createChunk("a", 1, 0, false)))), "lack their last chunk");
        assertRefused(Files.readAllBytes(writeFile(List.of(createChunk("a", 1, 1, true)))), "out of sequence");
        assertRefused(Files.readAllBytes(writeFile(List.of(createChunk("kopra/map", 1, 0, true)))), "reserved prefix");
    }

    @Test
    void detectsEveryTruncationAndBitFlip() throws IOException {
        byte[] bytes =
                Files.readAllBytes(writeFile(List.of(createChunk("a", 1, 0, true), createChunk("b", 1, 0, true))));
        assertRefused(Arrays.copyOf(bytes, bytes.length + 1), "data follows the footer");
        for (int index = 0; index < bytes.length; index++) {
            assertRefused(Arrays.copyOf(bytes, index), "test");
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                byte[] damaged = bytes.clone();
                damaged[index] ^= (byte) (1 << bit);
                assertRefused(damaged, "test");
            }
        }
    }

    /** Checksums are recomputed, so the damage reaches the decoder and the code that plans a restore. */
    @Test
    @Timeout(60)
    void refusesOrAcceptsMutatedRecordsWithoutAnInternalError() throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Random random = new Random(1);
        byte[] original = BackupRecord.newBuilder()
                .setChunk(createChunk("a", 1, 0, true))
                .build()
                .toByteArray();
        int acceptedCount = 0;
        int iterationCount = 20_000;
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            byte[] record = original.clone();
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                record[random.nextInt(record.length)] = (byte) random.nextInt(random.nextBoolean() ? 16 : 256);
            }
            byte[] file = encodeFile(List.of(record));
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            try {
                BackupIndex index = BackupIndex.verifyBackup(openReader(file), _ -> {});
                index.visitChunks(
                        openReader(file),
                        chunk -> BackupFiles.convertChunk(chunk, new ArrayList<>(), (_, _) -> true),
                        _ -> {});
                acceptedCount++;
            } catch (CommandException exception) {
                assertThat(exception.getError().code()).isEqualTo("INVALID_BACKUP");
            }
            assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(16 << 20);
        }
        assertThat(acceptedCount).isBetween(iterationCount / 100, iterationCount / 2);
    }

    private static BackupChunk createChunk(String groupId, long position, long chunkIndex, boolean isLast) {
        OutboxMessage.Builder message = OutboxMessage.newBuilder();
        message.getMessageBuilder()
                .addReceiverGroupIds("b")
                .getProcedureCallBuilder()
                .setName("test");
        ByteString sequence = OutboxKeys.encodeSequence(SEQUENCE);
        return BackupChunk.newBuilder()
                .setGroupId(groupId)
                .setPosition(position)
                .setChunkIndex(chunkIndex)
                .setIsLast(isLast)
                .addUserRows(Mutations.createRow(sequence, sequence))
                .addInternalRows(RowSpace.OUTBOX_MESSAGES
                        .createPut(sequence, message.build().toByteString())
                        .getPut())
                .addInternalRows(RowSpace.OUTBOX_DELIVERIES
                        .createPut(OutboxKeys.encodeDeliveryKey("b", SEQUENCE), ByteString.EMPTY)
                        .getPut())
                .addInternalRows(RowSpace.HIGH_WATER_MARKS
                        .createPut(ByteString.copyFromUtf8("c"), sequence)
                        .getPut())
                .build();
    }

    private Path writeFile(List<BackupChunk> chunks) throws IOException {
        List<byte[]> records = chunks.stream()
                .map(chunk -> BackupRecord.newBuilder().setChunk(chunk).build().toByteArray())
                .toList();
        return Files.write(directory.resolve("backup"), encodeFile(records));
    }

    private static byte[] encodeFile(List<byte[]> chunkRecords) {
        List<byte[]> records = new ArrayList<>(chunkRecords);
        records.addFirst(BackupRecord.newBuilder().setHeader(HEADER).build().toByteArray());
        records.add(BackupRecord.newBuilder()
                .setFooter(BackupFooter.getDefaultInstance())
                .build()
                .toByteArray());
        ByteBuffer file = ByteBuffer.allocate(1_000
                        + records.stream().mapToInt(record -> record.length).sum())
                .putLong(BackupFormat.MAGIC)
                .putInt(BackupFormat.VERSION);
        int checksum = 0;
        for (byte[] record : records) {
            checksum = BackupFormat.computeChecksum(checksum, record);
            file.putInt(record.length).putInt(checksum).put(record);
        }
        return Arrays.copyOf(file.array(), file.position());
    }

    private static BackupReader openReader(byte[] bytes) {
        return new BackupReader("test", new ByteArrayInputStream(bytes));
    }

    private static void assertRefused(byte[] bytes, String expectedMessage) {
        assertThatThrownBy(() -> BackupIndex.verifyBackup(openReader(bytes), _ -> {}))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining(expectedMessage);
    }
}
