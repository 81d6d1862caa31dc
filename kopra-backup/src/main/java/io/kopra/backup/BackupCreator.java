package io.kopra.backup;

import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.BackupChange;
import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.BackupState;
import io.kopra.api.proto.BackupTask;
import io.kopra.api.proto.BackupTaskResult;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.ListedGroup;
import io.kopra.api.proto.PartitionIndex;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.Partition;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.backup.task.TaskExecutor;
import io.kopra.client.KopraClient;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Copies the groups of a running cluster to a repository. */
public final class BackupCreator {
    private static final DateTimeFormatter ID_TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss-SSS").withZone(ZoneOffset.UTC);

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
        repository.startBackup(manifest.build());
        PartitionIndex index = new PartitionExecutor(control, runner)
                .copyGroups(
                        repository,
                        manifest.build(),
                        PartitionIndex.newBuilder(),
                        List.of(PartitionExecutor.assignGroup(
                                ListedGroup.newBuilder().setGroupId(groupId).build(), GroupEntry.newBuilder())));
        if (index.getGroupsCount() == 0) {
            throw new BackupException("NOT_FOUND", "Nothing was ever committed to group " + groupId);
        }
        Backup.addToTotals(manifest, index);
        repository.finishBackup(manifest.build());
        return manifest.build();
    }

    /**
     * Copies a consistent cut of the cluster, and returns the totals.
     *
     * @param isFull whether the backup shares no chunk with earlier ones
     * @param isResumable whether a failure leaves the cut held, so that the next call continues the backup
     */
    public BackupManifest copyCluster(boolean isFull, boolean isResumable) {
        BackupManifest started = startBackup(isFull);
        BackupManifest finished = null;
        try {
            BackupManifest totals = copyPartitions(started);
            checkCutIsHeld(started);
            if (isResumable) {
                // Throws if another command has deleted the backup.
                repository.readStartedManifest(started.getBackupId());
            }
            repository.finishBackup(totals);
            finished = totals;
            return finished;
        } finally {
            if (finished != null || !isResumable) {
                endCut(started);
            }
        }
    }

    /** Ends any backup or restore of the cluster, and returns the state before that. */
    public static BackupState cancelRuns(ClusterControl control, KopraClient client, Consumer<String> progressPrinter) {
        BackupState previous = control.fetchCurrentMap().getBackup();
        control.submitChange(BackupChange.Kind.CANCEL, 0);
        BackupTask template = BackupTask.newBuilder()
                .setRequestTimeoutMillis((int) control.getTimeout().toMillis())
                .build();
        Supplier<Repository> noRepository = () -> {
            throw new IllegalStateException("Releasing before-images needs no repository");
        };
        releaseBeforeImages(
                control, TaskRunner.createLocalRunner(template, noRepository, () -> client), progressPrinter);
        return previous;
    }

    /** Starts a cut of the cluster, or returns the repository's unfinished backup if its cut is still held. */
    private BackupManifest startBackup(boolean isFull) {
        ShardMap shardMap = control.fetchCurrentMap();
        List<String> finishedIds = repository.listFinishedIds();
        BackupManifest.Builder manifest = createManifest(shardMap).setShardsPerPartition(Integer.MAX_VALUE);
        for (String backupId : repository.listStartedIds().reversed()) {
            BackupManifest earlier = repository.readStartedManifest(backupId);
            boolean isFinished = finishedIds.contains(backupId);
            // If the map lacks the cut, every disk may have been rolled back, and log positions may occur again.
            if (!earlier.getClusterId().equals(shardMap.getClusterId())
                    || !shardMap.getBackup().getRecentCutRunIdsList().contains(earlier.getRunId())) {
                break;
            }
            if (!isFinished && earlier.getCutEpoch() == shardMap.getBackup().getCutEpoch()) {
                progressPrinter.accept("Resuming backup " + backupId);
                control.submitChange(BackupChange.Kind.RENEW_CUT, earlier.getRunId());
                return earlier;
            }
            if (isFull) {
                break;
            }
            manifest.addBaseBackupIds(backupId)
                    .setShardsPerPartition(Math.min(manifest.getShardsPerPartition(), earlier.getShardsPerPartition()));
            if (isFinished) {
                break;
            }
        }
        long runId = new SecureRandom().nextLong();
        manifest.setRunId(runId)
                .setCutEpoch(control.submitChange(BackupChange.Kind.START_CUT, runId)
                        .getBackup()
                        .getCutEpoch());
        try {
            manifest.setShardsPerPartition(Math.min(
                    manifest.getShardsPerPartition(),
                    new PartitionLister(control).chooseShardsPerPartition(PartitionExecutor.LISTING)));
            repository.startBackup(manifest.build());
        } catch (RuntimeException exception) {
            endCut(manifest.build());
            throw exception;
        }
        return manifest.build();
    }

    /** Copies the partitions that {@code started} lacks, and returns its totals. */
    private BackupManifest copyPartitions(BackupManifest started) {
        BackupManifest.Builder totals = started.toBuilder();
        Thread renewer = Thread.startVirtualThread(() -> renewCut(started.getRunId()));
        try {
            Partitions.visitPartitions(
                    "Copying", Partition.listPartitions(started), runner, progressPrinter, partition -> {
                        BackupTaskResult result = runner.runPartitionTask(
                                control,
                                partition,
                                BackupTask.newBuilder()
                                        .setBackupId(started.getBackupId())
                                        .setCopyPartition(
                                                PartitionExecutor.describePartition(partition, control.getShardMap())
                                                        .setManifest(started)));
                        synchronized (totals) {
                            Backup.addToTotals(totals, result.getTotals());
                        }
                    });
        } finally {
            renewer.interrupt();
        }
        return totals.build();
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
    private void endCut(BackupManifest started) {
        boolean wasInterrupted = Thread.interrupted();
        try {
            control.submitChange(BackupChange.Kind.END_CUT, started.getRunId());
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

    /** Ids ascend even if the clock has stepped back. */
    private BackupManifest.Builder createManifest(ShardMap shardMap) {
        List<String> earlierIds = repository.listStartedIds();
        long createdMillis = Math.max(
                System.currentTimeMillis(),
                earlierIds.isEmpty()
                        ? 0
                        : repository.readStartedManifest(earlierIds.getLast()).getCreatedMillis() + 1);
        return BackupManifest.newBuilder()
                .setFormatVersion(Repository.FORMAT_VERSION)
                .setBackupId(formatBackupId(createdMillis))
                .setClusterId(shardMap.getClusterId())
                .setCreatedMillis(createdMillis)
                .setShardCount(shardMap.getShardsCount())
                .addAllSiteNames(
                        shardMap.getSitesList().stream().map(Site::getName).toList());
    }

    public static String formatBackupId(long createdMillis) {
        return ID_TIME_FORMAT.format(Instant.ofEpochMilli(createdMillis));
    }
}
