package io.kopra.core.catchup;

import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;

/** The live writes that this node and its peers have timed, as leaders, and those of them that were late. */
record LateWrites(long timedCount, long lateCount) {
    static final LateWrites NONE = new LateWrites(0, 0);

    /** Returns the totals since each node started, as of its last heartbeat. */
    static LateWrites sumTotals(NodeRuntime runtime, Topology topology) {
        EventCounts events = runtime.events();
        long timedCount = events.getCount(EventCounts.Event.TIMED_WRITES);
        long lateCount = events.getCount(EventCounts.Event.LATE_WRITES);
        for (Peer peer : topology.getPeers()) {
            timedCount += peer.getLastHeartbeat().getTimedWriteCount();
            lateCount += peer.getLastHeartbeat().getLateWriteCount();
        }
        return new LateWrites(timedCount, lateCount);
    }

    /** Returns the late fraction of the writes since {@code earlier}; 0 if there were none, as after a peer's restart. */
    double computeLateFractionSince(LateWrites earlier) {
        long writeCount = timedCount - earlier.timedCount;
        return writeCount <= 0 ? 0 : Math.clamp((double) (lateCount - earlier.lateCount) / writeCount, 0, 1);
    }
}
