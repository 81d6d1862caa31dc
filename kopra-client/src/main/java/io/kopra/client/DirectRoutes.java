package io.kopra.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which other site has served a group, so that its commits need not pass through the client's own site. Any result is
 * safe, because a node forwards what it does not serve (journal/direct-commits.md). Used only on the event loop.
 */
final class DirectRoutes {
    static final int MAX_CONNECTIONS = 64;

    /** A node gets a connection for so many commits within {@link #DEMAND_WINDOW_NANOS}. */
    static final int MIN_COMMITS_PER_CONNECTION = 32;

    private static final long DEMAND_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int INDEX_BITS = 21;
    private static final int SITE_BITS = 3;
    private static final int SITE_MASK = (1 << SITE_BITS) - 1;

    private final List<String> siteNames = new ArrayList<>();
    private final Set<NodeEndpoint> connectedEndpoints = new HashSet<>();
    private final Map<NodeEndpoint, Integer> demandCounts = new HashMap<>();
    private long demandStartNanos = System.nanoTime();

    /** By the high bits of a group's hash: the other bits, and one more than the index in {@link #siteNames}; or 0. */
    private short @Nullable [] entries;

    void recordServingSite(String groupId, String siteName) {
        if (entries == null) {
            entries = new short[1 << INDEX_BITS];
        }
        if (!siteNames.contains(siteName)) {
            siteNames.add(siteName);
        }
        int hash = hashGroupId(groupId);
        entries[computeIndex(hash)] = (short) (computeTag(hash) | (siteNames.indexOf(siteName) + 1));
    }

    /** Returns the node in another site that has last served the group, if it has a prompt connection, or else null. */
    @Nullable
    NodeEndpoint findEndpoint(Router.Route route, String groupId) {
        int hash = hashGroupId(groupId);
        int entry = entries == null ? 0 : entries[computeIndex(hash)];
        NodeEndpoint endpoint = entry == 0 || (entry & ~SITE_MASK) != computeTag(hash)
                ? null
                : route.endpointsBySite().get(siteNames.get((entry & SITE_MASK) - 1));
        if (endpoint == null || route.localEndpoints().contains(endpoint)) {
            return null;
        }
        if (!endpoint.hasAnswered()) {
            connectIfInDemand(endpoint);
            return null;
        }
        endpoint.measureRoundTripIfDue();
        return endpoint.hasSlowedDown() || endpoint.isOutOfService() ? null : endpoint;
    }

    private void connectIfInDemand(NodeEndpoint endpoint) {
        if (System.nanoTime() - demandStartNanos > DEMAND_WINDOW_NANOS) {
            demandStartNanos = System.nanoTime();
            demandCounts.clear();
            connectedEndpoints.removeIf(other -> !other.hasAnswered());
        }
        if (demandCounts.merge(endpoint, 1, Integer::sum) >= MIN_COMMITS_PER_CONNECTION
                && (connectedEndpoints.size() < MAX_CONNECTIONS || connectedEndpoints.contains(endpoint))) {
            connectedEndpoints.add(endpoint);
            endpoint.connectIfDue();
        }
    }

    private static int hashGroupId(String groupId) {
        return groupId.hashCode() * 0x9E3779B9;
    }

    private static int computeIndex(int hash) {
        return hash >>> (Integer.SIZE - INDEX_BITS);
    }

    private static int computeTag(int hash) {
        return (hash & (-1 >>> INDEX_BITS)) << SITE_BITS;
    }
}
