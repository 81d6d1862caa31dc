package io.kopra.core.replica;

import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.LogId;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.TermTable;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node finds on its disk.
 *
 * @param nodeRecord null, like {@code shardMap}, if the node is empty
 * @param redoSequence the first batch that was replayed, or {@code lastSequence + 1}
 * @param dirtyReplicas the replicas that are ahead of their stored headers, in order of first change
 * @param unsettledAccepts the accepts that were in the recent change list, in WAL order
 * @param behindCounts by shard, the number of groups that are {@link WorkKind#BEHIND}
 * @param backfillCounts the same for {@link WorkKind#BACKFILL}
 * @param copiedJoinEpochs by shard, the epoch of the last join whose copy was completed
 */
public record RecoveredState(
        @Nullable NodeRecord nodeRecord,
        @Nullable ShardMap shardMap,
        TermTable terms,
        long lastSequence,
        long redoSequence,
        Collection<Replica> dirtyReplicas,
        Collection<LoggedAccept> unsettledAccepts,
        RecentRecords recentRecords,
        Map<Integer, Long> behindCounts,
        Map<Integer, Long> backfillCounts,
        Map<Integer, Long> copiedJoinEpochs,
        InterleavedRuns interleavedRuns) {
    public record LoggedAccept(long sequence, String groupId, LogId logEnd) {}
}
