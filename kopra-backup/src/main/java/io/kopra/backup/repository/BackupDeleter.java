package io.kopra.backup.repository;

import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.GarbageList;
import io.kopra.api.proto.PartitionIndex;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.backup.storage.ObjectStore;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes a backup by writing its tombstone, and then removes the objects that no other backup uses, including those
 * that earlier deletes have left. It may stop or pause at any point, and run beside any other command. {@link
 * BackupWriter} has the reason.
 *
 * <p>A full repository refuses the tombstone and the garbage list. The delete then removes the manifests instead, and
 * removes packs only while every backup is finished. Until then, only the backup's id marker tells a repeat from an
 * unknown id, which must remove nothing.
 */
public record BackupDeleter(Repository repository) {
    private static final int MAX_CONCURRENT_DELETES = 32;

    /** {@code keptPacksReason} is null unless a later delete has to remove unused packs or remnants. */
    public record Result(int deletedPackCount, @Nullable String keptPacksReason) {}

    public Result deleteBackup(String backupId) {
        return deleteBackups(List.of(backupId));
    }

    /** Deletes each of {@code backupIds}, unless its command has reported success or can still do so. */
    public Result deleteIfUnfinished(List<String> backupIds) {
        // A command writes its finished manifest and then checks its started one, so one side sees the other's change.
        deleteObjects(backupIds.stream().map(backupId -> Repository.STARTED + "/" + backupId));
        List<String> unfinishedIds = backupIds.stream()
                .filter(backupId -> !repository.hasObject(Repository.FINISHED, backupId))
                .toList();
        return unfinishedIds.isEmpty() ? new Result(0, null) : deleteBackups(unfinishedIds);
    }

    public Result deleteBackups(List<String> backupIds) {
        return deleteBackups(backupIds, (_, deletion) -> deletion.run());
    }

    /**
     * Refuses to delete a finished backup while another may be running, which probably reuses its packs.
     *
     * @param guard gets each id with the step that ends that backup's existence, and runs it or throws
     */
    public Result deleteBackups(List<String> backupIds, BiConsumer<String, Runnable> guard) {
        // Before the catalog, because a backup's started manifest is older than its id marker.
        Set<String> markedIds = repository.listIds(Repository.IDS);
        Repository.Catalog catalog = repository.readCatalog();
        for (String backupId : backupIds) {
            if (!catalog.ids().contains(backupId)
                    && !markedIds.contains(backupId)
                    && !catalog.deletedIds().contains(backupId)
                    && !repository.hasObject(Repository.FINISHED, backupId)
                    && repository.listIndexNames().stream()
                            .noneMatch(name -> name.backupId().equals(backupId))) {
                throw repository.createNotFoundException(Repository.STARTED, backupId);
            }
        }
        List<String> finishedIds =
                backupIds.stream().filter(catalog.finishedIds()::contains).toList();
        if (!finishedIds.isEmpty()) {
            checkNoBackupIsRunning(catalog);
        }
        for (String backupId : backupIds) {
            guard.accept(backupId, () -> {
                try {
                    repository.putMarker(Repository.DELETED + "/" + backupId);
                } catch (UncheckedIOException _) {
                    deleteWithoutTombstone(backupId, markedIds.contains(backupId));
                }
            });
        }
        removeDeletedBackups();
        for (String backupId : backupIds) {
            if (repository.hasBackup(backupId)) {
                throw new BackupException(
                        "UNAVAILABLE", "Backup %s finished during its delete; repeat the delete".formatted(backupId));
            }
        }
        int packCount = 0;
        try {
            Set<Long> removedPackIds = removeUnusedPacks();
            packCount = removedPackIds.size();
            deleteObjects(backupIds.stream().map(backupId -> Repository.FINISHED + "/" + backupId));
            removeRemnants(removedPackIds);
        } catch (BackupException exception) {
            if (Thread.currentThread().isInterrupted()) {
                throw exception;
            }
            return new Result(packCount, exception.getMessage());
        }
        deleteObjects(markedIds.stream()
                .filter(markedId ->
                        backupIds.contains(markedId) || !catalog.ids().contains(markedId))
                .map(markedId -> Repository.IDS + "/" + markedId));
        // The command of an unfinished backup may still write its manifest, at any later time.
        deleteObjects(finishedIds.stream().map(backupId -> Repository.DELETED + "/" + backupId));
        return new Result(packCount, null);
    }

    private void deleteWithoutTombstone(String backupId, boolean hasIdMarker) {
        // First, because a command checks its started manifest after it has written the finished one.
        repository.store().deleteObject(Repository.STARTED + "/" + backupId);
        if (!hasIdMarker) {
            // Without its indexes, a finished manifest is ignored, so it can stay in place of the marker.
            deleteObjects(repository.listIndexNames().stream()
                    .filter(name -> name.backupId().equals(backupId))
                    .map(IndexName::formatName));
        }
        if (hasIdMarker || repository.hasBackup(backupId)) {
            repository.store().deleteObject(Repository.FINISHED + "/" + backupId);
        }
    }

