package io.kopra.core.replica;

import io.kopra.api.Shards;
import io.kopra.core.environment.Storage;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.wire.RecordCodec;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Loads the stored replicas that the replay of a batch will need, on other threads and ahead of the replay. */
final class ReplicaPrefetcher {
    private final Storage storage;
    private final NodeRecord nodeRecord;
    private final int maxReplicaCount;
    private volatile Map<String, Replica> currentReplicas = new ConcurrentHashMap<>();

    ReplicaPrefetcher(Storage storage, NodeRecord nodeRecord, int maxReplicaCount) {
        this.maxReplicaCount = maxReplicaCount;
        this.storage = storage;
        this.nodeRecord = nodeRecord;
    }

    void loadReplicas(WalBatch batch) {
        // The map is read first, so that what an older snapshot has never reaches a newer map.
        Map<String, Replica> replicas = currentReplicas;
        try (StoreSnapshot snapshot = storage.acquireSnapshot()) {
            for (GroupRecord record : RecordCodec.readRecords(batch)) {
                // Any other record usually follows one of these closely.
                boolean startsWork = record.hasAccepted() || record.hasPromisedBallot() || record.hasMark();
                String groupId = record.getGroupId();
                if (startsWork && !replicas.containsKey(groupId)) {
                    int shard = Shards.computeShard(groupId, nodeRecord.getShardCount());
                    // A replica that is not kept has still brought its header into the store's cache.
                    Replica replica = ReplicaCodec.loadWithoutTail(snapshot, groupId, shard, nodeRecord.getSite());
                    if (replicas.size() < maxReplicaCount) {
                        replicas.putIfAbsent(groupId, replica);
                    }
                }
            }
        }
    }

    /** Returns the replica as it was loaded, unless the caller has changed it since. */
    @Nullable
    Replica findReplica(String groupId) {
        return currentReplicas.get(groupId);
    }

    boolean isFull() {
        return currentReplicas.size() >= maxReplicaCount;
    }

    /** Discards the replicas of all snapshots that were taken before this call, also those that are still loading. */
    void discardReplicas() {
        currentReplicas = new ConcurrentHashMap<>();
    }
}
