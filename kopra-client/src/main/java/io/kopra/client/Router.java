package io.kopra.client;

import io.kopra.api.Shards;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Redirect;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Succession;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Maps a group to the nodes that store it. Until the first shard map arrives, every group maps to the seeds, which
 * forward requests. Used only on the event loop.
 */
final class Router {
    private static final Comparator<NodeEndpoint> NEAREST_FIRST =
            Comparator.comparingLong(NodeEndpoint::estimateRoundTripNanos);

    /** Keeps the clients from connecting to every node at once during an outage. */
    private static final int FALLBACK_COUNT = 8;

    /** With more nodes, a failover connects to one other site and not to all, once their distances are known. */
    private static final int MAX_SMALL_CLUSTER_NODES = 64;

    private static final long FALLBACK_ROTATION_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * The nodes of one shard: the voters in the client's site and elsewhere, and the members that are copying it.
     *
     */
    record Route(
            int shard,
            Map<String, NodeEndpoint> endpointsBySite,
            List<NodeEndpoint> localEndpoints,
            List<NodeEndpoint> remoteEndpoints,
            List<NodeEndpoint> joiningEndpoints) {
        Route(int shard) {
            this(shard, new HashMap<>(), new ArrayList<>(1), new ArrayList<>(), new ArrayList<>());
        }

        /**
         * Returns the node that serves the groups of {@code homeSite} in its place, or null. The local node's redirect decides,
         * and while that node is out of service or in {@code failedEndpoints}, the first one of another site that names a successor.
         */
        @Nullable
        NodeEndpoint findSuccessor(String homeSite, List<NodeEndpoint> failedEndpoints) {
            if (!localEndpoints.isEmpty()
                    && !localEndpoints.get(0).isOutOfService()
                    && !failedEndpoints.contains(localEndpoints.get(0))) {
                return findSuccessor(localEndpoints.get(0), homeSite);
            }
            for (NodeEndpoint endpoint : remoteEndpoints) {
                NodeEndpoint successor = findSuccessor(endpoint, homeSite);
                if (successor != null) {
                    return successor;
                }
            }
            return null;
        }

        private @Nullable NodeEndpoint findSuccessor(NodeEndpoint source, String homeSite) {
            Redirect redirect = source.getRedirect();
            for (int index = 0; index < redirect.getSuccessionsCount(); index++) {
                Succession succession = redirect.getSuccessions(index);
                if (shard >= succession.getFirstShard()
                        && shard < succession.getEndShard()
                        && succession.getHomeSite().equals(homeSite)) {
                    source.probeIfIdle();
                    return endpointsBySite.get(succession.getServingSite());
                }
            }
            return null;
        }

        /** Joining members only forward. They are used if every voter is suspected, since no other node could send a newer map. */
        List<NodeEndpoint> sortByPreference() {
            List<NodeEndpoint> endpoints = new ArrayList<>(remoteEndpoints);
            endpoints.sort(NEAREST_FIRST);
            boolean isStarting = localEndpoints.stream()
                    .allMatch(endpoint -> endpoint.getRedirect().getIsStarting());
            endpoints.addAll(isStarting ? endpoints.size() : 0, localEndpoints);
            if (!joiningEndpoints.isEmpty()
                    && endpoints.stream().allMatch(endpoint -> endpoint.getSuspicionCause() != null)) {
                endpoints.addAll(joiningEndpoints);
            }
            return endpoints;
        }
    }

    private final String site;
    private final Function<String, NodeEndpoint> endpointFactory;
    private final Map<String, NodeEndpoint> endpointsByAddress = new HashMap<>();
    private final Map<String, SiteDistance> distancesBySite = new HashMap<>();
    private final List<NodeEndpoint> seedEndpoints;

    /** The seeds and the members, in random order. Empty until the first shard map. */
    private List<NodeEndpoint> fallbackEndpoints = new ArrayList<>();

    private long nextRotationNanos = System.nanoTime();
    private List<Route> routesByShard;
    private @Nullable ShardMap shardMap;

    Router(ClientConfig config, Function<String, NodeEndpoint> endpointFactory) {
        this.site = config.site();
        this.endpointFactory = endpointFactory;
        Route seedRoute = new Route(0);
        config.seeds()
                .forEach((seedSite, addresses) ->
                        addresses.forEach(address -> addEndpoint(seedRoute, seedSite, address)));
        routesByShard = List.of(seedRoute);
        seedEndpoints = List.copyOf(endpointsByAddress.values());
    }

    String getSite() {
        return site;
    }

    Route findRoute(String groupId) {
        return routesByShard.get(Shards.computeShard(groupId, routesByShard.size()));
    }

