package io.kopra.cli.proxy;

import java.util.List;

/**
 * What the WAN proxy listens on, and the conditions between sites.
 *
 * @param version differs after every change; the proxy reports the version that it has applied
 */
public record ProxyConfig(long version, List<Route> routes, List<Link> links) {
    /** Connections to {@code listenPort} come from {@code sourceSite} and go to {@code targetPort} on loopback. */
    public record Route(int listenPort, String sourceSite, String targetSite, int targetPort) {}

    /**
     * One direction between two sites. A direction that is not listed has no delay.
     *
     * @param bytesPerSecond shared by all connections in this direction; 0 is unlimited
     */
    public record Link(String fromSite, String toSite, long delayNanos, long bytesPerSecond, boolean isCut) {}
}
