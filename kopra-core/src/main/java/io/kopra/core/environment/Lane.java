package io.kopra.core.environment;

/** A class of traffic with its own connection and queue, so that one class cannot delay another. */
public enum Lane {
    /** Heartbeats and leases. */
    CONTROL,
    /** Replication and forwarded requests. */
    LIVE,
    /** Catch-up, snapshots and large entries. */
    BULK
}
