package io.kopra.backup.repository;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.ChunkExtent;
import io.kopra.api.proto.ChunkList;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.PartitionIndex;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.backup.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Backups that share unchanged chunks. Thread-safe. An object is written only after those that it names:
 *
 * <ul>
 *   <li>{@code started/BACKUP}: the manifest without totals, before anything else.
 *   <li>{@code packs/XX/PACK}: chunks and chunk lists of any groups.
 *   <li>{@code indexes/BACKUP.PARTITION}: where each group of a run of shards has its chunks.
 *   <li>{@code finished/BACKUP}: the manifest.
 * </ul>
 */
public record Repository(ObjectStore store) implements AutoCloseable {
    public static final int FORMAT_VERSION = 2;

    private static final String STARTED = "started";
    private static final String FINISHED = "finished";
    private static final String PACKS = "packs";
    private static final int MAX_CONCURRENT_DELETES = 32;

    /** Returns the ids of all backups, finished or not, oldest first. */
    public List<String> listStartedIds() {
        return listIds(STARTED);
    }

    public List<String> listFinishedIds() {
        return listIds(FINISHED);
    }

    private List<String> listIds(String directoryName) {
        return store.listNames(directoryName).stream()
                .map(name -> name.substring(directoryName.length() + 1))
                .toList();
    }

    public void startBackup(BackupManifest manifest) {
        putMessage(STARTED + "/" + manifest.getBackupId(), manifest);
    }

    public void finishBackup(BackupManifest manifest) {
        putMessage(FINISHED + "/" + manifest.getBackupId(), manifest);
    }

    /** Throws {@link BackupException} if the backup was never started here, or is deleted. */
    public BackupManifest readStartedManifest(String backupId) {
        return readManifest(STARTED, backupId);
    }

    /** Returns null if the backup is deleted. */
    public @Nullable BackupManifest findStartedManifest(String backupId) {
        return readMessage(BackupManifest.parser(), STARTED + "/" + backupId);
    }

    /** Returns a finished backup, or the latest one if {@code backupId} is null. */
    public Backup openBackup(@Nullable String backupId) {
        List<String> candidateIds = backupId == null ? listFinishedIds() : List.of(backupId);
        if (candidateIds.isEmpty()) {
            throw new BackupException("NOT_FOUND", store + " has no finished backup");
        }
        return new Backup(this, readManifest(FINISHED, candidateIds.getLast()));
    }

    private BackupManifest readManifest(String directoryName, String backupId) {
        BackupManifest manifest = backupId.matches("[0-9A-Za-z-]+")
                ? readMessage(BackupManifest.parser(), directoryName + "/" + backupId)
                : null;
        if (manifest == null) {
            throw new BackupException("NOT_FOUND", "%s has no %s backup %s".formatted(store, directoryName, backupId));
        }
        if (manifest.getFormatVersion() != FORMAT_VERSION) {
            throw new BackupException(
                    "INVALID_BACKUP",
                    "%s has backup format version %d; this release reads versions up to %d"
                            .formatted(store, manifest.getFormatVersion(), FORMAT_VERSION));
        }
        if (!manifest.getBackupId().equals(backupId)
                || manifest.getShardCount() <= 0
                || manifest.getShardsPerPartition() <= 0) {
            throw BackupException.createDamageException(store, "the manifest of backup " + backupId + " is invalid");
        }
        return manifest;
    }

    public void putIndex(PartitionIndex index) {
        putMessage(formatIndexName(index.getBackupId(), index.getPartition()), index);
    }

    /** Returns null if the backup has not copied the partition. */
    public @Nullable PartitionIndex findIndex(String backupId, int partition) {
        String name = formatIndexName(backupId, partition);
        PartitionIndex index = readMessage(PartitionIndex.parser(), name);
        if (index != null
                && !formatIndexName(index.getBackupId(), index.getPartition()).equals(name)) {
            throw BackupException.createDamageException(describeObject(name), "it holds another index");
        }
        return index;
    }

    /** Returns an empty list if the group has none. */
    public ChunkList readChunkList(GroupEntry entry) {
        return entry.hasChunkList()
                ? readFrames(ChunkList.parser(), List.of(entry.getChunkList())).getFirst()
                : ChunkList.getDefaultInstance();
    }

