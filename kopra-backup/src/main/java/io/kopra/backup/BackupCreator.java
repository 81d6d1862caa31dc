package io.kopra.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.ProcedureVersions;
import io.kopra.api.proto.BackupChange;
import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.BackupState;
import io.kopra.api.proto.BackupTask;
import io.kopra.api.proto.BaseIndex;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.ListedGroup;
import io.kopra.api.proto.PartitionIndex;
import io.kopra.api.proto.PartitionTask;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.BackupDeleter;
import io.kopra.backup.repository.BackupIds;
import io.kopra.backup.repository.BackupLineage;
import io.kopra.backup.repository.BackupWriter;
import io.kopra.backup.repository.CutLease;
import io.kopra.backup.repository.Partition;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.backup.storage.RetryPolicy;
import io.kopra.backup.storage.ZipStore;
import io.kopra.backup.task.TaskExecutor;
import io.kopra.client.KopraClient;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies the groups of a running cluster to a repository. */
public final class BackupCreator {
    /** Which packs of earlier backups a backup reuses, and how it checks them. */
    public enum Mode {
        /** Shares no pack with a finished backup. */
        FULL,
        /** Reads every pack that it reuses. */
        INCREMENTAL,
        /**
         * Reads a 32nd of the packs that it reuses. It is not the default, because up to 31 backups can then inherit a
         * damaged pack. It suits a large repository whose storage repairs damage itself (journal/backup-pack-checks.md).
         */
        SAMPLED
    }

    private final ClusterControl control;
    private final Repository repository;
    private final TaskRunner runner;
    private final Consumer<String> progressPrinter;

    public BackupCreator(
            ClusterControl control, Repository repository, TaskRunner runner, Consumer<String> progressPrinter) {
        this.control = control;
        this.repository = repository;
        this.runner = runner;
        this.progressPrinter = progressPrinter;
    }

    /** Copies one group at a current position. That needs no admin certificate. */
    public BackupManifest copyGroup(String groupId) {
        TaskExecutor.validateGroupId(groupId);
        BackupManifest.Builder manifest =
                createManifest(control.getShardMap()).setShardCount(1).setShardsPerPartition(1);
        storeStartedManifest(manifest, repository.readCatalog());
        PartitionIndex index = new PartitionExecutor(control, runner)
                .copyGroups(
                        repository,
                        manifest.build(),
                        PartitionIndex.newBuilder(),
                        List.of(PartitionExecutor.assignGroup(
                                ListedGroup.newBuilder().setGroupId(groupId).build(), GroupEntry.newBuilder())));
        if (index.getGroupsList().stream().allMatch(GroupEntry::getIsUnwritten)) {
            throw new BackupException("NOT_FOUND", "Nothing was ever committed to group " + groupId);
        }
        Backup.addToTotals(manifest.addIndexIds(index.getIndexId()), index);
        repository.finishBackup(manifest.build());
        return manifest.build();
    }

    /**
     * Copies a consistent cut of the cluster to a file, whose objects cannot be read before it is complete. The cluster records the
     * backup only if {@code finishFile} succeeds, whose result this returns.
     */
    public <T> T copyClusterToFile(Supplier<T> finishFile) {
        BackupManifest started = startBackup(new SecureRandom().nextLong(), Mode.FULL);
        long finishedBackupMillis = 0;
        try {
            List<Partition> partitions = Partition.listPartitions(started);
            BackupManifest.Builder finished =
                    started.toBuilder().addAllIndexIds(Collections.nCopies(partitions.size(), 0L));
            runWhileRenewingCut(started, () -> {
                Partitions.visitPartitions("Copying", partitions, runner, progressPrinter, partition -> {
                    BackupManifest totals = copyPartition(started, partition, null);
                    synchronized (finished) {
                        Backup.addToTotals(finished.setIndexIds(partition.index(), totals.getIndexIds(0)), totals);
                    }
                });
                return true;
            });
            checkCutIsHeld(started);
            repository.finishBackup(finished.build());
            T result = runWhileRenewingCut(started, finishFile);
            finishedBackupMillis = started.getCreatedMillis();
            return result;
        } finally {
            endCut(started.getRunId(), finishedBackupMillis);
        }
    }

