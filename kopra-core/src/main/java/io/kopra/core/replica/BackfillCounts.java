package io.kopra.core.replica;

import io.kopra.core.model.InvariantViolationError;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;

/** By shard, the number of groups that have {@link WorkKind#BACKFILL}, cached or not. */
public final class BackfillCounts {
    private final BatchWriter batches;
    private final long[] groupCounts;
    /** The last batch that has changed the count. */
    private final long[] sequences;

    private long totalCount;

    BackfillCounts(BatchWriter batches, int shardCount, Map<Integer, Long> recoveredCounts) {
        this.batches = batches;
        groupCounts = new long[shardCount];
        sequences = new long[shardCount];
        recoveredCounts.forEach((shard, count) -> groupCounts[shard] = count);
        totalCount = Arrays.stream(groupCounts).sum();
    }

    /** Called for a change in the open batch. */
    void addGroups(int shard, long count) {
        groupCounts[shard] += count;
        totalCount += count;
        sequences[shard] = batches.getOpenSequence();
        if (groupCounts[shard] < 0) {
            throw new InvariantViolationError(
                    "Negative backfill count: shard=%d, groupCount=%d".formatted(shard, groupCounts[shard]));
        }
    }

    void clearShard(int shard) {
        addGroups(shard, -groupCounts[shard]);
    }

    /** Returns whether every group of {@code shard} durably has the rows for which its site may have been counted. */
    public boolean isComplete(int shard) {
        return groupCounts[shard] == 0 && sequences[shard] <= batches.getSyncedSequence();
    }

    public long getGroupCount() {
        return totalCount;
    }

    public IntStream streamShards() {
        return IntStream.range(0, groupCounts.length).filter(shard -> groupCounts[shard] > 0);
    }
}
