package io.kopra.core.paxos;

import io.kopra.core.cluster.Topology;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.replica.Replica;
import io.kopra.core.runtime.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Names one group of each shard whose stable rows no voter supplies, as after a rollback of all its full replicas. This is only
 * a hint for the operator. The recovery decides whether the rows are lost (journal/lost-histories.md).
 */
public final class LostRowsDetector {
    private static final int MIN_FAILURE_LEASES = 10;
    private static final int EXPIRY_LEASES = 15;

    private record MissingRows(String groupId, long stablePosition, long shardGeneration) {}

    private record Failures(MissingRows rows, long firstNanos, long lastNanos) {}

    private final NodeRuntime runtime;
    private final Topology topology;
    private final Map<Integer, Failures> failuresByShard = new TreeMap<>();

    LostRowsDetector(NodeRuntime runtime, Topology topology) {
        this.runtime = runtime;
        this.topology = topology;
    }

    /** Records an attempt that found no rows at {@code stablePosition}, although every voter was reachable. */
    public void recordFailure(Replica replica, long stablePosition) {
        long nowNanos = runtime.getNowNanos();
        MissingRows rows = new MissingRows(replica.getGroupId(), stablePosition, getGeneration(replica.getGroupId()));
        Failures earlier = failuresByShard.get(replica.getShard());
        if (earlier != null && earlier.rows().equals(rows) && !isExpired(earlier)) {
            failuresByShard.put(replica.getShard(), new Failures(rows, earlier.firstNanos(), nowNanos));
        } else if (earlier == null || isExpired(earlier) || ShardRecords.isSystemGroup(rows.groupId())) {
            failuresByShard.put(replica.getShard(), new Failures(rows, nowNanos, nowNanos));
        }
    }

    /** Called when the replica has found a source of rows. */
    public void clearFailures(Replica replica) {
        failuresByShard.computeIfPresent(
                replica.getShard(),
                (_, failures) -> failures.rows().groupId().equals(replica.getGroupId()) ? null : failures);
    }

    public List<String> listGroupIds() {
        return failuresByShard.values().stream()
                .filter(failures -> !isExpired(failures)
                        && failures.lastNanos() - failures.firstNanos()
                                >= MIN_FAILURE_LEASES * runtime.intervals().leaseNanos())
                .map(failures -> failures.rows().groupId())
                .toList();
    }

    private boolean isExpired(Failures failures) {
        return runtime.getNowNanos() - failures.lastNanos()
                        > EXPIRY_LEASES * runtime.intervals().leaseNanos()
                || failures.rows().shardGeneration()
                        != getGeneration(failures.rows().groupId());
    }

    private long getGeneration(String groupId) {
        return ShardRecords.getGeneration(topology.getShardMap().getShards(topology.computeShard(groupId)));
    }
}
