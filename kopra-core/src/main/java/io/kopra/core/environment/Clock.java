package io.kopra.core.environment;

/** The clocks of one process. */
public interface Clock {
    /** Returns a positive time that never decreases and keeps running while the process is paused. */
    long getMonotonicNanos();

    /** Returns Unix time, which may step in either direction. Agreement and leases never use it. */
    long getWallMillis();
}
