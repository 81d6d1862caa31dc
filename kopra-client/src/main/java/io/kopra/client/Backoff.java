package io.kopra.client;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Exponential backoff with jitter. */
public final class Backoff {
    private static final long INITIAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int MAX_DOUBLINGS = 6;

    /** The retries after a short stall are not spread, so that they finish when it ends. */
    private static final int PROMPT_OVERLOAD_RETRIES = 4;

    private static final long OVERLOAD_NANOS_PER_REQUEST = TimeUnit.MILLISECONDS.toNanos(4);
    private static final long MAX_OVERLOAD_DELAY_NANOS = TimeUnit.SECONDS.toNanos(8);

    private Backoff() {}

    /**
     * Returns the delay after a refusal for overload. It grows with the client's other delayed requests, which keeps
     * their total retry rate near 500 a second, so that refusing them leaves the node time to work (journal/scale.md).
     */
    static long computeOverloadDelayNanos(int previousDelayCount, int delayedRequestCount, RandomGenerator random) {
        long spreadNanos = previousDelayCount < PROMPT_OVERLOAD_RETRIES
                ? 0
                : Math.min(delayedRequestCount * OVERLOAD_NANOS_PER_REQUEST, MAX_OVERLOAD_DELAY_NANOS);
        return computeDelayNanos(previousDelayCount, random) + random.nextLong(spreadNanos + 1);
    }

    /** Returns 5 to 10 ms after no previous delay, doubling up to 320 to 640 ms. */
    public static long computeDelayNanos(int previousDelayCount, RandomGenerator random) {
        long maxDelayNanos = INITIAL_DELAY_NANOS << Math.min(previousDelayCount, MAX_DOUBLINGS);
        return random.nextLong(maxDelayNanos / 2, maxDelayNanos);
    }
}
