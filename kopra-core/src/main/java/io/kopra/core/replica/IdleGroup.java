package io.kopra.core.replica;

import io.kopra.core.proto.Placement;

/**
 * What a read needs of a group whose replica is not on the heap. That replica has rows, no mark and no tail, and the store
 * has all of its effects.
 *
 * @param position the client position of the rows, without the shard's base offset; above 0
 * @param resetToken that of the group's state
 * @param placement without its {@code replica_change_position}
 * @param ballotSite the site of the promised ballot
 */
public record IdleGroup(
        long position,
        long historyId,
        long resetToken,

        Placement placement,
        int ballotSite,
        boolean usesAlternateRows) {}
