package io.kopra.backup.repository;

import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.ShardMap;
import java.util.List;
import java.util.stream.IntStream;

/** The shards from {@code firstShard} up to, and excluding, {@code endShard}. A backup lists and indexes them together. */
public record Partition(int index, int firstShard, int endShard) {
    private static final int MAX_SHARDS = 64;
    private static final int PARTITIONS_PER_NODE = 4;

    /** Restoring one group reads the index of its partition. */
    private static final int TARGET_GROUP_COUNT = 20_000;

    /** Returns a power of two, so that a partition lies within one partition of any backup that has larger ones. */
    public static int chooseShardsPerPartition(ShardMap shardMap, int groupsPerShard) {
        int shardCount = Math.min(
                shardMap.getShardsCount() / (PARTITIONS_PER_NODE * shardMap.getMembersCount()),
                TARGET_GROUP_COUNT / Math.max(1, groupsPerShard));
        return Integer.highestOneBit(Math.clamp(shardCount, 1, MAX_SHARDS));
    }

    public static List<Partition> listPartitions(BackupManifest manifest) {
        return listPartitions(manifest.getShardCount(), manifest.getShardsPerPartition());
    }

    public static List<Partition> listPartitions(int shardCount, int size) {
        return IntStream.range(0, Math.ceilDiv(shardCount, size))
                .mapToObj(index -> new Partition(index, index * size, Math.min(shardCount, (index + 1) * size)))
                .toList();
    }
}
