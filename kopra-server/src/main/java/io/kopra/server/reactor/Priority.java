package io.kopra.server.reactor;

/** The inbound queues of the event loop, in the order in which it serves them when it is behind. */
public enum Priority {
    /** Heartbeats, leases and operator calls. Bounded by {@link InputQueue} and the limit on admin calls. */
    CONTROL,
    /** Storage callbacks. Bounded by the batches that the protocol keeps in flight. */
    STORAGE,
    /** Replication and forwarded requests. Bounded by {@link InputQueue}. */
    LIVE,
    /** New client requests. Bounded by {@link InputQueue} and admission control. */
    CLIENT,
    /** Catch-up and snapshots. Bounded for each connection. */
    BULK
}
