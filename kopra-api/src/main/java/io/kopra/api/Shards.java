package io.kopra.api;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/** The mapping from groups to shards, which clients and nodes share. */
public final class Shards {
    public static final int DEFAULT_SHARD_COUNT = 4096;

    /** Group ids with this prefix are reserved for the cluster's own state. */
    public static final String SYSTEM_GROUP_PREFIX = "kopra/";

    /** The group that stores the shard map. */
    public static final String SYSTEM_GROUP_ID = SYSTEM_GROUP_PREFIX + "shard-map";

    /** A system group with this prefix stores one deployed jar. Admins may write it, and backups include it. */
    public static final String JAR_GROUP_PREFIX = SYSTEM_GROUP_PREFIX + "jars/";

    /** Its keys are the hashes of the stored jars. */
    public static final String JAR_INDEX_GROUP_ID = JAR_GROUP_PREFIX + "index";

    private Shards() {}

    /** Returns whether only nodes may write the group, in which case no backup includes it. */
    public static boolean isNodeOwnedGroup(String groupId) {
        return groupId.startsWith(SYSTEM_GROUP_PREFIX) && !groupId.startsWith(JAR_GROUP_PREFIX);
    }

    public static int computeShard(String groupId, int shardCount) {
        CRC32C checksum = new CRC32C();
        checksum.update(groupId.getBytes(StandardCharsets.UTF_8));
        return (int) (checksum.getValue() % shardCount);
    }
}
