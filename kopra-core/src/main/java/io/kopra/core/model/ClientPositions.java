package io.kopra.core.model;

import io.kopra.api.Positions;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.GroupStateOrBuilder;

/**
 * The positions that clients see (journal/client-positions.md). A log position is an index in a group's log, and occurs
 * again if the log is lost. A client position is that index plus an offset, which grows when a shard may have lost
 * commits or receives the backup of another cluster. So a client position never names two states of a group.
 */
public final class ClientPositions {
    private ClientPositions() {}

    /** Returns the part of the offset that all groups of {@code shard} share. */
    public static long computeShardOffset(ShardMap shardMap, int shard) {
        return computeShardOffset(shardMap, shardMap.getShards(shard));
    }

    public static long computeShardOffset(ShardMap shardMap, Shard shard) {
        return shardMap.getPositionOffset() + shard.getRecoveryCount() * Positions.MIN_JUMP + shard.getPositionOffset();
    }

    /**
     * Returns the highest offset in {@code previous} of the member's shards whose jumps {@code next} lacks, or 0. That
     * takes two branches of the map, which a rollback of the system shard causes.
     */
    public static long findUndoneOffset(ShardMap previous, ShardMap next, int site, int memberId) {
        long undoneOffset = 0;
        for (int shard = 0; shard < next.getShardsCount(); shard++) {
            long offset = computeShardOffset(previous, shard);
            if (ShardRecords.isStoredBy(next.getShards(shard), site, memberId)
                    && (computeShardOffset(next, shard) < offset
                            || next.getShards(shard).getJumpSeconds()
                                    < previous.getShards(shard).getJumpSeconds())) {
                undoneOffset = Math.max(undoneOffset, offset);
            }
        }
        return undoneOffset;
    }

    /** Returns the offset of a group in {@code state}. */
    public static long computeOffset(long shardOffset, GroupStateOrBuilder state) {
        return shardOffset + state.getPositionOffset();
    }

    /** {@code state} is the state after {@code logPosition}. Position 0 is the empty group under every offset. */
    public static long computePosition(long logPosition, long shardOffset, GroupStateOrBuilder state) {
        return logPosition == 0 ? 0 : logPosition + computeOffset(shardOffset, state);
    }
}