    /** Throws if the cluster has finished a backup at the repository's location, which now has no trace of any. */
    public void checkRepositoryIsPresent() {
        if (!repository.mayHaveBeenUsed()
                && control.fetchCurrentMap()
                        .getBackup()
                        .getRepositoryHashesList()
                        .contains(hashLocation())) {
            throw new BackupException(
                    "NOT_FOUND",
                    "%s lacks the repository of the cluster's earlier backups. Mount its volume, or pass --new-repository"
                            .formatted(repository.store()));
        }
    }

    private long hashLocation() {
        return Hashing.sha256().hashString(repository.store().toString(), UTF_8).asLong();
    }

    /**
     * Copies a new consistent cut of the cluster. It reuses the chunks of stopped backups, and then deletes those backups.
     */
    public BackupManifest copyCluster(Mode mode) {
        endStoppedCut();
        long runId = new SecureRandom().nextLong();
        BackupManifest finished;
        try (CutLease lease = CutLease.acquireLease(repository, runId, CutLease.TIMEOUT)) {
            BackupManifest started = startBackup(runId, mode);
            BackupWriter.PartitionCopier copier = (partitions, findBase) -> Partitions.visitPartitions(
                    "Copying",
                    partitions,
                    runner,
                    progressPrinter,
                    partition -> copyPartition(started, partition, findBase.apply(partition)));
            long finishedBackupMillis = 0;
            try {
                finished = runWhileRenewingCut(
                        started,
                        () -> new BackupWriter(repository, started).writeBackup(copier, () -> checkCutIsHeld(started)));
                finishedBackupMillis = started.getCreatedMillis();
            } finally {
                endCut(runId, finishedBackupMillis);
            }
            lease.deleteLeases(control.getShardMap().getBackup());
        }
        deleteStoppedBackups(finished.getBackupId());
        return finished;
    }

    /** Deletes this cluster's unfinished backups before {@code finishedId}. A failure is only reported. */
    private void deleteStoppedBackups(String finishedId) {
        // A copy of the cluster has the same cluster id, but other run ids.
        List<Long> runIds = control.getShardMap().getBackup().getRecentCutRunIdsList();
        String problem;
        try {
            Repository.Catalog catalog = repository.readCatalog();
            List<String> stoppedIds = Sets.difference(catalog.ids().headSet(finishedId), catalog.finishedIds()).stream()
                    .flatMap(backupId -> Stream.ofNullable(repository.findIntactManifest(catalog, backupId)))
                    .filter(manifest -> runIds.contains(manifest.getRunId()))
                    .map(BackupManifest::getBackupId)
                    .toList();
            problem =
                    new BackupDeleter(repository).deleteIfUnfinished(stoppedIds).keptPacksReason();
        } catch (BackupException | UncheckedIOException exception) {
            problem = exception.getMessage();
        }
        if (problem != null) {
            progressPrinter.accept("A stopped backup may keep its data until `kopra backup delete` runs: " + problem);
        }
    }

    /** Ends any backup or restore of the cluster, and returns the state before that. */
    public static BackupState cancelRuns(ClusterControl control, KopraClient client, Consumer<String> progressPrinter) {
        BackupState previous = control.fetchCurrentMap().getBackup();
        control.submitChange(BackupChange.Kind.CANCEL, 0);
        releaseBeforeImages(control, client, progressPrinter);
        return previous;
    }

    /** Deletes the old values that ended backups have left. Throws if a backup or a restore keeps any. */
    public static void releaseEndedBackups(
            ClusterControl control, KopraClient client, Consumer<String> progressPrinter) {
        BackupState state = control.fetchCurrentMap().getBackup();
        if (state.getCutEpoch() == 0) {
            releaseBeforeImages(control, client, progressPrinter);
        }
        if (state.getCutEpoch() != 0
                || control.fetchCurrentMap().getBackup().getStartCount() != state.getStartCount()) {
            throw new BackupException(
                    "UNAVAILABLE",
                    "A backup keeps the old values of rows; wait until it ends, or run `kopra backup cancel`");
        }
        new StagedRestores(control).checkNoRowsAreStaged(client);
    }

