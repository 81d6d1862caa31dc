package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.TargetShards;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks that a healthy cluster rebuilds its lost disks, finishes its moves, and deletes what has moved away. */
final class MembershipChecker {
    /** An idle controller probes a node every 15 lease durations, and the shards of a site move one at a time. */
    private static final int SETTLE_TIMEOUT_LEASES = 150;

    /** Until then, a change that the faults delayed may still commit. */
    private static final int STABLE_LEASES = 6;

    private final SimulatedCluster cluster;

    MembershipChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void awaitSettledMap() {
        long version = 0;
        for (int leaseCount = 0, stableCount = 0; stableCount < STABLE_LEASES; leaseCount++) {
            cluster.getScheduler().runFor(cluster.getSettings().getLeaseNanos());
            ShardMap shardMap = cluster.getMembership().getLatestMap();
            String activity = findActivity(shardMap);
            requireTrue(
                    activity == null || leaseCount < SETTLE_TIMEOUT_LEASES,
                    "membership convergence",
                    "After %d lease durations, %s in %s",
                    leaseCount,
                    String.valueOf(activity),
                    Trace.formatMessage(shardMap));
            stableCount = activity == null && shardMap.getVersion() == version ? stableCount + 1 : 0;
            version = shardMap.getVersion();
        }
    }

    private static boolean isRunning(Machine machine, ShardMap shardMap) {
        NodeStatus status = machine.getStatus();
        return status != null
                && status.getState() == NodeState.RUNNING
                && status.getShardMapVersion() == shardMap.getVersion();
    }

    private List<String> describeWaits() {
        return cluster.getMachines().stream()
                .map(Machine::getStatus)
                .filter(Objects::nonNull)
                .map(status -> "%s has version %d. %s"
                        .formatted(status.getNodeName(), status.getShardMapVersion(), status.getWaitingReason()))
                .toList();
    }

    private @Nullable String findActivity(ShardMap shardMap) {
        for (Member member : shardMap.getMembersList()) {
            Machine machine = cluster.getMachine(member);
            if (!isRunning(machine, shardMap) || machine.getData().getMemberId() != member.getMemberId()) {
                return machine + " does not run with the latest map; " + describeWaits();
            }
            if (member.getState() != MemberState.ACTIVE && member.getState() != MemberState.DRAINING) {
                return "%s is %s".formatted(machine, member.getState());
            }
            for (int index = 0; index < shardMap.getShardsCount(); index++) {
                boolean isInRange = member.getState() == MemberState.ACTIVE
                        && TargetShards.getShards(member).get(index);
                if (isInRange
                        != (ShardRecords.getVoterId(shardMap.getShards(index), member.getSite())
                                == member.getMemberId())) {
                    return "shard %d has not finished its move to or from %s".formatted(index, machine);
                }
                if (!isInRange && machine.getHardware().store.containsShard(index)) {
                    return "%s has not deleted shard %d".formatted(machine, index);
                }
            }
        }
        return shardMap.getShardsList().stream().anyMatch(ShardRecords::isInTransfer)
                ? "a shard has a learner or a backfill"
                : null;
    }
}
