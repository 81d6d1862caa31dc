package io.kopra.client;

/** The latest round trip to any node of one site, which stands for the nodes that have no connection. Used only on the event loop. */
final class SiteDistance {
    static final long UNKNOWN = Long.MAX_VALUE;

    /** {@link #UNKNOWN} before the first answer, and from a node's failure until the next one. */
    long roundTripNanos = UNKNOWN;
}
