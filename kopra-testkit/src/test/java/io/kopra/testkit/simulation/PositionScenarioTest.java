package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Change;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.WatchRequest;
import io.kopra.core.model.HistoryChain;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which a client holds a position that is not one of the group's log. */
class PositionScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void groupThatNoSurvivorKnowsServesReadsOfAtLeastALostPosition() {
        Runnable heal = script.isolateSites(D, E);
        script.createGroups(List.of("lost"));
        loseFullSites(heal);

        Request.Builder read = script.createRequest("lost")
                .setRead(Ledger.createRead(Consistency.AT_LEAST).setPosition(1));
        assertThat(script.awaitSuccesses(List.of(script.execute(A, read.build()))))
                .extracting(Response::getPosition)
                .containsExactly(0L);
    }

    /** The witnesses get the entry of a placement change, so the emptied group keeps its position. */
    @Test
    void emptiedGroupHasANewHistoryIdAtEverySite() {
        script.commitWrite(A);
        script.makeReader(GROUP_ID, B);
        script.runFor(LEASE_NANOS);
        Response lost = readSnapshot(GROUP_ID, A);
        loseFullSites(() -> {});

        List<Response> snapshots =
                Stream.of(A, B, C).map(site -> readSnapshot(GROUP_ID, site)).toList();

        assertThat(snapshots).map(Ledger::decodeCount).containsOnly(0L);
        assertThat(snapshots).map(Response::getPosition).containsOnly(lost.getPosition());
        assertThat(snapshots.stream().map(Response::getHistoryId).distinct())
                .hasSize(1)
                .doesNotContain(lost.getHistoryId());
    }

    /** C keeps old rows, and the witness E has the group's last position, which is a change of its placement. */
    @Test
    void olderRowsHaveANewHistoryIdAtTheLostPosition() {
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable healSite = script.isolateSites(C);
        Runnable healGroup = script.dropMessages(
                sent -> sent.receiverSite() == C && sent.body().groupId().equals(GROUP_ID));
        commitPlacement("a", "b", "d");
        script.commitWrite(A);
        // A new home would add a hidden entry, which the older rows do not count, so they would get a higher position.
        commitPlacement("a", "d", "b");
        Response lost = readSnapshot(GROUP_ID, A);
        List.of(A, B, D)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        healSite.run();
        script.runFor(5 * LEASE_NANOS);
        LostMembers.Builder lostMembers = LostMembers.newBuilder().addAllMemberIds(List.of(1, 2, 4));
        assertThat(script.changeMembership(C, MembershipChange.newBuilder().setDeclareLost(lostMembers)))
                .isNull();
        script.awaitSettledMembers();
        healGroup.run();

        Response snapshot = readSnapshot(GROUP_ID, A);

        assertThat(Ledger.decodeCount(snapshot)).isEqualTo(1);
        assertThat(snapshot.getPosition()).isEqualTo(lost.getPosition());
        assertThat(snapshot.getHistoryId()).isNotEqualTo(lost.getHistoryId());
    }

    private void commitPlacement(String... fullSites) {
        CommitRequest.Builder commit =
                script.testbed.client().createCommit(script.testbed.registry().allocateId());
        commit.getSetPlacementBuilder().setHomeSite(fullSites[0]).addAllFullSites(List.of(fullSites));
        script.awaitSuccesses(List.of(script.execute(
                A, script.createRequest(GROUP_ID).setCommit(commit).build())));
        script.runFor(5 * LEASE_NANOS);
    }

    @Test
    void recoveryDoesNotAdoptATailThatFollowsAReplacedEntry() {
        Runnable restart = stopLeaderWithTail();
        long position = script.commitWrite(B);
        Runnable healMessages =
                script.dropMessages(sent -> sent.body().groupId().equals(GROUP_ID)
                        && (sent.isAccept() || sent.message().hasPrepare()));
        restart.run();
        script.runFor(LEASE_NANOS);
        script.runUntil(() -> script.getMachine(A).sumCounters().get("learned_entries") > 0);
        script.runFor(LEASE_NANOS / 10);
        assertThat(script.describeReplica(GROUP_ID, A).getCommitPosition()).isEqualTo(position);

        List.of(B, C, D, E)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        healMessages.run();
        script.runFor(5 * LEASE_NANOS);
        LostMembers.Builder lostMembers = LostMembers.newBuilder().addAllMemberIds(List.of(2, 3, 4, 5));
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setDeclareLost(lostMembers)))
                .isNull();
        script.awaitSettledMembers();

        assertThat(script.readCount(GROUP_ID, A))
                .as("the count of applied writes")
                .isEqualTo(1);
    }

    @Test
    void recoveryDoesNotJoinTheTailOfOneSurvivorToADifferentEntryOfAnother() {
        assertRecoveryDiscardsSupersededTail(() -> script.createWrite(GROUP_ID));
    }

    /** The witness D has committed another entry at the first position of A's tail, and has dropped it. */
    @Test
    void recoveryDoesNotAdoptATailWhoseReplacementOnlyAWitnessHasCommitted() {
        Runnable restart = stopLeaderWithTail();
        new ForkedCluster(script).commitPlacement(GROUP_ID, B, List.of(B, C, E));
        script.runFor(5 * LEASE_NANOS);
        ReplicaStatus witness = script.describeReplica(GROUP_ID, D);
        assertThat(witness.getStablePosition()).isEqualTo(witness.getCommitPosition());
        Runnable healMessages =
                script.dropMessages(sent -> sent.body().groupId().equals(GROUP_ID));
        List.of(B, C, E)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        restart.run();
        script.runFor(5 * LEASE_NANOS);

        LostMembers.Builder lostMembers = LostMembers.newBuilder().addAllMemberIds(List.of(2, 3, 5));
        script.changeMembership(
                A,
                MembershipChange.newBuilder().setDeclareLost(lostMembers.clone().setIsNotification(true)));
        script.runFor(2 * LEASE_NANOS);
        assertThat(script.describeReplica(GROUP_ID, A).getLastPosition()).isGreaterThan(witness.getCommitPosition());
        assertThat(script.changeMembership(D, MembershipChange.newBuilder().setDeclareLost(lostMembers)))
                .isNull();
        script.awaitSettledMembers();
        healMessages.run();

        assertThat(script.readCount(GROUP_ID, A))
                .as("the count of applied writes")
                .isZero();
    }

    /** A named id leaves no time in the group's state. */
    @Test
    void recoveryDistinguishesEntriesWithNamedIds() {
        assertRecoveryDiscardsSupersededTail(() -> {
            Action action = script.testbed.registry().createAction();
            Request.Builder write = script.createWrite(GROUP_ID, action).toBuilder();
            write.getCommitBuilder()
                    .setTransactionId(
                            ActionRegistry.encodeTransactionId(-1, action.id()).bytes());
            return write.build();
        });
    }

    private void assertRecoveryDiscardsSupersededTail(Supplier<Request> writes) {
        Runnable restart = stopLeaderWithTail(writes);
        Runnable healMessages = script.dropMessages(
                sent -> sent.body().groupId().equals(GROUP_ID) && sent.receiverSite() == B && sent.isAccept());
        long position = script.awaitSuccesses(List.of(script.execute(C, writes.get())))
                .getFirst()
                .getPosition();
        submitWatch(B, position);
        script.runFor(LEASE_NANOS / 2);
        assertThat(script.describeReplica(GROUP_ID, B).getCommitPosition()).isEqualTo(position);

        List.of(C, D, E)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        healMessages.run();
        healMessages = script.dropMessages(sent -> sent.body().groupId().equals(GROUP_ID));
        restart.run();
        script.runFor(5 * LEASE_NANOS);
        LostMembers.Builder lostMembers = LostMembers.newBuilder().addAllMemberIds(List.of(3, 4, 5));
        assertThat(script.changeMembership(B, MembershipChange.newBuilder().setDeclareLost(lostMembers)))
                .isNull();
        script.awaitSettledMembers();
        healMessages.run();

        assertThat(script.readCount(GROUP_ID, A))
                .as("the count of applied writes")
                .isEqualTo(1);
    }

    private Runnable stopLeaderWithTail() {
        return stopLeaderWithTail(() -> script.createWrite(GROUP_ID));
    }

    /** Kills A while only it has accepted five writes, and returns its restart. */
    private Runnable stopLeaderWithTail(Supplier<Request> writes) {
        Runnable healMessages =
                script.dropMessages(sent -> sent.body().groupId().equals(GROUP_ID));
        for (int writeCount = 0; writeCount < 5; writeCount++) {
            script.submit(A, writes.get());
        }
        script.runFor(LEASE_NANOS / 10);
        Runnable restart = script.getMachine(A).killProcess();
        healMessages.run();
        return restart;
    }

    @Test
    void snapshotOfAnAdoptedTailHasALostPositionWithAnotherHistoryId() {
        long lostPosition = recoverFromSupersededTail().getLast();
        long lostHistoryId = script.getHistoryId(GROUP_ID, lostPosition);

        Response snapshot = readSnapshot(GROUP_ID, A);

        assertThat(snapshot.getPosition()).isEqualTo(lostPosition);
        assertThat(snapshot.getHistoryId()).isNotEqualTo(lostHistoryId);
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void snapshotsOfAnAdoptedTailAndOfAnIdleGroupNeedNoMajorityAfterTheRecovery(int site) {
        script.createGroups(List.of("idle"));
        List<Long> lostPositions = recoverFromSupersededTail();
        script.isolateSites(site);
        script.runFor(2 * LEASE_NANOS);

        assertThat(readSnapshot(GROUP_ID, site).getPosition()).isEqualTo(lostPositions.getLast());
        assertThat(readSnapshot("idle", site).getPosition()).isEqualTo(1);
    }

    private Response readSnapshot(String groupId, int site) {
        Request read = script.createRequest(groupId)
                .setRead(Ledger.createRead(Consistency.SNAPSHOT))
                .build();
        return script.awaitSuccesses(List.of(script.submit(site, read))).getFirst();
    }

    /** Returns the positions of the lost commits, at which A has other entries. */
    private List<Long> recoverFromSupersededTail() {
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable restart = stopLeaderWithTail();
        List<Long> lostPositions =
                IntStream.range(0, 5).mapToObj(_ -> script.commitWrite(B)).toList();
        Runnable healMessages =
                script.dropMessages(sent -> sent.body().groupId().equals(GROUP_ID));
        restart.run();
        // Any later, a log stream would replace the tail.
        script.runUntil(() -> {
            NodeStatus status = script.getMachine(A).getStatus();
            return status != null && status.getState() == NodeState.RUNNING;
        });
        List.of(B, C, D, E)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        healMessages.run();
        script.runFor(5 * LEASE_NANOS);
        LostMembers.Builder lostMembers = LostMembers.newBuilder().addAllMemberIds(List.of(2, 3, 4, 5));
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setDeclareLost(lostMembers)))
                .isNull();
        script.awaitSettledMembers();
        script.runFor(2 * LEASE_NANOS);
        assertThat(script.getCounter(A, "learned_entries")).isZero();
        return lostPositions;
    }

    private void loseFullSites(Runnable heal) {
        List.of(A, B, C)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        heal.run();
        script.runFor(5 * LEASE_NANOS);
        LostMembers.Builder lostMembers = LostMembers.newBuilder().addAllMemberIds(List.of(1, 2, 3));
        assertThat(script.changeMembership(D, MembershipChange.newBuilder().setDeclareLost(lostMembers)))
                .isNull();
        script.awaitSettledMembers();
    }

    @ParameterizedTest
    @ValueSource(ints = {A, C, E})
    void watchFromBeyondTheEndOfTheLogIsRefused(int site) {
        assertThat(submitUnknownWatch(site, 2).awaitResponse().getError().getCode())
                .isEqualTo(ErrorCode.POSITION_TOO_OLD);
    }

    @Test
    void watchFromAPositionThatOnlyItsReplicaLacksContinues() {
        Runnable heal = script.dropMessages(sent -> sent.receiverSite() == C);
        long position = script.commitWrite(A);
        heal.run();

        PendingResponse watch = submitWatch(C, position);
        script.runFor(LEASE_NANOS / 2);
        script.commitWrite(A);

        assertThat(watch.awaitResponse().getChangesList())
                .extracting(Change::getPosition)
                .containsExactly(position + 1);
    }

    @Test
    void positionZeroIsTheEmptyGroupAfterAShardReset() {
        String groupId = "new";
        script.changeMembership(A, MembershipChange.newBuilder().setDeclareRollback(true));
        script.runFor(LEASE_NANOS);
        Request watch = script.createRequest(groupId)
                .setWatch(WatchRequest.getDefaultInstance())
                .build();
        PendingResponse waitingWatch = script.submit(A, watch);

        Response commit = script.execute(
                        A, createCommit(0).toBuilder().setGroupId(groupId).build())
                .awaitResponse();

        assertThat(commit.getPosition()).isEqualTo(1);
        assertThat(List.of(waitingWatch, script.submit(A, watch)))
                .allMatch(pending -> pending.awaitResponse().getChanges(0).getPosition() == commit.getPosition());
    }

    @Test
    void watchDoesNotReturnTheChangesBeforeADeletion() {
        long position = script.commitWrite(A);
        deleteGroup();

        assertThat(submitWatch(A, position - 1).awaitResponse().getError().getCode())
                .isEqualTo(ErrorCode.POSITION_TOO_OLD);
        assertThat(submitWatch(A, position).awaitResponse().getChangesCount()).isEqualTo(1);
    }

    @Test
    void replicaThatLearnsOfADeletionAfterAShardResetHidesTheChangesBeforeIt() {
        Runnable heal = script.dropMessages(
                sent -> sent.receiverSite() == C && sent.message().getGroupId().equals(GROUP_ID));
        script.commitWrite(A);
        deleteGroup();
        script.changeMembership(A, MembershipChange.newBuilder().setDeclareRollback(true));
        script.runFor(LEASE_NANOS / 4);
        heal.run();
        script.runFor(3 * LEASE_NANOS);

        assertThat(submitWatch(C, 1).awaitResponse().getError().getMessage()).contains("deleted");
    }

    @Test
    void shardResetDoesNotReleaseARefusalThatNamesAnUncommittedPosition() {
        script.dropMessages(
                sent -> sent.senderSite() == A && sent.message().getGroupId().equals(GROUP_ID));
        script.submit(A, script.createWrite(GROUP_ID));
        Request.Builder staleCommit = createCommit(1).toBuilder();
        staleCommit.getCommitBuilder().setRequestsTurn(true);
        List<Response> responses = new ArrayList<>();
        script.testbed.client().submitCopy(script.getMachine(B), staleCommit.build(), LEASE_NANOS, responses::add);
        script.runFor(LEASE_NANOS / 4);

        script.changeMembership(A, MembershipChange.newBuilder().setDeclareRollback(true));
        script.runUntil(() -> !responses.isEmpty());

        assertThat(responses.getFirst().getError().getCode()).isNotEqualTo(ErrorCode.STALE_POSITION);
    }

    private void deleteGroup() {
        CommitRequest.Builder deletion = script.testbed
                .client()
                .createCommit(script.testbed.registry().allocateId())
                .setDeleteGroup(DeleteGroup.getDefaultInstance());
        script.awaitSuccesses(List.of(script.execute(
                A, script.createRequest(GROUP_ID).setCommit(deletion).build())));
    }

    private Request createCommit(long basePosition) {
        Request.Builder request = script.createWrite(GROUP_ID).toBuilder();
        request.getCommitBuilder()
                .setBasePosition(basePosition)
                .setHistoryId(script.getHistoryId(GROUP_ID, basePosition));
        return request.build();
    }

    private PendingResponse submitWatch(int site, long afterPosition) {
        return script.submit(
                site,
                script.createRequest(GROUP_ID)
                        .setWatch(script.createWatchAfter(GROUP_ID, afterPosition))
                        .build());
    }

    private PendingResponse submitUnknownWatch(int site, long afterPosition) {
        return script.submit(
                site,
                script.createRequest(GROUP_ID)
                        .setWatch(WatchRequest.newBuilder()
                                .setAfterPosition(afterPosition)
                                .setHistoryId(HistoryChain.UNKNOWN_ID))
                        .build());
    }
}
