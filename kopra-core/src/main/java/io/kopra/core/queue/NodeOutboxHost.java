package io.kopra.core.queue;

import io.kopra.api.RowReader;
import io.kopra.api.proto.Response;
import io.kopra.core.clock.WallClocks;
import io.kopra.core.cluster.Topology;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Call;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.runtime.NodeRuntime;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Connects the {@link OutboxDispatcher} to a running node. */
public record NodeOutboxHost(
        NodeRuntime runtime,
        LocalVoter localVoter,
        ReplicaCache replicas,
        WallClocks wallClocks,
        BiConsumer<Call, Consumer<Response>> callSubmitter)
        implements OutboxHost {
    @Override
    public long getNowNanos() {
        return runtime.getNowNanos();
    }

    @Override
    public long getWallMillis() {
        return runtime.environment().clock().getWallMillis();
    }

    @Override
    public long getMajorityMillis() {
        return wallClocks.getLastConfirmedMillis();
    }

    @Override
    public void scheduleAfter(long delayNanos, Runnable action) {
        runtime.timers().scheduleAfter(delayNanos, action);
    }

    @Override
    public boolean isRecovered(String groupId) {
        Topology topology = localVoter.topology();
        return ShardRecords.getGeneration(topology.getShardMap().getShards(topology.computeShard(groupId))) != 0;
    }

    @Override
    public void submitCall(Call call, Consumer<Response> onResponse) {
        callSubmitter.accept(call, onResponse);
    }

    @Override
    public <T> void queryRows(
            String groupId, Function<RowReader, T> query, Consumer<T> onResult, Runnable onLeadershipLoss) {
        replicas.withReplica(groupId, replica -> {
            if (localVoter.isLeading(replica)) {
                replicas.queryRows(replica, query::apply, onResult);
            } else {
                onLeadershipLoss.run();
            }
        });
    }
}