    /** The extents must follow each other in one pack. */
    List<GroupChunk> readChunks(List<ChunkExtent> extents) {
        return readFrames(GroupChunk.parser(), extents);
    }

    private <T> List<T> readFrames(Parser<T> parser, List<ChunkExtent> extents) {
        String name = formatPackName(extents.getFirst().getPackId());
        int firstOffset = extents.getFirst().getOffset();
        int length = extents.stream().mapToInt(ChunkExtent::getLength).sum();
        byte[] frames = store.readRange(name, firstOffset, length);
        if (frames == null || frames.length < length) {
            throw BackupException.createDamageException(
                    describeObject(name), frames == null ? "it is missing" : "it is truncated");
        }
        List<T> messages = new ArrayList<>();
        for (ChunkExtent extent : extents) {
            int start = extent.getOffset() - firstOffset;
            byte[] frame = Arrays.copyOfRange(frames, start, start + extent.getLength());
            if (Frames.computeChecksum(frame) != extent.getChecksum()) {
                throw BackupException.createDamageException(
                        describeObject(name), "checksum mismatch at offset " + extent.getOffset());
            }
            messages.add(Frames.decodeFrame(parser, frame, describeObject(name)));
        }
        return messages;
    }

    /**
     * Deletes a backup, and returns the number of packs that were deleted because no other backup uses them. Refuses
     * while a later backup may be running, which could start to use one of them.
     */
    public int deleteBackup(String backupId) {
        BackupManifest manifest = readStartedManifest(backupId);
        listOtherIdsIfIdle(backupId);
        store.deleteObject(FINISHED + "/" + backupId);
        Partition.listPartitions(manifest)
                .forEach(partition -> store.deleteObject(formatIndexName(backupId, partition.index())));
        // A backup that starts after the second check writes no pack that is listed before it.
        Set<String> unusedNames = new HashSet<>(store.listNames(PACKS));
        List<String> finishedIds = listFinishedIds();
        for (String otherId : listOtherIdsIfIdle(backupId)) {
            Backup other = new Backup(this, readStartedManifest(otherId));
            for (Partition partition : other.listPartitions()) {
                PartitionIndex index = finishedIds.contains(otherId)
                        ? other.readIndex(partition.index())
                        : findIndex(otherId, partition.index());
                Stream.ofNullable(index)
                        .flatMap(present -> present.getGroupsList().stream())
                        .flatMap(group -> group.getPackIdsList().stream())
                        .distinct()
                        .forEach(packId -> unusedNames.remove(formatPackName(packId)));
            }
        }
        ConcurrentTasks.runForEach(List.copyOf(unusedNames), MAX_CONCURRENT_DELETES, store::deleteObject);
        store.deleteObject(STARTED + "/" + backupId);
        // A backup that was still running may have finished meanwhile.
        store.deleteObject(FINISHED + "/" + backupId);
        return unusedNames.size();
    }

    /** Returns the ids besides {@code backupId}, or throws if the latest backup is one of them and is unfinished. */
    private List<String> listOtherIdsIfIdle(String backupId) {
        List<String> startedIds = listStartedIds();
        String latestId = startedIds.getLast();
        if (!latestId.equals(backupId) && !listFinishedIds().contains(latestId)) {
            throw new BackupException(
                    "UNAVAILABLE",
                    "Backup %s is unfinished; finish or delete it before deleting another".formatted(latestId));
        }
        return startedIds.stream().filter(id -> !id.equals(backupId)).toList();
    }

    @Override
    public void close() {
        store.close();
    }

    static String formatPackName(long packId) {
        String digits = HexFormat.of().toHexDigits(packId);
        return PACKS + "/" + digits.substring(0, 2) + "/" + digits;
    }

    private static String formatIndexName(String backupId, int partition) {
        return "indexes/" + backupId + "." + partition;
    }

    private String describeObject(String name) {
        return "Object %s of %s".formatted(name, store);
    }

    private void putMessage(String name, MessageLite message) {
        store.putObject(name, UnsafeByteOperations.unsafeWrap(Frames.encodeFrame(message)));
    }

    private <T> @Nullable T readMessage(Parser<T> parser, String name) {
        byte[] frame = store.readObject(name);
        return frame == null ? null : Frames.decodeFrame(parser, frame, describeObject(name));
    }
}
