package io.kopra.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.PeerStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.client.AdminClient.NodeResult;
import io.kopra.core.membership.ShardMaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
    private static final ShardMap SHARD_MAP = ShardMaps.createShardMap(
            "id",
            Stream.of("a", "b", "c")
                    .map(name -> Site.newBuilder().setName(name).build())
                    .toList(),
            Stream.of("a1", "a2", "b1", "b2", "c1", "c2")
                    .map(name -> Member.newBuilder()
                            .setNodeName(name)
                            .setSite(name.charAt(0) - 'a')
                            .setAddress(name)
                            .build())
                    .toList(),
            4);

    /** {@code changeStatus} applies to node c2. */
    private static ClusterStatus summarizeCluster(
            ShardMap shardMap, Set<String> deadNodeNames, Consumer<NodeStatus.Builder> changeStatus) {
        List<NodeResult<NodeStatus>> results = new ArrayList<>();
        for (Member member : shardMap.getMembersList()) {
            NodeStatus.Builder status = NodeStatus.newBuilder()
                    .setClusterId("id")
                    .setMemberId(member.getMemberId())
                    .setShardMapVersion(1)
                    .setState(NodeState.RUNNING)
                    .addPeers(PeerStatus.newBuilder().setHasGrant(true));
            if (member.getNodeName().equals("c2")) {
                changeStatus.accept(status);
            }
            results.add(
                    deadNodeNames.contains(member.getNodeName())
                            ? new NodeResult<>(member, null, "refused")
                            : new NodeResult<>(member, status.build(), null));
        }
        return ClusterStatus.summarizeCluster(shardMap, results);
    }

    @Test
    void reportsAProtocolMismatchInsteadOfSuggestingForceStart() {
        ClusterStatus status = summarizeCluster(
                SHARD_MAP,
                Set.of("a1"),
                node -> node.setPeerProtocolVersion(5)
                        .setState(NodeState.STARTING)
                        .setWaitingReason("It needs `kopra node force-start`"));

        assertThat(status.nodes().getLast().problems())
                .singleElement()
                .asString()
                .contains("peer protocol version", "[a2, b1, b2, c1]")
                .doesNotContain("force-start");
        assertThat(status.nodes().get(1).problems())
                .singleElement()
                .asString()
                .contains("peer protocol version", "[c2]");
        assertThat(status.nodes().getFirst().problems()).containsExactly("refused");
    }

    @Test
    void namesTheProceduresThatALiveNodeLacks() {
        ClusterStatus status =
                summarizeCluster(SHARD_MAP, Set.of("a1", "a2", "b1", "b2"), node -> node.addProcedureNames("transfer"));

        assertThat(status.missingProcedures()).isEqualTo(Map.of("c1", List.of("transfer")));
    }

    @Test
    void isFullyReplicatedOnlyWithoutAnyProblem() {
        List<Consumer<NodeStatus.Builder>> problems = List.of(
                status -> status.setState(NodeState.STARTING),
                status -> status.setMemberId(99),
                status -> status.setJoiningShardCount(1),
                status -> status.setLaggingGroupCount(1),
                status -> status.setIsWalStalled(true),
                status -> status.setStoreStall("its apply thread has made no progress for 10 s"),
                status -> status.getPeersBuilder(0).setHasGrant(false),
                status -> status.getPeersBuilder(0).setHasChangeBacklog(true));
        ShardMap.Builder joiningMap = SHARD_MAP.toBuilder();
        joiningMap.getShardsBuilder(3).setJoiningSites(1 << 2);

        assertThat(summarizeCluster(SHARD_MAP, Set.of(), _ -> {}).isFullyReplicated())
                .isTrue();
        assertThat(problems)
                .noneMatch(problem ->
                        summarizeCluster(SHARD_MAP, Set.of(), problem).isFullyReplicated());
        assertThat(summarizeCluster(SHARD_MAP, Set.of("a1"), _ -> {}).isFullyReplicated())
                .isFalse();
        assertThat(summarizeCluster(joiningMap.build(), Set.of(), _ -> {}).isFullyReplicated())
                .isFalse();
    }

    @Test
    void distinguishesMissingVotesFromMissingRows() {
        ShardMap.Builder shardMap = SHARD_MAP.toBuilder();
        shardMap.getShardsBuilder(0).addBackfillsBuilder().setSite(2);
        ClusterStatus backfilling = summarizeCluster(shardMap.build(), Set.of(), _ -> {});
        ClusterStatus outage = summarizeCluster(SHARD_MAP, Set.of("a1"), _ -> {});

        assertThat(List.of(backfilling.shardsMissingVotes(), backfilling.shardsMissingRows()))
                .containsExactly(0, 1);
        assertThat(List.of(outage.shardsMissingVotes(), outage.shardsMissingRows()))
                .containsExactly(2, 0);
        assertThat(backfilling.isFullyReplicated()).isFalse();
    }

    @Test
    void countsNoVoteOfARunningNodeThatWaitsForAGeneration() {
        ClusterStatus status =
                summarizeCluster(SHARD_MAP, Set.of("b2"), node -> node.setWaitingReason("a new shard generation"));

        assertThat(status.unavailableShardCount()).isEqualTo(2);
        assertThat(status.nodes())
                .flatMap(NodeSummary::problems)
                .contains("serves no group yet: a new shard generation");
    }

    @Test
    void namesTheFullDiskOfAStartingNode() {
        ClusterStatus status = summarizeCluster(
                SHARD_MAP, Set.of(), node -> node.setState(NodeState.STARTING).setIsDiskFull(true));

        assertThat(status.nodes()).flatMap(NodeSummary::problems).contains("disk is full");
    }

    @Test
    void listsFindingsOfAFullyReplicatedCluster() {
        ClusterStatus status = summarizeCluster(
                SHARD_MAP,
                Set.of(),
                node -> node.addProblems("a fault of the host").addUnscrubbedGroupIds("alice"));

        assertThat(status.isFullyReplicated()).isTrue();
        assertThat(status.nodes())
                .flatMap(NodeSummary::problems)
                .containsExactly("a fault of the host", "the scrubber cannot compare group alice");
    }

    @Test
    void listsSavedCopiesAndRepairedDivergencesAsProblems() {
        ClusterStatus status = summarizeCluster(
                SHARD_MAP,
                Set.of(),
                node -> node.setSavedCopyCount(2)
                        .addDivergencesBuilder()
                        .setGroupId("alice")
                        .addRepairedSites("b"));

        assertThat(status.nodes().getLast().problems())
                .satisfiesExactly(
                        problem -> assertThat(problem).contains("2 saved copies"),
                        problem -> assertThat(problem).contains("group alice"));
    }

    @Test
    void countsVotersPerShard() {
        ClusterStatus differentShards = summarizeCluster(SHARD_MAP, Set.of("a1", "b2"), _ -> {});

        assertThat(summarizeCluster(SHARD_MAP, Set.of(), _ -> {}).faultTolerance())
                .isEqualTo(1);
        assertThat(differentShards.liveNodeCount()).isEqualTo(4);
        assertThat(differentShards.faultTolerance()).isZero();
        assertThat(differentShards.unavailableShardCount()).isZero();
        assertThat(summarizeCluster(SHARD_MAP, Set.of("a1", "b1"), _ -> {}).unavailableShardCount())
                .isEqualTo(2);
    }
}