    /** A cluster runs one backup at a time, so only its latest one can be running. */
    private void checkNoBackupIsRunning(Repository.Catalog catalog) {
        Set<String> unfinishedIds = new HashSet<>(catalog.ids());
        unfinishedIds.removeAll(catalog.finishedIds());
        Set<String> laterClusterIds = new HashSet<>();
        for (String backupId : catalog.ids().reversed()) {
            if (unfinishedIds.isEmpty()) {
                return;
            }
            boolean isUnfinished = unfinishedIds.remove(backupId);
            BackupManifest manifest = repository.findIntactManifest(catalog, backupId);
            if (manifest != null && laterClusterIds.add(manifest.getClusterId()) && isUnfinished) {
                throw new BackupException(
                        "UNAVAILABLE",
                        "Backup %s is unfinished; finish or delete it before deleting another".formatted(backupId));
            }
        }
    }

    /** Removes the manifests and indexes of the backups with a tombstone, and indexes that arrived after a delete. */
    private void removeDeletedBackups() {
        // Before the catalog, because a backup's manifest is older than its indexes.
        List<IndexName> indexNames = repository.listIndexNames();
        Repository.Catalog catalog = repository.readCatalog();
        for (String directoryName : List.of(Repository.FINISHED, Repository.STARTED)) {
            deleteObjects(repository.listIds(directoryName).stream()
                    .filter(catalog.deletedIds()::contains)
                    .map(backupId -> directoryName + "/" + backupId));
        }
        List<String> absentIds = indexNames.stream()
                .map(IndexName::backupId)
                .distinct()
                .filter(backupId -> !catalog.ids().contains(backupId) && !repository.hasBackup(backupId))
                .toList();
        deleteObjects(indexNames.stream()
                .filter(name -> absentIds.contains(name.backupId()))
                .map(IndexName::formatName));
    }

    /** Removes the remnants of packs and indexes, except those from which an operator can repair a backup. */
    private void removeRemnants(Set<Long> removedPackIds) {
        try {
            List<ObjectStore.Remnant> remnants = Stream.of(Repository.INDEXES, Repository.PACKS)
                    .flatMap(directoryName -> repository.store().listRemnants(directoryName).stream())
                    .collect(Collectors.toCollection(ArrayList::new));
            if (remnants.isEmpty()) {
                return;
            }
            // After the listing, so that no listed temporary file belongs to a running backup.
            Repository.Catalog catalog = repository.readCatalog();
            checkNoBackupIsRunning(catalog);
            Set<Long> unusedIds = remnants.stream()
                    .flatMap(remnant -> Repository.parsePackId(remnant.name()).stream())
                    .collect(Collectors.toCollection(HashSet::new));
            if (!removedPackIds.containsAll(unusedIds)) {
                excludeUsedPacks(unusedIds::remove, new HashSet<>());
            }
            remnants.removeIf(remnant -> {
                IndexName index = IndexName.parseName(remnant.name());
                return index != null
                        ? catalog.ids().contains(index.backupId())
                        : !Repository.parsePackId(remnant.name())
                                .map(unusedIds::contains)
                                .orElse(true);
            });
            ConcurrentTasks.runForEach(
                    remnants,
                    MAX_CONCURRENT_DELETES,
                    remnant -> remnant.deleter().run());
        } catch (UncheckedIOException exception) {
            throw new BackupException(
                    "IO_ERROR",
                    "Old versions or temporary files of packs and indexes may remain: " + exception.getMessage());
        }
    }

    /** Returns their ids. Throws {@link BackupException} before it removes any, if it is in doubt. */
    private Set<Long> removeUnusedPacks() {
        // Before the packs, so that a pack that they name and that is not listed is gone for good.
        List<Long> earlierListIds = repository.listNumbers(Repository.GARBAGE);
        Set<Long> markedPackIds = repository.listMarkedPackIds();
        PackListing packs = new PackListing(repository.store());
        Set<IndexName> readNames = new HashSet<>();
        excludeUsedPacks(packs::excludePack, readNames);
        Set<Long> unusedIds = packs.streamIncludedIds().boxed().collect(Collectors.toCollection(HashSet::new));
        if (!unusedIds.isEmpty()) {
            String listName = Repository.formatNumberedName(Repository.GARBAGE, new SecureRandom().nextLong());
            try {
                confirmUnusedPacks(listName, unusedIds, readNames);
            } catch (BackupException exception) {
                repository.store().deleteObject(listName);
                throw exception;
            }
            deleteObjects(unusedIds.stream().map(Repository::formatPackName));
            repository.store().deleteObject(listName);
        }
        Predicate<Long> isRemaining = packId -> packs.isListed(packId) && !unusedIds.contains(packId);
        deleteObjects(markedPackIds.stream()
                .filter(isRemaining.negate())
                .flatMap(packId -> Stream.of(Repository.DAMAGED, Repository.UNREADABLE)
                        .map(directoryName -> Repository.formatNumberedName(directoryName, packId))));
        deleteObjects(earlierListIds.stream()
                .filter(listId -> isObsolete(listId, isRemaining))
                .map(listId -> Repository.formatNumberedName(Repository.GARBAGE, listId)));
        return unusedIds;
    }

