package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static io.kopra.testkit.simulation.ScriptedCluster.ROUND_TRIP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.PeerStatus;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.Request;
import io.kopra.core.model.Placements;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Messages;
import io.kopra.testkit.simulation.workload.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which links or whole sites are down for long. */
class OutageScenarioTest {
    private static final int LONG_LOG_ENTRIES = 40;

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    enum BrokenLink {
        BOTH_DIRECTIONS,
        ONE_DIRECTION,
        FLAPPING
    }

    @ParameterizedTest
    @EnumSource
    void brokenLinkBetweenLeaderAndReaderStallsOnceAndKeepsTheLeader(BrokenLink brokenLink) {
        List<String> groupIds = ScriptedCluster.listGroupIds(5);
        script.createGroups(groupIds);
        groupIds.forEach(groupId -> script.makeReader(groupId, B));
        Runnable heal = script.addRule(LinkRule.cutLinks((sender, receiver) -> {
            boolean isLink = Set.of(A, B).containsAll(List.of(sender.getSite(), receiver.getSite()));
            return isLink
                    && switch (brokenLink) {
                        case BOTH_DIRECTIONS -> true;
                        case ONE_DIRECTION -> sender.getSite() == A;
                        case FLAPPING -> script.getNowNanos() / (3 * LEASE_NANOS) % 2 == 1;
                    };
        }));
        long totalNanos = 0;
        for (String groupId : groupIds) {
            totalNanos += script.commitWrites(A, List.of(groupId), 1);
            assertThat(script.readCount(groupId, B)).isEqualTo(1);
        }
        assertThat(totalNanos).isLessThan(LEASE_NANOS + 2L * groupIds.size() * ROUND_TRIP_NANOS);
        assertThat(script.getCounter(B, "elections")).isZero();
        heal.run();
        script.auditCluster();
    }

    @Test
    void returningSiteRepairsUnreadGroupsAcrossARestartWithoutElections() {
        List<String> groupIds = ScriptedCluster.listGroupIds(400);
        script.createGroups(groupIds);
        Runnable heal = script.isolateSites(C);
        script.commitWrites(A, groupIds, 2);
        script.runFor(10 * LEASE_NANOS);
        heal.run();
        script.runUntil(() -> script.getCounter(C, "learned_entries") >= groupIds.size() / 2);
        assertThat(script.getMachine(C).getStatus().getLaggingGroupCount()).isPositive();
        script.getMachine(C).cutPower().run();
        assertThat(script.commitWrites(A, List.of(GROUP_ID), 5)).isLessThan(2 * ROUND_TRIP_NANOS);
        script.auditCluster();
        assertThat(script.getCounter(C, "elections")).isZero();
    }

    @Test
    void returningSiteHearsOfMissedWritesOnceFromEachVoterAndCatchesUpWithoutTheLeader() {
        script.addRule(LinkRule.emptyLogPages());
        List<String> groupIds = ScriptedCluster.listGroupIds(100);
        script.createGroups(groupIds);
        script.runFor(2 * LEASE_NANOS);
        Runnable heal = script.isolateSites(B);
        script.runFor(2 * LEASE_NANOS);
        script.commitWrites(A, groupIds, 1);
        script.runFor(5 * LEASE_NANOS);
        script.getMachine(A).cutPower();
        long listedCount = script.getCounter(C, "listed_changes");
        heal.run();
        script.runFor(5 * LEASE_NANOS);
        assertThat(script.getCounter(C, "listed_changes") - listedCount).isEqualTo(groupIds.size());
        assertThat(script.getCounter(B, "learned_entries")).isGreaterThanOrEqualTo(groupIds.size());
    }

    @Test
    void homeTakesBackIdleGroupsAtALimitedRateWithOneLeaderChangeEach() {
        List<String> groupIds = ScriptedCluster.listGroupIds(300);
        script.createGroups(groupIds);
        Runnable heal = script.isolateSites(A);
        script.runFor(2 * LEASE_NANOS);
        script.commitWrites(D, groupIds, 1);
        long changeCount = countLeaderChanges(A);
        long successorChangeCount = countLeaderChanges(C);
        heal.run();
        script.runUntil(() -> countLeaderChanges(A) > changeCount);
        script.runFor(LEASE_NANOS / 20);
        assertThat(countLeaderChanges(A) - changeCount).isLessThan(100);

        script.runFor(5 * LEASE_NANOS);
        assertThat(groupIds)
                .allMatch(groupId -> script.describeReplica(groupId, A).getIsLeader());
        assertThat(countLeaderChanges(A)).isEqualTo(changeCount + groupIds.size());
        assertThat(countLeaderChanges(C)).isEqualTo(successorChangeCount);
        script.auditCluster();
    }

