package io.kopra.testkit.simulation.check;

import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.WalBatch;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MembershipHistory;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import io.kopra.testkit.simulation.cluster.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks that no build meets the data of a cluster version that it lacks, and that no disk has such data without its label. */
public final class VersionChecker implements ClusterObserver {
    private static final String CHECK = "cluster version";
    private static final int CONVERGENCE_TIMEOUT_LEASES = 40;

    /** The highest version of the frames that each member's current process has received. */
    private final Map<Machine, Integer> receivedVersions = new HashMap<>();

    @Override
    public void onFrameDelivered(Machine receiver, Frame frame) {
        if (receiver.getShardMap() != null) {
            receivedVersions.merge(receiver, frame.getClusterVersion(), Math::max);
        }
    }

    @Override
    public void onProcessStopped(Machine machine) {
        receivedVersions.remove(machine);
    }

    @Override
    public void onFrameSent(Machine sender, Machine receiver, Frame frame) {
        requireLabel(sender, frame.getClusterVersion(), "sends a frame");
    }

    @Override
    public void onBatchDurable(Machine machine, long sequence, WalBatch records) {
        requireLabel(machine, receivedVersions.getOrDefault(machine, 0), "goes on after a frame");
        MembershipHistory.listSavedMaps(records)
                .forEach(shardMap -> requireLabel(machine, ClusterVersions.getVersion(shardMap), "saves a map"));
    }

    private static void requireLabel(Machine machine, int version, String action) {
        int label = machine.getHardware().clusterVersion;
        Violation.requireTrue(
                version <= label && label <= machine.getBuild().highest(),
                CHECK,
                "%s %s of version %d, with label %d and %s",
                machine,
                action,
                version,
                label,
                machine.getBuild());
    }

    /** Waits until the running members of a healthy cluster and their maps have one version. */
    public static void awaitOneVersion(SimulatedCluster cluster) {
        long leaseNanos = cluster.getSettings().getLeaseNanos();
        for (int leaseCount = 0; listVersions(cluster).size() > 1; leaseCount++) {
            Violation.requireTrue(
                    leaseCount < CONVERGENCE_TIMEOUT_LEASES,
                    CHECK,
                    "The members and their maps still have the versions %s",
                    listVersions(cluster));
            cluster.getScheduler().runFor(leaseNanos);
        }
    }

    private static List<Integer> listVersions(SimulatedCluster cluster) {
        return cluster.getMachines().stream()
                .<Integer>mapMulti((machine, versions) -> {
                    NodeStatus status = machine.getStatus();
                    if (status != null && status.getState() == NodeState.RUNNING) {
                        ShardMap shardMap = Objects.requireNonNull(machine.getShardMap());
                        versions.accept(status.getClusterVersion());
                        versions.accept(ClusterVersions.getVersion(shardMap));
                    }
                })
                .distinct()
                .toList();
    }
}
