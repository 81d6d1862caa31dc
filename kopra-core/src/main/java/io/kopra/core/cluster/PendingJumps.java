package io.kopra.core.cluster;

import io.kopra.core.model.ShardRecords;

/**
 * The position jumps for which this node waits (journal/client-positions.md). Meanwhile it neither grants nor uses
 * leases, and handles no calls or peers' messages for the affected groups. The system group is exempt, because it commits
 * the jump.
 */
public final class PendingJumps {

    private boolean isJumpRequired;

    /** Returns whether this node's shards may have lost commits, and no map has raised their positions since. */
    public boolean isJumpRequired() {
        return isJumpRequired;
    }

    public void setJumpRequired(boolean isRequired) {
        isJumpRequired = isRequired;
    }

    public boolean blocksGroup(String groupId) {
        return isJumpRequired && !groupId.equals(ShardRecords.SYSTEM_GROUP_ID);
    }
}