    /** Removes from {@code packIds} each pack that a backup uses, or with which one can still finish. */
    private void confirmUnusedPacks(String listName, Set<Long> packIds, Set<IndexName> readNames) {
        try {
            repository.putMessage(
                    listName, GarbageList.newBuilder().addAllPackIds(packIds).build());
        } catch (UncheckedIOException exception) {
            // A backup that starts after the second catalog uses only new packs, and those of the backups in it.
            Set<String> backupIds = listIdsIfAllFinished(exception);
            excludeUsedPacks(packIds::remove, readNames);
            if (!listIdsIfAllFinished(exception).equals(backupIds)) {
                throw new BackupException(
                        "UNAVAILABLE",
                        "The garbage list was not written (%s), and another command has changed the backups"
                                .formatted(exception.getMessage()));
            }
            return;
        }
        excludeUsedPacks(packIds::remove, readNames);
    }

    /** Unlike {@link #checkNoBackupIsRunning}, assumes that any unfinished backup is running. */
    private Set<String> listIdsIfAllFinished(UncheckedIOException writeFailure) {
        Repository.Catalog catalog = repository.readCatalog();
        for (String backupId : catalog.ids()) {
            if (!catalog.finishedIds().contains(backupId)) {
                throw new BackupException(
                        "UNAVAILABLE",
                        "The garbage list was not written (%s), and backup %s is unfinished; delete that backup"
                                .formatted(writeFailure.getMessage(), backupId));
            }
        }
        return catalog.ids();
    }

    /** The delete that wrote a list may only be paused, so the list stays while one of its packs exists. */
    private boolean isObsolete(long listId, Predicate<Long> isExistingPack) {
        List<Long> packIds = BackupException.findIntact(() -> repository.readGarbageList(listId));
        return packIds == null || packIds.stream().noneMatch(isExistingPack);
    }

    /**
     * Passes the packs of every index outside {@code readNames} to {@code excludePack}. That includes an index that no
     * manifest names, which a command that is about to finish the backup may have chosen.
     */
    private void excludeUsedPacks(Consumer<Long> excludePack, Set<IndexName> readNames) {
        try {
            excludeIndexedPacks(excludePack, readNames);
        } catch (UncheckedIOException exception) {
            throw new BackupException("IO_ERROR", "A manifest or index is unreadable: " + exception.getMessage());
        }
    }

    private void excludeIndexedPacks(Consumer<Long> excludePack, Set<IndexName> readNames) {
        Set<IndexName> names = new HashSet<>(repository.listIndexNames());
        Repository.Catalog catalog = repository.readCatalog();
        checkNoBackupIsRunning(catalog);
        catalog.finishedIds().forEach(backupId -> addNamedIndexes(backupId, names));
        for (IndexName name : names) {
            if (!catalog.deletedIds().contains(name.backupId()) && readNames.add(name)) {
                PartitionIndex index = repository.findIndex(name);
                if (index != null) {
                    index.getGroupsList()
                            .forEach(group -> group.getPackIdsList().forEach(excludePack));
                } else if (repository.hasBackup(name.backupId())) {
                    throw BackupException.createDamageException(
                            repository.store(),
                            "backup %s lacks index %d".formatted(name.backupId(), name.partition()));
                }
            }
        }
    }

    /** Adds the indexes that a finished backup needs, whether or not a listing has them. */
    private void addNamedIndexes(String backupId, Collection<IndexName> names) {
        try {
            Backup backup = repository.openBackup(backupId);
            backup.listPartitions()
                    .forEach(partition -> names.add(IndexName.getName(backup.getManifest(), partition.index())));
        } catch (BackupException exception) {
            if (repository.hasBackup(backupId)) {
                throw exception;
            }
        }
    }

    private void deleteObjects(Stream<String> names) {
        ConcurrentTasks.runForEach(names.toList(), MAX_CONCURRENT_DELETES, repository.store()::deleteObject);
    }
}
