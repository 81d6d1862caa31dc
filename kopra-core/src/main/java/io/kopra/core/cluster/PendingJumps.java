package io.kopra.core.cluster;

import io.kopra.core.model.ShardRecords;
import java.util.BitSet;

/**
 * The position jumps for which this node waits (journal/client-positions.md). Meanwhile it neither grants nor uses
 * leases, and handles no calls or peers' messages for the affected groups. The system group is exempt, because it commits
 * the jump.
 */
public final class PendingJumps {
    private final BitSet unconfirmedShards = new BitSet();
    private boolean isJumpRequired;

    /** Returns whether this node's shards may have lost commits, and no map has raised their positions since. */
    public boolean isJumpRequired() {
        return isJumpRequired;
    }

    public void setJumpRequired(boolean isRequired) {
        isJumpRequired = isRequired;
    }

    /** Notes that positions in {@code shards} have jumped, while a peer may still serve earlier ones under a lease. */
    public void addUnconfirmedShards(BitSet shards) {
        unconfirmedShards.or(shards);
    }

    public void confirmShards() {
        unconfirmedShards.clear();
    }

    public boolean isUnconfirmed(int shard) {
        return unconfirmedShards.get(shard);
    }

    public boolean isEmpty() {
        return !isJumpRequired && unconfirmedShards.isEmpty();
    }

    public boolean blocksGroup(int shard, String groupId) {
        return (isJumpRequired || isUnconfirmed(shard)) && !groupId.equals(ShardRecords.SYSTEM_GROUP_ID);
    }
}
