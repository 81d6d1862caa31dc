package io.kopra.core.catchup;

import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.proto.Heartbeat;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.Intervals;
import java.util.HashMap;
import java.util.Map;

/**
 * Compares the fraction of late writes, at this node and its peers, with the fraction that each of them has without
 * background work. So slow or busy machines do not hold that work at its lowest rate (journal/catch-up.md).
 */
public final class LiveLatency {
    /** Writes are a fifth of the mail workload, and are the first requests to miss their budget. */
    private static final double MAX_EXCESS_LATE_FRACTION = 0.03;

    private static final int BASELINE_WINDOW_LEASES = 5;

    /** Paced work holds the pressure near 1, and reduces one above this. */
    private static final double HIGH_PRESSURE = 1.2;

    /** After so many ticks of high pressure, background work runs at its lowest rate and is not the cause. */
    private static final int BACKOFF_TICKS = 10;

    private static final class Leader {
        long timedCount;
        long lateCount;
        long sampleNanos;
        double baselineFraction;
    }

    private final long windowNanos;
    private final Map<Integer, Leader> leadersByMemberId = new HashMap<>();
    private double pressure;
    private int highTickCount;

    // Of the current tick.
    private double excessCount;
    private double maxExcessCount;
    private boolean hasBackgroundWork;

    public LiveLatency(Intervals intervals) {
        windowNanos = BASELINE_WINDOW_LEASES * intervals.leaseNanos();
    }

    /**
     * Returns the excess of late writes as a multiple of its limit: above 1, the caller must slow down. Only work that is
     * running may call this, at least once per tick, because the baseline rises only while there is none.
     */
    public double pollPressure() {
        hasBackgroundWork = true;
        return Math.max(0, pressure);
    }

    /** Samples this node's totals and those of each peer's last heartbeat. Called once per tick. */
    public void sampleWrites(Topology topology, EventCounts events, long nowNanos) {
        leadersByMemberId.keySet().removeIf(memberId -> topology.findMember(memberId) == null);
        recordTotals(
                topology.getMemberId(),
                events.getCount(EventCounts.Event.TIMED_WRITES),
                events.getCount(EventCounts.Event.LATE_WRITES),
                nowNanos);
        for (Peer peer : topology.getPeers()) {
            Heartbeat heartbeat = peer.getLastHeartbeat();
            recordTotals(peer.getMemberId(), heartbeat.getTimedWriteCount(), heartbeat.getLateWriteCount(), nowNanos);
        }
        finishTick();
    }

    /** The totals are those since the member started. The first ones after an outage span it, and set the baseline. */
    void recordTotals(int memberId, long totalTimedCount, long totalLateCount, long nowNanos) {
        Leader leader = leadersByMemberId.computeIfAbsent(memberId, _ -> new Leader());
        long addedCount = totalTimedCount - leader.timedCount;
        if (addedCount > 0) {
            double fraction = Math.clamp((double) (totalLateCount - leader.lateCount) / addedCount, 0, 1);
            double weight =
                    leader.timedCount == 0 ? 1 : Math.min(1, (double) (nowNanos - leader.sampleNanos) / windowNanos);
            if (weight == 1 || !hasBackgroundWork || pressure < -1 || highTickCount >= BACKOFF_TICKS) {
                leader.baselineFraction += weight * (fraction - leader.baselineFraction);
            }
            // Where many writes are near the threshold, a millisecond moves several percent of them across it.
            double noiseFraction = leader.baselineFraction * leader.baselineFraction / 2;
            maxExcessCount += addedCount * (MAX_EXCESS_LATE_FRACTION + noiseFraction);
            excessCount += addedCount * (fraction - leader.baselineFraction);
            leader.sampleNanos = nowNanos;
        }
        leader.timedCount = totalTimedCount;
        leader.lateCount = totalLateCount;
    }

    void finishTick() {
        // One pause of the garbage collector makes a tick's sample very high, so it counts for a third.
        pressure += (excessCount / Math.max(1, maxExcessCount) - pressure) / 3;
        highTickCount = pressure > HIGH_PRESSURE ? highTickCount + 1 : 0;
        maxExcessCount = 0;
        excessCount = 0;
        hasBackgroundWork = false;
    }
}
