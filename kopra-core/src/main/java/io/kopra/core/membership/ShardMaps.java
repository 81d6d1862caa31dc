package io.kopra.core.membership;

import io.kopra.api.Shards;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.core.model.ProvisionalMaps;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SupportedVersions;
import io.kopra.core.model.TargetShards;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Creates the first shard map of a cluster, and tells operators how far a change to it has got. */
public final class ShardMaps {
    /** The map is one value of the system group, also while every shard is moving. */
    public static final int MAX_SHARD_COUNT = 8192;

    private static final Set<Integer> SITE_COUNTS = Set.of(1, 3, 5);

    private ShardMaps() {}

    /**
     * Returns a map with version 1, epochs 1 and this build's highest cluster version. {@link BlockLayout} assigns the shards.
     *
     * @param nodes the name, site index and address of each node; they get member ids 1 to n, in this order
     * @throws IllegalArgumentException if the topology is invalid
     */
    public static ShardMap createShardMap(String clusterId, List<Site> sites, List<Member> nodes, int shardCount) {
        validateSites(sites);
        if (shardCount > MAX_SHARD_COUNT) {
            throw new IllegalArgumentException(
                    "The shard count is %d, above the limit of %d".formatted(shardCount, MAX_SHARD_COUNT));
        }
        requireDistinct("node name", nodes, Member::getNodeName);
        requireDistinct("node address", nodes, Member::getAddress);
        ShardMap.Builder shardMap =
                ShardMap.newBuilder().setClusterId(clusterId).setVersion(1).addAllSites(sites);
        for (Member node : nodes) {
            if (node.getSite() < 0 || node.getSite() >= sites.size()) {
                throw new IllegalArgumentException("Node %s has site index %d, but the site count is %d"
                        .formatted(node.getNodeName(), node.getSite(), sites.size()));
            }
            shardMap.addMembers(node.toBuilder().setMemberId(shardMap.getMembersCount() + 1));
        }
        for (int shard = 0; shard < shardCount; shard++) {
            shardMap.addShards(Shard.newBuilder().setEpoch(1));
        }
        for (int site = 0; site < sites.size(); site++) {
            validateNodeCount(shardMap, site);
        }
        List<Member> members = BlockLayout.assignShards(shardMap.getMembersList(), shardCount);
        members.stream()
                .sorted(Comparator.comparingInt(Member::getSite))
                .forEach(member -> TargetShards.getShards(member).stream()
                        .forEach(shard -> shardMap.getShardsBuilder(shard).addMemberIds(member.getMemberId())));
        return shardMap.clearMembers()
                .addAllMembers(members)
                .setLastMemberId(nodes.size())
                .setHasBlockLayout(true)
                .setClusterVersion(SupportedVersions.BUILD.highest())
                .build();
    }

    /** Returns whether every shard has its intended voters, so that only a failure or an operator calls for a change. */
    public static boolean isConverged(ShardMap shardMap) {
        return countPendingMoves(shardMap) == 0
                && shardMap.getShardsList().stream().noneMatch(ShardRecords::isInTransfer)
                && !ProvisionalMaps.isProvisional(shardMap)
                && shardMap.getMembersList().stream()
                        .map(Member::getState)
                        .noneMatch(state -> state == MemberState.INVITED || state == MemberState.LEAVING)
                && MapPlanner.planMap(shardMap, Observations.NONE).equals(shardMap);
    }

    /** Returns how many shard replicas do not yet vote at the member that is to store them. */
    public static long countPendingMoves(ShardMap shardMap) {
        return shardMap.getMembersList().stream()
                .mapToLong(member -> TargetShards.getShards(member).stream()
                        .mapToObj(shardMap::getShards)
                        .filter(shard -> ShardRecords.getVoterId(shard, member.getSite()) != member.getMemberId())
                        .count())
                .sum();
    }

    /** Returns whether {@code change} declares lost the members that would have to commit it. */
    public static boolean requiresForcedReconfiguration(ShardMap shardMap, MembershipChange change) {
        List<Integer> lostIds = change.getDeclareLost().getMemberIdsList();
        if (shardMap.getRecoveryMemberId() != ShardRecords.NO_MEMBER) {
            return lostIds.contains(shardMap.getRecoveryMemberId());
        }
        if (change.getDeclareLost().containsLostRowsMemberIds(ShardRecords.SYSTEM_GROUP_ID)) {
            return selectRejoiningMembers(shardMap, change.getDeclareLost())
                    .containsKey(ShardRecords.computeSystemShard(shardMap));
        }
        Shard systemShard = ShardRecords.getSystemShard(shardMap);
        // A fallback ends a cutover whose two members survive. A forced map would be a second successor of its parent.
        long cutoverCount = systemShard.getJoinsList().stream()
                .filter(join -> !join.getIsVacant()
                        && join.getFormerMemberId() != ShardRecords.NO_MEMBER
                        && !lostIds.contains(join.getFormerMemberId())
                        && !lostIds.contains(systemShard.getMemberIds(join.getSite()))
                        && !systemShard.getIsRecovering())
                .count();
        return !lostIds.isEmpty()
                && ShardRecords.countVoters(systemShard, id -> !lostIds.contains(id)) + cutoverCount
                        < ShardRecords.getMajority(systemShard);
    }

    /** Returns, by shard, the voter that joins again to recover lost rows. A shard with a join or a lost member waits for that. */
    public static SortedMap<Integer, Member> selectRejoiningMembers(ShardMap shardMap, LostMembers lost) {
        SortedMap<Integer, Member> membersByShard = new TreeMap<>();
        lost.getLostRowsMemberIdsMap().forEach((groupId, memberId) -> {
            int index = Shards.computeShard(groupId, shardMap.getShardsCount());
            Shard shard = shardMap.getShards(index);
            if (shard.getJoinsCount() == 0
                    && shard.getMemberIdsCount() > 1
                    && shard.getMemberIdsList().contains(memberId)
                    && Collections.disjoint(shard.getMemberIdsList(), lost.getMemberIdsList())) {
                membersByShard.put(index, Objects.requireNonNull(ShardRecords.findMemberById(shardMap, memberId)));
            }
        });
        return membersByShard;
    }

    private static void validateNodeCount(ShardMap.Builder shardMap, int site) {
        List<Member> members = shardMap.getMembersList().stream()
                .filter(member -> member.getSite() == site)
                .toList();
        int shardCount = shardMap.getShardsCount();
        if (members.isEmpty() || members.size() > shardCount) {
            throw new IllegalArgumentException("Site %s has %d nodes; it needs from 1 to the shard count, %d"
                    .formatted(shardMap.getSites(site).getName(), members.size(), shardCount));
        }
    }

    private static void validateSites(List<Site> sites) {
        if (!SITE_COUNTS.contains(sites.size())) {
            throw new IllegalArgumentException("A cluster has 1, 3 or 5 sites, not " + sites.size());
        }
        requireDistinct("site name", sites, Site::getName);
        long witnessOnlyCount = sites.stream().filter(Site::getIsWitnessOnly).count();
        if (witnessOnlyCount > sites.size() / 2) {
            throw new IllegalArgumentException("%d of %d sites are witness-only, but a majority must hold full replicas"
                    .formatted(witnessOnlyCount, sites.size()));
        }
    }

    private static <T> void requireDistinct(String fieldName, List<T> elements, Function<T, String> getField) {
        Set<String> values = new HashSet<>();
        for (T element : elements) {
            String value = getField.apply(element);
            if (!values.add(value)) {
                throw new IllegalArgumentException("Duplicate %s: %s".formatted(fieldName, value));
            }
        }
    }
}
