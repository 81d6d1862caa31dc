package io.kopra.api;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/** The mapping from groups to shards, which clients and nodes share. */
public final class Shards {
    public static final int DEFAULT_SHARD_COUNT = 4096;

    /** Group ids with this prefix are reserved for the cluster's own state. */
    public static final String SYSTEM_GROUP_PREFIX = "kopra/";

    private Shards() {}

    public static int computeShard(String groupId, int shardCount) {
        CRC32C checksum = new CRC32C();
        checksum.update(groupId.getBytes(StandardCharsets.UTF_8));
        return (int) (checksum.getValue() % shardCount);
    }
}
