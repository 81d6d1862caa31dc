package io.kopra.client;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Exponential backoff with jitter. */
public final class Backoff {
    private static final long INITIAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int MAX_DOUBLINGS = 6;

    private Backoff() {}

    /** Returns 5 to 10 ms after no previous delay, doubling up to 320 to 640 ms. */
    public static long computeDelayNanos(int previousDelayCount, RandomGenerator random) {
        long maxDelayNanos = INITIAL_DELAY_NANOS << Math.min(previousDelayCount, MAX_DOUBLINGS);
        return random.nextLong(maxDelayNanos / 2, maxDelayNanos);
    }
}
