package io.kopra.core.cluster;

import io.kopra.api.Shards;
import io.kopra.core.model.ShardRecords;
import java.util.BitSet;

/**
 * Whether this node waits for a new generation of its shards (journal/shard-generations.md). Meanwhile it neither grants nor uses
 * leases, and handles no calls or peers' messages for the affected groups. The system group is exempt, because it commits
 * the generation.
 */
public final class GenerationGate {
    private final BitSet unconfirmedShards = new BitSet();
    private BitSet contestedShards = new BitSet();
    private int shardCount;
    private boolean isGenerationRequired;
    private boolean mayHaveReplacedRows;
    private long earlierGrantsEndNanos = Long.MIN_VALUE;

    /** Returns whether this node's shards may have lost commits, and no map has given them a new generation since. */
    public boolean isGenerationRequired() {
        return isGenerationRequired;
    }

    public void setGenerationRequired(boolean isRequired) {
        isGenerationRequired = isRequired;
        mayHaveReplacedRows &= isRequired;
    }

    /** Called if this node's resync may continue groups from older rows. Requires {@link #isGenerationRequired}. */
    public void blockSnapshotReads() {
        mayHaveReplacedRows = true;
    }

    /** Returns whether a snapshot read could return older rows at a later position, with the previous reset token. */
    public boolean blocksSnapshotReads() {
        return mayHaveReplacedRows;
    }

    /** Blocks calls until {@code endNanos}, while a voter of a lost map may serve reads that a commit would make stale. */
    public void setEarlierGrantsEndNanos(long endNanos) {
        earlierGrantsEndNanos = endNanos;
    }

    public boolean blocksCall(String groupId, long nowNanos) {
        return blocksGroup(groupId) || (nowNanos < earlierGrantsEndNanos && !ShardRecords.isSystemGroup(groupId));
    }

    /** Also blocks {@code shard}, whose previous reset token a peer may still serve under a lease, until {@link #confirmResets}. */
    public void addUnconfirmedReset(int shard, int shardCount) {
        unconfirmedShards.set(shard);
        this.shardCount = shardCount;
    }

    public void confirmResets() {
        unconfirmedShards.clear();
    }

    /** Also blocks {@code shards}, in which another branch of the map may accept commits. */
    public void setContestedShards(BitSet shards, int shardCount) {
        contestedShards = shards;
        this.shardCount = shardCount;
    }

    public boolean blocksLeases() {
        return isGenerationRequired || !unconfirmedShards.isEmpty() || !contestedShards.isEmpty();
    }

    private boolean blocksShard(int shard) {
        return unconfirmedShards.get(shard) || contestedShards.get(shard);
    }

    public boolean blocksGroup(String groupId) {
        return blocksLeases()
                && (isGenerationRequired || blocksShard(Shards.computeShard(groupId, shardCount)))
                && !groupId.equals(ShardRecords.SYSTEM_GROUP_ID);
    }
}
