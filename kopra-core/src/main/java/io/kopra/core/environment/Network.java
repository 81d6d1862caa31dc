package io.kopra.core.environment;

import io.kopra.core.proto.Frame;

/** One-way delivery of frames to other nodes. */
public interface Network {
    /** The version of the connections, of a frame's header and of handshakes. Messages depend on the cluster version instead. */
    int PROTOCOL_VERSION = 6;

    /** An upper bound on an encoded frame. */
    int MAX_FRAME_BYTES = 96 << 20;

    /**
     * Sends {@code frame} to the node at {@code address}. The frame is dropped if the lane has no connection or its
     * bounded queue is full. A frame must arrive at most once. The protocol is correct under loss and reordering,
     * and is fastest when each lane keeps its order.
     */
    void sendFrame(String address, Lane lane, Frame frame);

    /** Returns how long the frames since the previous call have waited for a saturated event loop, on average. */
    default long pollInboundLagNanos() {
        return 0;
    }

    /** Returns the size of the frames for {@code address} that {@code lane} has taken and not yet sent. */
    default long countQueuedBytes(String address, Lane lane) {
        return 0;
    }
}
