package io.kopra.core.model;

import io.kopra.api.ReadVersion;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.GroupStateOrBuilder;

/**
 * The positions that clients see. A client position is an index in the group's log, less its {@link HiddenEntries}, plus the offsets that data formats
 * 1 to 6 have stored. Those never change, since transaction records and clients hold positions that include them. All are 0
 * in a new cluster (journal/history-ids.md).
 */
public final class ClientPositions {
    /** What each {@code Shard.recovery_count} adds in a shard without a {@code jump_offset}. */
    private static final long OFFSET_PER_RECOVERY = 1_000_000_000_000L;

    private ClientPositions() {}

    /** Returns the part of the offset that no group's state has. */
    public static long computeBaseOffset(ShardMap shardMap, Shard shard) {
        return shard.getJumpOffset() > 0
                ? shard.getBaseOffset()
                : shardMap.getPositionOffset()
                        + shard.getRecoveryCount() * OFFSET_PER_RECOVERY
                        + shard.getPositionOffset();
    }

    /** {@code state} is the state after {@code logPosition}. Position 0 is the empty group under every offset. */
    public static long computePosition(long logPosition, long baseOffset, GroupStateOrBuilder state) {
        return logPosition <= state.getHiddenEntryCount()
                ? 0
                : logPosition
                        - state.getHiddenEntryCount()
                        + baseOffset
                        + state.getPositionOffset()
                        + state.getJumpOffset()
                        - state.getJumpLogPosition();
    }

    /** Returns what a read of {@code state}, the state after {@code logPosition}, tells its client. */
    public static ReadVersion computeVersion(
            long logPosition, long baseOffset, long shardResetToken, GroupState state) {
        return new ReadVersion(
                computePosition(logPosition, baseOffset, state),
                HiddenEntries.getVisibleHistoryId(logPosition, state),
                shardResetToken ^ state.getResetToken());
    }
}
