package io.kopra.cli.admin;

import com.google.common.collect.Sets;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Counts the failures that a cluster survives. A voter that fails also ends the links that it relays. */
public final class FaultTolerance {
    private final int majority;

    /** The pairs of node names whose direct link is down, in both orders. */
    private final Set<List<String>> brokenLinks = new HashSet<>();

    private FaultTolerance(int majority, List<NodeSummary> nodes) {
        this.majority = majority;
        for (NodeSummary node : nodes) {
            for (NodeSummary.Peer peer : node.peers()) {
                if (peer.isRelayed() || peer.isSilent()) {
                    brokenLinks.add(List.of(node.name(), peer.name()));
                    brokenLinks.add(List.of(peer.name(), node.name()));
                }
            }
        }
    }

    /** Returns how many more voters the weakest shard can lose, whichever they are, and keep a connected majority. */
    public static int computeTolerance(ShardMap shardMap, List<NodeSummary> nodes, Predicate<NodeSummary> isVoting) {
        Map<Integer, String> votingNamesById =
                nodes.stream().filter(isVoting).collect(Collectors.toMap(NodeSummary::memberId, NodeSummary::name));
        Set<Set<String>> voterSets = new HashSet<>();
        for (Shard shard : shardMap.getShardsList()) {
            Set<String> voters = new HashSet<>();
            for (int site = 0; site < shard.getMemberIdsCount(); site++) {
                String name = votingNamesById.get(shard.getMemberIds(site));
                if (name != null && (shard.getJoiningSites() & (1 << site)) == 0) {
                    voters.add(name);
                }
            }
            voterSets.add(voters);
        }
        FaultTolerance tolerance = new FaultTolerance(shardMap.getSitesCount() / 2 + 1, nodes);
        return voterSets.stream().mapToInt(tolerance::countSpareVoters).min().orElse(0);
    }

    private int countSpareVoters(Set<String> voters) {
        int spareCount = 0;
        while (spareCount < voters.size()
                && Sets.combinations(voters, voters.size() - spareCount - 1).stream()
                        .allMatch(this::hasConnectedMajority)) {
            spareCount++;
        }
        return spareCount;
    }

    /** A message passes through at most one relay. */
    private boolean hasConnectedMajority(Set<String> voters) {
        return voters.stream()
                .anyMatch(leader -> voters.stream()
                                .filter(voter -> voters.stream()
                                        .anyMatch(relay -> isLinked(leader, relay) && isLinked(relay, voter)))
                                .count()
                        >= majority);
    }

    private boolean isLinked(String firstName, String secondName) {
        return !brokenLinks.contains(List.of(firstName, secondName));
    }
}
