package io.kopra.core.cluster;

import io.kopra.core.model.ShardRecords;

/**
 * Whether this node waits for a new generation of its shards (journal/shard-generations.md). Meanwhile it neither grants nor uses
 * leases, and handles no calls or peers' messages for the affected groups. The system group is exempt, because it commits
 * the generation.
 */
public final class GenerationGate {

    private boolean isGenerationRequired;

    /** Returns whether this node's shards may have lost commits, and no map has given them a new generation since. */
    public boolean isGenerationRequired() {
        return isGenerationRequired;
    }

    public void setGenerationRequired(boolean isRequired) {
        isGenerationRequired = isRequired;
    }

    public boolean blocksGroup(String groupId) {
        return isGenerationRequired && !groupId.equals(ShardRecords.SYSTEM_GROUP_ID);
    }
}
