package io.kopra.core.environment;

/** The clocks of one process. */
public interface Clock {
    /** Returns a positive time that never decreases and keeps running while the process is paused. */
    long getMonotonicNanos();

    /**
     * Returns a non-negative monotonic time with its own origin, which also advances while the host is suspended. Only a
     * lease's holder needs it: when any other clock stops, a commit just waits longer.
     */
    default long getLeaseNanos() {
        return getMonotonicNanos();
    }

    /** Returns Unix time, which may step in either direction. Agreement and leases never use it. */
    long getWallMillis();

    /** Returns the clock of the calling thread, for another thread to read. */
    ThreadClock getThreadClock();
}
