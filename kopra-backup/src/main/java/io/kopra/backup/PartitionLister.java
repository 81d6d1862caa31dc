package io.kopra.backup;

import io.kopra.api.KopraException;
import io.kopra.api.Shards;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListedGroup;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.ShardRange;
import io.kopra.backup.repository.Partition;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.backup.task.GroupClient;
import io.kopra.client.KopraClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Lists the groups of a partition. A voter lacks what was committed while it was down, so the lists of a majority are
 * merged. Each of those voters has the map of {@code control}, so any later commit reaches a voter that has it.
 */
public record PartitionLister(ClusterControl control) {
    private static final int MAX_CONCURRENT_READS = 64;

    /** Lists one shard with {@code template}, to estimate the number of groups. */
    public int chooseShardsPerPartition(ListGroupsRequest template) {
        int groupCount = listGroups(new Partition(0, 0, 1), template).size();
        return Partition.chooseShardsPerPartition(control.getShardMap(), groupCount);
    }

    /** Returns each group that {@code template} selects or that has undecided entries at a voter, with the highest positions that a voter has listed, by id. */
    public List<ListedGroup> listGroups(Partition partition, ListGroupsRequest template) {
        long deadlineNanos = System.nanoTime() + control.getTimeout().toNanos();
        for (ShardMap shardMap = control.getShardMap(); ; shardMap = control.fetchCurrentMap()) {
            try {
                Map<String, ListedGroup> groups = new TreeMap<>();
                for (int shard = partition.firstShard(); shard < partition.endShard(); ) {
                    ShardRange range = findRangeWithSameVoters(shardMap, shard, partition.endShard());
                    ShardMap listedMap = shardMap;
                    listRange(
                                    range,
                                    shards -> listAtMajority(
                                            listedMap,
                                            template.toBuilder()
                                                    .setIncludesDeleted(true)
                                                    .setIncludesUndecided(true)
                                                    .setShards(shards)
                                                    .build()))
                            .forEach(group -> groups.merge(group.getGroupId(), group, PartitionLister::mergeGroups));
                    shard = range.getEndShard();
                }
                return groups.values().stream()
                        .filter(group -> !Shards.isNodeOwnedGroup(group.getGroupId()))
                        .toList();
            } catch (KopraException exception) {
                if (exception.getCode() != ErrorCode.NO_MAJORITY || System.nanoTime() - deadlineNanos > 0) {
                    throw exception;
                }
            }
            ConcurrentTasks.sleepFor(ClusterControl.RETRY_DELAY);
        }
    }

    /**
     * Returns the selected ids of the groups that are written and not deleted. A group with an entry that no listing shows as
     * committed takes a current read.
     */
    public List<String> listExistingGroupIds(Partition partition, KopraClient client, Predicate<String> isSelected) {
        return selectExistingGroupIds(
                listGroups(partition, ListGroupsRequest.getDefaultInstance()).stream()
                        .filter(group -> isSelected.test(group.getGroupId()))
                        .toList(),
                new GroupClient(client, control.getTimeout())::isExisting);
    }

    static List<String> selectExistingGroupIds(List<ListedGroup> groups, Predicate<String> existenceReader) {
        List<String> undecidedIds = groups.stream()
                .filter(PartitionLister::hasUndecidedEntries)
                .map(ListedGroup::getGroupId)
                .toList();
        Set<String> confirmedIds =
                Set.copyOf(ConcurrentTasks.filterItems(undecidedIds, MAX_CONCURRENT_READS, existenceReader));
        return groups.stream()
                .filter(group ->
                        hasUndecidedEntries(group) ? confirmedIds.contains(group.getGroupId()) : !group.getIsAbsent())
                .map(ListedGroup::getGroupId)
                .toList();
    }

    private static boolean hasUndecidedEntries(ListedGroup group) {
        return group.getLastPosition() > group.getCommitPosition();
    }

    /** A node refuses a whole range unless it votes in each shard, and the shards may each have another majority. */
    static List<ListedGroup> listRange(ShardRange range, Function<ShardRange, List<ListedGroup>> majorityLister) {
        try {
            return majorityLister.apply(range);
        } catch (KopraException exception) {
            if (exception.getCode() != ErrorCode.NO_MAJORITY || range.getEndShard() - range.getFirstShard() == 1) {
                throw exception;
            }
        }
        return IntStream.range(range.getFirstShard(), range.getEndShard())
                .mapToObj(shard -> range.toBuilder()
                        .setFirstShard(shard)
                        .setEndShard(shard + 1)
                        .build())
                .flatMap(shards -> majorityLister.apply(shards).stream())
                .toList();
    }

    private static ShardRange findRangeWithSameVoters(ShardMap shardMap, int firstShard, int maxEndShard) {
        List<Integer> voterIds = shardMap.getShards(firstShard).getMemberIdsList();
        int endShard = firstShard + 1;
        while (endShard < maxEndShard
                && shardMap.getShards(endShard).getMemberIdsList().equals(voterIds)) {
            endShard++;
        }
        return ShardRange.newBuilder()
                .setFirstShard(firstShard)
                .setEndShard(endShard)
                .setMinShardMapVersion(shardMap.getVersion())
                .build();
    }

    private List<ListedGroup> listAtMajority(ShardMap shardMap, ListGroupsRequest request) {
        BlockingQueue<CompletableFuture<List<ListedGroup>>> finishedListings = new LinkedBlockingQueue<>();
        int siteCount = shardMap.getSitesCount();
        int shard = request.getShards().getFirstShard();
        for (int site = 0; site < siteCount; site++) {
            CompletableFuture<List<ListedGroup>> listing =
                    listPages(ClusterControl.findVoter(shardMap, shard, site).getAddress(), request, new ArrayList<>());
            var _ = listing.whenComplete((_, _) -> finishedListings.add(listing));
        }
        List<ListedGroup> groups = new ArrayList<>();
        List<String> failures = new ArrayList<>();
        for (int answerCount = 0; answerCount <= siteCount / 2; ) {
            try {
                groups.addAll(ConcurrentTasks.callBlocking(
                        () -> finishedListings.take().get()));
                answerCount++;
            } catch (KopraException exception) {
                if (exception.getCode() == ErrorCode.PERMISSION_DENIED) {
                    throw exception;
                }
                failures.add(exception.getError().getMessage());
                if (failures.size() > siteCount / 2) {
                    throw new KopraException(
                            ErrorCode.NO_MAJORITY, "Too few voters listed shard " + shard + ": " + failures);
                }
            }
        }
        return groups;
    }

    private CompletableFuture<List<ListedGroup>> listPages(
            String address, ListGroupsRequest request, List<ListedGroup> groups) {
        return control.getAdmin()
                .listGroups(address, request, control.getTimeout())
                .thenCompose(page -> {
                    groups.addAll(page.getGroupsList());
                    return page.getNextPageToken().isEmpty()
                            ? CompletableFuture.completedFuture(groups)
                            : listPages(
                                    address,
                                    request.toBuilder()
                                            .setPageToken(page.getNextPageToken())
                                            .build(),
                                    groups);
                });
    }

    private static ListedGroup mergeGroups(ListedGroup first, ListedGroup second) {
        return (first.getCommitPosition() >= second.getCommitPosition() ? first : second)
                .toBuilder()
                        .setLastPosition(Math.max(first.getLastPosition(), second.getLastPosition()))
                        .build();
    }
}