    private static void releaseBeforeImages(
            ClusterControl control, KopraClient client, Consumer<String> progressPrinter) {
        BackupTask template = BackupTask.newBuilder()
                .setRequestTimeoutMillis((int) control.getTimeout().toMillis())
                .build();
        Supplier<Repository> noRepository = () -> {
            throw new IllegalStateException("Releasing before-images needs no repository");
        };
        releaseBeforeImages(
                control, TaskRunner.createLocalRunner(template, noRepository, () -> client), progressPrinter);
    }

    /** Ends the cluster's cut if it is that of a stopped command of this repository. Throws if any other cut is held. */
    private void endStoppedCut() {
        BackupState state = control.fetchCurrentMap().getBackup();
        if (state.getCutEpoch() == 0) {
            return;
        }
        long runId = state.getCutRunId();
        if (CutLease.waitUntilStopped(repository, runId, CutLease.TIMEOUT, progressPrinter)) {
            progressPrinter.accept("Ending the cut of a stopped backup");
            control.submitChange(BackupChange.Kind.END_CUT, runId);
        } else if (control.fetchCurrentMap().getBackup().getCutEpoch() != 0) {
            throw new BackupException(
                    "INVALID_REQUEST",
                    "Another backup is running; if its command has stopped, run `kopra backup cancel`");
        }
    }

    /** Returns the intact manifests of this cluster's backups, newest first. */
    private Stream<BackupManifest> streamManifests(Repository.Catalog catalog) {
        return catalog.ids().reversed().stream()
                .flatMap(backupId -> Stream.ofNullable(repository.findIntactManifest(catalog, backupId)))
                .filter(manifest ->
                        manifest.getClusterId().equals(control.getShardMap().getClusterId()));
    }

    /** Starts a cut of the cluster, and stores its manifest. */
    private BackupManifest startBackup(long runId, Mode mode) {
        ShardMap shardMap = control.fetchCurrentMap();
        Repository.Catalog catalog = repository.readCatalog();
        BackupManifest.Builder manifest = createManifest(shardMap)
                .setShardsPerPartition(Integer.MAX_VALUE)
                .setIsFull(mode == Mode.FULL)
                .setSamplesPacks(mode == Mode.SAMPLED)
                .addAllAncestorBackupIds(BackupLineage.listOwnIds(repository, catalog, shardMap));
        Set<String> baseIds = repository.listBaseIds(catalog);
        Iterator<BackupManifest> bases = streamManifests(catalog)
                .filter(base -> baseIds.contains(base.getBackupId()))
                .iterator();
        while (bases.hasNext()) {
            BackupManifest base = bases.next();
            boolean isBaseFinished = catalog.finishedIds().contains(base.getBackupId());
            if (mode == Mode.FULL && (isBaseFinished || !base.getIsFull())) {
                break;
            }
            if (base.getFormatVersion() != Repository.FORMAT_VERSION) {
                break;
            }
            manifest.addBaseBackupIds(base.getBackupId())
                    .setShardsPerPartition(Math.min(manifest.getShardsPerPartition(), base.getShardsPerPartition()));
            if (isBaseFinished) {
                break;
            }
        }
        ShardMap cutMap = control.submitChange(BackupChange.Kind.START_CUT, runId);
        manifest.setRunId(runId)
                .setCutEpoch(cutMap.getBackup().getCutEpoch())
                .addAllRevokedKeys(cutMap.getRevokedKeysList())
                .setClusterVersion(cutMap.getClusterVersion());
        if (cutMap.getProcedures().getVersionsCount() > 0) {
            manifest.setProcedures(ProcedureVersions.getActiveVersion(cutMap.getProcedures()));
        }
        try {
            manifest.setShardsPerPartition(Math.min(
                    manifest.getShardsPerPartition(),
                    new PartitionLister(control).chooseShardsPerPartition(PartitionExecutor.LISTING)));
            storeStartedManifest(manifest, catalog);
        } catch (RuntimeException exception) {
            endCut(runId, 0);
            throw exception;
        }
        return manifest.build();
    }

