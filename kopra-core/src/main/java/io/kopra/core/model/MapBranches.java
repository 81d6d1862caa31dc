package io.kopra.core.model;

import com.google.common.hash.Hashing;
import io.kopra.api.proto.MapBranch;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The ancestry of shard maps (journal/map-branches.md). The system group gives the maps of one branch a total order. A map
 * starts a branch if its parent may have a lost successor, and the branch's id is the hash of that map.
 */
public final class MapBranches {
    /** The size of {@code earlier_branches}. Every map before the oldest of those counts as an ancestor. */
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
        return builder.setBranchId(Hashing.farmHashFingerprint64()
                        .hashBytes(builder.build().toByteArray())
                        .asLong())
                .build();
    }

    private static MapBranch describeBranch(ShardMap shardMap) {
        return MapBranch.newBuilder()
                .setBranchId(shardMap.getBranchId())
                .setLastVersion(shardMap.getVersion())
                .setLastMemberId(shardMap.getLastMemberId())
                .build();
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
        return shardMap.getEarlierBranchesCount() == MAX_EARLIER_BRANCHES
                && version < shardMap.getEarlierBranches(0).getLastVersion();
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
