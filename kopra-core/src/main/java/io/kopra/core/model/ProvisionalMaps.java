package io.kopra.core.model;

import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import java.util.function.LongUnaryOperator;

/**
 * Orders the shard maps of two branches (journal/bugs/restored_system_shard_forks_map.md). If the system shard may have been
 * rolled back, a member that is down may have a later map. The maps committed meanwhile are provisional: they contain only
 * generations and epochs, which their members request again, so any later confirmed map may replace them.
 */
public final class ProvisionalMaps {
    /** Exceeds the number of versions that a branch commits one by one while another is unknown to it. */
    private static final long MIN_VERSION_GAP = 1 << 12;

    private ProvisionalMaps() {}

    public static boolean isProvisional(ShardMap shardMap) {
        return shardMap.getProvisionalBaseVersion() != 0;
    }

    /** Returns {@code successor} as a provisional map, with a version that no lost successor of {@code previous} has. */
    public static ShardMap markProvisional(ShardMap previous, ShardMap successor, long wallMillis) {
        return MapBranches.startBranch(
                previous,
                assignVersion(successor, computeUnusedVersion(previous, wallMillis)).toBuilder()
                        .setProvisionalBaseVersion(getConfirmedVersion(previous))
                        .build());
    }

    public static ShardMap markConfirmed(ShardMap shardMap) {
        return shardMap.toBuilder().clearProvisionalBaseVersion().build();
    }

    /** Returns the time, unless the version is ahead of it. Two branches then differ by the time's low bits. */
    public static long computeUnusedVersion(ShardMap previous, long wallMillis) {
        return Math.max(
                wallMillis, previous.getVersion() + MIN_VERSION_GAP + Math.floorMod(wallMillis, MIN_VERSION_GAP));
    }

    /** Gives {@code version} to {@code shardMap}, and to the shard epochs and joins that it starts. */
    public static ShardMap assignVersion(ShardMap shardMap, long version) {
        ShardMap.Builder builder = replaceEpochs(shardMap, epoch -> epoch == shardMap.getVersion() ? version : epoch);
        builder.getShardsBuilderList().stream()
                .flatMap(shard -> shard.getJoinsBuilderList().stream())
                .filter(join -> join.getEpoch() == shardMap.getVersion())
                .forEach(join -> join.setEpoch(version));
        return builder.setVersion(version).build();
    }

    /**
     * Returns {@code winner} if its version is the higher one. Otherwise returns a provisional copy with new epochs and a version
     * above both, since no node's version may fall. Every node computes the same copy, so it needs no commit.
     */
    public static ShardMap supersedeMap(ShardMap winner, ShardMap loser) {
        if (winner.getVersion() > loser.getVersion()) {
            return winner;
        }
        long version = loser.getVersion() + MIN_VERSION_GAP + winner.getVersion() % MIN_VERSION_GAP;
        return MapBranches.startBranch(
                winner,
                replaceEpochs(winner, _ -> version)
                        .setVersion(version)
                        .setProvisionalBaseVersion(getConfirmedVersion(winner))
                        .build());
    }

    static long getConfirmedVersion(ShardMap shardMap) {
        return isProvisional(shardMap) ? shardMap.getProvisionalBaseVersion() : shardMap.getVersion();
    }

    private static ShardMap.Builder replaceEpochs(ShardMap shardMap, LongUnaryOperator mapEpoch) {
        ShardMap.Builder builder = shardMap.toBuilder().clearShards();
        for (Shard shard : shardMap.getShardsList()) {
            builder.addShards(shard.toBuilder().setEpoch(mapEpoch.applyAsLong(shard.getEpoch())));
        }
        return builder;
    }
}
