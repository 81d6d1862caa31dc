package io.kopra.server.loop;

import io.kopra.core.environment.Clock;

/** The operating system's clocks. */
public final class SystemClock implements Clock {
    public static final SystemClock INSTANCE = new SystemClock();

    /** {@link System#nanoTime} may be negative. The offset also lets callers treat time 0 as long ago. */
    private static final long ORIGIN_NANOS = System.nanoTime() - (1L << 50);

    private SystemClock() {}

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime() - ORIGIN_NANOS;
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }
}
