package io.kopra.backup;

import com.google.common.collect.Maps;
import io.kopra.api.HistoryIds;
import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.BackupTask;
import io.kopra.api.proto.BackupTaskResult;
import io.kopra.api.proto.BaseIndex;
import io.kopra.api.proto.CopyGroups;
import io.kopra.api.proto.GroupEntries;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListedGroup;
import io.kopra.api.proto.PackRecord;
import io.kopra.api.proto.PartitionIndex;
import io.kopra.api.proto.PartitionTask;
import io.kopra.api.proto.ShardMap;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.IndexName;
import io.kopra.backup.repository.Partition;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.storage.BackupException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Lists the groups of a partition, and divides the work on them among their homes. For a repository it runs on the nodes,
 * so the command handles nothing whose size follows the number of groups.
 */
public record PartitionExecutor(ClusterControl control, TaskRunner runner) {
    /** A cut starts and ends with a map, so what a voter held when it had that map is enough. */
    static final ListGroupsRequest LISTING =
            ListGroupsRequest.newBuilder().setOmitsChangesSinceMap(true).build();

    /** The task's listings come from voters that have {@code shardMap}. */
    static PartitionTask.Builder describePartition(Partition partition, ShardMap shardMap) {
        return PartitionTask.newBuilder()
                .setPartition(partition.index())
                .setFirstShard(partition.firstShard())
                .setEndShard(partition.endShard())
                .setMinShardMapVersion(shardMap.getVersion());
    }

    public static boolean isPartitionTask(BackupTask task) {
        return task.hasCopyPartition() || task.hasReleasePartition();
    }

    /** Blocks until {@code task} is done. Releasing needs no repository. */
    public BackupTaskResult executeTask(BackupTask task, Supplier<Repository> repositorySource) {
        PartitionTask work = task.hasCopyPartition() ? task.getCopyPartition() : task.getReleasePartition();
        if (control.getShardMap().getVersion() < work.getMinShardMapVersion()) {
            control.fetchCurrentMap();
        }
        Partition partition = new Partition(work.getPartition(), work.getFirstShard(), work.getEndShard());
        BackupTaskResult.Builder result = BackupTaskResult.newBuilder();
        if (task.hasCopyPartition()) {
            PartitionIndex index = copyPartition(repositorySource.get(), work, partition);
            Backup.addToTotals(result.getTotalsBuilder().addIndexIds(index.getIndexId()), index);
        } else {
            releasePartition(partition);
        }
        return result.build();
    }

    /** Appends an entry to each group that has before-images, which an idle group would otherwise keep. */
    private void releasePartition(Partition partition) {
        ListGroupsRequest listing =
                LISTING.toBuilder().setOnlyWithBeforeImages(true).build();
        runner.runTasks(
                new PartitionLister(control)
                        .listGroups(partition, listing).stream()
                                .map(group -> assignGroup(group, GroupEntry.newBuilder()))
                                .toList(),
                groups -> BackupTask.newBuilder()
                        .setRelease(GroupEntries.newBuilder().addAllGroups(groups)));
    }

