package io.kopra.cli.backup;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.api.Shards;
import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.ExportedMessage;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.PartitionIndex;
import io.kopra.api.proto.Row;
import io.kopra.backup.ProgressBar;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.PackWriter;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.storage.ZipStore;
import io.kopra.core.proto.BackupChunk;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.transaction.EncodedExport;
import io.kopra.core.transaction.OutboxKeys;
import io.kopra.core.transaction.RowSpace;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Opens a backup file. One of format 1 is verified, and converted to a temporary file of the current format. */
public final class BackupFiles {
    private static final int PARTITION_COUNT = 64;

    private final Repository target;
    private final PackWriter packs;
    private final List<String> siteNames = new ArrayList<>();
    private final Map<String, GroupEntry.Builder> entries = new HashMap<>();
    private final Map<String, Set<ByteString>> deliveryKeysBySender = new HashMap<>();

    private BackupFiles(Repository target) {
        this.target = target;
        packs = new PackWriter(target);
    }

    /** The result may lack the groups that {@code isNeeded} refuses, although its manifest counts them. */
    public static Repository openFile(Path file, Predicate<String> isNeeded, Consumer<String> progressPrinter)
            throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            if (!Arrays.equals(input.readNBytes(Long.BYTES), Longs.toByteArray(BackupFormat.MAGIC))) {
                return new Repository(ZipStore.openFile(file));
            }
        }
        Path directory = Files.createTempDirectory("kopra-backup");
        Path convertedFile = directory.resolve(file.getFileName());
        try (ZipStore store = ZipStore.createFile(convertedFile)) {
            new BackupFiles(new Repository(store)).convertFile(file, isNeeded, progressPrinter);
            store.finishFile();
            return new Repository(ZipStore.openFile(convertedFile));
        } finally {
            Files.deleteIfExists(convertedFile);
            Files.delete(directory);
        }
    }

    private void convertFile(Path file, Predicate<String> isNeeded, Consumer<String> progressPrinter)
            throws IOException {
        long sizeBytes = Files.size(file);
        ProgressBar progress = new ProgressBar(progressPrinter, "Converting", 3 * sizeBytes, "bytes read");
        BackupIndex index;
        try (BackupReader reader = new BackupReader(file.toString(), Files.newInputStream(file))) {
            index = BackupIndex.verifyBackup(reader, progress::setCompleted);
        }
        // A group's deliveries follow its messages, so they need a pass of their own.
        List<Consumer<BackupChunk>> passes = List.of(this::collectDeliveries, this::writeChunks);
        for (int pass = 0; pass < passes.size(); pass++) {
            Consumer<BackupChunk> visitor = passes.get(pass);
            long completedBytes = (pass + 1) * sizeBytes;
            try (BackupReader reader = new BackupReader(file.toString(), Files.newInputStream(file))) {
                index.visitChunks(
                        reader,
                        chunk -> {
                            if (isNeeded.test(chunk.getGroupId())) {
                                visitor.accept(chunk);
                            }
                        },
                        offset -> progress.setCompleted(completedBytes + offset));
            }
        }
        packs.flushPack();
        writeIndexes(index, sizeBytes);
        progress.finishStep();
    }

    private void collectDeliveries(BackupChunk chunk) {
        entries.computeIfAbsent(chunk.getGroupId(), GroupEntry.newBuilder()::setGroupId)
                .setClientPosition(chunk.getPosition());
        for (Row row : chunk.getInternalRowsList()) {
            if (RowSpace.OUTBOX_DELIVERIES.containsKey(row.getKey())) {
                deliveryKeysBySender
                        .computeIfAbsent(chunk.getGroupId(), _ -> new HashSet<>())
                        .add(RowSpace.decodeKey(row.getKey()));
            }
        }
    }

    private void writeChunks(BackupChunk source) {
        Set<ByteString> deliveryKeys = deliveryKeysBySender.getOrDefault(source.getGroupId(), Set.of());
        // A receiver in the file may have been copied before it acknowledged the message, so its mark decides.
        GroupChunk chunk = convertChunk(
                source,
                siteNames,
                (receiverId, sequence) -> entries.containsKey(receiverId)
                        || deliveryKeys.contains(OutboxKeys.encodeDeliveryKey(receiverId, sequence)));
        GroupEntry.Builder entry = Objects.requireNonNull(entries.get(source.getGroupId()));
        splitChunk(chunk).forEach(part -> packs.writeChunk(entry, part));
    }

    /** A chunk of format 1 may have any number of receivers. Each part fits in one commit. */
    private static List<GroupChunk> splitChunk(GroupChunk chunk) {
        List<GroupChunk> parts = new ArrayList<>();
        GroupChunk.Builder part = chunk.toBuilder().clearMessages();
        int receiverCount = 0;
        for (ExportedMessage message : chunk.getMessagesList()) {
            if (receiverCount >= Limits.MAX_MESSAGES) {
                parts.add(part.build());
                part.clearMessages().clearRows().clearTransactionRows().clearMarks();
                receiverCount = 0;
            }
            part.addMessages(message);
            receiverCount += Math.max(1, message.getUndelivered().getReceiverGroupIdsCount());
        }
        parts.add(part.build());
        return parts;
    }

    private void writeIndexes(BackupIndex source, long fileBytes) {
        BackupManifest.Builder manifest = BackupManifest.newBuilder()
                .setFormatVersion(Repository.FORMAT_VERSION)
                .setBackupId(HexFormat.of().toHexDigits(source.header().getBackupId()))
                .setClusterId(source.header().getClusterId())
                .setCreatedMillis(source.header().getCreatedMillis())
                .setShardCount(PARTITION_COUNT)
                .setShardsPerPartition(1)
                .addAllSiteNames(siteNames);
        Map<Integer, List<GroupEntry>> entriesByPartition = entries.values().stream()
                .map(GroupEntry.Builder::build)
                .collect(Collectors.groupingBy(entry -> Shards.computeShard(entry.getGroupId(), PARTITION_COUNT)));
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            PartitionIndex index = PartitionIndex.newBuilder()
                    .setBackupId(manifest.getBackupId())
                    .setPartition(partition)
                    .addAllGroups(entriesByPartition.getOrDefault(partition, List.of()))
                    .build();
            target.putIndex(index);
            Backup.addToTotals(manifest, index);
        }
        target.finishBackup(manifest.setGroupCount(source.groupCount())
                .setRowCount(source.rowCount())
                .setTotalBytes(fileBytes)
                .setWrittenBytes(fileBytes)
                .setUncompressedBytes(fileBytes)
                .build());
    }

    /** Adds the sites of the chunk's placement to {@code siteNames}, whose indexes the result uses. */
    static GroupChunk convertChunk(
            BackupChunk source, List<String> siteNames, BiPredicate<String, MessageSequence> isUndelivered) {
        GroupChunk.Builder chunk =
                GroupChunk.newBuilder().setIsDeleted(source.getIsDeleted()).addAllRows(source.getUserRowsList());
        for (String siteName : source.getPlacement().getFullSitesList()) {
            if (!siteNames.contains(siteName)) {
                siteNames.add(siteName);
            }
            chunk.setFullSites(chunk.getFullSites() | 1 << siteNames.indexOf(siteName));
        }
        chunk.setHomeSite(Math.max(0, siteNames.indexOf(source.getPlacement().getHomeSite())));
        for (Row row : source.getInternalRowsList()) {
            ByteString key = row.getKey();
            if (RowSpace.HIGH_WATER_MARKS.containsKey(key)) {
                chunk.addMarksBuilder()
                        .setGroupId(RowSpace.decodeKey(key).toStringUtf8())
                        .setSequence(row.getValue());
            } else if (RowSpace.TRANSACTION_IDS.containsKey(key)) {
                chunk.addTransactionRows(row);
            } else if (RowSpace.OUTBOX_MESSAGES.containsKey(key)) {
                MessageSequence sequence = OutboxKeys.decodeSequence(key);
                chunk.addMessages(EncodedExport.convertOutboxMessage(
                                        row, receiverId -> isUndelivered.test(receiverId, sequence))
                                .decodeMessage())
                        .setHasOutboxMessages(true);
            } else if (RowSpace.DEAD_LETTERS.containsKey(key)) {
                chunk.addMessages(EncodedExport.convertDeadLetter(row).decodeMessage());
            }
        }
        return chunk.setUsesQueues(chunk.getMarksCount() + chunk.getMessagesCount() > 0)
                .build();
    }
}
