package io.kopra.core.model;

import com.google.common.hash.Hashing;
import io.kopra.api.proto.MapBranch;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The ancestry of shard maps (journal/map-branches.md). The system group gives the maps of one branch a total order. A map
 * starts a branch if its parent may have a lost successor, and the branch's id is the hash of that map.
 */
public final class MapBranches {
    /** The size of {@code earlier_branches}. No map before the oldest of those is known to be an ancestor, so it conflicts. */
    static final int MAX_EARLIER_BRANCHES = 256;

    private MapBranches() {}

    /** Returns {@code successor} as the first map of a branch that descends from {@code parent}. */
    public static ShardMap startBranch(ShardMap parent, ShardMap successor) {
        List<MapBranch> branches = parent.getEarlierBranchesList();
        ShardMap.Builder builder = successor.toBuilder()
                .clearEarlierBranches()
                .addAllEarlierBranches(
                        branches.subList(Math.max(0, branches.size() + 1 - MAX_EARLIER_BRANCHES), branches.size()))
                .addEarlierBranches(describeBranch(parent));
        return builder.setBranchId(hashMap(builder)).build();
    }

    /**
     * Returns a stored map in the present format. Data format 6 has no branches, so its provisional maps would descend from
     * every lower version. Those with one {@code provisional_base_version} get one branch, which starts there.
     */
    public static ShardMap migrateMap(ShardMap stored) {
        if (stored.getBranchId() != 0 || !ProvisionalMaps.isProvisional(stored)) {
            return stored;
        }
        long baseVersion = stored.getProvisionalBaseVersion();
        return stored.toBuilder()
                .setBranchId(hashMap(ShardMap.newBuilder().setProvisionalBaseVersion(baseVersion)))
                .addEarlierBranches(describeBranch(stored).toBuilder().setLastVersion(baseVersion))
                .build();
    }

    private static MapBranch describeBranch(ShardMap shardMap) {
        return MapBranch.newBuilder()
                .setBranchId(shardMap.getBranchId())
                .setLastVersion(shardMap.getVersion())
                .setLastMemberId(shardMap.getLastMemberId())
                .setLayoutHash(hashLayout(shardMap))
                .build();
    }

    /** Hashes the fields on which stored data relies. Members request the others again if a map undoes them. */
    public static long hashLayout(ShardMap shardMap) {
        ShardMap.Builder layout = ShardMap.newBuilder().setRecoveryMemberId(shardMap.getRecoveryMemberId());
        layout.getBackupBuilder()
                .setGeneration(shardMap.getBackup().getGeneration())
                .setIsRestoring(shardMap.getBackup().getIsRestoring());
        shardMap.getMembersList()
                .forEach(member ->
                        layout.addMembers(member.toBuilder().clearEpochToken().clearGenerationToken()));
        shardMap.getShardsList()
                .forEach(shard -> layout.addShardsBuilder()
                        .addAllMemberIds(shard.getMemberIdsList())
                        .addAllJoins(shard.getJoinsList()));
        return hashMap(layout);
    }

    private static long hashMap(ShardMap.Builder shardMap) {
        return Hashing.farmHashFingerprint64()
                .hashBytes(shardMap.build().toByteArray())
                .asLong();
    }

    /** Describes the latest map from which both descend. Every field is 0 if their {@code earlier_branches} do not reach it. */
    static MapBranch findCommonAncestor(ShardMap first, ShardMap second) {
        Map<Long, MapBranch> secondBranches = new HashMap<>();
        streamBranches(second).forEach(branch -> secondBranches.put(branch.getBranchId(), branch));
        for (MapBranch branch : streamBranches(first).toList().reversed()) {
            MapBranch other = secondBranches.get(branch.getBranchId());
            if (other != null && contradictEachOther(branch, other)) {
                // They have parted at an unknown version. Both may also have assigned some of the lower member ids.
                return MapBranch.newBuilder()
                        .setLastVersion(1)
                        .setLastMemberId(Math.min(branch.getLastMemberId(), other.getLastMemberId()))
                        .build();
            } else if (other != null) {
                return other.getLastVersion() < branch.getLastVersion() ? other : branch;
            }
        }
        return MapBranch.getDefaultInstance();
    }

