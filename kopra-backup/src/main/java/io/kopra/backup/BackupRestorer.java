package io.kopra.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import io.kopra.api.KopraException;
import io.kopra.api.Shards;
import io.kopra.api.proto.BackupChange;
import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.BackupState;
import io.kopra.api.proto.BackupTask;
import io.kopra.api.proto.DeliveryMark;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.GroupRestore;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListedGroup;
import io.kopra.api.proto.ProcedureVersion;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.RestoreGroups;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.backup.RestoredIndexes.GroupIndexes;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.Partition;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.backup.task.GroupClient;
import io.kopra.backup.task.TaskExecutor;
import io.kopra.client.KopraClient;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Restores a backup into a running cluster. Repeating a call with the same {@code runId} resumes it. */
public record BackupRestorer(
        ClusterControl control,
        KopraClient client,
        Backup backup,
        TaskRunner runner,
        Consumer<String> progressPrinter) {
    private static final int MAX_CONCURRENT_READS = 16;

    private static final int ADDS_RECORDS_CLUSTER_VERSION = 3;

    /** What a restore of the cluster does with the groups that are not in the backup. */
    public enum OtherGroups {
        /** Keeps them, and fails if one has sent or received a message, whose other end the restore may undo. */
        CHECK,
        KEEP,
        DELETE
    }

    /** The message count is that of the (message, receiver) pairs that were queued again. */
    public record ClusterResult(
            long groupCount,
            boolean isOtherCluster,
            long resentMessageCount,
            long deletedGroupCount,
            List<String> unbuiltIndexes) {}

    /** The restored rows are visible from {@code position} on. They can be missing from the global indexes {@code unbuiltIndexes}. */
    public record GroupResult(long position, List<String> unbuiltIndexes) {}

    /** Replaces the user rows of {@code targetGroupId}. */
    public GroupResult restoreGroup(long runId, String groupId, String targetGroupId) {
        TaskExecutor.validateGroupId(targetGroupId);
        checkClusterVersion();
        GroupEntry entry = BackedUpGroups.findWrittenGroup(backup, groupId);
        if (entry == null) {
            throw new BackupException("NOT_FOUND", "The backup has no group " + groupId);
        }
        RestoreGroups.Builder settings = createSettings(runId, groupId);
        if (!targetGroupId.equals(groupId)) {
            settings.getTemplateBuilder().setIsFromOtherGroup(true);
        }
        GroupRestore group = GroupRestore.newBuilder()
                .setEntry(entry.toBuilder().setGroupId(targetGroupId))
                .build();
        RestoredIndexes indexes = new RestoredIndexes(control, client, progressPrinter);
        GroupIndexes replacedIndexes = indexes.readIndexes(targetGroupId);
        long position =
                restoreGroups(settings.build(), List.of(group)).getFirst().getClientPosition();
        return new GroupResult(position, indexes.rebuildAfterRestore(Map.of(targetGroupId, replacedIndexes)));
    }

    /** Verifies the backup, and returns the cluster to it. */
    public ClusterResult restoreCluster(long runId, OtherGroups otherGroups) {
        checkClusterVersion();
        boolean isCut = backup.getManifest().getCutEpoch() != 0;
        checkArgument(
                isCut || otherGroups != OtherGroups.DELETE,
                "--other-groups delete needs a backup that is a cut of the whole cluster");
        RestoredIndexes indexes = new RestoredIndexes(control, client, progressPrinter);
        if (!isCut && !isOtherCluster()) {
            // The backup's queues are of no single moment, and the cluster still has its own.
            BackupVerifier.verifyBackup(backup, runner, progressPrinter);
            Map<String, GroupIndexes> replacedIndexes = backup.listPartitions().stream()
                    .flatMap(partition -> backup.readIndex(partition.index()).getGroupsList().stream())
                    .map(GroupEntry::getGroupId)
                    .collect(Collectors.toMap(Function.identity(), indexes::readIndexes));
            repeatUntilNoLoss(() -> restorePartitions(createSettings(runId, "").build(), _ -> List.of()));
            List<String> unbuiltIndexes = indexes.rebuildAfterRestore(replacedIndexes);
            return new ClusterResult(backup.getManifest().getGroupCount(), false, 0, 0, unbuiltIndexes);
        }
        BackupState previous = control.fetchCurrentMap().getBackup();
        RestoreGroups.Builder settings = createSettings(runId, "");
        long restoreId = settings.getTemplate().getRestoreId();
        if (previous.getRestoreRunId() == restoreId && !previous.getIsRestoring()) {
            progressPrinter.accept("This run has already finished");
            return new ClusterResult(
                    backup.getManifest().getGroupCount(),
                    isOtherCluster(),
                    0,
                    0,
                    rebuildIndexes(indexes, otherGroups, isCut));
        }
        OtherGroups policy = isCut ? otherGroups : OtherGroups.KEEP;
        MessagesInFlight messages = new MessagesInFlight(backup, runner, progressPrinter);
        if (previous.getRestoreRunId() != restoreId) {
            if (policy == OtherGroups.CHECK) {
                boolean hasOtherGroups = checkOtherGroups(messages, /* decidesTails= */ false);
                if (hasOtherGroups && isOtherCluster()) {
                    checkOtherSenders(messages);
                }
            }
            BackupVerifier.verifyBackup(backup, runner, progressPrinter);
        }
        RestoredRevocations.revokeKeys(control, backup.getManifest(), progressPrinter);
        boolean wasRestoring = control.fetchCurrentMap().getBackup().getIsRestoring();
        startGeneration(settings);
        if (policy == OtherGroups.CHECK) {
            repeatCheck(restoreId, messages, wasRestoring);
        }
        // Deliveries have stopped, so no group registers between this read and the restore of the registrations'
        // groups.
        Map<String, List<Row>> keptRegistrations =
                otherGroups == OtherGroups.KEEP ? indexes.readRegistrations(this::isOtherGroup) : Map.of();
        RestoreGroups sharedSettings = settings.build();
        AtomicLong deletedCount = new AtomicLong();
        repeatUntilNoLoss(() -> {
            restorePartitions(sharedSettings, messages::getReceiverMarks);
            if (policy != OtherGroups.KEEP) {
                deletedCount.accumulateAndGet(resetOtherGroups(sharedSettings, messages, policy), Math::max);
            }
        });
        if (backup.getManifest().hasProcedures()) {
            // Deliveries resume with the next change, and the restored messages need these procedures.
            activateProcedures(backup.getManifest().getProcedures());
        }
        control.submitChange(BackupChange.Kind.FINISH_RESTORE, restoreId);
        RestoredJars.addJarsToIndex(backup.getManifest(), client, control.getTimeout());
        keptRegistrations.forEach(indexes::keepRegistrations);
        return new ClusterResult(
                backup.getManifest().getGroupCount(),
                isOtherCluster(),
                messages.getUnappliedCount(),
                deletedCount.get(),
                rebuildIndexes(indexes, otherGroups, isCut));
    }

    /**
     * The restored index groups lack the entries of the groups that the backup lacks. Only {@code KEEP} allows such senders. A
     * backup that is not a cut may lack the index groups of its own groups.
     */
    private List<String> rebuildIndexes(RestoredIndexes indexes, OtherGroups otherGroups, boolean isCut) {
        boolean keepsOtherGroups = otherGroups == OtherGroups.KEEP;
        return keepsOtherGroups || !isCut
                ? indexes.rebuildIndexes(groupId -> isOtherGroup(groupId) ? keepsOtherGroups : !isCut, (_, _) -> true)
                : List.of();
    }

    private boolean isOtherGroup(String groupId) {
        return BackedUpGroups.findWrittenGroup(backup, groupId) == null;
    }

    /** Jars that do not load become active too: messages then wait, whereas other procedures would make them dead letters. */
    private void activateProcedures(ProcedureVersion version) {
        try {
            control.checkProcedures(version);
        } catch (KopraException exception) {
            progressPrinter.accept(
                    "Warning: the backup's procedures have not loaded. If `kopra status` still reports that, deploy %s again. %s"
                            .formatted(version.getJarNamesList(), exception.getMessage()));
        }
        control.activateProcedures(version);
    }

    /** A shard whose generation changes during {@code restorePass} may have lost its commits. A repeat skips the complete groups. */
    private void repeatUntilNoLoss(Runnable restorePass) {
        List<Long> generations = fetchShardGenerations();
        while (true) {
            restorePass.run();
            List<Long> laterGenerations = fetchShardGenerations();
            if (laterGenerations.equals(generations)) {
                return;
            }
            generations = laterGenerations;
            progressPrinter.accept("A shard may have lost commits, so each group is checked again");
        }
    }

    private List<Long> fetchShardGenerations() {
        return control.fetchCurrentMap().getShardsList().stream()
                .map(Shard::getGeneration)
                .toList();
    }

    private void startGeneration(RestoreGroups.Builder settings) {
        long restoreId = settings.getTemplate().getRestoreId();
        ShardMap shardMap = control.submitChange(BackupChange.Kind.START_RESTORE, restoreId);
        long generation = shardMap.getBackup().getGeneration();
        progressPrinter.accept("No message is delivered until this restore finishes, or `kopra backup cancel` ends it");
        // A run that was cancelled and starts again must not skip the groups that it had restored.
        settings.getTemplateBuilder()
                .setRestoreId(restoreId + generation)
                .setGeneration(generation)
                .setIsClusterRestore(true);
        if (isOtherCluster()) {
            settings.addAllSourceSiteNames(backup.getManifest().getSiteNamesList())
                    .setSiteCount(shardMap.getSitesCount())
                    .setIsPlacementForRestore(shardMap.getClusterVersion() >= ADDS_RECORDS_CLUSTER_VERSION);
            shardMap.getSitesList().stream()
                    .filter(site -> !site.getIsWitnessOnly())
                    .forEach(site -> settings.addPlacementSites(site.getName()));
        }
    }

    /**
     * The deciding check: deliveries have stopped, and this attempt has changed no group. A failure lets them continue,
     * unless an earlier attempt may have restored some groups.
     */
    private void repeatCheck(long restoreId, MessagesInFlight messages, boolean wasRestoring) {
        try {
            checkOtherGroups(messages, /* decidesTails= */ true);
        } catch (BackupException | KopraException exception) {
            if (wasRestoring) {
                throw new BackupException(
                        "RESTORE_UNFINISHED",
                        "Some groups may be restored, and no message is delivered until a restore finishes or is"
                                + " cancelled. " + exception.getMessage());
            }
            if (control.getShardMap().getBackup().getRestoreRunId() == restoreId) {
                control.submitChange(BackupChange.Kind.CANCEL, restoreId);
                progressPrinter.accept("No group was restored, and messages are delivered again");
            }
            throw exception;
        }
    }

    /** An unwritten group of the backup is one of the other groups. It gets only its transaction records here. */
    private void restorePartitions(RestoreGroups settings, Function<String, List<DeliveryMark>> getReceiverMarks) {
        // A node of an earlier release would ignore adds_records_only, and empty the group.
        boolean canAddRecords = control.getShardMap().getClusterVersion() >= ADDS_RECORDS_CLUSTER_VERSION;
        Partitions.visitPartitions(
                "Restoring",
                backup.listPartitions(),
                runner,
                progressPrinter,
                partition -> restoreGroups(
                        settings,
                        backup.readIndex(partition.index()).getGroupsList().stream()
                                .filter(entry -> !RestoredJars.isSkippedGroup(backup.getManifest(), entry.getGroupId()))
                                .map(entry -> BackedUpGroups.markIfUnwritten(backup.getRepository(), entry))
                                .filter(entry -> canAddRecords || !entry.getIsUnwritten())
                                .map(entry -> GroupRestore.newBuilder()
                                        .setEntry(entry)
                                        .setAddsRecordsOnly(entry.getIsUnwritten())
                                        .addAllReceiverMarks(getReceiverMarks.apply(entry.getGroupId()))
                                        .build())
                                .toList()));
    }

    /** Empties groups that did not exist at the cut, and returns their number. A group at position 0 stays there. */
    private long resetOtherGroups(RestoreGroups settings, MessagesInFlight messages, OtherGroups policy) {
        GroupClient groupClient = new GroupClient(client, control.getTimeout());
        LongAdder resetCount = new LongAdder();
        visitOtherGroups("Finishing", groups -> {
            List<ListedGroup> candidates = groups.stream()
                    .filter(group -> policy == OtherGroups.DELETE || messages.isAbsentReceiver(group.getGroupId()))
                    .toList();
            List<GroupRestore> resets =
                    ConcurrentTasks.filterItems(
                                    candidates, MAX_CONCURRENT_READS, group -> needsReset(groupClient, group))
                            .stream()
                            .map(this::createReset)
                            .toList();
            resetCount.add(restoreGroups(settings, resets).size());
        });
        return resetCount.sum();
    }

    private static boolean needsReset(GroupClient groupClient, ListedGroup group) {
        if (!group.getIsAbsent() || groupClient.readPosition(group.getGroupId()) > 0) {
            return true;
        }
        decideDeliveries(groupClient, group.getGroupId());
        return groupClient.readPosition(group.getGroupId()) > 0;
    }

    /** The backup may have the records of the transactions that the group had before its first write. */
    private GroupRestore createReset(ListedGroup group) {
        GroupEntry entry =
                Objects.requireNonNullElse(backup.findGroup(group.getGroupId()), GroupEntry.getDefaultInstance());
        return GroupRestore.newBuilder()
                .setEntry(entry.toBuilder()
                        .setGroupId(group.getGroupId())
                        .setHomeSite(group.getHomeSite())
                        .setIsUnwritten(true))
                .build();
    }

    /**
     * A leader learns of the restore by the first commit at the latest, and may have evaluated a delivery just before that. The
     * second entry follows such a delivery.
     */
    private static void decideDeliveries(GroupClient groupClient, String groupId) {
        groupClient.appendEmptyEntry(groupId);
        groupClient.appendEmptyEntry(groupId);
    }

    /**
     * Returns whether there is a group that the restore keeps. {@code decidesTails} commits or discards a delivery that
     * only a failed leader has accepted so far.
     */
    private boolean checkOtherGroups(MessagesInFlight messages, boolean decidesTails) {
        GroupClient groupClient = new GroupClient(client, control.getTimeout());
        AtomicBoolean hasOtherGroups = new AtomicBoolean();
        visitOtherGroups(
                "Checking",
                groups -> ConcurrentTasks.runForEach(groups, MAX_CONCURRENT_READS, group -> {
                    String groupId = group.getGroupId();
                    if (messages.isAbsentReceiver(groupId)) {
                        return;
                    }
                    hasOtherGroups.set(true);
                    if (decidesTails) {
                        decideDeliveries(groupClient, groupId);
                    }
                    if (groupClient.usesQueues(groupId)) {
                        throw createOtherGroupsRefusal(groupId);
                    }
                }));
        return hasOtherGroups.get();
    }

    /**
     * Release 0.1.0 left no trace in a sender whose outbox is empty, so its receivers' marks are searched. A cut of the
     * same cluster has every group of that release.
     */
    private void checkOtherSenders(MessagesInFlight messages) {
        GroupClient groupClient = new GroupClient(client, control.getTimeout());
        visitGroups(
                "Checking senders",
                groups -> ConcurrentTasks.runForEach(
                        groups,
                        MAX_CONCURRENT_READS,
                        receiver -> groupClient.visitSenders(receiver.getGroupId(), senderId -> {
                            if (!messages.isAbsentReceiver(senderId) && isOtherGroup(senderId)) {
                                throw createOtherGroupsRefusal(senderId);
                            }
                        })));
    }

    private static BackupException createOtherGroupsRefusal(String groupId) {
        return new BackupException(
                "OTHER_GROUPS",
                "Group " + groupId + " is not in the backup and has sent or received messages, whose other end"
                        + " the restore may undo. Pass --other-groups delete to delete every group that is not in"
                        + " the backup, or --other-groups keep to leave them as they are");
    }

    private void visitOtherGroups(String stepName, Consumer<List<ListedGroup>> visitor) {
        visitGroups(
                stepName,
                groups -> visitor.accept(groups.stream()
                        .filter(group -> !group.getGroupId().startsWith(Shards.JAR_GROUP_PREFIX))
                        .filter(group -> isOtherGroup(group.getGroupId()))
                        .toList()));
    }

    private void visitGroups(String stepName, Consumer<List<ListedGroup>> visitor) {
        PartitionLister lister = new PartitionLister(control);
        Partitions.visitPartitions(
                stepName,
                Partition.listPartitions(
                        control.getShardMap().getShardsCount(),
                        lister.chooseShardsPerPartition(ListGroupsRequest.getDefaultInstance())),
                runner,
                progressPrinter,
                partition -> visitor.accept(lister.listGroups(partition, ListGroupsRequest.getDefaultInstance())));
    }

    private List<GroupEntry> restoreGroups(RestoreGroups settings, List<GroupRestore> groups) {
        return runner
                .runTasks(
                        groups.stream()
                                .map(group -> new TaskRunner.Assignment<>(
                                        group.getEntry().getGroupId(),
                                        group.getEntry().getHomeSite(),
                                        group))
                                .toList(),
                        batch -> BackupTask.newBuilder()
                                .setBackupId(backup.getManifest().getBackupId())
                                .setRestore(settings.toBuilder().addAllGroups(batch)))
                .stream()
                .flatMap(result -> result.getGroupsList().stream())
                .toList();
    }

    /** A run id that is reused with another backup or source group starts another restore. */
    private RestoreGroups.Builder createSettings(long runId, String sourceGroupId) {
        BackupManifest manifest = backup.getManifest();
        long restoreId = Hashing.sha256()
                .newHasher()
                .putLong(runId)
                .putUnencodedChars(manifest.getClusterId() + "/" + manifest.getBackupId() + "/" + sourceGroupId)
                .hash()
                .asLong();
        return RestoreGroups.newBuilder()
                .setTemplate(RestoreChunk.newBuilder().setRestoreId(restoreId).setIsFromOtherGroup(isOtherCluster()));
    }

    private void checkClusterVersion() {
        int backupVersion = backup.getManifest().getClusterVersion();
        int clusterVersion = Math.max(1, control.getShardMap().getClusterVersion());
        if (backupVersion > clusterVersion) {
            throw new BackupException(
                    "INVALID_REQUEST",
                    "The backup has cluster version %d, but the cluster has version %d. Upgrade all nodes, and run `kopra upgrade finalize`"
                            .formatted(backupVersion, clusterVersion));
        }
    }

    private boolean isOtherCluster() {
        return !control.getShardMap().getClusterId().equals(backup.getManifest().getClusterId());
    }
}
