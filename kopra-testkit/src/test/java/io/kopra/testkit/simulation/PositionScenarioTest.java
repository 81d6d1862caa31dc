package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.Positions;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.WatchRequest;
import io.kopra.core.model.HistoryChain;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import io.kopra.testkit.simulation.cluster.SimulatedClock;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which a client holds a position that is not one of the group's log. */
class PositionScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void positionsOfALostLogAreRefusedAfterTheRecoveredLogReachesThem() {
        Runnable heal = script.dropMessages(sent -> sent.receiverSite() == C || sent.receiverSite() == E);
        script.commitWrites(A, List.of(GROUP_ID), 4);
        long lostPosition = script.commitWrite(A);
        List.of(A, B, D)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        heal.run();
        script.runFor(5 * LEASE_NANOS);
        LostMembers.Builder lostMembers = LostMembers.newBuilder().addAllMemberIds(List.of(1, 2, 4));
        assertThat(script.changeMembership(C, MembershipChange.newBuilder().setDeclareLost(lostMembers)))
                .isNull();
        script.awaitSettledMembers();

        long firstPosition =
                script.execute(A, script.createRead(GROUP_ID)).awaitResponse().getPosition();
        for (long position = firstPosition; position < firstPosition + 6; position++) {
            assertThat(executeForCode(createCommit(lostPosition))).isEqualTo(ErrorCode.STALE_POSITION);
            assertThat(executeForCode(createExactRead(lostPosition))).isEqualTo(ErrorCode.STALE_POSITION);
            assertThat(submitWatch(A, lostPosition).awaitResponse().getError().getCode())
                    .isEqualTo(ErrorCode.POSITION_TOO_OLD);

            assertThat(script.execute(B, createExactRead(position))
                            .awaitResponse()
                            .hasError())
                    .isFalse();
            PendingResponse watch = submitWatch(C, position);
            assertThat(script.execute(A, createCommit(position)).awaitResponse().getPosition())
                    .isEqualTo(position + 1);
            assertThat(watch.awaitResponse().getChangesList())
                    .extracting(Change::getPosition)
                    .containsExactly(position + 1);
        }
        assertThat(firstPosition).isGreaterThan(lostPosition);
    }

    @Test
    void groupThatNoSurvivorKnowsServesReadsOfAtLeastALostPosition() {
        Runnable heal = script.isolateSites(D, E);
        script.createGroups(List.of("lost"));
        loseFullSites(heal);

        Request.Builder read = script.createRequest("lost")
                .setRead(Ledger.createRead(Consistency.AT_LEAST).setPosition(1));
        assertThat(executeForCode(read.build())).isEqualTo(ErrorCode.ERROR_CODE_UNSPECIFIED);
        read.getReadBuilder().setPosition(Positions.MAX_MIN_POSITION);
        assertThat(executeForCode(read.build())).isEqualTo(ErrorCode.INVALID_REQUEST);
    }

    @Test
    void snapshotOfAnEmptiedGroupHasANewPosition() {
        long lostPosition = script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        loseFullSites(() -> {});

        Response snapshot = script.execute(
                        A,
                        script.createRequest(GROUP_ID)
                                .setRead(Ledger.createRead(Consistency.SNAPSHOT))
                                .build())
                .awaitResponse();

        assertThat(Ledger.decodeCount(snapshot)).isZero();
        assertThat(snapshot.getPosition()).isGreaterThan(lostPosition + Positions.MIN_JUMP);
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

    /** A witness that is cut off never learns the offset, so only the time bounds it. */
    @ParameterizedTest
    @CsvSource({"true, 1", "false, 1000"})
    void recoveryPassesThePositionsOfARestoredGroup(boolean areWitnessesCutOff, long jumpsAboveTheTime) {
        assertRecoveryPassesRestore(areWitnessesCutOff, jumpsAboveTheTime);
    }

    @Test
    @KnownBug(name = "recover_moves_position_backwards", failure = "the position after the recovery")
    void recoveryPassesARestoreFarAboveTheTimeThatNoSurvivorKnows() {
        assertRecoveryPassesRestore(true, 1_000);
    }

    @Test
    void snapshotOfAnAdoptedTailHasNoLostPosition() {
        List<Long> lostPositions = recoverFromSupersededTail();

        assertThat(readSnapshot(GROUP_ID, A).getPosition())
                .as("the position of the snapshot")
                .isNotIn(lostPositions);
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void snapshotsOfAnAdoptedTailAndOfAnIdleGroupNeedNoMajorityAfterTheRecovery(int site) {
        script.createGroups(List.of("idle"));
        List<Long> lostPositions = recoverFromSupersededTail();
        script.isolateSites(site);
        script.runFor(2 * LEASE_NANOS);

        assertThat(readSnapshot(GROUP_ID, site).getPosition()).isGreaterThan(lostPositions.getLast());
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

    private void assertRecoveryPassesRestore(boolean areWitnessesCutOff, long jumpsAboveTheTime) {
        Runnable heal = areWitnessesCutOff ? script.isolateSites(D, E) : () -> {};
        RestoreChunk.Builder chunk = RestoreChunk.newBuilder()
                .setRestoreId(1)
                .setIsLast(true)
                .setMinPosition(1_000 * SimulatedClock.START_WALL_MILLIS + jumpsAboveTheTime * Positions.MIN_JUMP);
        CommitRequest.Builder restore = script.testbed
                .client()
                .createCommit(script.testbed.registry().allocateId())
                .setRestoreChunk(chunk);
        script.awaitSuccesses(List.of(script.execute(
                A, script.createRequest(GROUP_ID).setCommit(restore).build())));
        long lostPosition = script.commitWrite(A);
        loseFullSites(heal);

        assertThat(script.commitWrite(A)).as("the position after the recovery").isGreaterThan(lostPosition);
    }

    @Test
    void witnessesGetTheEntryThatChangesThePositionOffset() {
        // The default placement has the nearest sites, so the leader leaves the witnesses out of ordinary entries.
        script.commitWrites(A, List.of("restored"), 1);
        script.runFor(LEASE_NANOS);
        RestoreChunk.Builder chunk =
                RestoreChunk.newBuilder().setRestoreId(1).setIsLast(true).setMinPosition(Positions.MIN_JUMP);
        CommitRequest.Builder restore = script.testbed
                .client()
                .createCommit(script.testbed.registry().allocateId())
                .setRestoreChunk(chunk);

        script.execute(A, script.createRequest("restored").setCommit(restore).build())
                .awaitResponse();
        script.runFor(LEASE_NANOS);

        assertThat(List.of(A, B, C, D, E))
                .allMatch(site -> script.describeReplica("restored", site).getCommitPosition() > Positions.MIN_JUMP);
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
    void positionZeroIsTheEmptyGroupAfterAJump() {
        String groupId = "new";
        script.changeMembership(A, MembershipChange.newBuilder().setMinPosition(1));
        script.runFor(LEASE_NANOS);
        Request watch = script.createRequest(groupId)
                .setWatch(WatchRequest.getDefaultInstance())
                .build();
        PendingResponse waitingWatch = script.submit(A, watch);

        Response commit = script.execute(
                        A, createCommit(0).toBuilder().setGroupId(groupId).build())
                .awaitResponse();

        assertThat(commit.getPosition()).isEqualTo(Positions.MIN_JUMP + 1);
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
    void replicaThatLearnsOfADeletionAfterAJumpHidesTheChangesBeforeIt() {
        Runnable heal = script.dropMessages(
                sent -> sent.receiverSite() == C && sent.message().getGroupId().equals(GROUP_ID));
        script.commitWrite(A);
        deleteGroup();
        script.changeMembership(A, MembershipChange.newBuilder().setMinPosition(1));
        script.runFor(LEASE_NANOS / 4);
        heal.run();
        script.runFor(3 * LEASE_NANOS);

        assertThat(submitUnknownWatch(C, Positions.MIN_JUMP + 1)
                        .awaitResponse()
                        .getError()
                        .getMessage())
                .contains("deleted");
    }

    @Test
    void jumpDoesNotReleaseARefusalThatNamesAnUncommittedPosition() {
        script.dropMessages(
                sent -> sent.senderSite() == A && sent.message().getGroupId().equals(GROUP_ID));
        script.submit(A, script.createWrite(GROUP_ID));
        Request.Builder staleCommit = createCommit(1).toBuilder();
        staleCommit.getCommitBuilder().setRequestsTurn(true);
        List<Response> responses = new ArrayList<>();
        script.testbed.client().submitCopy(script.getMachine(B), staleCommit.build(), LEASE_NANOS, responses::add);
        script.runFor(LEASE_NANOS / 4);

        script.changeMembership(A, MembershipChange.newBuilder().setMinPosition(1));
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

    private Request createExactRead(long position) {
        return script.createRequest(GROUP_ID)
                .setRead(Ledger.createRead(Consistency.EXACT)
                        .setPosition(position)
                        .setHistoryId(script.getHistoryId(GROUP_ID, position)))
                .build();
    }

    private ErrorCode executeForCode(Request request) {
        return script.execute(A, request).awaitResponse().getError().getCode();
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
