package io.kopra.core.node;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.NodeStatus;
import io.kopra.core.cluster.Topology;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.GroupState;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.runtime.NodeRuntime;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the dead letters of the groups whose home is this node, so that the sum over a cluster counts each once. One
 * paced scan of the stored headers finds those from before the process started. Past a limit on the number of groups,
 * the totals are lower bounds.
 */
final class DeadLetterCounts {
    private static final int HEADERS_PER_TICK = 2_048;

    /** The limit is otherwise a fraction of the cache's capacity in groups, which follows the heap size. */
    private static final int MIN_GROUP_LIMIT = 100;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final ReplicaCache replicas;
    private final int maxGroupCount;
    private final Map<String, Long> countsByGroupId = new HashMap<>();

    /** The shards with dead letters that were left out because this node did not serve the shard. */
    private final BitSet uncountedShards = new BitSet();

    private long shardMapVersion;
    private boolean hasOmittedGroups;
    private boolean isReading;

    /** Null unless a scan is under way. */
    private @Nullable ByteString nextPageToken = ByteString.EMPTY;

    DeadLetterCounts(NodeRuntime runtime, Topology topology, ReplicaCache replicas) {
        this.runtime = runtime;
        this.topology = topology;
        this.replicas = replicas;
        maxGroupCount = Math.max(MIN_GROUP_LIMIT, runtime.settings().capacity().maxCachedGroups() / 8);
    }

    void fillStatus(NodeStatus.Builder status) {
        Collection<Long> counts = Maps.filterKeys(
                        countsByGroupId, groupId -> topology.findVoters(topology.computeShard(groupId)) != null)
                .values();
        status.setDeadLetterCount(counts.stream().mapToLong(Long::longValue).sum())
                .setDeadLetterGroupCount(counts.size());
    }

    /** A learner keeps counts too, because its cutover visits only the groups that have changed. */
    private boolean isCounted(int shard) {
        return topology.findVoters(shard) != null
                || ShardRecords.isLearner(topology.getShardMap().getShards(shard), topology.getMemberId());
    }

    void updateCount(Replica replica) {
        GroupState state = replica.getState();
        if (state.getDeadLetterCount() == 0 && countsByGroupId.isEmpty()) {
            return;
        }
        countsByGroupId.remove(replica.getGroupId());
        if (state.getDeadLetterCount() == 0 || state.getPlacement().getHomeSite() != topology.getSite()) {
            return;
        }
        if (!isCounted(replica.getShard())) {
            uncountedShards.set(replica.getShard());
        } else if (countsByGroupId.size() < maxGroupCount) {
            countsByGroupId.put(replica.getGroupId(), state.getDeadLetterCount());
        } else {
            hasOmittedGroups = true;
        }
    }

    void runTick() {
        if (shardMapVersion != topology.getShardMap().getVersion()) {
            shardMapVersion = topology.getShardMap().getVersion();
            countsByGroupId.keySet().stream()
                    .filter(groupId -> !isCounted(topology.computeShard(groupId)))
                    .toList()
                    .forEach(groupId -> {
                        countsByGroupId.remove(groupId);
                        uncountedShards.set(topology.computeShard(groupId));
                    });
        }
        // A shard that returns to a node which still has its logs changes no replica.
        if (nextPageToken == null && uncountedShards.stream().anyMatch(this::isCounted)) {
            IntStream.of(uncountedShards.stream().filter(this::isCounted).toArray())
                    .forEach(uncountedShards::clear);
            hasOmittedGroups = true;
        }
        if (nextPageToken == null && hasOmittedGroups && countsByGroupId.size() <= maxGroupCount / 2) {
            hasOmittedGroups = false;
            replicas.storeAllReplicas(() -> nextPageToken = ByteString.EMPTY);
        }
        if (nextPageToken != null && !isReading) {
            readPage(nextPageToken);
        }
    }

    private void readPage(ByteString pageToken) {
        ListGroupsRequest request = ListGroupsRequest.newBuilder()
                .setPageToken(pageToken)
                .setLimit(HEADERS_PER_TICK)
                .setRequiresDeadLetters(true)
                .build();
        isReading = true;
        runtime.queryStore(snapshot -> GroupListing.readPage(snapshot, request), page -> {
            isReading = false;
            nextPageToken = page.getNextPageToken().isEmpty() ? null : page.getNextPageToken();
            // A stored header may be older than its replica.
            page.getGroupsList().forEach(group -> replicas.withReplica(group.getGroupId(), this::updateCount));
        });
    }
}
