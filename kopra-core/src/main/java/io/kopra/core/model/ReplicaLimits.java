package io.kopra.core.model;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ReplicaLimit;
import io.kopra.api.proto.ShardMap;

/** The {@link ReplicaLimit}s of a shard map. */
public final class ReplicaLimits {
    public static final int UNLIMITED_PERCENT = 100;

    /** Short enough to relieve each node of a site, and long enough to keep the ranges of shards with one successor few. */
    private static final int PERIOD_SHARDS = 64;

    private ReplicaLimits() {}

    public static int getShardPercent(ShardMap shardMap, int site) {
        return shardMap.getReplicaLimitsList().stream()
                .filter(limit -> limit.getSite() == site)
                .mapToInt(ReplicaLimit::getShardPercent)
                .findFirst()
                .orElse(UNLIMITED_PERCENT);
    }

    /** Returns the sites whose limit excludes {@code shard}. */
    public static int findLimitedSites(ShardMap shardMap, int shard) {
        int periodShards = Math.min(PERIOD_SHARDS, shardMap.getShardsCount());
        int sites = 0;
        for (int index = 0; index < shardMap.getReplicaLimitsCount(); index++) {
            ReplicaLimit limit = shardMap.getReplicaLimits(index);
            if (shard % periodShards * UNLIMITED_PERCENT >= limit.getShardPercent() * periodShards) {
                sites |= SiteSets.of(limit.getSite());
            }
        }
        return sites;
    }

    /**
     * Returns the next version of {@code shardMap}, or that map if it already has {@code limit}.
     *
     * @throws KopraException with {@code INVALID_REQUEST} if a field of {@code limit} is out of range
     */
    public static ShardMap applyLimit(ShardMap shardMap, ReplicaLimit limit) {
        if (Integer.compareUnsigned(limit.getSite(), shardMap.getSitesCount()) >= 0
                || Integer.compareUnsigned(limit.getShardPercent(), UNLIMITED_PERCENT) > 0) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    "site is %d and shard_percent is %d, but they must be from 0 to %d and from 0 to 100"
                            .formatted(limit.getSite(), limit.getShardPercent(), shardMap.getSitesCount() - 1));
        }
        if (getShardPercent(shardMap, limit.getSite()) == limit.getShardPercent()) {
            return shardMap;
        }
        ShardMap.Builder next = shardMap.toBuilder().clearReplicaLimits();
        shardMap.getReplicaLimitsList().stream()
                .filter(other -> other.getSite() != limit.getSite())
                .forEach(next::addReplicaLimits);
        return next.addReplicaLimits(limit)
                .setVersion(shardMap.getVersion() + 1)
                .build();
    }
}
