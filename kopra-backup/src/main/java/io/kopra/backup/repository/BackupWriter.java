package io.kopra.backup.repository;

import com.google.common.collect.Sets;
import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.BaseIndex;
import io.kopra.api.proto.PackRecord;
import io.kopra.api.proto.PartitionIndex;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ConcurrentTasks;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the partitions of a started backup copied until the repository holds all that they name, and then finishes it.
 *
 * <p>It lists the indexes, then reads the garbage lists, and then lists the packs. A {@link BackupDeleter} writes its
 * garbage list, then lists the indexes, and removes the list after the packs. So for each pack of a chosen index, either
 * the delete sees the index and keeps the pack, or this class sees the pack in a garbage list or missing.
 */
public final class BackupWriter {
    private static final int MAX_COPY_ATTEMPTS = 3;

    /** Bounds the decoded indexes on the heap. */
    private static final int MAX_CONCURRENT_READS = 8;

    public interface PartitionCopier {
        /** Stores a new index for each partition. {@code findBase} is thread-safe. */
        void copyPartitions(List<Partition> partitions, Function<Partition, @Nullable BaseIndex> findBase);
    }

    private record PartitionKey(String backupId, int partition) {}

    /** {@code packs} excludes the packs that are being deleted. {@code damagedPackIds} is thread-safe. */
    private record Inventory(
            Map<PartitionKey, List<IndexName>> indexNames, PackListing packs, Set<Long> damagedPackIds) {
        List<IndexName> listIndexNames(String backupId, int partition) {
            return indexNames.getOrDefault(new PartitionKey(backupId, partition), List.of());
        }

        List<Long> listUnusablePackIds(PartitionIndex index) {
            Map<Long, Long> expectedSizes = index.getPacksList().stream()
                    .collect(Collectors.toMap(PackRecord::getPackId, pack -> (long) pack.getSizeBytes()));
            return index.getGroupsList().stream()
                    .flatMap(group -> group.getPackIdsList().stream())
                    .distinct()
                    .filter(packId -> !expectedSizes.containsKey(packId)
                            || damagedPackIds.contains(packId)
                            || !packs.hasPack(packId, Objects.requireNonNull(expectedSizes.get(packId))))
                    .toList();
        }
    }

    private final Repository repository;
    private final BackupManifest started;
    private final Semaphore readPermits = new Semaphore(MAX_CONCURRENT_READS);

    public BackupWriter(Repository repository, BackupManifest started) {
        this.repository = repository;
        this.started = started;
    }

    /**
     * Returns the finished manifest. It keeps the complete indexes of earlier calls.
     *
     * @param checkCutIsHeld throws if an index that is stored now may hold rows from after the cut
     */
    public BackupManifest writeBackup(PartitionCopier copier, Runnable checkCutIsHeld) {
        putMissingIdMarkers();
        repository.confirmFinishedBackups();
        List<Partition> partitions = Partition.listPartitions(started);
        for (int attemptCount = 0; ; attemptCount++) {
            repository.checkBackupExists(started.getBackupId());
            Inventory inventory = readInventory();
            List<Optional<BackupManifest>> totals = ConcurrentTasks.mapItems(
                    partitions, MAX_CONCURRENT_READS, partition -> findCompleteIndex(inventory, partition));
            List<Partition> incomplete = partitions.stream()
                    .filter(partition -> totals.get(partition.index()).isEmpty())
                    .toList();
            if (incomplete.isEmpty()) {
                checkCutIsHeld.run();
                return finishBackup(totals.stream().map(Optional::orElseThrow).toList());
            }
            if (attemptCount == MAX_COPY_ATTEMPTS) {
                throw new BackupException(
                        "IO_ERROR",
                        ("%s lacks an intact index or pack of partition %d of backup %s after %d attempts to copy it;"
                                        + " check that the nodes and this command see the same repository")
                                .formatted(
                                        repository.store(),
                                        incomplete.getFirst().index(),
                                        started.getBackupId(),
                                        attemptCount));
            }
            List<BackupManifest> bases = readBaseManifests();
            copier.copyPartitions(
                    incomplete,
                    partition -> ConcurrentTasks.callWithPermits(
                                    readPermits, 1, () -> findBase(inventory, bases, partition))
                            .orElse(null));
        }
    }

