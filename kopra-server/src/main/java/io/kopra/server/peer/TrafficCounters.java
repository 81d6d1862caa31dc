package io.kopra.server.peer;

import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** Totals of the peer traffic of one node. */
public final class TrafficCounters {
    final LongAdder sentFrames = new LongAdder();
    final LongAdder sentBytes = new LongAdder();
    final LongAdder droppedFrames = new LongAdder();
    final LongAdder receivedFrames = new LongAdder();
    final LongAdder receivedBytes = new LongAdder();
    final LongAdder failedConnections = new LongAdder();

    public Map<String, Long> getTotals() {
        return Map.of(
                "sent_frames", sentFrames.sum(),
                "sent_frame_bytes", sentBytes.sum(),
                "dropped_frames", droppedFrames.sum(),
                "received_frames", receivedFrames.sum(),
                "received_frame_bytes", receivedBytes.sum(),
                "failed_peer_connections", failedConnections.sum());
    }
}