    private long countLeaderChanges(int site) {
        return script.getCounter(site, "elections") + script.getCounter(site, "resumed_rounds");
    }

    @Test
    void returningSiteReadsLocallyBeforeItHasReadItsBacklog() {
        script.addRule(LinkRule.emptyLogPages());
        List<String> groupIds = ScriptedCluster.listGroupIds(50);
        script.createGroups(groupIds);
        script.runFor(2 * LEASE_NANOS);
        Runnable heal = script.isolateSites(C);
        script.commitWrites(A, groupIds, 1);
        script.runFor(2 * LEASE_NANOS);
        Runnable releaseBacklog = script.addRule(transmission -> {
            if (transmission.containsNodeMessage(NodeMessage.KindCase.BACKLOG_PAGE)) {
                transmission.dropFrame();
            }
        });
        heal.run();
        script.runFor(2 * LEASE_NANOS);
        NodeStatus status = script.getMachine(C).getStatus();
        assertThat(status.getPeersList()).allMatch(PeerStatus::getHasGrant);
        assertThat(status.getLaggingGroupCount()).isPositive();
        script.makeReader(GROUP_ID, C);
        releaseBacklog.run();
        script.auditCluster();
    }

    @Test
    void writeToAGroupThatTheReturningSiteLacksNeedsNoFetch() {
        script.addRule(LinkRule.emptyLogPages());
        Runnable heal = script.isolateSites(C);
        script.commitWrites(A, List.of(GROUP_ID), 3);
        script.runFor(2 * LEASE_NANOS);
        // Either message would start a repair before the write.
        Runnable releaseBacklog = script.addRule(transmission -> {
            transmission.dropNodeMessages(NodeMessage.KindCase.BACKLOG_PAGE);
            transmission.dropGroupMessages(
                    message -> Messages.classifyMessage(message) == GroupMessage.KindCase.APPLIED_QUERY);
        });
        heal.run();
        script.runFor(2 * LEASE_NANOS);
        script.sentMessages.clear();
        long position = script.commitWrite(A);
        script.runFor(ROUND_TRIP_NANOS);
        assertThat(script.getCounter(C, "fetches")).isZero();
        assertThat(script.sentMessages).anyMatch(sent -> sent.senderSite() == C && sent.isAcceptedAt(position));
        releaseBacklog.run();
        script.auditCluster();
    }

    @Test
    void backlogListsAGroupOnceInEachOutageAfterTheSiteHasLostItsRole() {
        script.addRule(LinkRule.emptyLogPages());
        long writeCount = Placements.MAX_LISTED_ENTRIES + 6;
        for (int outage = 1; outage <= 2; outage++) {
            script.commitWrite(A);
            script.runFor(LEASE_NANOS);
            Runnable heal = script.isolateSites(B);
            script.runFor(2 * LEASE_NANOS);
            for (int count = 0; count < writeCount; count++) {
                script.commitWrite(A);
                script.runFor(LEASE_NANOS);
            }
            long listedCount = script.getCounter(A, "listed_changes");
            heal.run();
            script.runFor(2 * LEASE_NANOS);
            assertThat(script.getCounter(A, "listed_changes") - listedCount)
                    .isEqualTo(Placements.MAX_LISTED_ENTRIES + 1);
            assertThat(script.getCounter(B, "learned_entries")).isEqualTo(writeCount * outage);
        }
    }

    @Test
    void acceptWithoutEntriesDoesNotStandForTheWritesThatFollowIt() {
        script.addRule(LinkRule.emptyLogPages());
        Runnable heal = script.isolateSites(B);
        script.getMachine(A).cutPower().run();
        script.runFor(3 * LEASE_NANOS);
        script.commitWrite(A);
        script.runFor(2 * LEASE_NANOS);
        script.dropMessages(sent -> sent.message().hasAppliedQuery());
        heal.run();
        script.runFor(2 * LEASE_NANOS);
        assertThat(script.getCounter(B, "learned_entries")).isEqualTo(1);
    }

