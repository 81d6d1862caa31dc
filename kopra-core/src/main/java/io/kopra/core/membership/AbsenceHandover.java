package io.kopra.core.membership;

import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Absences;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Passes what a controller has counted towards the replacement delay to the next one, through the heartbeats of the system
 * shard's voters. Otherwise a dead node would keep its shards for as long as the controller changes once in each delay.
 */
final class AbsenceHandover {
    /** An older count is dropped, since its member may have answered meanwhile. */
    private static final int MAX_AGE_LEASES = 30;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final MemberMonitor monitor;
    private Map<Integer, Long> millisByMemberId = Map.of();
    private long countedNanos = Long.MIN_VALUE;

    /** Until this time, a new controller takes the counts from its peers. */
    private long inheritanceEndNanos;

    AbsenceHandover(NodeRuntime runtime, Topology topology, MemberMonitor monitor) {
        this.runtime = runtime;
        this.topology = topology;
        this.monitor = monitor;
        inheritanceEndNanos = runtime.getNowNanos() + runtime.intervals().leaseNanos();
    }

    /** Returns the latest counts for this node's heartbeats, or null if it has none. Called once per tick. */
    @Nullable
    Absences updateAbsences(boolean isController) {
        long nowNanos = runtime.getNowNanos();
        long leaseNanos = runtime.intervals().leaseNanos();
        if (!isController) {
            inheritanceEndNanos = nowNanos + leaseNanos;
        }
        if (topology.findVoters(ShardRecords.computeSystemShard(topology.getShardMap())) == null) {
            return null;
        }
        if (nowNanos >= inheritanceEndNanos) {
            millisByMemberId = monitor.measureAbsenceMillis();
            countedNanos = nowNanos;
        } else {
            topology.getPeers().forEach(this::adoptNewerCounts);
        }
        if (countedNanos < nowNanos - MAX_AGE_LEASES * leaseNanos) {
            return null;
        }
        if (isController && nowNanos < inheritanceEndNanos) {
            monitor.inheritAbsences(millisByMemberId);
        }
        return Absences.newBuilder()
                .putAllMillisByMemberId(millisByMemberId)
                .setAgeMillis((nowNanos - countedNanos) / 1_000_000)
                .build();
    }

    /** A heartbeat counts as one lease duration old, so that counts age as they are passed back and forth. */
    private void adoptNewerCounts(Peer peer) {
        if (peer.isResponsive() && peer.getLastHeartbeat().hasAbsences()) {
            Absences absences = peer.getLastHeartbeat().getAbsences();
            long peerCountedNanos = runtime.getNowNanos()
                    - absences.getAgeMillis() * 1_000_000
                    - runtime.intervals().leaseNanos();
            if (peerCountedNanos > countedNanos) {
                millisByMemberId = absences.getMillisByMemberIdMap();
                countedNanos = peerCountedNanos;
            }
        }
    }
}
