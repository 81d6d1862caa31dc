package io.kopra.core.environment;

/** The clocks of one process. */
public interface Clock {
    /** Returns a positive time that never decreases and keeps running while the process is paused. */
    long getMonotonicNanos();

    /**
     * Returns a positive time with its own origin that never decreases, also between threads. Time synchronization does
     * not change its rate, and it advances while the host is suspended. Leases are timed with it.
     */
    default long getLeaseNanos() {
        return getMonotonicNanos();
    }

    /** Returns Unix time, which may step in either direction. Agreement and leases never use it. */
    long getWallMillis();

    /** Returns the clock of the calling thread, for another thread to read. */
    ThreadClock getThreadClock();
}
