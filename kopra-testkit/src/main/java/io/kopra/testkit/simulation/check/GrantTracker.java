package io.kopra.testkit.simulation.check;

import com.google.common.collect.Maps;
import io.kopra.api.proto.Shard;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.LeaseReply;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/** Follows the lease replies, to tell whether a holder can still use a grant that was issued before some moment. */
final class GrantTracker {
    /** {@code usableUntilNanos} is on the holder's clock, less its margin. A stopped or slow clock does not extend it. */
    private record Grant(int holderIncarnation, long requestedNanos, long usableUntilNanos, long shardMapVersion) {}

    /** {@code site} is the one that the holder substitutes for, or {@link #ANY_GRANT}. */
    private record GrantKey(int holderId, int site) {}

    private record RunningMember(Machine machine, int incarnation) {}

    private static final int ANY_GRANT = -1;
    private static final Comparator<Grant> GRANT_ORDER =
            Comparator.comparingInt(Grant::holderIncarnation).thenComparingLong(Grant::usableUntilNanos);

    private final double driftMargin;
    private final Map<Integer, RunningMember> runningMembers = new HashMap<>();

    /** By the member ids of the grantor and the holder. The inner maps never change, so that they can be captured. */
    private final Map<Integer, Map<GrantKey, Grant>> grants = new HashMap<>();

    GrantTracker(double maxClockDrift) {
        driftMargin = 2 * maxClockDrift;
    }

    /** Takes note of a frame that {@code sender} originates. */
    void recordFrame(Machine sender, Frame frame) {
        runningMembers.put(frame.getSenderMemberId(), new RunningMember(sender, frame.getSenderIncarnation()));
        for (NodeMessage message : frame.getNodeMessagesList()) {
            LeaseReply reply = message.getLeaseReply();
            if (reply.getGrantNanos() > 0) {
                long usableUntilNanos = reply.getSentNanos() + (long) (reply.getGrantNanos() * (1 - driftMargin));
                Map<GrantKey, Grant> issuedGrants =
                        new HashMap<>(grants.getOrDefault(frame.getSenderMemberId(), Map.of()));
                Grant grant = new Grant(
                        reply.getHolderIncarnation(),
                        reply.getSentNanos(),
                        usableUntilNanos,
                        reply.getShardMapVersion());
                for (int site = ANY_GRANT; site < Byte.SIZE; site++) {
                    if (site == ANY_GRANT || (reply.getSubstitutedSites() >> site & 1) != 0) {
                        issuedGrants.merge(
                                new GrantKey(frame.getReceiverMemberId(), site),
                                grant,
                                BinaryOperator.maxBy(GRANT_ORDER));
                    }
                }
                grants.put(frame.getSenderMemberId(), issuedGrants);
            }
        }
    }

    /** Forgets the grants to the holder's incarnations above {@code incarnation}, which later processes will repeat. */
    void removeLostGrants(int holderId, int incarnation) {
        grants.replaceAll((_, issuedGrants) -> Map.copyOf(Maps.filterEntries(
                issuedGrants,
                grant -> grant.getKey().holderId != holderId || grant.getValue().holderIncarnation <= incarnation)));
    }

    void recordStop(Machine machine) {
        runningMembers.values().removeIf(member -> member.machine.equals(machine));
    }

    /**
     * Returns a test, for any later time, of whether a site's voter can use a grant that the voter of {@code grantorSite}
     * has issued by now. Only the voters and grants of the shard's latest epoch count.
     */
    UsableGrants captureGrants(ShardEpochs epochs, int grantorSite) {
        Map<GrantKey, Grant> issuedGrants = grants.getOrDefault(findVoterId(epochs, grantorSite), Map.of());
        return (holderSite, readerSites) -> IntStream.range(0, Byte.SIZE)
                .filter(site -> (readerSites >> site & 1) != 0)
                .anyMatch(site -> {
                    int holderId = findVoterId(epochs, holderSite);
                    RunningMember holder = runningMembers.get(holderId);
                    Grant grant = issuedGrants.get(new GrantKey(holderId, site == holderSite ? ANY_GRANT : site));
                    return holder != null
                            && grant != null
                            && grant.shardMapVersion >= epochs.getLatestRecord().getEpoch()
                            && grant.holderIncarnation == holder.incarnation
                            && holder.machine.getHardware().clock.computeCorrectedNanos(grant.requestedNanos)
                                    < grant.usableUntilNanos;
                });
    }

    private static int findVoterId(ShardEpochs epochs, int site) {
        Shard record = epochs.getLatestRecord();
        return ShardRecords.findJoin(record, site) == null ? record.getMemberIds(site) : ShardRecords.NO_MEMBER;
    }
}