    /** Covers this backup before its first pack, and the backups of earlier releases. */
    private void putMissingIdMarkers() {
        Set<String> markedIds = repository.listIds(Repository.IDS);
        Sets.difference(repository.readCatalog().ids(), markedIds)
                .forEach(backupId -> repository.putMarker(Repository.IDS + "/" + backupId));
    }

    private Inventory readInventory() {
        Map<PartitionKey, List<IndexName>> indexNames = repository.listIndexNames().stream()
                .collect(Collectors.groupingBy(name -> new PartitionKey(name.backupId(), name.partition())));
        List<Long> garbageIds = repository.listNumbers(Repository.GARBAGE).stream()
                // Damage must not stop backups. The list matters only while its delete runs.
                .flatMap(listId ->
                        Stream.ofNullable(BackupException.findIntact(() -> repository.readGarbageList(listId))))
                .flatMap(List::stream)
                .toList();
        PackListing packs = new PackListing(repository.store());
        garbageIds.forEach(packs::excludePack);
        return new Inventory(indexNames, packs, Sets.newConcurrentHashSet(repository.listMarkedPackIds()));
    }

    /** Returns the totals and the id of an index whose packs are all usable. */
    private Optional<BackupManifest> findCompleteIndex(Inventory inventory, Partition partition) {
        return inventory.listIndexNames(started.getBackupId(), partition.index()).stream()
                .flatMap(this::readIntactIndex)
                .filter(index -> inventory.listUnusablePackIds(index).isEmpty())
                .findFirst()
                .map(index -> {
                    BackupManifest.Builder totals = BackupManifest.newBuilder().addIndexIds(index.getIndexId());
                    Backup.addToTotals(totals, index);
                    return totals.build();
                });
    }

    private List<BackupManifest> readBaseManifests() {
        Repository.Catalog catalog = repository.readCatalog();
        return started.getBaseBackupIdsList().stream()
                .filter(repository.listBaseIds(catalog)::contains)
                .flatMap(baseId -> Stream.ofNullable(repository.findIntactManifest(catalog, baseId)))
                .toList();
    }

    /** Returns an index of the newest base backup that has copied the partition. */
    private Optional<BaseIndex> findBase(Inventory inventory, List<BackupManifest> bases, Partition partition) {
        for (BackupManifest base : bases) {
            Partition enclosing =
                    Partition.listPartitions(base).get(partition.firstShard() / base.getShardsPerPartition());
            List<IndexName> names = base.getIndexIdsCount() > 0
                    ? List.of(IndexName.getName(base, enclosing.index()))
                    : inventory.listIndexNames(base.getBackupId(), enclosing.index());
            Optional<PartitionIndex> found =
                    names.stream().flatMap(this::readIntactIndex).findFirst();
            if (found.isPresent()) {
                clearReadErrors(inventory, found.get());
                return found.map(index -> BaseIndex.newBuilder()
                        .setBackupId(index.getBackupId())
                        .setPartition(index.getPartition())
                        .setIndexId(index.getIndexId())
                        .setFirstShard(enclosing.firstShard())
                        .setEndShard(enclosing.endShard())
                        .addAllUnusablePackIds(inventory.listUnusablePackIds(index))
                        .build());
            }
        }
        return Optional.empty();
    }

    private void clearReadErrors(Inventory inventory, PartitionIndex index) {
        for (PackRecord pack : index.getPacksList()) {
            if (inventory.damagedPackIds().contains(pack.getPackId()) && repository.clearReadError(pack)) {
                inventory.damagedPackIds().remove(pack.getPackId());
            }
        }
    }

    private Stream<PartitionIndex> readIntactIndex(IndexName name) {
        return Stream.ofNullable(BackupException.findReadable(() -> repository.findIndex(name)));
    }

    private BackupManifest finishBackup(List<BackupManifest> partitionTotals) {
        String backupId = started.getBackupId();
        BackupManifest.Builder finished = started.toBuilder();
        partitionTotals.forEach(totals -> Backup.addToTotals(finished.addIndexIds(totals.getIndexIds(0)), totals));
        repository.checkBackupExists(backupId);
        repository.finishBackup(finished.build());
        // A delete may have run since the check.
        if (repository.hasObject(Repository.DELETED, backupId) || !repository.hasObject(Repository.STARTED, backupId)) {
            repository.store().deleteObject(Repository.FINISHED + "/" + backupId);
            throw repository.createNotFoundException(Repository.STARTED, backupId);
        }
        repository.confirmBackup(backupId);
        return finished.build();
    }
}
