package io.kopra.client;

/** The round trip to the nodes of one site, which stands for those that have no connection. Used only on the event loop. */
final class SiteDistance {
    static final long UNKNOWN = Long.MAX_VALUE;

    private long latestNanos = UNKNOWN;
    private long previousNanos = UNKNOWN;

    /**
     * Returns the lower of the last two samples, so that one slow answer does not make the client connect to another site. It is
     * {@link #UNKNOWN} before the first answer, and from a node's failure until the next one.
     */
    long getRoundTripNanos() {
        return Math.min(latestNanos, previousNanos);
    }

    void addSample(long roundTripNanos) {
        previousNanos = latestNanos;
        latestNanos = roundTripNanos;
    }

    void clearSamples() {
        latestNanos = UNKNOWN;
        previousNanos = UNKNOWN;
    }
}
