package io.kopra.core.model;

import io.kopra.api.Positions;
import io.kopra.api.ReadVersion;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.GroupStateOrBuilder;

/**
 * The positions that clients see (journal/client-positions.md). A log position is an index in a group's log, and occurs
 * again if the log is lost. A client position is that index plus an offset, which grows when a shard may have lost
 * commits or receives the backup of another cluster. A group applies such a jump with a log entry, so each entry has one
 * client position, and those have the order of the log (journal/bugs/jump_read_precedes_tail_commit.md).
 */
public final class ClientPositions {
    /** A jump preserves the digits of a position below this value, which are those of its log position. */
    private static final long LOG_POSITION_UNIT = 1_000_000;

    private ClientPositions() {}

    /** Returns the offset above which the groups of {@code shard} are once they have applied its latest jump. */
    public static long computeShardOffset(ShardMap shardMap, int shard) {
        return computeShardOffset(shardMap, shardMap.getShards(shard));
    }

    public static long computeShardOffset(ShardMap shardMap, Shard shard) {
        return computeBaseOffset(shardMap, shard) + shard.getJumpOffset();
    }

    /** Returns the part of the offset that no group's state has. It never changes. */
    public static long computeBaseOffset(ShardMap shardMap, Shard shard) {
        return shard.getJumpOffset() > 0
                ? shard.getBaseOffset()
                : shardMap.getPositionOffset() + computeEarlierJumps(shard);
    }

    /** Returns what releases before 0.4.0 have added to the offset of {@code shard}, which must have no {@code jump_seconds}. */
    public static long computeEarlierJumps(Shard shard) {
        return shard.getRecoveryCount() * Positions.MIN_JUMP + shard.getPositionOffset();
    }

    /**
     * Returns {@code state}, which is at {@code logPosition}, with the latest jump of {@code shard}. The position moves to
     * just above the shard's offset, however long the log is. Only if the clock that measured the jump was too slow does
     * it move further, by half of the jump.
     */
    public static GroupState applyJump(GroupState state, long logPosition, Shard shard) {
        long jump = shard.getJumpOffset() - state.getJumpOffset();
        if (jump <= 0) {
            return state;
        }
        long jumpLogPosition = Math.min(logPosition, state.getJumpLogPosition() + jump / 2);
        return state.toBuilder()
                .setJumpOffset(shard.getJumpOffset())
                .setJumpLogPosition(jumpLogPosition - jumpLogPosition % LOG_POSITION_UNIT)
                .build();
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

    /** Returns the offset of a group in {@code state}. {@code baseOffset} is from {@link #computeBaseOffset}. */
    public static long computeOffset(long baseOffset, GroupStateOrBuilder state) {
        return baseOffset + state.getPositionOffset() + state.getJumpOffset() - state.getJumpLogPosition();
    }

    /** {@code state} is the state after {@code logPosition}. Position 0 is the empty group under every offset. */
    public static long computePosition(long logPosition, long baseOffset, GroupStateOrBuilder state) {
        return logPosition == 0 ? 0 : logPosition + computeOffset(baseOffset, state);
    }

    /** Returns what a read of {@code state}, the state after {@code logPosition}, tells its client. */
    public static ReadVersion computeVersion(
            long logPosition, long baseOffset, long shardResetToken, GroupState state) {
        return new ReadVersion(
                computePosition(logPosition, baseOffset, state),
                HistoryChain.getHistoryId(logPosition, state),
                shardResetToken ^ state.getResetToken());
    }
}
