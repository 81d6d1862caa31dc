package io.kopra.testkit.simulation.check;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.runtime.ClusterVersionGate;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.RecordCodec;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MembershipHistory;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import io.kopra.testkit.simulation.cluster.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Checks that no build meets the data of a cluster version that it lacks, and that no disk has such data without its label. */
public final class VersionChecker implements ClusterObserver {
    private static final String CHECK = "cluster version";
    private static final String TIMER_REFUSAL =
            ClusterVersionGate.describeRequirement(ClusterVersions.TIMERS, "A timer");
    private static final int CONVERGENCE_TIMEOUT_LEASES = 40;

    /** The highest version of the frames that each member's current process has received. */
    private final Map<Machine, Integer> receivedVersions = new HashMap<>();

    private final Set<ByteString> submittedCommitIds = new HashSet<>();

    /** The commits that first arrived while all disks had the label of timers. A stop clears it, since a disk may then roll back. */
    private final Set<ByteString> postUpgradeCommitIds = new HashSet<>();

    private final SimulatedCluster cluster;

    public VersionChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** A deletion of the group erases the message of a recorded refusal, but not {@code is_retryable}. */
    static boolean isVersionRefusal(Response response) {
        return response.getError().getCode() == ErrorCode.INVALID_REQUEST
                && response.getError().getIsRetryable()
                && List.of(TIMER_REFUSAL, "").contains(response.getError().getMessage());
    }

    @Override
    public void onCallSubmitted(Machine machine, Call call) {
        ByteString commitId = call.getRequest().getCommit().getTransactionId();
        if (cluster.getInitialBuild().highest() < ClusterVersions.TIMERS
                && submittedCommitIds.add(commitId)
                && cluster.getMachines().stream()
                        .allMatch(other -> other.getHardware().clusterVersion >= ClusterVersions.TIMERS)) {
            postUpgradeCommitIds.add(commitId);
        }
    }

    @Override
    public void onCallAnswered(Machine machine, Call call, Response response) {
        Violation.requireTrue(
                !isVersionRefusal(response)
                        || !postUpgradeCommitIds.contains(
                                call.getRequest().getCommit().getTransactionId()),
                CHECK,
                "%s refuses a timer that was first requested after all disks had its version",
                machine);
        Violation.requireTrue(
                !isVersionRefusal(response) || cluster.getInitialBuild().highest() < ClusterVersions.TIMERS,
                CHECK,
                "%s refuses a timer, although the cluster has always had their version",
                machine);
    }

    @Override
    public void onFrameDelivered(Machine receiver, Frame frame) {
        if (receiver.getShardMap() != null) {
            receivedVersions.merge(receiver, frame.getClusterVersion(), Math::max);
        }
    }

    @Override
    public void onProcessStopped(Machine machine) {
        receivedVersions.remove(machine);
        postUpgradeCommitIds.clear();
    }

    @Override
    public void onFrameSent(Machine sender, Machine receiver, Frame frame) {
        requireLabel(sender, frame.getClusterVersion(), "sends a frame");
        if (frame.getClusterVersion() < ClusterVersions.TIMERS) {
            for (ReplicaMessage message : ReplicaMessage.decodeMessages(frame)) {
                Violation.requireTrue(
                        !(message instanceof Accept accept && hasTimers(accept.entries())),
                        CHECK,
                        "%s sends a timer in a frame of version %d",
                        sender,
                        frame.getClusterVersion());
            }
        }
    }

    @Override
    public void onBatchDurable(Machine machine, long sequence, WalBatch records) {
        requireLabel(machine, receivedVersions.getOrDefault(machine, 0), "goes on after a frame");
        MembershipHistory.listSavedMaps(records)
                .forEach(shardMap -> requireLabel(machine, ClusterVersions.getVersion(shardMap), "saves a map"));
        if (machine.getHardware().clusterVersion < ClusterVersions.TIMERS
                && RecordCodec.readRecords(records).stream().anyMatch(VersionChecker::hasTimers)) {
            requireLabel(machine, ClusterVersions.TIMERS, "logs a timer");
        }
    }

    private static boolean hasTimers(GroupRecord record) {
        return record.getInstalledState().hasTimers()
                || hasTimers(record.getAccepted().getEntriesList())
                || hasTimers(record.getCopiedTail().getEntriesList())
                || hasTimers(record.getLearnedEntriesList());
    }

    private static boolean hasTimers(List<Entry> entries) {
        return entries.stream()
                .anyMatch(entry -> entry.getState().hasTimers()
                        || !DecodedEntry.decodeEntry(entry).timerMutations().isEmpty());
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
