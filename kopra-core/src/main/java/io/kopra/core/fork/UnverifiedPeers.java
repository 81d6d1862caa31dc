package io.kopra.core.fork;

import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.PeerRecords;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.runtime.NodeRuntime;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The peers that have started to answer this node while another voter of their shards was silent. Such a peer may have returned from a
 * snapshot, and only the silent voter could prove that. If it is lost before all voters have answered, this node records a rollback.
 *
 * <p>A peer that has answered without interruption since before the other voter's outage has not returned from a snapshot.
 */
final class UnverifiedPeers {
    private static final Duration MAX_CLOCK_ERROR = Duration.ofDays(1);

    private final NodeRuntime runtime;
    private final Topology topology;
    private final PeerRecords peerRecords;
    private final Set<Integer> answeringIds = new HashSet<>();

    /** By member id, the last time at which a voter of that peer's shards was silent. */
    private final Map<Integer, Long> silenceNanosByMemberId = new TreeMap<>();

    UnverifiedPeers(NodeRuntime runtime, Topology topology, PeerRecords peerRecords) {
        this.runtime = runtime;
        this.topology = topology;
        this.peerRecords = peerRecords;
        peerRecords.getUnverifiedPeerIds().forEach(id -> silenceNanosByMemberId.put(id, runtime.getNowNanos()));
    }

    /** {@code voterSets} are those of the present map. */
    void runTick(List<VoterSet> voterSets) {
        for (Peer peer : topology.getPeers()) {
            int memberId = peer.getMemberId();
            if (!RollbackSuspects.isAnswering(peer)) {
                answeringIds.remove(memberId);
            }
            boolean hasResumed = RollbackSuspects.isAnswering(peer) && answeringIds.add(memberId);
            if ((hasResumed || silenceNanosByMemberId.containsKey(memberId)) && hasSilentVoter(peer, voterSets)) {
                silenceNanosByMemberId.put(memberId, runtime.getNowNanos());
            }
        }
        // A peer that still answered has moved its shards away.
        boolean hasLostPeer = silenceNanosByMemberId.keySet().stream()
                .anyMatch(id -> topology.findPeer(id) == null && !answeringIds.contains(id));
        long verifiedNanos = runtime.getNowNanos() - runtime.intervals().leaseNanos();
        silenceNanosByMemberId
                .entrySet()
                .removeIf(entry -> entry.getValue() <= verifiedNanos || topology.findPeer(entry.getKey()) == null);
        answeringIds.removeIf(id -> topology.findPeer(id) == null);
        if (runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)) {
            saveChanges(hasLostPeer);
        }
    }

    /** Returns whether a heartbeat has a later rollback than this node knows of. A time from a fast clock would hide later ones. */
    boolean tryAdoptRollback() {
        long maxMillis = runtime.environment().clock().getWallMillis() + MAX_CLOCK_ERROR.toMillis();
        long rollbackMillis = topology.getPeers().stream()
                .mapToLong(peer -> peer.getLastHeartbeat().getPeerRollbackMillis())
                .filter(wallMillis -> wallMillis <= maxMillis)
                .max()
                .orElse(0);
        boolean isLater = rollbackMillis > peerRecords.getPeerRollbackMillis()
                && runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7);
        if (isLater) {
            peerRecords.recordPeerRollback(rollbackMillis);
        }
        return isLater;
    }

    private static boolean hasSilentVoter(Peer peer, List<VoterSet> voterSets) {
        return voterSets.stream()
                .anyMatch(voters -> voters.getMemberId(peer.getSite()) == peer.getMemberId()
                        && RollbackSuspects.findSilentSites(voters) != 0);
    }

    private void saveChanges(boolean hasLostPeer) {
        if (hasLostPeer) {
            peerRecords.recordPeerRollback(runtime.environment().clock().getWallMillis());
        }
        List<Integer> memberIds = List.copyOf(silenceNanosByMemberId.keySet());
        if (!memberIds.equals(peerRecords.getUnverifiedPeerIds())) {
            peerRecords.updateRecord(record -> record.clearUnverifiedPeerIds().addAllUnverifiedPeerIds(memberIds));
        }
        topology.setPeerRollbackMillis(peerRecords.getPeerRollbackMillis());
    }
}
