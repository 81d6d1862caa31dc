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
    private final Map<String, Replica> replicas = new ConcurrentHashMap<>();

    ReplicaPrefetcher(Storage storage, NodeRecord nodeRecord) {
        this.storage = storage;
        this.nodeRecord = nodeRecord;
    }

    void loadReplicas(WalBatch batch) {
        try (StoreSnapshot snapshot = storage.acquireSnapshot()) {
            for (GroupRecord record : RecordCodec.readRecords(batch)) {
                // Any other record usually follows one of these closely.
                boolean startsWork = record.hasAccepted() || record.hasPromisedBallot() || record.hasMark();
                String groupId = record.getGroupId();
                if (startsWork && !replicas.containsKey(groupId)) {
                    int shard = Shards.computeShard(groupId, nodeRecord.getShardCount());
                    replicas.putIfAbsent(
                            groupId, ReplicaCodec.loadWithoutTail(snapshot, groupId, shard, nodeRecord.getSite()));
                }
            }
        }
    }

    /** Returns the replica as it was loaded, unless the caller has changed it since. */
    @Nullable
    Replica findReplica(String groupId) {
        return replicas.get(groupId);
    }
}