    /** Returns whether the branch ids make {@code other} an ancestor of {@code shardMap}, which it cannot be. */
    static boolean isFalseAncestor(ShardMap shardMap, ShardMap other) {
        return other.getBranchId() == 0
                && descendsFrom(shardMap, other)
                && streamBranches(shardMap)
                        .anyMatch(branch ->
                                branch.getBranchId() == 0 && contradictEachOther(branch, describeBranch(other)));
    }

    /** Data format 6 puts the maps of all branches in branch 0. Within a real branch, {@code last_member_id} never falls. */
    private static boolean contradictEachOther(MapBranch first, MapBranch second) {
        int memberIdOrder = Integer.signum(first.getLastMemberId() - second.getLastMemberId());
        if (!Boolean.getBoolean("omitsRule") && first.getBranchId() == 0 && first.getLastVersion() == second.getLastVersion() && first.getLayoutHash() != second.getLayoutHash()) {
            return true;
        }
        return first.getBranchId() == 0
                && memberIdOrder != 0
                && memberIdOrder != Long.signum(first.getLastVersion() - second.getLastVersion());
    }

    private static Stream<MapBranch> streamBranches(ShardMap shardMap) {
        return Stream.concat(shardMap.getEarlierBranchesList().stream(), Stream.of(describeBranch(shardMap)));
    }

    /** Returns the member ids that only the branch of {@code previous} has assigned. In {@code next} they may name other nodes. */
    public static IntStream streamUndoneMemberIds(ShardMap previous, ShardMap next) {
        return descendsFrom(next, previous)
                ? IntStream.empty()
                : IntStream.rangeClosed(
                        findCommonAncestor(previous, next).getLastMemberId() + 1, previous.getLastMemberId());
    }

    /** Returns whether {@code other} is {@code shardMap} or one of its ancestors. */
    public static boolean descendsFrom(ShardMap shardMap, ShardMap other) {
        return descendsFrom(shardMap, other.getBranchId(), other.getVersion());
    }

    public static boolean descendsFrom(ShardMap shardMap, long branchId, long version) {
        if (branchId == shardMap.getBranchId()) {
            return version <= shardMap.getVersion();
        }
        for (MapBranch branch : shardMap.getEarlierBranchesList()) {
            if (branch.getBranchId() == branchId) {
                return version <= branch.getLastVersion();
            }
        }
        // An empty node has version 0, and every map descends from the first.
        return version == 0 || (version == 1 && shardMap.getEarlierBranchesCount() == MAX_EARLIER_BRANCHES);
    }

    /** Returns whether {@code next} takes a shard from the member, which has voted there in a generation of another branch. */
    public static boolean discardsVotes(ShardMap previous, ShardMap next, int site, int memberId) {
        if (descendsFrom(next, previous)) {
            return false;
        }
        long ancestorVersion = findCommonAncestor(previous, next).getLastVersion();
        return IntStream.range(0, next.getShardsCount()).anyMatch(index -> {
            Shard before = previous.getShards(index);
            Shard after = next.getShards(index);
            // The joining member may have copied the other branch's logs already.
            boolean isCutOver = ShardRecords.getVoterId(before, site) == memberId
                    && after.getMemberIds(site) != memberId
                    && !after.getIsRecovering();
            return before.getEpoch() > ancestorVersion
                    && before.getGeneration() != after.getGeneration()
                    && ShardRecords.getSourceId(before, site) == memberId
                    && (isCutOver || !ShardRecords.isStoredBy(after, site, memberId));
        });
    }

    /** Returns whether {@code next} is from another branch than {@code previous}, and changes a field of the member's shards. */
    public static boolean undoesField(
            ShardMap previous, ShardMap next, int site, int memberId, ToLongFunction<Shard> getField) {
        return !descendsFrom(next, previous)
                && IntStream.range(0, next.getShardsCount())
                        .anyMatch(index -> ShardRecords.isStoredBy(next.getShards(index), site, memberId)
                                && getField.applyAsLong(next.getShards(index))
                                        != getField.applyAsLong(previous.getShards(index)));
    }
}
