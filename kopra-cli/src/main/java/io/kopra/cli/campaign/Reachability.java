package io.kopra.cli.campaign;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * Which sites can exchange messages, directly or through other sites.
 *
 * @param liveSites those with a node that is neither killed nor paused
 * @param sides the partition, as {@link io.kopra.cli.cluster.LocalCluster#partitionSites} takes it
 */
record Reachability(List<String> sites, Set<String> liveSites, List<List<String>> sides, boolean isOneWay) {
    /** Returns false only if no majority of sites can both hear and answer a client at {@code clientSite}. */
    boolean mayReachMajority(String clientSite) {
        Set<String> reachableSites = Sets.intersection(
                findConnectedSites(clientSite, this::isOpen),
                findConnectedSites(clientSite, (to, from) -> isOpen(from, to)));
        return Sets.intersection(reachableSites, liveSites).size() > sites.size() / 2;
    }

    private Set<String> findConnectedSites(String clientSite, BiPredicate<String, String> isLinked) {
        List<String> connectedSites = new ArrayList<>(List.of(clientSite));
        for (int index = 0; index < connectedSites.size(); index++) {
            for (String site : liveSites) {
                if (!connectedSites.contains(site) && isLinked.test(connectedSites.get(index), site)) {
                    connectedSites.add(site);
                }
            }
        }
        return Set.copyOf(connectedSites);
    }

    private boolean isOpen(String fromSite, String toSite) {
        int fromSide = findSide(fromSite);
        int toSide = findSide(toSite);
        return fromSide < 0 || toSide < 0 || fromSide == toSide || (isOneWay && fromSide > toSide);
    }

    private int findSide(String site) {
        return IntStream.range(0, sides.size())
                .filter(index -> sides.get(index).contains(site))
                .findFirst()
                .orElse(-1);
    }
}