    /** Adds a few other nodes if those of {@code route} may all have been replaced. They forward, and send the new map. */
    List<NodeEndpoint> listCandidates(Route route) {
        List<NodeEndpoint> endpoints = route.sortByPreference();
        if (endpoints.stream().allMatch(NodeEndpoint::isOutOfService)) {
            if (System.nanoTime() - nextRotationNanos >= 0) {
                nextRotationNanos = System.nanoTime() + FALLBACK_ROTATION_NANOS;
                Collections.rotate(fallbackEndpoints, FALLBACK_COUNT);
            }
            endpoints.addAll(fallbackEndpoints.stream()
                    .limit(FALLBACK_COUNT)
                    .filter(endpoint -> !endpoints.contains(endpoint))
                    .toList());
        }
        return endpoints;
    }

    /**
     * Connects to {@code candidates}, which measures their distance, finds the dead ones in parallel, and notices a recovery. A large
     * cluster stops at the first usable one in a site that is known to answer, since the client would otherwise reach every node.
     */
    void connectCandidates(List<NodeEndpoint> candidates, List<NodeEndpoint> failedEndpoints) {
        for (NodeEndpoint endpoint : candidates) {
            endpoint.connectIfDue();
            if (endpointsByAddress.size() > MAX_SMALL_CLUSTER_NODES
                    && !endpoint.isOutOfService()
                    && !endpoint.isSiteDistanceUnknown()
                    && !endpoint.getRedirect().getIsStarting()
                    && !failedEndpoints.contains(endpoint)) {
                return;
            }
        }
    }

    Collection<NodeEndpoint> getEndpoints() {
        return endpointsByAddress.values();
    }

    String getClusterId() {
        return shardMap == null ? "" : shardMap.getClusterId();
    }

    long getShardMapVersion() {
        return shardMap == null ? 0 : shardMap.getVersion();
    }

    /** Until the first shard map, uses {@code addresses} as further seeds of the site of {@code seed}. */
    void addSiblingSeeds(NodeEndpoint seed, List<String> addresses) {
        if (shardMap == null) {
            Route seedRoute = routesByShard.get(0);
            List<NodeEndpoint> endpoints =
                    seedRoute.localEndpoints.contains(seed) ? seedRoute.localEndpoints : seedRoute.remoteEndpoints;
            addresses.stream()
                    .filter(address -> !endpointsByAddress.containsKey(address))
                    .forEach(address -> endpoints.add(endpointsByAddress.computeIfAbsent(address, endpointFactory)));
        }
    }

    /** Ignores a map that is not newer, or that belongs to another cluster than the first one. */
    void adoptShardMap(ShardMap newMap) {
        if (newMap.getVersion() <= getShardMapVersion()
                || (shardMap != null && !shardMap.getClusterId().equals(newMap.getClusterId()))) {
            return;
        }
        Map<Integer, Member> membersById = new HashMap<>();
        newMap.getMembersList().forEach(member -> membersById.put(member.getMemberId(), member));
        List<Route> routes = new ArrayList<>();
        for (Shard shard : newMap.getShardsList()) {
            Route route = new Route(routes.size());
            for (int siteIndex = 0; siteIndex < shard.getMemberIdsCount(); siteIndex++) {
                Member member = membersById.get(shard.getMemberIds(siteIndex));
                if (member != null && (shard.getJoiningSites() & (1 << siteIndex)) == 0) {
                    addEndpoint(route, newMap.getSites(siteIndex).getName(), member.getAddress());
                } else if (member != null) {
                    route.joiningEndpoints.add(
                            endpointsByAddress.computeIfAbsent(member.getAddress(), endpointFactory));
                }
            }
            routes.add(route);
        }
        shardMap = newMap;
        routesByShard = routes;
        Set<NodeEndpoint> knownEndpoints = new HashSet<>(seedEndpoints);
        membersById
                .values()
                .forEach(member ->
                        knownEndpoints.add(endpointsByAddress.computeIfAbsent(member.getAddress(), endpointFactory)));
        fallbackEndpoints = new ArrayList<>(knownEndpoints);
        Collections.shuffle(fallbackEndpoints);
    }

    private void addEndpoint(Route route, String nodeSite, String address) {
        NodeEndpoint endpoint = endpointsByAddress.computeIfAbsent(address, endpointFactory);
        endpoint.setSite(
                distancesBySite.computeIfAbsent(nodeSite, unused -> new SiteDistance()), !nodeSite.equals(site));
        route.endpointsBySite.put(nodeSite, endpoint);
        (nodeSite.equals(site) ? route.localEndpoints : route.remoteEndpoints).add(endpoint);
    }
}
