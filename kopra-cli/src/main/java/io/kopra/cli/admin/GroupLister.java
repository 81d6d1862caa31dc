package io.kopra.cli.admin;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.kopra.api.Shards;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListedGroup;
import io.kopra.backup.ClusterControl;
import io.kopra.backup.PartitionLister;
import io.kopra.backup.repository.Partition;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.client.AdminClient;
import io.kopra.client.KopraClient;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Lists the groups of a cluster, without its own, a few partitions at a time. An iterator throws unless a majority of a shard's
 * present voters has listed it.
 */
public record GroupLister(PartitionLister lister) {
    private static final int MAX_CONCURRENT_PARTITIONS = 32;

    public static GroupLister createLister(AdminClient admin, Duration timeout) throws InterruptedException {
        return new GroupLister(
                new PartitionLister(new ClusterControl(admin, ShardMapReader.fetchShardMap(admin, timeout), timeout)));
    }

    /** Returns the ids with {@code prefix} of the groups that are written and not deleted. */
    public Iterator<String> listExistingGroupIds(KopraClient client, String prefix) {
        return listPartitions(partition ->
                lister.listExistingGroupIds(partition, client, id -> id.startsWith(prefix) && isUserGroup(id)));
    }

    /** Returns the ids of the groups that may have dead letters, deleted or not. */
    public Iterator<String> listDeadLetterGroupIds() {
        return listGroupIds(
                ListGroupsRequest.newBuilder().setRequiresDeadLetters(true).build(), _ -> true);
    }

    /** Returns the ids of the groups that a recovery or a forced start has emptied or set back since their last restore or deletion. */
    public Iterator<String> listLostRowsGroupIds() {
        return listGroupIds(
                ListGroupsRequest.newBuilder().setOnlyWithLostRows(true).build(), ListedGroup::getHasLostRows);
    }

    private Iterator<String> listGroupIds(ListGroupsRequest template, Predicate<ListedGroup> filter) {
        return listPartitions(partition -> lister.listGroups(partition, template).stream()
                .filter(filter)
                .map(ListedGroup::getGroupId)
                .filter(GroupLister::isUserGroup)
                .toList());
    }

    private static boolean isUserGroup(String groupId) {
        return !groupId.startsWith(Shards.SYSTEM_GROUP_PREFIX);
    }

    private Iterator<String> listPartitions(Function<Partition, List<String>> listPartition) {
        List<Partition> partitions = Partition.listPartitions(
                lister.control().getShardMap().getShardsCount(),
                lister.chooseShardsPerPartition(ListGroupsRequest.getDefaultInstance()));
        return Iterators.concat(Iterators.transform(
                Lists.partition(partitions, MAX_CONCURRENT_PARTITIONS).iterator(),
                batch -> ConcurrentTasks.mapItems(batch, MAX_CONCURRENT_PARTITIONS, listPartition).stream()
                        .flatMap(List::stream)
                        .iterator()));
    }
}
