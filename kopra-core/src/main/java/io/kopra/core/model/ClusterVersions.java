package io.kopra.core.model;

import io.kopra.api.proto.ShardMap;

/**
 * The cluster versions, each of which allows further formats (journal/rolling-upgrade.md). A version only adds fields, kinds of
 * records and row spaces. It never changes an existing encoding, since stored and queued bytes outlive it.
 */
public final class ClusterVersions {
    /** Also the version of a cluster that release 0.5.0 or an earlier one has created. */
    public static final int FIRST = 1;

    /** Allows timers. */
    public static final int TIMERS = 2;

    /** Allows the formats that release 0.7.0 adds. */
    public static final int RELEASE_0_7 = 3;

    private ClusterVersions() {}

    public static int getVersion(ShardMap shardMap) {
        return Math.max(FIRST, shardMap.getClusterVersion());
    }
}
