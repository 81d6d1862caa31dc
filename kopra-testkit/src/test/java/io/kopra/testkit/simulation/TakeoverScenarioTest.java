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
import io.kopra.core.model.Placements;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which C, the successor of the groups of A, reads and leads them with no step for each group, or must not. */
class TakeoverScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void idleGroupsNeedNoQueryAndNoPrepareAfterEachFailoverAndReturn() {
        script.createGroups(List.of("unwritten"));
        connectClient(C);
        for (int outage = 0; outage < 2; outage++) {
            Runnable heal =
                    outage == 0 ? script.isolateSites(A) : script.getMachine(A).killProcess();
            script.runFor(LEASE_NANOS * 3 / 2);
            assertServedLocally(C, GROUP_ID);

            heal.run();
            script.runFor(LEASE_NANOS);
            connectClient(A);
            script.runFor(LEASE_NANOS);
            assertServedLocally(A, GROUP_ID);
            assertServedLocally(A, "unwritten");
            script.runFor(LEASE_NANOS);
        }
        assertThat(script.testbed.checker().getLastPlacementChangePosition(GROUP_ID))
                .isOne();
        script.auditCluster();
    }

    /** A lists nothing, so C depends on the lists of the followers, which leave the other full sites to the leader. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "false, false"})
    void successorFindsACommitThatItMissed(boolean isConnected, boolean receivesBacklog) {
        connectClient(C);
        Runnable allowAccepts =
                !isConnected ? script.isolateSites(C) : script.dropMessages(sent -> sent.receiverSite() == C);
        Runnable allowBacklog = dropNodeMessages(
                NodeMessage.KindCase.BACKLOG_PAGE, frame -> !receivesBacklog || frame.getSenderMemberId() == 1);
        Runnable allowRepair = dropRepairs();
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable heal = script.isolateSites(A);
        allowAccepts.run();
        script.runFor(2 * LEASE_NANOS);

        PendingResponse read = script.execute(C, script.createRead(GROUP_ID));
        assertThat(script.commitWrite(C)).isEqualTo(3);
        assertThat(read.awaitResponse().getPosition()).isGreaterThanOrEqualTo(2);
        List.of(allowBacklog, allowRepair, heal).forEach(Runnable::run);
        script.auditCluster();
    }

    /** Under overload a backlog keeps growing, and a successor that waited for all of it would add quorum reads. */
    @Test
    void connectedSuccessorSubstitutesWithoutReadingItsBacklog() {
        script.createGroups(List.of("idle"));
        connectClient(C);
        dropNodeMessages(NodeMessage.KindCase.BACKLOG_PAGE, _ -> true);
        Runnable allowAccepts = script.dropMessages(sent -> sent.receiverSite() == C);
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        script.isolateSites(A);
        allowAccepts.run();
        script.runFor(2 * LEASE_NANOS);

        assertServedLocally(C, "idle");
    }

    /** A has heard of no term and goes on in its ballot, at voters that may have lost their memory. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void votersRefuseTheFailedLeaderInEveryGroup(boolean restartsVoters) {
        Runnable heal = script.isolateSites(A);
        script.runFor(2 * LEASE_NANOS);
        Runnable allowTerms = script.dropTakeovers();
        if (restartsVoters) {
            List.of(B, D, E)
                    .forEach(site -> script.getMachine(site).killProcess().run());
        }
        heal.run();
        assertOldBallotIsRefused(List.of(B, D, E));

        allowTerms.run();
        script.auditCluster();
    }

    @Test
    void successorPreparesUntilAMajorityHasItsTerm() {
        script.addRule(transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder();
            frame.getNodeMessagesBuilderList().stream()
                    .filter(NodeMessage.Builder::hasLeaseReply)
                    .forEach(message -> message.getLeaseReplyBuilder().clearTerms());
            transmission.replaceFrame(frame.build());
        });
        script.isolateSites(A);
        script.runFor(2 * LEASE_NANOS);
        script.commitWrite(C);

        assertThat(script.getCounter(C, "started_terms")).isPositive();
        assertThat(script.getCounter(C, "elections")).isOne();
    }

    /** Its vote would cover the later entry, but name only the substitutes of the earlier one. */
    @Test
    void voterIgnoresAnAcceptThatALaterOneHasOvertaken() {
        List<Frame> frames = new ArrayList<>();
        script.addRule(transmission -> {
            if (transmission.getReceiver().getSite() == B
                    && ReplicaMessage.decodeMessages(transmission.getFrame()).stream()
                            .anyMatch(Accept.class::isInstance)) {
                frames.add(transmission.getFrame());
            }
        });
        script.dropMessages(sent -> sent.isAccepted());
        for (int count = 0; count < 2; count++) {
            script.submit(A, script.createWrite(GROUP_ID));
            script.runFor(ROUND_TRIP_NANOS);
        }
        script.sentMessages.clear();

        frames.forEach(script.getMachine(B)::deliverFrame);
        script.runFor(ROUND_TRIP_NANOS / 2);

        assertThat(frames).hasSize(2);
        assertThat(script.sentMessages)
                .filteredOn(sent -> sent.senderSite() == B && sent.isAccepted())
                .hasSize(1);
    }

    @Test
    void newMembersCopyTheTerm() {
        Runnable heal = script.isolateSites(A);
        script.runFor(2 * LEASE_NANOS);
        Runnable allowTerms = script.dropTakeovers();
        for (int site : List.of(D, E)) {
            script.getMachine(site).getData().wipeDisks().run();
            script.runUntil(() -> script.getCounter(site, "copied_groups") > 0);
            script.runFor(5 * LEASE_NANOS);
        }
        heal.run();
        assertOldBallotIsRefused(List.of(D, E));

        allowTerms.run();
        script.auditCluster();
    }

    /** C goes on substituting for some time after the hand-back. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void laterLeaderWaitsForTheSubstitute(boolean restartsGrantors) {
        connectClient(C);
        Runnable heal = script.isolateSites(A);
        script.runFor(2 * LEASE_NANOS);
        heal.run();
        script.runUntil(() -> script.getCounter(A, "started_terms") > 0);
        script.runFor(2 * ROUND_TRIP_NANOS);
        Runnable allowAccepts = script.dropMessages(sent -> sent.receiverSite() == C);
        Runnable allowLeases =
                dropNodeMessages(NodeMessage.KindCase.LEASE_REQUEST, frame -> frame.getSenderMemberId() == C + 1);
        if (restartsGrantors) {
            List.of(A, B, D, E)
                    .forEach(site -> script.getMachine(site).killProcess().run());
        }

        PendingResponse write = script.execute(A, script.createWrite(GROUP_ID));
        while (!write.isAnswered()) {
            script.submit(C, script.createRead(GROUP_ID));
            script.runFor(ROUND_TRIP_NANOS / 10);
        }
        script.awaitSuccesses(List.of(write));
        assertThat(script.getCounter(C, "local_reads")).isPositive();
        allowAccepts.run();
        allowLeases.run();
        script.auditCluster();
    }

    @Test
    void failureOfASuccessorDelaysNoWriteOnceItHasStoppedSubstituting() {
        Runnable heal = script.isolateSites(A);
        script.runFor(2 * LEASE_NANOS);
        heal.run();
        script.runFor(6 * LEASE_NANOS);
        script.isolateSites(C);

        assertThat(script.commitWrites(A, List.of(GROUP_ID), 1)).isLessThan(3 * ROUND_TRIP_NANOS);
    }

    /** Only C misses the replies of A. It starts to substitute while the accept that it missed is still recent. */
    @Test
    void firstGrantsOfASubstituteListTheRecentAcceptsThatEarlierGrantsOmitted() {
        connectClient(C);
        dropRepairs();
        script.dropMessages(sent -> sent.receiverSite() == C && sent.isAccept());
        Runnable allowSubstitution = script.dropTakeovers();
        hideHomeFromSuccessor();
        script.runFor(LEASE_NANOS);
        script.commitWrite(A);
        script.runFor(LEASE_NANOS / 8);
        allowSubstitution.run();

        script.runFor(LEASE_NANOS * 3 / 20);
        script.submit(C, script.createRead(GROUP_ID));
        script.runFor(ROUND_TRIP_NANOS / 10);
        assertThat(script.getCounter(C, "marked_groups")).isPositive();
    }

    @Test
    void successorDoesNotReadLocallyWithOrdinaryGrants() {
        connectClient(C);
        script.runFor(LEASE_NANOS);
        script.dropMessages(sent -> sent.receiverSite() == C);
        script.commitWrite(A);

        assertThat(script.readCount(GROUP_ID, C)).isOne();
        assertThat(script.getCounter(C, "local_reads")).isZero();
    }

    @Test
    void successorThatAloneSuspectsTheHomeDoesNotTakeOver() {
        hideHomeFromSuccessor();
        script.runFor(5 * LEASE_NANOS);

        assertThat(script.getCounter(C, "started_terms")).isZero();
        assertServedLocally(A, GROUP_ID);
    }

    /** With no watermark of its disk, B cannot tell a term that it missed from one that it promised and lost. */
    @Test
    void resyncFetchesTheTerm() {
        Runnable restart = script.getMachine(B).cutPower();
        Runnable heal = script.isolateSites(A);
        script.runFor(2 * LEASE_NANOS);
        Runnable allowTerms = script.dropTakeovers();
        restart.run();
        heal.run();
        script.runFor(LEASE_NANOS / 2);
        assertOldBallotIsRefused(List.of(B));

        allowTerms.run();
        script.auditCluster();
    }

    @Test
    void groupWithAnotherSuccessorIsReadThereAndElectsALeader() {
        CommitRequest.Builder move =
                script.testbed.client().createCommit(script.testbed.registry().allocateId());
        move.getSetPlacementBuilder().setHomeSite("a").addAllFullSites(List.of("a", "b", "d"));
        script.awaitSuccesses(List.of(
                script.execute(A, script.createRequest(GROUP_ID).setCommit(move).build())));
        script.runFor(2 * LEASE_NANOS);
        Runnable heal = script.isolateSites(A);
        script.runFor(2 * LEASE_NANOS);
        script.sentMessages.clear();

        assertThat(script.readCount(GROUP_ID, C)).isZero();
        assertThat(listMessages(GROUP_ID)).noneMatch(GroupMessage::hasPositionQuery);
        assertThat(script.commitWrite(C)).isEqualTo(3);
        heal.run();
        script.auditCluster();
    }

    @ParameterizedTest
    @ValueSource(ints = {A, C})
    void failedSiteLosesItsRoleInABusyGroupSoThatItsListsStayShort(int site) {
        Runnable heal = script.isolateSites(site);
        script.runFor(2 * LEASE_NANOS);
        for (int count = 0; count < Placements.MAX_LISTED_ENTRIES + 16; count++) {
            script.commitWrite(B);
            script.runFor(LEASE_NANOS);
        }
        long listedCount = script.getCounter(B, "listed_changes");
        heal.run();
        script.runFor(3 * LEASE_NANOS);
        assertThat(script.getCounter(B, "listed_changes") - listedCount)
                .isBetween(1L, Placements.MAX_LISTED_ENTRIES + 6L);

        script.commitWrite(A);
        assertThat(script.testbed.checker().getChosenPlacement(GROUP_ID).getSuccessorSites())
                .isEqualTo(1 << B | 1 << C);
    }

    /** A node reads locally only for a client whose clock it has known since before its lease request. */
    private void connectClient(int site) {
        script.readCount("unknown", site);
    }

    private void assertServedLocally(int site, String groupId) {
        script.sentMessages.clear();
        long startNanos = script.getNowNanos();
        script.readCount(groupId, site);
        assertThat(script.getNowNanos() - startNanos).isLessThan(ROUND_TRIP_NANOS / 10);
        assertThat(script.commitWrites(site, List.of(groupId), 1)).isLessThan(ROUND_TRIP_NANOS * 6 / 5);
        assertThat(listMessages(groupId)).noneMatch(message -> message.hasPrepare() || message.hasPositionQuery());
    }

    private void assertOldBallotIsRefused(List<Integer> voterSites) {
        script.runFor(LEASE_NANOS);
        script.sentMessages.clear();
        script.submit(A, script.createWrite(GROUP_ID));
        script.runFor(3 * ROUND_TRIP_NANOS);
        assertThat(script.sentMessages)
                .filteredOn(sent -> sent.senderSite() == A && sent.isAccept())
                .extracting(ScriptedCluster.SentMessage::receiverSite)
                .containsAll(voterSites);
        assertThat(script.sentMessages)
                .noneMatch(sent -> sent.isAccepted() && sent.body().groupId().equals(GROUP_ID));
    }

    private List<GroupMessage> listMessages(String groupId) {
        return script.sentMessages.stream()
                .map(ScriptedCluster.SentMessage::message)
                .filter(message -> message.getGroupId().equals(groupId))
                .toList();
    }

    private void hideHomeFromSuccessor() {
        int homeId = script.getMachine(A).getData().getMemberId();
        int successorId = script.getMachine(C).getData().getMemberId();
        dropNodeMessages(
                NodeMessage.KindCase.HEARTBEAT_REPLY,
                frame -> frame.getSenderMemberId() == homeId && frame.getReceiverMemberId() == successorId);
    }

    /** Either message would tell C of a missed entry without the change lists. */
    private Runnable dropRepairs() {
        return script.dropMessages(
                sent -> sent.message().hasFetch() || sent.message().hasAppliedQuery());
    }

    private Runnable dropNodeMessages(NodeMessage.KindCase kind, Predicate<Frame> frameFilter) {
        return script.addRule(transmission -> {
            if (frameFilter.test(transmission.getFrame())) {
                transmission.dropNodeMessages(kind);
            }
        });
    }
}