    private PartitionIndex copyPartition(Repository repository, PartitionTask work, Partition partition) {
        if (work.getManifest().getFormatVersion() != Repository.FORMAT_VERSION) {
            throw new BackupException(
                    "INVALID_REQUEST",
                    "The command writes backup format version %d, but the node writes %d; use the command of the node's release"
                            .formatted(work.getManifest().getFormatVersion(), Repository.FORMAT_VERSION));
        }
        List<ListedGroup> groups = new PartitionLister(control).listGroups(partition, LISTING);
        PartitionIndex baseIndex = readBaseIndex(repository, work);
        Map<String, GroupEntry> baseEntries = Maps.uniqueIndex(baseIndex.getGroupsList(), GroupEntry::getGroupId);
        List<GroupEntry> candidates = new ArrayList<>();
        for (ListedGroup group : groups) {
            GroupEntry base = baseEntries.get(group.getGroupId());
            if (base != null && (isUnchanged(base, group) || base.hasChunkList())) {
                candidates.add(base);
            }
        }
        ReusedPacks reusedPacks = ReusedPacks.checkPacks(runner, work, baseIndex, candidates);
        PartitionIndex.Builder index = PartitionIndex.newBuilder()
                .setPartition(partition.index())
                .addAllPacks(reusedPacks.recordsById().values());
        List<TaskRunner.Assignment<GroupEntry>> changedGroups = new ArrayList<>();
        for (ListedGroup group : groups) {
            GroupEntry base = baseEntries.get(group.getGroupId());
            if (base == null || !reusedPacks.isReusable(base)) {
                changedGroups.add(assignGroup(group, GroupEntry.newBuilder()));
            } else if (isUnchanged(base, group)) {
                index.addGroups(base);
            } else if (base.hasChunkList()) {
                changedGroups.add(assignGroup(group, GroupEntry.newBuilder().setChunkList(base.getChunkList())));
            } else {
                changedGroups.add(assignGroup(group, GroupEntry.newBuilder()));
            }
        }
        return copyGroups(repository, work.getManifest(), index, changedGroups);
    }

    /** An equal position is not enough, because positions repeat after a loss of commits. */
    private static boolean isUnchanged(GroupEntry base, ListedGroup group) {
        return base.getLogPosition() == group.getLastPosition()
                && base.getHistoryId() == group.getHistoryId()
                && base.getHistoryId() != HistoryIds.NONE;
    }

    /** Returns an empty index if there is no intact base. */
    private static PartitionIndex readBaseIndex(Repository repository, PartitionTask work) {
        BaseIndex base = work.getBase();
        IndexName name = new IndexName(base.getBackupId(), base.getPartition(), base.getIndexId());
        PartitionIndex index = work.hasBase() ? BackupException.findReadable(() -> repository.findIndex(name)) : null;
        return index == null ? PartitionIndex.getDefaultInstance() : index;
    }

    /** Copies {@code groups}, adds them to {@code index}, and returns the stored index. */
    PartitionIndex copyGroups(
            Repository repository,
            BackupManifest manifest,
            PartitionIndex.Builder index,
            List<TaskRunner.Assignment<GroupEntry>> groups) {
        for (BackupTaskResult result : runner.runTasks(
                groups,
                batch -> BackupTask.newBuilder()
                        .setBackupId(manifest.getBackupId())
                        .setCopy(CopyGroups.newBuilder()
                                .setCutEpoch(manifest.getCutEpoch())
                                .addAllGroups(batch)))) {
            index.addAllGroups(result.getGroupsList())
                    .addAllPacks(result.getPacksList())
                    .setWrittenBytes(index.getWrittenBytes() + result.getWrittenBytes());
        }
        Set<Long> usedPackIds = index.getGroupsList().stream()
                .flatMap(group -> group.getPackIdsList().stream())
                .collect(Collectors.toSet());
        List<PackRecord> usedPacks = index.getPacksList().stream()
                .filter(pack -> usedPackIds.contains(pack.getPackId()))
                .toList();
        // The command may have given this task to another node too, whose index this one must not replace.
        PartitionIndex stored = index.clearPacks()
                .addAllPacks(usedPacks)
                .setBackupId(manifest.getBackupId())
                .setIndexId(new SecureRandom().nextLong())
                .build();
        repository.putIndex(stored);
        return stored;
    }

    /** A group's home reads it with no message to another site. */
    static TaskRunner.Assignment<GroupEntry> assignGroup(ListedGroup group, GroupEntry.Builder work) {
        return new TaskRunner.Assignment<>(
                group.getGroupId(),
                group.getHomeSite(),
                work.setGroupId(group.getGroupId())
                        .setLogPosition(group.getCommitPosition())
                        .build());
    }
}