    /**
     * Each attempt has a new id, which it sets in {@code manifest}; see {@link Repository#startBackup}. Ids ascend from those
     * of {@code catalog} even if the clock has stepped back.
     */
    private void storeStartedManifest(BackupManifest.Builder manifest, Repository.Catalog catalog) {
        AtomicLong idMillis =
                new AtomicLong(Math.max(manifest.getCreatedMillis(), BackupIds.findLatestMillis(catalog.ids()) + 1));
        RetryPolicy.DEFAULT.callWithRetries(() -> {
            repository.startBackup(manifest.setBackupId(BackupIds.generateId(idMillis.getAndIncrement()))
                    .build());
            return true;
        });
    }

    /** Returns the partition's totals and index id. */
    private BackupManifest copyPartition(BackupManifest started, Partition partition, @Nullable BaseIndex base) {
        PartitionTask.Builder work = PartitionExecutor.describePartition(partition, control.getShardMap())
                .setManifest(started);
        if (base != null) {
            work.setBase(base);
        }
        return runner.runPartitionTask(
                        control,
                        partition,
                        BackupTask.newBuilder()
                                .setBackupId(started.getBackupId())
                                .setCopyPartition(work))
                .getTotals();
    }

    private <T> T runWhileRenewingCut(BackupManifest started, Supplier<T> action) {
        Thread renewer = Thread.startVirtualThread(() -> renewCut(started.getRunId()));
        try {
            return action.get();
        } finally {
            renewer.interrupt();
        }
    }

    /** Throws if the cut has ended, after which pinned pages may have shown later rows. */
    private void checkCutIsHeld(BackupManifest started) {
        if (control.fetchCurrentMap().getBackup().getCutEpoch() != started.getCutEpoch()) {
            throw new BackupException(
                    "POSITION_TOO_OLD",
                    "Backup epoch %d was cancelled or has expired".formatted(started.getCutEpoch()));
        }
    }

    /** Ends the backup's cut, and frees its before-images. A failure is only reported, since both happen later anyway. */
    private void endCut(long runId, long finishedBackupMillis) {
        boolean wasInterrupted = Thread.interrupted();
        try {
            control.endCut(runId, finishedBackupMillis, repository.store() instanceof ZipStore ? 0 : hashLocation());
            if (!wasInterrupted) {
                releaseBeforeImages(control, runner, progressPrinter);
            }
        } catch (KopraException | BackupException exception) {
            progressPrinter.accept("The cut was not released; run `kopra backup cancel`. " + exception.getMessage());
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private static void releaseBeforeImages(
            ClusterControl control, TaskRunner runner, Consumer<String> progressPrinter) {
        ShardMap shardMap = control.getShardMap();
        Partitions.visitPartitions(
                "Releasing",
                Partition.listPartitions(
                        shardMap.getShardsCount(),
                        new PartitionLister(control).chooseShardsPerPartition(PartitionExecutor.LISTING)),
                runner,
                progressPrinter,
                partition -> runner.runPartitionTask(
                        control,
                        partition,
                        BackupTask.newBuilder()
                                .setReleasePartition(PartitionExecutor.describePartition(partition, shardMap))));
    }

    private void renewCut(long runId) {
        while (!Thread.currentThread().isInterrupted()) {
            try {
                ConcurrentTasks.sleepFor(Limits.BACKUP_CUT_TIMEOUT.dividedBy(6));
                control.submitChange(BackupChange.Kind.RENEW_CUT, runId);
            } catch (KopraException | BackupException _) {
                // If every renewal fails, the cut expires and the reads report it.
            }
        }
    }

    private static BackupManifest.Builder createManifest(ShardMap shardMap) {
        return BackupManifest.newBuilder()
                .setFormatVersion(Repository.FORMAT_VERSION)
                .setClusterId(shardMap.getClusterId())
                .setClusterVersion(shardMap.getClusterVersion())
                .setCreatedMillis(System.currentTimeMillis())
                .setShardCount(shardMap.getShardsCount())
                .addAllSiteNames(
                        shardMap.getSitesList().stream().map(Site::getName).toList());
    }
}
