package io.kopra.verify.simulation.check;

import io.kopra.core.membership.ShardRecords;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.LeaseReply;
import io.kopra.core.proto.NodeMessage;
import io.kopra.verify.simulation.cluster.Machine;
import io.kopra.verify.simulation.cluster.SimulatedCluster;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;

/** Follows the lease replies, to tell whether a holder can still use a grant that was issued before some moment. */
final class GrantTracker {
    /** {@code usableUntilNanos} is on the holder's clock, less the margin that the holder must leave. */
    private record Grant(int holderIncarnation, long usableUntilNanos, long shardMapVersion) {}

    private record Identity(int memberId, int incarnation) {}

    private final SimulatedCluster cluster;
    private final Map<Machine, Identity> runningProcesses = new HashMap<>();

    /** By grantor, then by the holder's member id. The inner maps never change, so that they can be captured. */
    private final Map<Machine, Map<Integer, Grant>> grants = new HashMap<>();

    GrantTracker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Takes note of a frame that {@code sender} originates. */
    void recordFrame(Machine sender, Frame frame) {
        runningProcesses.put(sender, new Identity(frame.getSenderMemberId(), frame.getSenderIncarnation()));
        for (NodeMessage message : frame.getNodeMessagesList()) {
            if (message.getLeaseReply().getGrantNanos() > 0) {
                recordGrant(sender, frame.getReceiverMemberId(), message.getLeaseReply());
            }
        }
    }

    void recordStop(Machine machine) {
        runningProcesses.remove(machine);
    }

    /** Returns a test, for any later time, of whether a site can use a grant that the group's voter has issued by now. Only grants of the latest epoch count. */
    IntPredicate captureGrants(String groupId, int grantorSite, ShardEpochs epochs) {
        Map<Integer, Grant> issuedGrants = grants.getOrDefault(cluster.findVoter(groupId, grantorSite), Map.of());
        return holderSite -> {
            Machine holder = cluster.findVoter(groupId, holderSite);
            Identity process = runningProcesses.get(holder);
            Grant grant = process == null ? null : issuedGrants.get(process.memberId);
            return process != null
                    && grant != null
                    && grant.shardMapVersion >= epochs.getLatestRecord().getEpoch()
                    && ShardRecords.findJoin(epochs.getLatestRecord(), holderSite) == null
                    && grant.holderIncarnation == process.incarnation
                    && holder.getHardware().clock.getMonotonicNanos() < grant.usableUntilNanos;
        };
    }

    private void recordGrant(Machine grantor, int holderMemberId, LeaseReply reply) {
        double margin = 2 * cluster.getSettings().timing().maxClockDrift();
        Grant grant = new Grant(
                reply.getHolderIncarnation(),
                reply.getSentNanos() + (long) (reply.getGrantNanos() * (1 - margin)),
                reply.getShardMapVersion());
        Map<Integer, Grant> issuedGrants = new HashMap<>(grants.getOrDefault(grantor, Map.of()));
        issuedGrants.merge(
                holderMemberId,
                grant,
                BinaryOperator.maxBy(
                        Comparator.comparingInt(Grant::holderIncarnation).thenComparingLong(Grant::usableUntilNanos)));
        grants.put(grantor, issuedGrants);
    }
}
