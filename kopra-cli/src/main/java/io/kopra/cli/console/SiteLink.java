package io.kopra.cli.console;

import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.PeerStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes of {@code site} report about their peers in {@code peerSite}. The counts are of pairs of nodes.
 *
 * @param roundTripMs the lowest that a pair has measured; null if none has
 * @param leaseCount the pairs whose node in {@code site} holds a usable grant
 */
record SiteLink(
        String site,
        String peerSite,
        @Nullable Double roundTripMs,
        int pairCount,
        long silentCount,
        long relayedCount,
        long leaseCount) {

    /** Returns one link for each direction that a node reports. */
    static List<SiteLink> summarizeLinks(List<NodeStatus> statuses) {
        Map<List<String>, List<PeerStatus>> peersBySites = new LinkedHashMap<>();
        for (NodeStatus status : statuses) {
            for (PeerStatus peer : status.getPeersList()) {
                peersBySites
                        .computeIfAbsent(List.of(status.getSiteName(), peer.getSiteName()), _ -> new ArrayList<>())
                        .add(peer);
            }
        }
        return peersBySites.entrySet().stream()
                .map(link ->
                        summarizeLink(link.getKey().getFirst(), link.getKey().getLast(), link.getValue()))
                .toList();
    }

    private static SiteLink summarizeLink(String site, String peerSite, List<PeerStatus> peers) {
        return new SiteLink(
                site,
                peerSite,
                peers.stream()
                        .map(peer -> peer.getRoundTripMicros() / 1e3)
                        .filter(roundTripMs -> roundTripMs > 0)
                        .min(Comparator.naturalOrder())
                        .orElse(null),
                peers.size(),
                peers.stream().filter(PeerStatus::getIsSilent).count(),
                peers.stream().filter(PeerStatus::getIsRelayed).count(),
                peers.stream().filter(PeerStatus::getHasGrant).count());
    }
}
