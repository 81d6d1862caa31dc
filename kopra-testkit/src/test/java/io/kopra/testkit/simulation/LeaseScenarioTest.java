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

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.PeerStatus;
import io.kopra.api.proto.Request;
import io.kopra.core.model.Ballots;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.ListedChange;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.wire.Accepted;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which a reader could answer from a lease that no longer protects it. */
class LeaseScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @AfterEach
    void auditCluster() {
        script.auditCluster();
    }

    @Test
    void readsAtHomeWithoutMessages() {
        script.sentMessages.clear();
        assertThat(script.submit(A, script.createRead(GROUP_ID)).awaitResponse().getPosition())
                .isEqualTo(1);
        assertThat(script.sentMessages).isEmpty();
    }

    @Test
    void pausedLeaderDoesNotServeQueuedReadsFromItsExpiredLease() {
        Runnable resume = script.getHardware(A).pause.addHold();
        script.runFor(3 * LEASE_NANOS);
        long position = script.commitWrite(B);
        PendingResponse read = script.execute(A, script.createRead(GROUP_ID));
        script.runFor(ROUND_TRIP_NANOS);
        resume.run();
        assertThat(read.awaitResponse().getPosition()).isGreaterThanOrEqualTo(position);
    }

    @Test
    void pauseAfterTheLeaseCheckReturnsTheRowsOfTheCheckedPosition() {
        Runnable restoreWorkers = script.getHardware(A).slowWorkers.addDelay(LEASE_NANOS);
        PendingResponse read = script.submit(A, script.createRead(GROUP_ID));
        script.runUntil(() -> script.getCounter(A, "local_reads") == 1);
        Runnable resume = script.getHardware(A).pause.addHold();
        script.commitWrite(B);
        restoreWorkers.run();
        resume.run();
        assertThat(read.awaitResponse().getPosition()).isEqualTo(1);
        assertThat(Ledger.decodeCount(read.awaitResponse())).isZero();
    }

    @Test
    void grantThatArrivesAfterItsDurationIsNotUsed() {
        Runnable heal = script.addRule(transmission -> {
            if (transmission.containsNodeMessage(NodeMessage.KindCase.LEASE_REPLY)) {
                transmission.delayFrame(LEASE_NANOS);
            }
        });
        script.runFor(LEASE_NANOS);
        for (int i = 0; i < 30; i++) {
            script.runFor(LEASE_NANOS / 10);
            assertThat(script.getMachine(A).getStatus().getPeersList()).noneMatch(PeerStatus::getHasGrant);
        }
        heal.run();
    }

    /** A grantor lists nothing to a member that its map has replaced, so a holder with an older map must drop the reply. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void grantIsUsedOnlyIfItsShardMapVersionIsAdopted(boolean hasNewerVersion) {
        List<Frame> frames = new ArrayList<>();
        Runnable removeRule = script.addRule(transmission -> {
            if (transmission.getReceiver().getSite() == B
                    && transmission.containsNodeMessage(NodeMessage.KindCase.LEASE_REPLY)) {
                frames.add(transmission.getFrame());
                transmission.dropNodeMessages(NodeMessage.KindCase.LEASE_REPLY);
            }
        });
        for (int i = 0; i < 40; i++) {
            script.runFor(LEASE_NANOS / 20);
            List<Frame> pendingFrames = List.copyOf(frames);
            frames.clear();
            for (Frame frame : pendingFrames) {
                script.getMachine(B)
                        .deliverFrame(frame.toBuilder()
                                .setShardMapVersion(frame.getShardMapVersion() + (hasNewerVersion ? 1 : 0))
                                .build());
            }
        }
        assertThat(script.getMachine(B).getStatus().getPeersList())
                .extracting(PeerStatus::getHasGrant)
                .containsOnly(!hasNewerVersion);
        removeRule.run();
    }

    @Test
    void grantIsNotUsedWhileAListedGroupIsBeingLoaded() {
        // The header cache does not hold so long an id, and the other groups evict the replica from the heap.
        String groupId = "g".repeat(200);
        script.createGroups(List.of(groupId));
        script.makeReader(groupId, B);
        script.createGroups(ScriptedCluster.listGroupIds(20));
        Runnable healMessages = script.dropMessages(sent -> sent.receiverSite() == B);
        Runnable healLeases = script.addRule(transmission -> {
            if (transmission.getSender().getSite() == B) {
                transmission.dropNodeMessages(NodeMessage.KindCase.LEASE_REQUEST);
            }
        });
        long position =
                script.submit(A, script.createWrite(groupId)).awaitResponse().getPosition();

        // Only the change lists tell B of the write, and the read is ahead of them in waiting for the group's load.
        Runnable resumeWorkers = script.getHardware(B).hungWorkers.addHold();
        long loadCount = script.getCounter(B, "loaded_replicas");
        PendingResponse read = script.submit(B, script.createRead(groupId));
        healLeases.run();
        script.runFor(LEASE_NANOS / 2);
        assertThat(script.getCounter(B, "loaded_replicas")).isEqualTo(loadCount + 1);
        resumeWorkers.run();
        script.runFor(ROUND_TRIP_NANOS);
        healMessages.run();

        assertThat(read.awaitResponse().getPosition()).isGreaterThanOrEqualTo(position);
    }

    @Test
    void leaseReplyBetweenTwoVotesOfOneBatchSkipsNeither() {
        script.createGroups(List.of("other"));
        script.makeReader(GROUP_ID, B);
        List<Frame> requests = new ArrayList<>();
        List<ListedChange> listedChanges = new ArrayList<>();
        Runnable stopRecording = script.addRule(transmission -> {
            List<Integer> sites = List.of(
                    transmission.getSender().getSite(),
                    transmission.getReceiver().getSite());
            for (NodeMessage message : transmission.getFrame().getNodeMessagesList()) {
                if (message.hasLeaseRequest() && sites.equals(List.of(B, C))) {
                    requests.add(transmission.getFrame());
                } else if (sites.equals(List.of(C, B))) {
                    listedChanges.addAll(message.getLeaseReply().getChanges().getChangesList());
                }
            }
        });
        script.runUntil(() -> !requests.isEmpty());
        // A request with a new term is answered after the sync of the open batch, in the order of its arrival.
        Frame.Builder request = requests.getFirst().toBuilder();
        request.getNodeMessagesBuilderList().stream()
                .filter(NodeMessage.Builder::hasLeaseRequest)
                .forEach(message -> message.getLeaseRequestBuilder()
                        .getTermsBuilder()
                        .addRangesBuilder()
                        .setShardCount(4)
                        .addAllTerms(List.of(0, 0, 0, 0, Ballots.computeSiteTerm(E, E, 1))));
        script.runFor(ROUND_TRIP_NANOS);
        Runnable heal = script.dropMessages(sent -> sent.receiverSite() == B || sent.senderSite() == B);

        Runnable resume = script.getHardware(C).pause.addHold();
        script.submit(A, script.createWrite("other"));
        script.runFor(ROUND_TRIP_NANOS * 2 / 3);
        script.getMachine(C).deliverFrame(request.build());
        PendingResponse write = script.submit(A, script.createWrite(GROUP_ID));
        script.runFor(ROUND_TRIP_NANOS * 2 / 3);
        resume.run();
        script.runFor(LEASE_NANOS / 3);

        assertThat(listedChanges).extracting(ListedChange::getGroupId).contains(GROUP_ID);
        List.of(heal, stopRecording).forEach(Runnable::run);
        script.awaitSuccesses(List.of(write));
    }

    @Test
    void restartedReaderSeesTheWriteThatItMissed() {
        script.makeReader(GROUP_ID, B);
        Runnable restart = script.getMachine(B).killProcess();
        PendingResponse write = script.submit(A, script.createWrite(GROUP_ID));
        script.runFor(ROUND_TRIP_NANOS);
        restart.run();
        long position = write.awaitResponse().getPosition();
        assertThat(script.execute(B, script.createRead(GROUP_ID))
                        .awaitResponse()
                        .getPosition())
                .isGreaterThanOrEqualTo(position);
        assertThat(script.readCount(GROUP_ID, B)).isEqualTo(1);
    }

    @Test
    void restartedGrantorsHonorTheirEarlierGrants() {
        script.makeReader(GROUP_ID, B);
        Runnable heal = script.isolateSites(B);
        List.of(C, D, E).forEach(site -> script.getMachine(site).killProcess().run());
        script.runFor(ROUND_TRIP_NANOS);
        script.sentMessages.clear();
        commitWhileReadingAt(B);
        assertThat(script.sentMessages.stream()
                        .filter(sent ->
                                sent.senderSite() == C && sent.body() instanceof Accepted vote && !vote.isMark())
                        .findFirst())
                .hasValueSatisfying(sent -> assertThat(
                                ((Accepted) sent.body()).grantLeftMicros().get(B) * 1000L)
                        .isGreaterThan(LEASE_NANOS * 3 / 4));
        heal.run();
    }

    @Test
    void slowReaderClockAndFastGrantorClocksStayInsideTheMargin() {
        double maxDrift = script.cluster.getSettings().timing().maxClockDrift();
        List.of(A, B, C, D, E)
                .forEach(site -> script.getHardware(site).clock.setRate(site == B ? 1 - maxDrift : 1 + maxDrift));
        script.makeReader(GROUP_ID, B);
        Runnable heal = script.isolateSites(B);
        commitWhileReadingAt(B);
        assertThat(script.getCounter(A, "lease_waits")).isEqualTo(1);
        heal.run();
    }

    @ParameterizedTest
    @ValueSource(ints = {-365, 365})
    void wallClockStepExpiresNeitherLeasesNorTransactionIds(int dayCount) {
        Request write = script.createWrite(GROUP_ID);
        long position = script.submit(A, write).awaitResponse().getPosition();
        script.getHardware(A).clock.stepWallClock(TimeUnit.DAYS.toMillis(dayCount));
        script.commitWrites(A, List.of(GROUP_ID), 10);
        assertThat(script.readCount(GROUP_ID, A)).isEqualTo(11);
        assertThat(script.getCounter(A, "quorum_reads")).isZero();
        Request resend = write.toBuilder()
                .setCommit(write.getCommit().toBuilder().setIsResend(true))
                .build();
        assertThat(script.submit(A, resend).awaitResponse().getPosition()).isEqualTo(position);
    }

    @Test
    void readerThatRenewsItsLeaseButHearsNoEntriesStallsAllGroupsOnce() {
        List<String> groupIds = ScriptedCluster.listGroupIds(5);
        script.createGroups(groupIds);
        groupIds.forEach(groupId -> script.makeReader(groupId, B));
        Runnable heal = script.dropMessages(sent -> sent.receiverSite() == B);
        assertThat(script.commitWrites(A, groupIds, 1)).isLessThan(LEASE_NANOS + 3 * ROUND_TRIP_NANOS);
        assertThat(script.describeReplica("g0", B).getMarkedPosition())
                .isEqualTo(script.testbed.checker().getChosenPosition("g0"));
        heal.run();
    }

    @Test
    void majorityQueryRanksALongTailOfAnOldBallotBelowANewerBallot() {
        Runnable healTakeovers = script.dropTakeovers();
        Runnable healTail = script.dropMessages(sent -> sent.senderSite() == A && sent.receiverSite() != E);
        IntStream.range(0, 5).forEach(_ -> script.submit(A, script.createWrite(GROUP_ID)));
        script.runUntil(
                () -> script.sentMessages.stream().anyMatch(sent -> sent.senderSite() == E && sent.isAcceptedAt(6)));
        Runnable healE = script.dropMessages(
                sent -> sent.receiverSite() == E && !sent.message().hasPositionQuery());
        Runnable healA = script.isolateSites(A);
        script.commitWrite(D);
        int deposedSite = script.describeReplica(GROUP_ID, B).getIsLeader() ? B : C;
        Runnable healDeposed = script.isolateSites(deposedSite);
        List.of(healTail, healA, healTakeovers).forEach(Runnable::run);
        script.runFor(2 * LEASE_NANOS);
        long position = script.commitWrite(D);

        // The deposed leader hears heartbeats, and the ends of the logs of D and E, and nothing else.
        Runnable healReplies = script.dropMessages(sent ->
                sent.receiverSite() == deposedSite && !(sent.message().hasPositionReply() && sent.senderSite() >= D));
        Runnable healLeases = script.addRule(transmission -> {
            if (transmission.containsNodeMessage(NodeMessage.KindCase.LEASE_REPLY)) {
                transmission.dropFrame();
            }
        });
        healTakeovers = script.dropTakeovers();
        healDeposed.run();
        script.runFor(2 * LEASE_NANOS);
        assertThat(script.describeReplica(GROUP_ID, E).getLastPosition()).isGreaterThan(position);
        PendingResponse read = script.submit(deposedSite, script.createRead(GROUP_ID));
        script.runFor(2 * ROUND_TRIP_NANOS);

        assertThat(script.describeReplica(GROUP_ID, deposedSite).getMarkedPosition())
                .isEqualTo(position);
        List.of(healE, healReplies, healLeases, healTakeovers).forEach(Runnable::run);
        assertThat(read.awaitResponse().getPosition()).isGreaterThanOrEqualTo(position);
    }

    /** Reads every millisecond until the write commits; the safety checks fail any read that misses it. */
    private void commitWhileReadingAt(int site) {
        long initialReadCount = script.getCounter(site, "local_reads");
        PendingResponse write = script.submit(A, script.createWrite(GROUP_ID));
        while (!write.isAnswered()) {
            script.submit(site, script.createRead(GROUP_ID));
            script.runFor(1_000_000);
        }
        assertThat(write.awaitResponse().hasError()).isFalse();
        assertThat(script.getCounter(site, "local_reads")).isGreaterThan(initialReadCount);
        assertThat(script.submit(site, script.createRead(GROUP_ID))
                        .awaitResponse()
                        .getError()
                        .getCode())
                .isEqualTo(ErrorCode.NO_MAJORITY);
    }
}
