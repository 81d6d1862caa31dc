package io.kopra.core.membership.copy;

import io.kopra.api.proto.Shard;
import io.kopra.core.cluster.Topology;
import io.kopra.core.coordinator.ChangeLog;
import io.kopra.core.environment.Lane;
import io.kopra.core.fork.ReplicaSaver;
import io.kopra.core.proto.CopyRequest;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transfer.RowFetcher;

/** The parts of a node that the copies of its shards use. */
public record CopyContext(
        NodeRuntime runtime,
        LocalVoter localVoter,
        BatchWriter batches,
        ReplicaCache replicas,
        ReplicaLog replicaLog,
        ChangeLog changeLog,
        RowFetcher rowFetcher,
        ReplicaSaver saver,
        MembershipSender sender) {
    Topology topology() {
        return localVoter.topology();
    }

    Shard getRecord(int shard) {
        return topology().getShardMap().getShards(shard);
    }

    void sendRequest(int memberId, CopyRequest.Builder request) {
        sender.sendMessage(memberId, Lane.BULK, MembershipMessage.newBuilder().setCopyRequest(request));
    }
}
