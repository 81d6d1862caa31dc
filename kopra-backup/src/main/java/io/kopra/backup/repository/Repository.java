package io.kopra.backup.repository;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.ChunkExtent;
import io.kopra.api.proto.ChunkList;
import io.kopra.api.proto.GarbageList;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.PackRecord;
import io.kopra.api.proto.PartitionIndex;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ObjectStore;
import io.kopra.backup.storage.ZipStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Backups that share unchanged chunks. Thread-safe. {@link BackupWriter} and {@link BackupDeleter} have the protocol,
 * which needs no conditional write, and tolerates any delay of a write.
 *
 * <ul>
 *   <li>{@code started/BACKUP}: the manifest without totals, before the backup's other objects.
 *   <li>{@code ids/BACKUP}: a marker that a delete removes last, so that it can be repeated without a tombstone. Its content
 *       tells whether the backup is confirmed: a command has seen both of its manifests.
 *   <li>{@code packs/XX/PACK}: chunks and chunk lists of any groups. See {@link FrameCipher}.
 *   <li>{@code indexes/BACKUP.INDEX.PARTITION}: where each group of a run of shards has its chunks.
 *   <li>{@code finished/BACKUP}: the manifest, which names its indexes.
 *   <li>{@code deleted/BACKUP}: a tombstone. The backup no longer exists, whichever of its objects do.
 *   <li>{@code garbage/LIST}, {@code damaged/PACK} and {@code unreadable/PACK}: packs that no new backup may use.
 *   <li>{@code leases/RUN}: see {@link CutLease}.
 * </ul>
 */
public record Repository(ObjectStore store) implements AutoCloseable {
    public static final int FORMAT_VERSION = 4;

    static final String STARTED = "started";
    static final String FINISHED = "finished";
    static final String DELETED = "deleted";
    static final String IDS = "ids";
    static final String INDEXES = "indexes";
    static final String PACKS = "packs";
    static final String GARBAGE = "garbage";
    static final String DAMAGED = "damaged";
    static final String UNREADABLE = "unreadable";

    private static final int MIN_FORMAT_VERSION = 2;
    private static final ByteString MARKER_CONTENT = ByteString.copyFromUtf8("\n");
    private static final ByteString CONFIRMED_MARKER_CONTENT = ByteString.copyFromUtf8("confirmed\n");

    /** Release 0.6.0 recorded a read error as a marker in {@link #DAMAGED} with this content. */
    private static final ByteString READ_ERROR_MARKER_CONTENT = ByteString.copyFromUtf8("unreadable\n");

    /** The ids of a repository's backups in ascending order, which is that of their starts. */
    public record Catalog(NavigableSet<String> ids, NavigableSet<String> finishedIds, Set<String> deletedIds) {}

    /** Only {@code deletedIds} has the backups with a tombstone. */
    public Catalog readCatalog() {
        NavigableSet<String> ids = listIds(STARTED);
        NavigableSet<String> finishedIds = listIds(FINISHED);
        Set<String> deletedIds = listIds(DELETED);
        finishedIds.removeIf(
                backupId -> !ids.contains(backupId) && !deletedIds.contains(backupId) && isOrphanManifest(backupId));
        ids.addAll(finishedIds);
        ids.removeAll(deletedIds);
        finishedIds.removeAll(deletedIds);
        return new Catalog(ids, finishedIds, deletedIds);
    }

    /**
     * Returns the backups of {@code catalog} that can be a base. One without a started manifest may be the target of a
     * delete that has no garbage list.
     */
    public Set<String> listBaseIds(Catalog catalog) {
        Set<String> baseIds = listIds(STARTED);
        baseIds.retainAll(catalog.ids());
        return baseIds;
    }

