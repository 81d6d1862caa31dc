package io.kopra.core.execution;

import io.kopra.api.proto.CommitRequest;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.Clock;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Delivery;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides which procedure calls must not run in the node's process: those that may have killed a node already, and those
 * that would stop a majority if they did. That needs no record of an attempt, which a dying node could not send
 * (journal/procedure-isolation.md).
 */
public final class CrashSuspicion {
    private static final long DURATION_NANOS = Duration.ofMinutes(5).toNanos();

    private final Topology topology;
    private final Clock clock;
    private final Set<String> quarantinedNames = new HashSet<>();
    private List<VoterSet> voterSets = List.of();
    private long voterSetsVersion = -1;

    /** How many more voters each shard of this node can lose. */
    private int spareVoterCount;

    /** Until this time, a repeated attempt is suspected. */
    private long endNanos;

    /** {@code isRestart} says that this node has run before. */
    public CrashSuspicion(Topology topology, Clock clock, boolean isRestart) {
        this.topology = topology;
        this.clock = clock;
        endNanos = isRestart ? clock.getMonotonicNanos() + DURATION_NANOS : 0;
        observePeers();
    }

    /** Called once per tick. */
    public void observePeers() {
        quarantinedNames.clear();
        for (Peer peer : topology.getPeers()) {
            quarantinedNames.addAll(peer.getLastHeartbeat().getQuarantinedProcedureNamesList());
            if (!isUp(peer)) {
                endNanos = clock.getMonotonicNanos() + DURATION_NANOS;
            }
        }
        spareVoterCount = countSpareVoters();
    }

    public boolean isSuspected(Call call) {
        CommitRequest commit = call.getRequest().getCommit();
        if (commit.hasProcedureCall()) {
            return spareVoterCount <= 0
                    || mayHaveKilledNode(commit.getProcedureCall().getName(), commit.getIsResend());
        }
        Delivery delivery = call.getDelivery();
        if (delivery.getMessage().hasProcedureCall()) {
            // The deliveries of one transaction run at all of their leaders at once.
            int otherCallCount = delivery.getIsBroadcast()
                    ? topology.getSiteCount()
                    : delivery.getSequence().getIndex();
            return spareVoterCount <= otherCallCount
                    || mayHaveKilledNode(
                            delivery.getMessage().getProcedureCall().getName(), delivery.getIsRedelivery());
        }
        return commit.hasResolveDeadLetter();
    }

    private boolean mayHaveKilledNode(String procedureName, boolean isRepeated) {
        return quarantinedNames.contains(procedureName)
                || (isRepeated
                        && (clock.getMonotonicNanos() < endNanos
                                || !topology.getPeers().stream().allMatch(CrashSuspicion::isUp)));
    }

    private int countSpareVoters() {
        if (voterSetsVersion != topology.getShardMap().getVersion()) {
            voterSetsVersion = topology.getShardMap().getVersion();
            voterSets = topology.listVoterSets();
        }
        // A single site never has a spare voter, so the count would keep every call out of its nodes for good.
        return voterSets.stream()
                .filter(voters -> voters.getSiteCount() > 1)
                .mapToInt(
                        voters -> SiteSets.countSites(voters.selectSites(CrashSuspicion::isUp)) - voters.getMajority())
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    private static boolean isUp(Peer peer) {
        return peer.isResponsive() && !peer.isSuspected();
    }
}
