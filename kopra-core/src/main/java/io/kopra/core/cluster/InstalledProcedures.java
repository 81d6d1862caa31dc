package io.kopra.core.cluster;

import io.kopra.core.model.SiteSets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the voters that lack a procedure which a majority of their shard has. Such a voter leads no group. The majority
 * decides, so that the first node to get a new procedure does not become the leader of all groups.
 */
final class InstalledProcedures {
    private InstalledProcedures() {}

    /**
     * A voter that has sent no heartbeat counts as having each procedure that some other voter has. If {@code isDeployed}, the
     * map defines the procedures instead of the majority, and a voter reports no names until it has loaded them.
     */
    static int findLackingSites(VoterSet voters, List<String> ownNames, boolean isDeployed) {
        Map<Integer, Set<String>> namesBySite = new HashMap<>();
        Set<String> allNames = new HashSet<>();
        for (int site = 0; site < voters.getSiteCount(); site++) {
            Peer peer = voters.findPeer(site);
            if (peer == null || peer.hasSentHeartbeat) {
                List<String> names = peer == null ? ownNames : peer.lastHeartbeat.getProcedureNamesList();
                namesBySite.put(site, Set.copyOf(names));
                allNames.addAll(names);
            }
        }
        if (isDeployed) {
            return namesBySite.entrySet().stream()
                    .filter(names -> names.getValue().isEmpty())
                    .mapToInt(names -> SiteSets.of(names.getKey()))
                    .sum();
        }
        int lackingSites = 0;
        for (String name : allNames) {
            int sites = namesBySite.entrySet().stream()
                    .filter(names -> !names.getValue().contains(name))
                    .mapToInt(names -> SiteSets.of(names.getKey()))
                    .sum();
            lackingSites |= SiteSets.countSites(sites) < voters.getMajority() ? sites : 0;
        }
        return lackingSites;
    }
}
