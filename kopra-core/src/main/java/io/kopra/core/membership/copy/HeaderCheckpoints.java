package io.kopra.core.membership.copy;

import io.kopra.core.cluster.Topology;
import io.kopra.core.proto.ResyncScope;
import io.kopra.core.replica.ReplicaCache;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds back requests that scan the stored headers, until the store has every replica that they must see. A checkpoint
 * writes all changed replicas, and is shared by the requests that wait for it.
 */
public final class HeaderCheckpoints {
    private static final int MAX_WAITING_REQUESTS = 4096;
    private static final int MAX_RESYNCS = 1024;

    /** The state of this node when a checkpoint started. */
    private record Checkpoint(long index, long mapVersion, boolean isDiskVerified) {}

    private final Topology topology;
    private final ReplicaCache replicas;

    /** For each incarnation that resyncs, the first checkpoint that started after its first request. */
    private final LinkedHashMap<Long, Long> minIndexesByRunId = new LinkedHashMap<>();

    /** By cursor, for the resyncs since the last checkpoint. */
    private final Map<Long, ChangedGroups> changedGroups = new HashMap<>();

    private List<Runnable> waitingRequests = new ArrayList<>();
    private Checkpoint stored = new Checkpoint(0, 0, false);
    private long startedCount;

    public HeaderCheckpoints(Topology topology, ReplicaCache replicas) {
        this.topology = topology;
        this.replicas = replicas;
    }

    /**
     * Returns false if the stored headers date from after the durable adoption of map {@code minMapVersion}, and from
     * after the start of the resync if {@code scope} names one. Otherwise runs {@code retry} later.
     */
    boolean deferUnlessStored(ResyncScope scope, long minMapVersion, Runnable retry) {
        long minIndex = scope.getRunId() == 0 ? 0 : registerResync(scope.getRunId());
        if (stored.index() >= minIndex
                && stored.mapVersion() >= minMapVersion
                && stored.isDiskVerified() == topology.isDiskVerified()) {
            return false;
        }
        if (waitingRequests.isEmpty()) {
            startCheckpoint();
        }
        if (waitingRequests.size() < MAX_WAITING_REQUESTS) {
            waitingRequests.add(retry);
        }
        return true;
    }

    /** Runs {@code action} once the stored headers date from after the adoption of the current map. */
    public void runOnceStored(Runnable action) {
        if (!deferUnlessStored(
                ResyncScope.getDefaultInstance(), topology.getShardMap().getVersion(), () -> runOnceStored(action))) {
            action.run();
        }
    }

    /** Like {@link ChangedGroups#createIndex}, for a resync that is not deferred. Without an index, the caller scans all headers. */
    @Nullable
    ScopeIndex findScopeIndex(ResyncScope scope, int firstShard, int endShard) {
        if (!replicas.hasUndecidedIndex()) {
            return null;
        }
        return changedGroups
                .computeIfAbsent(scope.getCursor(), cursor -> new ChangedGroups(replicas.getRecentRecords(), cursor))
                .createIndex(firstShard, endShard);
    }

    private long registerResync(long runId) {
        if (minIndexesByRunId.size() > MAX_RESYNCS) {
            minIndexesByRunId.pollFirstEntry();
        }
        return minIndexesByRunId.computeIfAbsent(runId, _ -> startedCount + 1);
    }

    private void startCheckpoint() {
        Checkpoint checkpoint =
                new Checkpoint(++startedCount, topology.getShardMap().getVersion(), topology.isDiskVerified());
        replicas.storeAllReplicas(() -> {
            stored = checkpoint;
            changedGroups.clear();
            List<Runnable> requests = waitingRequests;
            waitingRequests = new ArrayList<>();
            requests.forEach(Runnable::run);
        });
    }
}