    @Test
    void groupStaysMarkedUntilTheLastPartOfALongLogHasArrived() {
        Runnable heal = script.isolateSites(B);
        script.runFor(2 * LEASE_NANOS);
        for (int count = 0; count < 3; count++) {
            Action action = script.testbed.registry().createAction(null, List.of(), List.of(), 70_000, 0);
            script.awaitSuccesses(List.of(script.execute(A, script.createWrite(GROUP_ID, action))));
            script.runFor(LEASE_NANOS);
        }
        Runnable releaseLog = script.dropMessages(sent ->
                sent.message().hasAppliedQuery() || sent.message().getLearn().getFirstPosition() > 2);
        heal.run();
        script.runFor(5 * LEASE_NANOS);
        assertThat(script.getCounter(B, "learned_entries")).isEqualTo(1);
        assertThat(script.getMachine(B).getStatus().getLaggingGroupCount()).isPositive();
        releaseLog.run();
        script.auditCluster();
    }

    @Test
    void groupMessagesForADisconnectedSiteAreNotQueued() {
        Runnable heal = script.isolateSites(C);
        script.runFor(LEASE_NANOS);
        script.sentMessages.clear();
        script.commitWrites(A, List.of(GROUP_ID), 3);
        assertThat(script.sentMessages).isNotEmpty().noneMatch(sent -> sent.receiverSite() == C);
        heal.run();
        script.auditCluster();
    }

    @ParameterizedTest
    @ValueSource(ints = {B, D})
    void readThatWasForwardedToAFailedLeaderIsServedBeforeTheSuspicion(int site) {
        script.isolateSites(A);
        long startNanos = script.getNowNanos();
        script.awaitSuccesses(List.of(script.submit(site, script.createRead(GROUP_ID))));
        assertThat(script.getNowNanos() - startNanos).isLessThan(LEASE_NANOS * 6 / 10);
        assertThat(script.getCounter(B, "elections") + script.getCounter(C, "elections"))
                .isZero();
    }

    @Test
    void writesThatWaitedForAFailedLeaderReachItsSuccessorGradually() {
        List<String> groupIds = ScriptedCluster.listGroupIds(400);
        script.createGroups(groupIds);
        script.isolateSites(A);
        long startNanos = script.getNowNanos();
        List<PendingResponse> responses = groupIds.stream()
                .map(groupId -> script.execute(B, script.createWrite(groupId)))
                .toList();
        LongSupplier electionCount = () -> countLeaderChanges(B) + countLeaderChanges(C);
        script.runUntil(() -> electionCount.getAsLong() > 0);
        script.runFor(LEASE_NANOS / 20);
        assertThat(electionCount.getAsLong()).isLessThan(groupIds.size() / 2);
        script.awaitSuccesses(responses);
        assertThat(script.getNowNanos() - startNanos).isLessThan(LEASE_NANOS * 3 / 2);
    }

    @Test
    void writesToBusyGroupsDoNotMakeTheReturningSiteFetchEveryLongLogAtOnce() {
        List<String> groupIds = createGroupsThatLagAtC();
        long hedgeCount = script.getCounter(A, "hedges");
        script.commitWrites(A, groupIds, 1);
        assertThat(script.getCounter(A, "hedges")).isEqualTo(hedgeCount);
        assertThat(script.getCounter(C, "fetches")).isBetween(1L, groupIds.size() / 2L);
        assertThat(script.getCounter(C, "learned_entries")).isLessThan(groupIds.size() * LONG_LOG_ENTRIES / 2);
    }

    @Test
    void returningSiteFetchesLongLogsAtOnceIfTheMajorityNeedsIt() {
        List<String> groupIds = createGroupsThatLagAtC();
        script.isolateSites(D, E);
        script.runFor(LEASE_NANOS);
        assertThat(script.commitWrites(A, groupIds, 1)).isLessThan(LEASE_NANOS / 5);
    }

