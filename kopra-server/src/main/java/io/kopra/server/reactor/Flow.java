package io.kopra.server.reactor;

/**
 * The client events that run in order. Certificates share the event loop equally, and so do the sources of one certificate.
 *
 * @param sourceId identifies a connection, or the node that has forwarded the requests
 */
public record Flow(long certificateId, long sourceId) {
    /** For the events that no client's load should delay. */
    static final Flow INTERNAL = new Flow(0, 0);
}
