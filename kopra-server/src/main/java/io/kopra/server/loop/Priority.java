package io.kopra.server.loop;

/** The inbound queues of the event loop, in the order in which it serves them when it is behind. */
public enum Priority {
    /** Heartbeats, leases and operator calls. Bounded by flow control on their streams. */
    CONTROL,
    /** Storage callbacks. Bounded by the batches that the protocol keeps in flight. */
    STORAGE,
    /** Replication and forwarded requests. Bounded by flow control on their streams. */
    LIVE,
    /** New client requests. Bounded by admission control. */
    CLIENT,
    /** Catch-up and snapshots. Bounded by flow control on their streams. */
    BULK
}
