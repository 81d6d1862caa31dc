package io.kopra.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.LatencyBucket;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.PeerStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.cli.admin.CatchUp;
import io.kopra.cli.admin.NodeStatuses;
import io.kopra.cli.console.Availability.VoterState;
import io.kopra.cli.console.ConsoleState.HotGroup;
import io.kopra.cli.console.Traffic.Operation;
import io.kopra.client.AdminClient.NodeResult;
import io.kopra.core.membership.ShardMaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StateBuilderTest {
    private static final List<String> SITES = List.of("a", "b", "c");
    private static final ShardMap SHARD_MAP = ShardMaps.createShardMap(
            "id",
            SITES.stream().map(site -> Site.newBuilder().setName(site).build()).toList(),
            SITES.stream()
                    .map(site -> Member.newBuilder()
                            .setNodeName(site + 1)
                            .setSite(SITES.indexOf(site))
                            .setAddress(site)
                            .build())
                    .toList(),
            4);

    private final StateBuilder builder = new StateBuilder("a");
    private final List<NodeStatus.Builder> nodes = SHARD_MAP.getMembersList().stream()
            .map(StateBuilderTest::createStatus)
            .toList();
    private long timeMs;
    private int answeringCount = SITES.size();

    @Test
    void measuresOnlyTheRequestsSinceThePreviousStatus() {
        nodes.get(0).addCommitLatencies(createBucket(900_000, 1_000)).setFailedRequestCount(7);
        addStatuses();
        nodes.get(0).addCommitLatencies(0, createBucket(40_000, 98)).setFailedRequestCount(11);
        nodes.get(1).addCommitLatencies(createBucket(80_000, 2));

        ConsoleState.Sample sample = addStatuses().history().getLast();

        assertThat(sample.traffic())
                .isEqualTo(new Traffic(new Operation(0, null, null), new Operation(50, 40.0, 80.0), 2));
        assertThat(sample.trafficBySite())
                .extractingByKey("b")
                .extracting(Traffic::commits)
                .isEqualTo(new Operation(1, 80.0, 80.0));
    }

    @Test
    void skipsTheFirstStatusOfARestartedNode() {
        nodes.get(0).addReadLatencies(createBucket(1_000, 500));
        addStatuses();
        nodes.get(0).setIncarnation(2).setReadLatencies(0, createBucket(1_000, 3));

        ConsoleState.Sample sample = addStatuses().history().getLast();

        assertThat(sample.traffic().reads().perSecond()).isZero();
        assertThat(sample.trafficBySite()).containsOnlyKeys("b", "c");
    }

    @Test
    void estimatesCatchUpFromTheHighestCount() {
        List<ConsoleState> states = new ArrayList<>();
        for (long laggingCount : List.of(0L, 100L, 1_000L, 800L, 0L)) {
            nodes.get(2).setLaggingGroupCount(laggingCount);
            states.add(addStatuses());
        }

        assertThat(states.get(2).catchUp()).isEqualTo(new CatchUp(0, null));
        assertThat(states.get(3).catchUp()).isEqualTo(new CatchUp(100, 8L));
        assertThat(states).map(ConsoleState::peakLaggingGroupCount).containsExactly(0L, 100L, 1_000L, 1_000L, 0L);
    }

    @Test
    void siteThatAnswersButIsCutOffAddsNoFaultTolerance() {
        nodes.get(2).getPeersBuilder(0).setIsSuspected(true);
        assertThat(addStatuses().cluster().faultTolerance()).isEqualTo(1);
        nodes.get(2).getPeersBuilder(1).setIsSuspected(true).setIsSilent(true).setHasGrant(false);

        ConsoleState state = addStatuses();

        assertThat(state.cluster().faultTolerance()).isZero();
        assertThat(state.links()).hasSize(6).contains(new SiteLink("c", "b", 30.0, 1, 1, 0, 0));
    }

    @Test
    void usesWhatPeersKnowOfNodesThatDoNotAnswer() {
        answeringCount = 1;
        assertThat(addStatuses().availability())
                .isEqualTo(new Availability(
                        Map.of(
                                "a1",
                                VoterState.VOTING,
                                "b1",
                                VoterState.REPORTED_VOTING,
                                "c1",
                                VoterState.REPORTED_VOTING),
                        1,
                        4,
                        0,
                        0));
        nodes.get(0).getPeersBuilder(0).setIsSuspected(true);
        assertThat(addStatuses().availability())
                .isEqualTo(new Availability(
                        Map.of("a1", VoterState.VOTING, "b1", VoterState.SUSPECTED, "c1", VoterState.REPORTED_VOTING),
                        0,
                        4,
                        0,
                        0));
        nodes.get(0).getPeersBuilder(1).setIsSuspected(true);
        ConsoleState state = addStatuses();
        assertThat(state.availability())
                .isEqualTo(new Availability(
                        Map.of("a1", VoterState.NOT_VOTING, "b1", VoterState.UNKNOWN, "c1", VoterState.UNKNOWN),
                        0,
                        4,
                        0,
                        4));
        assertThat(state.history().getLast().isPartial()).isTrue();
    }

    @Test
    void ignoresAReportAboutAPeerThatHasNeverReplied() {
        answeringCount = 1;
        nodes.get(0).getPeersBuilder(1).clearRoundTripMicros();

        assertThat(addStatuses().availability().statesByNode())
                .containsEntry("b1", VoterState.REPORTED_VOTING)
                .containsEntry("c1", VoterState.UNKNOWN);
    }

    @Test
    void ignoresPeersReportsUntilTheyCanHaveNoticedAFailure() {
        addStatuses();
        answeringCount = 1;

        assertThat(addStatuses().availability().unknownShardCount()).isEqualTo(4);
        assertThat(addStatuses().availability().unknownShardCount()).isZero();
    }

    @Test
    void reportsRefusedWritesOnlyIfNoUnknownNodeCouldMakeAMajority() {
        answeringCount = 2;
        nodes.forEach(node -> node.setIsWalStalled(true));

        assertThat(addStatuses().availability().refusingShardCount()).isEqualTo(4);
    }

    @Test
    void addsTheLoadsOfAGroupAtAllSites() {
        nodes.get(0).addHottestGroupsBuilder().setGroupId("hot").setRequestsPerSecond(20);
        nodes.get(1).addHottestGroupsBuilder().setGroupId("hot").setRequestsPerSecond(50);

        assertThat(addStatuses().hottestGroups()).containsExactly(new HotGroup("hot", "b1", 70));
    }

    @Test
    void boundsTheHistory() {
        for (int index = 0; index <= StateBuilder.MAX_SAMPLES; index++) {
            addStatuses();
        }

        assertThat(addStatuses().history()).hasSize(StateBuilder.MAX_SAMPLES);
    }

    @Test
    void relayedLinkEndsWithItsRelay() {
        nodes.get(0).getPeersBuilder(1).setIsRelayed(true);

        ConsoleState state = addStatuses();

        assertThat(state.cluster().faultTolerance()).isZero();
        assertThat(state.availability().faultTolerance()).isZero();
        assertThat(state.cluster().isFullyReplicated()).isFalse();
    }

    @Test
    void totalsLackTheClientsOfASuspectedNode() {
        answeringCount = 2;
        nodes.get(0).getPeersBuilder(1).setIsSuspected(true);
        nodes.get(1).getPeersBuilder(1).setIsSuspected(true);
        addStatuses();

        assertThat(addStatuses().history().getLast().isPartial()).isTrue();
    }

    @Test
    void nodeThatCopiesAShardIsNotShownAsVoting() {
        ShardMap.Builder shardMap = SHARD_MAP.toBuilder();
        shardMap.getShardsBuilder(0).setJoiningSites(1 << 2);

        assertThat(Availability.assessCluster(
                                shardMap.build(), addStatuses().cluster().nodes(), Set.of())
                        .statesByNode())
                .containsEntry("b1", VoterState.VOTING)
                .containsEntry("c1", VoterState.COPYING);
    }

    @Test
    void ignoresAReportUntilTheSilentPeerHasRepliedAgain() {
        addStatuses();
        answeringCount = 1;
        for (long ageMillis = 1_900; ageMillis < 10_000; ageMillis += 2_000) {
            for (PeerStatus.Builder peer : nodes.get(0).getPeersBuilderList()) {
                peer.setReplyAgeMillis(ageMillis);
            }
            assertThat(addStatuses().availability().unknownShardCount()).isEqualTo(4);
        }

        nodes.get(0).getPeersBuilder(0).setReplyAgeMillis(100);

        assertThat(addStatuses().availability().unknownShardCount()).isZero();
    }

    @Test
    void sampleIsPartialIfANodeHasJustReturned() {
        answeringCount = 2;
        addStatuses();
        answeringCount = 3;

        assertThat(addStatuses().history().getLast().isPartial()).isTrue();
        assertThat(addStatuses().history().getLast().isPartial()).isFalse();
    }

    /** Each call is two seconds after the previous one. */
    private ConsoleState addStatuses() {
        timeMs += 2_000;
        List<NodeResult<NodeStatus>> results = SHARD_MAP.getMembersList().stream()
                .map(member -> member.getSite() < answeringCount
                        ? new NodeResult<>(member, nodes.get(member.getSite()).build(), null)
                        : new NodeResult<NodeStatus>(member, null, "no answer"))
                .toList();
        return builder.addStatuses(new NodeStatuses(SHARD_MAP, results), timeMs);
    }

    private static NodeStatus.Builder createStatus(Member member) {
        NodeStatus.Builder status = NodeStatus.newBuilder()
                .setClusterId("id")
                .setNodeName(member.getNodeName())
                .setSiteName(SITES.get(member.getSite()))
                .setMemberId(member.getMemberId())
                .setState(NodeState.RUNNING);
        SITES.stream()
                .filter(site -> !site.equals(status.getSiteName()))
                .forEach(site -> status.addPeersBuilder()
                        .setSiteName(site)
                        .setNodeName(site + 1)
                        .setHasGrant(true)
                        .setRoundTripMicros(30_000));
        return status;
    }

    private static LatencyBucket createBucket(long upperBoundMicros, long count) {
        return LatencyBucket.newBuilder()
                .setUpperBoundMicros(upperBoundMicros)
                .setCount(count)
                .build();
    }
}
