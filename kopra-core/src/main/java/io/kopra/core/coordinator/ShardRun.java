package io.kopra.core.coordinator;

import io.kopra.core.cluster.VoterSet;

/** Consecutive shards of this node for which {@link Successors} has the same inputs. {@code endShard} is exclusive. */
record ShardRun(VoterSet voters, int firstShard, int endShard) {
    int countShards() {
        return endShard - firstShard;
    }
}
