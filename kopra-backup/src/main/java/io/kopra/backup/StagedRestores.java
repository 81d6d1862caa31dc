package io.kopra.backup;

import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListedGroup;
import io.kopra.api.proto.ShardMap;
import io.kopra.backup.repository.Partition;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.backup.task.GroupClient;
import io.kopra.client.KopraClient;
import java.util.List;

/** Finds the groups with the staged rows of an unfinished restore. Those may be copies of rows that were deleted since. */
public record StagedRestores(ClusterControl control) {
    private static final int MAX_CONCURRENT_REQUESTS = 16;
    private static final int MAX_CONCURRENT_READS = 256;
    private static final ListGroupsRequest LISTING =
            ListGroupsRequest.newBuilder().setOnlyWithStagedRows(true).build();

    /** Throws if any group has staged rows. */
    void checkNoRowsAreStaged(KopraClient client) {
        List<String> groupIds = listGroupIds(client);
        if (!groupIds.isEmpty()) {
            throw new BackupException(
                    "UNAVAILABLE",
                    "An unfinished restore keeps staged rows in %d groups, such as %s; finish it, or run `kopra backup cancel`"
                            .formatted(groupIds.size(), groupIds.getFirst()));
        }
    }

    /** Returns the number of groups whose staged rows it has deleted. Deletes none while a restore of the cluster is unfinished. */
    public int discardStagedRows(KopraClient client) {
        List<String> groupIds = listGroupIds(client);
        if (groupIds.isEmpty() || control.fetchCurrentMap().getBackup().getIsRestoring()) {
            return 0;
        }
        ConcurrentTasks.runForEach(
                groupIds, MAX_CONCURRENT_REQUESTS, new GroupClient(client, control.getTimeout())::discardStagedRows);
        return groupIds.size();
    }

    /** A listing also has the groups with undecided entries, so a current read confirms each. */
    private List<String> listGroupIds(KopraClient client) {
        GroupClient groupClient = new GroupClient(client, control.getTimeout());
        ShardMap shardMap = control.getShardMap();
        List<Partition> partitions =
                Partition.listPartitions(shardMap.getShardsCount(), Partition.chooseShardsPerPartition(shardMap, 0));
        PartitionLister lister = new PartitionLister(control);
        List<String> listedIds = ConcurrentTasks.mapItems(
                        partitions, MAX_CONCURRENT_REQUESTS, partition -> lister.listGroups(partition, LISTING))
                .stream()
                .flatMap(List::stream)
                .map(ListedGroup::getGroupId)
                .toList();
        return ConcurrentTasks.filterItems(listedIds, MAX_CONCURRENT_READS, groupClient::mayHaveStagedRows);
    }
}
