package io.kopra.core.fork;

import io.kopra.core.cluster.Topology;
import io.kopra.core.coordinator.PeerRecords;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.runtime.NodeRuntime;
import java.time.Duration;

/** Exchanges the time of the latest proven rollback through heartbeats, for the nodes that have missed its announcement. */
final class PeerRollbacks {
    private static final Duration MAX_CLOCK_ERROR = Duration.ofDays(1);

    private final NodeRuntime runtime;
    private final Topology topology;
    private final PeerRecords peerRecords;

    PeerRollbacks(NodeRuntime runtime, Topology topology, PeerRecords peerRecords) {
        this.runtime = runtime;
        this.topology = topology;
        this.peerRecords = peerRecords;
    }

    void publishRollback() {
        if (runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)) {
            topology.setPeerRollbackMillis(peerRecords.getPeerRollbackMillis());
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
}
