package io.kopra.testkit.simulation.cluster;

/** An extra delay of an activity, which is the sum over the faults that slow it. */
public final class Slowdown {
    private long maxDelayNanos;

    /** Delays each operation by up to {@code delayNanos} until the returned action runs. */
    public Runnable addDelay(long delayNanos) {
        maxDelayNanos += delayNanos;
        return () -> maxDelayNanos -= delayNanos;
    }

    long getMaxDelayNanos() {
        return maxDelayNanos;
    }

    long drawDelayNanos(SeededRandom random) {
        return maxDelayNanos == 0 ? 0 : random.nextLong(maxDelayNanos);
    }
}