    /** Site C is connected again, but does not learn what it has missed. */
    private List<String> createGroupsThatLagAtC() {
        script.addRule(LinkRule.emptyLogPages());
        List<String> groupIds = ScriptedCluster.listGroupIds(30);
        script.createGroups(groupIds);
        Runnable heal = script.isolateSites(C);
        script.commitWrites(A, groupIds, LONG_LOG_ENTRIES);
        script.runFor(2 * LEASE_NANOS);
        script.addRule(transmission -> {
            transmission.dropNodeMessages(NodeMessage.KindCase.BACKLOG_PAGE);
            transmission.dropGroupMessages(
                    message -> Messages.classifyMessage(message) == GroupMessage.KindCase.APPLIED_QUERY);
        });
        heal.run();
        script.runFor(2 * LEASE_NANOS);
        return groupIds;
    }

    @Test
    void largeCommitsAndACopyOnACappedLinkDelayNoOtherGroupAndCostNoLease() {
        String largeGroupId = "large";
        script.createGroups(List.of(largeGroupId));
        script.cluster.getNetwork().limitBandwidth(200_000);
        List<Request> requests = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            requests.add(script.createWrite(
                    largeGroupId, script.testbed.registry().createAction(null, List.of(), List.of(), 600_000, 0)));
        }
        CommitRequest.Builder move =
                script.testbed.client().createCommit(script.testbed.registry().allocateId());
        move.getSetPlacementBuilder().setHomeSite("a").addAllFullSites(List.of("a", "b", "d"));
        requests.add(script.createRequest(largeGroupId).setCommit(move).build());

        for (Request request : requests) {
            PendingResponse pending = script.execute(A, request);
            useSmallGroupUntil(pending::isAnswered);
            script.awaitSuccesses(List.of(pending));
        }
        useSmallGroupUntil(() -> script.getCounter(D, "installed_snapshots") == 1);
        assertThat(script.getCounter(A, "quorum_reads")).isZero();
        script.auditCluster();
    }

    private void useSmallGroupUntil(BooleanSupplier condition) {
        for (int count = 0; !condition.getAsBoolean(); count++) {
            assertThat(count).as("writes before the condition").isLessThan(1_000);
            assertThat(script.commitWrites(A, List.of(GROUP_ID), 1)).isLessThan(2 * ROUND_TRIP_NANOS);
            assertThat(script.readCount(GROUP_ID, A)).isPositive();
        }
    }

    @Test
    void commitHeldByOneFullReplicaAndBothWitnessesSurvivesLosingTwoOfThem() {
        Runnable heal = script.isolateSites(B, C);
        script.commitWrite(A);
        script.runFor(5 * LEASE_NANOS);
        List<Runnable> restarts = List.of(
                script.getMachine(A).getData().wipeDisks(),
                script.getMachine(D).getData().wipeDisks());
        heal.run();
        assertThat(script.readCount(GROUP_ID, B)).isEqualTo(1);
        assertThat(script.getCounter(B, "learned_entries") + script.getCounter(C, "learned_entries"))
                .isPositive();
        restarts.forEach(Runnable::run);
        script.awaitSettledMembers();
        script.auditCluster();
    }

    @Test
    void longOutagePromotesAWitnessSoThatLogsAreTrimmedAndTheSiteReturnsBySnapshot() {
        Runnable restart = script.getMachine(C).cutPower();
        script.commitWrites(A, List.of(GROUP_ID), 10);
        script.runFor(script.cluster.getSettings().timing().promotionDelay().toNanos() + LEASE_NANOS);
        for (int round = 0; round < 100; round++) {
            script.commitWrites(A, List.of(GROUP_ID), 3);
        }
        script.runFor(2 * LEASE_NANOS);
        ReplicaStatus replica = script.describeReplica(GROUP_ID, A);
        assertThat(replica.getFullSitesCount()).isEqualTo(4);
        assertThat(replica.getStablePosition()).isEqualTo(replica.getCommitPosition());
        assertThat(script.getHardware(A).disk.countBytes())
                .isLessThan(2 * script.cluster.getSettings().wal().maxWalBytes());
        restart.run();
        script.auditCluster();
        assertThat(script.getCounter(C, "installed_snapshots")).isEqualTo(1);
    }
}
