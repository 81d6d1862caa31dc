package io.kopra.cli.console;

import com.google.common.collect.Comparators;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.FaultTolerance;
import io.kopra.cli.admin.NodeSummary;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Which shards accept writes, from the nodes that answer the console and from what those know of the others.
 *
 * @param faultTolerance how many more of its known voters the weakest shard can lose
 * @param refusingShardCount shards that have no majority even if every unknown node votes
 * @param unknownShardCount shards whose majority depends on unknown nodes
 */
record Availability(
        Map<String, VoterState> statesByNode,
        int faultTolerance,
        int shardCount,
        int refusingShardCount,
        int unknownShardCount) {
    /** In ascending order of precedence, when reports differ. */
    enum VoterState {
        /** It does not answer, and no peer that has a majority reports on it. */
        UNKNOWN,
        /** It does not answer, and a peer that has a majority suspects it. */
        SUSPECTED,
        /** It does not answer, but tells a peer that it is healthy. */
        REPORTED_VOTING,
        NOT_VOTING,
        /** It answers, and votes only in the shards that it is not copying. */
        COPYING,
        VOTING;

        boolean isVoting() {
            return this == REPORTED_VOTING || this == COPYING || this == VOTING;
        }
    }

    /** {@code recentlyLiveNames} have answered so lately that their peers cannot yet have noticed a failure. */
    static Availability assessCluster(ShardMap shardMap, List<NodeSummary> nodes, Set<String> recentlyLiveNames) {
        Map<String, VoterState> statesByNode = classifyNodes(nodes, findJoiningMemberIds(shardMap), recentlyLiveNames);
        Map<Integer, VoterState> statesById = new HashMap<>();
        nodes.forEach(
                node -> statesById.put(node.memberId(), statesByNode.getOrDefault(node.name(), VoterState.UNKNOWN)));
        int majority = shardMap.getSitesCount() / 2 + 1;
        int refusingShardCount = 0;
        int unknownShardCount = 0;
        for (Shard shard : shardMap.getShardsList()) {
            int voterCount = 0;
            int unknownCount = 0;
            for (int site = 0; site < shard.getMemberIdsCount(); site++) {
                if ((shard.getJoiningSites() & (1 << site)) == 0) {
                    VoterState state = statesById.get(shard.getMemberIds(site));
                    voterCount += state != null && state.isVoting() ? 1 : 0;
                    unknownCount += state == VoterState.UNKNOWN ? 1 : 0;
                }
            }
            if (voterCount + unknownCount < majority) {
                refusingShardCount++;
            } else if (voterCount < majority) {
                unknownShardCount++;
            }
        }
        return new Availability(
                statesByNode,
                FaultTolerance.computeTolerance(
                        shardMap,
                        nodes,
                        node -> statesByNode
                                .getOrDefault(node.name(), VoterState.UNKNOWN)
                                .isVoting()),
                shardMap.getShardsCount(),
                refusingShardCount,
                unknownShardCount);
    }

    /** Returns whether a node that may be serving requests does not answer, so that totals are only lower bounds. */
    boolean hasUnmeasuredNodes() {
        return statesByNode.containsValue(VoterState.UNKNOWN)
                || statesByNode.containsValue(VoterState.SUSPECTED)
                || statesByNode.containsValue(VoterState.REPORTED_VOTING);
    }

    private static Set<Integer> findJoiningMemberIds(ShardMap shardMap) {
        Set<Integer> memberIds = new HashSet<>();
        for (Shard shard : shardMap.getShardsList()) {
            for (int site = 0; site < shard.getMemberIdsCount(); site++) {
                if ((shard.getJoiningSites() & (1 << site)) != 0) {
                    memberIds.add(shard.getMemberIds(site));
                }
            }
        }
        return memberIds;
    }

    private static Map<String, VoterState> classifyNodes(
            List<NodeSummary> nodes, Set<Integer> joiningMemberIds, Set<String> recentlyLiveNames) {
        Map<String, VoterState> states = new TreeMap<>();
        for (NodeSummary node : nodes) {
            VoterState votingState =
                    joiningMemberIds.contains(node.memberId()) ? VoterState.COPYING : VoterState.VOTING;
            VoterState ownState = node.isVoting() ? votingState : VoterState.NOT_VOTING;
            states.merge(node.name(), node.isLive() ? ownState : VoterState.UNKNOWN, Comparators::max);
            for (NodeSummary.Peer peer : node.peers()) {
                // A node that has just started suspects no peer, and has a round trip only for those that have replied.
                if (!peer.isSuspected() && peer.roundTripMs() > 0 && !recentlyLiveNames.contains(peer.name())) {
                    states.merge(peer.name(), VoterState.REPORTED_VOTING, Comparators::max);
                } else if (peer.isSuspected() && node.isVoting()) {
                    states.merge(peer.name(), VoterState.SUSPECTED, Comparators::max);
                }
            }
        }
        return states;
    }
}
