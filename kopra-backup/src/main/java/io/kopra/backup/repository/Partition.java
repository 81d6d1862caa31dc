package io.kopra.backup.repository;

import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.ShardMap;
import java.util.List;
import java.util.stream.IntStream;

/** The shards from {@code firstShard} up to, and excluding, {@code endShard}. A backup lists and indexes them together. */
public record Partition(int index, int firstShard, int endShard) {
    private static final int MAX_SHARDS = 64;
    private static final int PARTITIONS_PER_NODE = 4;

    public static int chooseShardsPerPartition(ShardMap shardMap) {
        return Math.clamp(
                shardMap.getShardsCount() / (PARTITIONS_PER_NODE * shardMap.getMembersCount()), 1, MAX_SHARDS);
    }

    public static List<Partition> listPartitions(ShardMap shardMap) {
        return listPartitions(shardMap.getShardsCount(), chooseShardsPerPartition(shardMap));
    }

    public static List<Partition> listPartitions(BackupManifest manifest) {
        return listPartitions(manifest.getShardCount(), manifest.getShardsPerPartition());
    }

    private static List<Partition> listPartitions(int shardCount, int size) {
        return IntStream.range(0, Math.ceilDiv(shardCount, size))
                .mapToObj(index -> new Partition(index, index * size, Math.min(shardCount, (index + 1) * size)))
                .toList();
    }
}