    NavigableSet<String> listIds(String directoryName) {
        return store.listNames(directoryName).stream()
                .filter(name -> name.startsWith(directoryName + "/"))
                .map(name -> name.substring(directoryName.length() + 1))
                .filter(BackupIds::isValidId)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /**
     * After a failure, the caller must use another id: a duplicate of this write could otherwise undo a delete that has
     * no tombstone.
     */
    public void startBackup(BackupManifest manifest) {
        store.putObjectOnce(STARTED + "/" + manifest.getBackupId(), ByteString.copyFrom(Frames.encodeFrame(manifest)));
    }

    /** Checks nothing, which suits only a file. See {@link BackupWriter}. */
    public void finishBackup(BackupManifest manifest) {
        putMessage(FINISHED + "/" + manifest.getBackupId(), manifest);
    }

    /** Returns whether the backup was started here, and is not deleted. */
    public boolean hasBackup(String backupId) {
        // In this order, because a delete removes the tombstone last.
        return !hasObject(DELETED, backupId) && (hasObject(STARTED, backupId) || !isRemnant(backupId));
    }

    /** Returns whether the finished manifest arrived after a delete had removed the started one and an index. */
    private boolean isOrphanManifest(String backupId) {
        Boolean hasStartedManifest = BackupException.findReadable(() -> hasObject(STARTED, backupId));
        return hasStartedManifest != null && !hasStartedManifest && isRemnant(backupId);
    }

    /** For a backup without a started manifest. A confirmed one with a finished manifest is damaged, and not deleted. */
    private boolean isRemnant(String backupId) {
        return lacksNamedIndex(backupId) && !(isConfirmed(backupId) && hasObject(FINISHED, backupId));
    }

    private boolean isConfirmed(String backupId) {
        byte[] marker = BackupIds.isValidId(backupId)
                ? BackupException.findReadable(() -> store.readObject(IDS + "/" + backupId))
                : null;
        return marker != null && CONFIRMED_MARKER_CONTENT.equals(ByteString.copyFrom(marker));
    }

    /** Call it after both manifests were seen. A failure is ignored, since the next backup repeats it. */
    void confirmBackup(String backupId) {
        try {
            store.putObjectOnce(IDS + "/" + backupId, CONFIRMED_MARKER_CONTENT);
        } catch (UncheckedIOException _) {
            // The backup is complete without it.
        }
    }

    /** Confirms the backups of earlier releases, and those whose command has stopped just before it. */
    void confirmFinishedBackups() {
        Set<String> backupIds = listBaseIds(readCatalog());
        backupIds.retainAll(listIds(FINISHED));
        store.visitObjects(IDS, (name, sizeBytes) -> {
            if (sizeBytes == CONFIRMED_MARKER_CONTENT.size()) {
                backupIds.remove(name.substring(IDS.length() + 1));
            }
        });
        backupIds.forEach(this::confirmBackup);
    }

    /**
     * Returns true if the finished manifest is absent. A damaged or unreadable one names at least one index, so it lacks
     * that if the backup has none.
     */
    private boolean lacksNamedIndex(String backupId) {
        BackupManifest manifest;
        try {
            manifest = findManifest(FINISHED, backupId);
        } catch (BackupException | UncheckedIOException exception) {
            if (listIndexNames().stream().noneMatch(name -> name.backupId().equals(backupId))) {
                return true;
            }
            if (exception instanceof BackupException backupException && backupException.isDamage()) {
                return false;
            }
            throw exception;
        }
        return manifest == null
                || Partition.listPartitions(manifest).stream()
                        .map(partition ->
                                IndexName.getName(manifest, partition.index()).formatName())
                        .anyMatch(name -> store.readRange(name, 0, 1) == null);
    }

    /** Throws {@link BackupException} if the backup was never started here, or is deleted. */
    public void checkBackupExists(String backupId) {
        if (!hasBackup(backupId)) {
            throw createNotFoundException(STARTED, backupId);
        }
    }

    boolean hasObject(String directoryName, String backupId) {
        return BackupIds.isValidId(backupId) && store.readObject(directoryName + "/" + backupId) != null;
    }

    /** Returns the manifest of a backup in {@code catalog}, or null if it is damaged, unreadable or was deleted since. */
    public @Nullable BackupManifest findIntactManifest(Catalog catalog, String backupId) {
        String directoryName = catalog.finishedIds().contains(backupId) ? FINISHED : STARTED;
        return BackupException.findReadable(() -> findManifest(directoryName, backupId));
    }

    /** Returns null if neither manifest of the backup is readable and intact. */
    @Nullable
    String findClusterId(String backupId) {
        return Stream.of(FINISHED, STARTED)
                .flatMap(directoryName ->
                        Stream.ofNullable(BackupException.findReadable(() -> findManifest(directoryName, backupId))))
                .map(BackupManifest::getClusterId)
                .findFirst()
                .orElse(null);
    }

    /** Returns a finished backup. If {@code backupId} is null, see {@link LatestBackups#openOnlyClusterBackup}. */
    public Backup openBackup(@Nullable String backupId) {
        if (backupId == null) {
            return new LatestBackups(this).openOnlyClusterBackup();
        }
        BackupManifest manifest = hasObject(DELETED, backupId) ? null : findManifest(FINISHED, backupId);
        if (manifest == null || isOrphanManifest(backupId)) {
            throw createNotFoundException(FINISHED, backupId);
        }
        return new Backup(this, manifest);
    }

    BackupException createNotFoundException(String directoryName, String backupId) {
        return new BackupException("NOT_FOUND", "%s has no %s backup %s".formatted(store, directoryName, backupId));
    }

    private @Nullable BackupManifest findManifest(String directoryName, String backupId) {
        BackupManifest manifest = BackupIds.isValidId(backupId)
                ? readMessage(BackupManifest.parser(), directoryName + "/" + backupId)
                : null;
        if (manifest == null) {
            return null;
        }
        if (manifest.getFormatVersion() < MIN_FORMAT_VERSION || manifest.getFormatVersion() > FORMAT_VERSION) {
            throw new BackupException(
                    "INVALID_BACKUP",
                    "%s has backup format version %d; this release reads versions up to %d"
                            .formatted(store, manifest.getFormatVersion(), FORMAT_VERSION));
        }
        if (!manifest.getBackupId().equals(backupId)
                || manifest.getShardCount() <= 0
                || manifest.getShardsPerPartition() <= 0
                || (manifest.getIndexIdsCount() != 0
                        && manifest.getIndexIdsCount()
                                != Partition.listPartitions(manifest).size())) {
            throw BackupException.createDamageException(store, "the manifest of backup " + backupId + " is invalid");
        }
        return manifest;
    }

    /** Removes the index again if its backup has a tombstone, because that delete may not have listed it. */
    public void putIndex(PartitionIndex index) {
        String name = IndexName.getName(index).formatName();
        putMessage(name, index);
        if (!(store instanceof ZipStore) && hasObject(DELETED, index.getBackupId())) {
            store.deleteObject(name);
        }
    }

    /** Returns the indexes of all backups, including those of attempts that no manifest names. */
    List<IndexName> listIndexNames() {
        return store.listNames(INDEXES).stream()
                .flatMap(name -> Stream.ofNullable(IndexName.parseName(name)))
                .toList();
    }

    /** Returns null if there is no such index. */
    public @Nullable PartitionIndex findIndex(IndexName name) {
        PartitionIndex index = readMessage(PartitionIndex.parser(), name.formatName());
        if (index != null && !IndexName.getName(index).equals(name)) {
            throw BackupException.createDamageException(describeObject(name.formatName()), "it holds another index");
        }
        return index;
    }

    /** Returns an empty list if the group has none. */
    public ChunkList readChunkList(GroupEntry entry) {
        if (!entry.hasChunkList()) {
            return ChunkList.getDefaultInstance();
        }
        ChunkExtent extent = entry.getChunkList();
        return Frames.decodeFrame(
                ChunkList.parser(), readFrames(List.of(extent)).getFirst(), describePack(extent));
    }

    String describePack(ChunkExtent extent) {
        return describeObject(formatPackName(extent.getPackId()));
    }

    /** The extents must follow each other in one pack. */
    List<byte[]> readFrames(List<ChunkExtent> extents) {
        long packId = extents.getFirst().getPackId();
        String name = formatPackName(packId);
        int firstOffset = extents.getFirst().getOffset();
        int length = extents.stream().mapToInt(ChunkExtent::getLength).sum();
        byte[] frames;
        try {
            frames = store.readRange(name, firstOffset, length);
        } catch (UncheckedIOException exception) {
            String message = describeObject(name) + " is unreadable: " + exception.getMessage()
                    + recordDamage(packId, UNREADABLE);
            throw new UncheckedIOException(message, new IOException(message, exception));
        }
        if (frames == null) {
            throw BackupException.createDamageException(describeObject(name), "it is missing");
        }
        if (frames.length < length) {
            throw reportDamage(packId, "it is truncated");
        }
        List<byte[]> verifiedFrames = new ArrayList<>();
        for (ChunkExtent extent : extents) {
            int start = extent.getOffset() - firstOffset;
            byte[] frame = Arrays.copyOfRange(frames, start, start + extent.getLength());
            if (Frames.computeChecksum(frame) != extent.getChecksum()) {
                throw reportDamage(packId, "checksum mismatch at offset " + extent.getOffset());
            }
            verifiedFrames.add(
                    switch (extent.getKey().size()) {
                        case 0 -> frame;
                        case FrameCipher.KEY_BYTES -> FrameCipher.applyKey(extent.getKey(), frame);
                        default ->
                            throw BackupException.createDamageException(
                                    store,
                                    "a chunk has a key of %d bytes"
                                            .formatted(extent.getKey().size()));
                    });
        }
        return verifiedFrames;
    }

    private BackupException reportDamage(long packId, String problem) {
        return BackupException.createDamageException(
                describeObject(formatPackName(packId)), problem + recordDamage(packId, DAMAGED));
    }

    /** Marks the pack if the reader may write to the repository. Otherwise returns advice for the error message. */
    private String recordDamage(long packId, String directoryName) {
        try {
            if (!(store instanceof ZipStore)) {
                putMarker(formatNumberedName(directoryName, packId));
            }
            return "";
        } catch (UncheckedIOException exception) {
            return ". The damage could not be recorded (%s), so create the next backup with --full"
                    .formatted(exception.getMessage());
        }
    }

    /** Reads the whole pack, and returns whether it is intact. Marks it if it is damaged. */
    public boolean checkPack(PackRecord pack) {
        byte[] content = store.readObject(formatPackName(pack.getPackId()));
        if (content == null) {
            return false;
        }
        boolean isIntact =
                content.length == pack.getSizeBytes() && Frames.computeChecksum(content) == pack.getChecksum();
        if (!isIntact) {
            putMarker(formatNumberedName(DAMAGED, pack.getPackId()));
        }
        return isIntact;
    }

    /** Removes a marker that only records a read error, if the pack is now intact. Returns whether no marker remains. */
    boolean clearReadError(PackRecord pack) {
        String markerName = formatNumberedName(DAMAGED, pack.getPackId());
        try {
            byte[] marker = store.readObject(markerName);
            if ((marker != null && !ByteString.copyFrom(marker).equals(READ_ERROR_MARKER_CONTENT))
                    || !checkPack(pack)) {
                return false;
            }
            store.deleteObject(formatNumberedName(UNREADABLE, pack.getPackId()));
            if (marker != null) {
                store.deleteObject(markerName);
            }
            return true;
        } catch (UncheckedIOException _) {
            return false;
        }
    }

    /** Returns the packs that are recorded as damaged or unreadable. */
    Set<Long> listMarkedPackIds() {
        return Stream.of(DAMAGED, UNREADABLE)
                .flatMap(directoryName -> listNumbers(directoryName).stream())
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** Returns whether a backup was ever started here, or the store cannot tell. */
    public boolean mayHaveBeenUsed() {
        return store.mayHaveHadObjects(STARTED);
    }

    void putMarker(String name) {
        store.putObject(name, MARKER_CONTENT);
    }

    /** Returns the numbers of the objects that {@link #formatNumberedName} has named. */
    List<Long> listNumbers(String directoryName) {
        return store.listNames(directoryName).stream()
                .flatMap(name -> parseNumber(name, number -> formatNumberedName(directoryName, number)).stream())
                .toList();
    }

    /** Returns nothing unless {@code name} is that of a pack. */
    static Optional<Long> parsePackId(String name) {
        return parseNumber(name, Repository::formatPackName);
    }

    /** Returns nothing for a foreign object. */
    private static Optional<Long> parseNumber(String name, LongFunction<String> formatName) {
        String digits = name.substring(name.lastIndexOf('/') + 1);
        return digits.length() == 2 * Long.BYTES && digits.chars().allMatch(HexFormat::isHexDigit)
                ? Optional.of(HexFormat.fromHexDigitsToLong(digits))
                        .filter(number -> formatName.apply(number).equals(name))
                : Optional.empty();
    }

    /** Returns an empty list if it has been deleted. */
    List<Long> readGarbageList(long listId) {
        GarbageList list = readMessage(GarbageList.parser(), formatNumberedName(GARBAGE, listId));
        return list == null ? List.of() : list.getPackIdsList();
    }

    @Override
    public void close() {
        store.close();
    }

    public static String formatPackName(long packId) {
        String digits = HexFormat.of().toHexDigits(packId);
        return PACKS + "/" + digits.substring(0, 2) + "/" + digits;
    }

    static String formatNumberedName(String directoryName, long number) {
        return directoryName + "/" + HexFormat.of().toHexDigits(number);
    }

    private String describeObject(String name) {
        return "Object %s of %s".formatted(name, store);
    }

    void putMessage(String name, MessageLite message) {
        store.putObject(name, UnsafeByteOperations.unsafeWrap(Frames.encodeFrame(message)));
    }

    private <T> @Nullable T readMessage(Parser<T> parser, String name) {
        byte[] frame = store.readObject(name);
        return frame == null ? null : Frames.decodeFrame(parser, frame, describeObject(name));
    }
}
