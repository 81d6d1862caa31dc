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

import io.kopra.api.Positions;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Shard;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import io.kopra.testkit.simulation.check.OffsetChecker;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which a majority may have lost commits, or nodes learn of a position jump at different times. */
class JumpScenarioTest {
    private static final List<Integer> ALL_SITES = List.of(A, B, C, D, E);

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void positionsAreNotReusedAfterEveryDiskIsRestored(boolean keepsWatermarks) {
        List<Runnable> restarts = stopSites(ALL_SITES);
        List<MachineData.Backup> backups = createBackups(ALL_SITES);
        restarts.forEach(Runnable::run);
        long lostPosition = commitLostWrites();

        restoreBackups(ALL_SITES, backups, keepsWatermarks);

        assertRefusesPosition(A, lostPosition);
    }

    @Test
    void positionsAreNotReusedWhileAMinorityKeepsRunning() {
        List<Integer> sites = List.of(A, B, C);
        Runnable heal = script.isolateSites(D, E);
        List<Runnable> restarts = stopSites(sites);
        List<MachineData.Backup> backups = createBackups(sites);
        restarts.forEach(Runnable::run);
        long lostPosition = commitLostWrites();

        restoreBackups(sites, backups, false);
        heal.run();

        assertRefusesPosition(D, lostPosition);
    }

    @Test
    void positionsAreNotReusedAfterAForcedStartOnAnOldDisk() {
        Runnable heal = script.isolateSites(D, E);
        List<MachineData.Backup> backups = createBackups(List.of(C));
        long lostPosition = commitLostWrites();
        stopSites(List.of(A, B));
        restoreBackups(List.of(C), backups, false);
        heal.run();
        script.runFor(2 * LEASE_NANOS);

        script.changeMembership(C, MembershipChange.newBuilder().setForceStart(true));

        assertRefusesPosition(C, lostPosition);
        // An incremental backup compares this before it takes an equal log position for an unchanged group.
        assertThat(script.cluster.getMembership().getLatestMap().getShardsList())
                .extracting(Shard::getRecoveryCount)
                .containsOnly(1);
    }

    @Test
    void positionsOfOneSiteJumpAfterARebootButNotAfterARestart() {
        ScriptedCluster oneSite = new ScriptedCluster(Timing.DEFAULT, List.of(1));
        oneSite.cluster.startNodes();
        oneSite.commitWrite(A);

        oneSite.getMachine(A).killProcess().run();
        assertThat(oneSite.commitWrite(A)).isEqualTo(2);
        oneSite.getMachine(A).cutPower().run();
        assertThat(oneSite.commitWrite(A)).isGreaterThan(Positions.MIN_JUMP);
    }

    @Test
    void restartBeforeTheJumpDoesNotCancelIt() {
        Runnable heal = script.dropMessages(_ -> true);
        ALL_SITES.forEach(site -> script.getMachine(site).cutPower().run());
        script.runUntil(() -> ALL_SITES.stream().allMatch(this::isRunning));
        script.runFor(2 * LEASE_NANOS);

        stopSites(ALL_SITES).forEach(Runnable::run);
        heal.run();

        assertRefusesPosition(A, 1);
        script.auditCluster();
    }

    @Test
    void positionsDoNotJumpAfterAMinorityRebootsOrEveryProcessRestarts() {
        List.of(A, B).forEach(site -> script.getMachine(site).cutPower().run());
        script.runUntil(() -> ALL_SITES.stream()
                .allMatch(site -> isRunning(site) && script.getMachine(site).hasSyncWatermark()));
        stopSites(ALL_SITES).forEach(Runnable::run);

        assertThat(script.commitWrite(A)).isLessThan(10);
    }

    @Test
    void currentReadsDoNotGoBackWhileAReaderLacksTheJump() {
        script.makeReader(GROUP_ID, B);
        Runnable heal = script.isolateSites(B);
        script.getMachine(A)
                .changeMembership(
                        MembershipChange.newBuilder().setMinPosition(1).build(), _ -> {});
        List<PendingResponse> homeReads = new ArrayList<>();
        long initialReadCount = script.getCounter(B, "local_reads");
        while (homeReads.stream()
                .noneMatch(read -> read.isAnswered() && read.awaitResponse().getPosition() > Positions.MIN_JUMP)) {
            assertThat(homeReads).hasSizeLessThan(1_000);
            homeReads.add(script.submit(A, script.createRead(GROUP_ID)));
            script.submit(B, script.createRead(GROUP_ID));
            script.runFor(ROUND_TRIP_NANOS / 9);
        }

        Response laterRead = script.submit(B, script.createRead(GROUP_ID)).awaitResponse();

        assertThat(script.getCounter(B, "local_reads")).isGreaterThan(initialReadCount);
        assertThat(laterRead.getError().getCode()).isEqualTo(ErrorCode.NO_MAJORITY);
        heal.run();
        script.auditCluster();
    }

    /** Unless the group is idle, the first power loss leaves the write in a tail, which commits with the jump's entry. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isolatedSiteServesAReadOfAtLeastAPositionFromBeforeTwoJumps(boolean isGroupIdle) {
        long position = script.commitWrite(A);
        if (isGroupIdle) {
            script.runFor(LEASE_NANOS);
        }
        for (int rebootCount = 0; rebootCount < 2; rebootCount++) {
            rebootAllSites();
        }
        script.isolateSites(A);
        script.runFor(2 * LEASE_NANOS);

        Response response = readAtLeast(A, position);

        assertThat(response.hasError()).isFalse();
        assertThat(OffsetChecker.removeOffset(response.getPosition())).isEqualTo(isGroupIdle ? position : position + 1);
        assertThat(response.getPosition() == position).isEqualTo(isGroupIdle);
        assertThat(script.cluster.getMembership().getLatestMap().getShardsList())
                .extracting(Shard::getRecoveryCount)
                .containsOnly(2);
    }

    @Test
    void isolatedSiteRefusesAPositionFromBeforeAJumpThatItsReplicaLacks() {
        script.dropMessages(message ->
                message.receiverSite() == C && message.body().groupId().equals(GROUP_ID));
        long position = script.commitWrite(A);
        List.of(A, B, D).forEach(site -> script.getMachine(site).cutPower().run());
        assertThat(script.commitWrite(A)).isGreaterThan(Positions.MIN_JUMP);
        script.runFor(2 * LEASE_NANOS);
        script.isolateSites(C);
        script.runFor(2 * LEASE_NANOS);

        assertThat(readAtLeast(C, position).getError().getCode()).isEqualTo(ErrorCode.NO_MAJORITY);
    }

    @Test
    void commitAcrossAJumpHasAHigherPositionThanAReadThatLacksIt() {
        Runnable heal = script.dropMessages(message -> message.body().groupId().equals(GROUP_ID));
        PendingResponse write = script.execute(A, script.createWrite(GROUP_ID));
        script.runFor(ROUND_TRIP_NANOS);
        script.changeMembership(A, MembershipChange.newBuilder().setMinPosition(1));
        script.runFor(LEASE_NANOS / 2);
        Request.Builder read = script.createRead(GROUP_ID).toBuilder();
        read.getReadBuilder().setConsistency(Consistency.SNAPSHOT);
        Response snapshot =
                script.awaitSuccesses(List.of(script.submit(A, read.build()))).getFirst();
        assertThat(Ledger.decodeCount(snapshot)).isZero();

        heal.run();

        assertThat(script.awaitSuccesses(List.of(write)).getFirst().getPosition())
                .as("the position of a commit that the read lacks")
                .isGreaterThan(snapshot.getPosition());
    }

    @Test
    void tailOfADeposedLeaderCannotCommitAfterACurrentReadWithTheJump() {
        Runnable healMessages =
                script.dropMessages(message -> message.body().groupId().equals(GROUP_ID));
        Request write = script.createWrite(GROUP_ID);
        script.submit(A, write);
        script.runFor(ROUND_TRIP_NANOS);
        Runnable restart = script.getMachine(A).killProcess();
        healMessages.run();
        script.runFor(2 * LEASE_NANOS);
        script.changeMembership(B, MembershipChange.newBuilder().setMinPosition(1));
        Response read = script.awaitSuccesses(List.of(script.execute(B, script.createRead(GROUP_ID))))
                .getFirst();
        assertThat(Ledger.decodeCount(read)).isZero();
        assertThat(read.getPosition()).isGreaterThan(Positions.MIN_JUMP);

        restart.run();
        stopSites(List.of(B, C));
        script.runFor(2 * LEASE_NANOS);
        Request.Builder resend = write.toBuilder();
        resend.getCommitBuilder().setIsResend(true);

        assertThat(script.awaitSuccesses(List.of(script.execute(A, resend.build())))
                        .getFirst()
                        .getPosition())
                .isGreaterThan(read.getPosition());
    }

    @Test
    void snapshotOfALaggingReplicaIsBelowACommitFromBeforeTheJump() {
        script.dropMessages(message ->
                message.receiverSite() == C && message.body().groupId().equals(GROUP_ID));
        long position = script.commitWrite(A);
        script.changeMembership(A, MembershipChange.newBuilder().setMinPosition(1));
        script.runFor(LEASE_NANOS / 4);

        assertThat(readSnapshot(C).getPosition()).isLessThan(position);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isolatedReaderIsNotBehindASnapshotAtAnotherSite(boolean restartsSite) {
        script.makeReader(GROUP_ID, B);
        script.isolateSites(B);
        script.getMachine(A)
                .changeMembership(
                        MembershipChange.newBuilder().setMinPosition(1).build(), _ -> {});
        script.runUntil(() -> script.cluster.getMembership().getLatestMap().getPositionOffset() > 0);
        script.runFor(ROUND_TRIP_NANOS);
        if (restartsSite) {
            script.getMachine(C).killProcess().run();
            script.runUntil(() -> isRunning(C));
        }

        // The checker reports a current read that is behind any earlier response.
        long initialReadCount = script.getCounter(B, "local_reads");
        for (long endNanos = script.getNowNanos() + 2 * LEASE_NANOS; script.getNowNanos() < endNanos; ) {
            script.submit(C, createSnapshotRead());
            script.submit(B, script.createRead(GROUP_ID));
            script.runFor(ROUND_TRIP_NANOS / 3);
        }

        assertThat(script.getCounter(B, "local_reads")).isGreaterThan(initialReadCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {A, C, E})
    void firstCurrentReadAfterAJumpGivesABasePosition(int site) {
        rebootAllSites();
        assertThat(readSnapshot(A).getPosition()).isEqualTo(1);

        long position = script.awaitSuccesses(List.of(script.submit(site, script.createRead(GROUP_ID))))
                .getFirst()
                .getPosition();

        Request.Builder write = script.createWrite(GROUP_ID).toBuilder();
        write.getCommitBuilder().setBasePosition(position).setHistoryId(script.getHistoryId(GROUP_ID, position));
        assertThat(position).isGreaterThan(Positions.MIN_JUMP);
        assertThat(script.execute(site, write.build()).awaitResponse().getPosition())
                .isEqualTo(position + 1);
        assertThat(script.readCount(GROUP_ID, site)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"write", "exact read", "watch", "watch of positions"})
    void firstRequestAfterAJumpDoesNotAcceptTheLastPositionBeforeIt(String kind) {
        rebootAllSites();
        Request.Builder request = script.createRequest(GROUP_ID);
        switch (kind) {
            case "write" ->
                request.setCommit(script.createWrite(GROUP_ID).getCommit().toBuilder()
                        .setBasePosition(1)
                        .setHistoryId(script.getHistoryId(GROUP_ID, 1)));
            case "exact read" ->
                request.setRead(Ledger.createRead(Consistency.EXACT)
                        .setPosition(1)
                        .setHistoryId(script.getHistoryId(GROUP_ID, 1)));
            default ->
                request.getWatchBuilder()
                        .setAfterPosition(1)
                        .setHistoryId(script.getHistoryId(GROUP_ID, 1))
                        .setIsPositionsOnly(!kind.equals("watch"));
        }

        Response response = script.submit(A, request.build()).awaitResponse();

        switch (kind) {
            case "watch" -> assertThat(response.getError().getCode()).isEqualTo(ErrorCode.POSITION_TOO_OLD);
            case "watch of positions" -> assertThat(response.getPosition()).isGreaterThan(Positions.MIN_JUMP);
            default -> assertThat(response.getError().getCode()).isEqualTo(ErrorCode.STALE_POSITION);
        }
    }

    @Test
    void shardThatWaitsForAJumpServesOnlyTheMinimumPositionsThatItHas() {
        long position = script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable heal = script.dropMessages(message -> !message.body().groupId().equals(GROUP_ID));
        ALL_SITES.forEach(site -> script.getMachine(site).cutPower().run());
        script.runUntil(() -> ALL_SITES.stream().allMatch(this::isRunning));
        script.runFor(2 * LEASE_NANOS);

        assertThat(readAtLeast(A, position).getPosition()).isEqualTo(position);
        assertThat(readAtLeast(A, position + 1).getError().getMessage()).contains("waits for a position jump");
        heal.run();
        script.auditCluster();
    }

    @Test
    void positionsPassThoseOfSeveralLostJumps() {
        List<Runnable> restarts = stopSites(ALL_SITES);
        List<MachineData.Backup> backups = createBackups(ALL_SITES);
        restarts.forEach(Runnable::run);
        for (int rebootCount = 0; rebootCount < 3; rebootCount++) {
            rebootAllSites();
        }
        long lostPosition = commitLostWrites();

        restoreBackups(ALL_SITES, backups, false);

        assertThat(script.commitWrite(A)).isGreaterThan(lostPosition);
        assertRefusesPosition(A, lostPosition);
    }

    @Test
    void snapshotDoesNotShowARestoredTailAtALostPosition() {
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable heal = script.dropMessages(message -> message.body().groupId().equals(GROUP_ID));
        script.submit(A, script.createWrite(GROUP_ID));
        script.runFor(ROUND_TRIP_NANOS);
        List<Runnable> restarts = stopSites(ALL_SITES);
        List<MachineData.Backup> backups = createBackups(ALL_SITES);
        heal.run();
        restarts.subList(B, E + 1).forEach(Runnable::run);
        long lostPosition = script.commitWrite(B);
        restarts.getFirst().run();

        restoreBackups(ALL_SITES, backups, false);

        List<PendingResponse> snapshots = new ArrayList<>();
        for (long endNanos = script.getNowNanos() + 5 * LEASE_NANOS; script.getNowNanos() < endNanos; ) {
            snapshots.add(script.submit(A, createSnapshotRead()));
            script.runFor(ROUND_TRIP_NANOS / 3);
        }
        assertThat(snapshots.stream().map(snapshot -> snapshot.awaitResponse().getPosition()))
                .doesNotContain(lostPosition);
        assertThat(script.readCount(GROUP_ID, A)).as("the count with the tail").isEqualTo(2);
    }

    @Test
    void replicaThatHasCommittedATailAfterAJumpHidesItAcrossARestart() {
        Runnable heal = commitTailWithoutJumpEntry();
        script.getMachine(A).killProcess().run();
        script.runUntil(() -> isRunning(A));

        PendingResponse snapshot = script.submit(A, createSnapshotRead());
        script.runFor(LEASE_NANOS / 4);
        heal.run();

        assertThat(script.awaitSuccesses(List.of(snapshot)).getFirst().getPosition())
                .isGreaterThan(Positions.MIN_JUMP);
    }

    @Test
    void snapshotThatWaitsForAJumpEntryFailsWhenTheMajorityIsLost() {
        commitTailWithoutJumpEntry();
        PendingResponse snapshot = script.submit(A, createSnapshotRead());

        script.isolateSites(A);

        assertThat(snapshot.awaitResponse().getError().getCode()).isEqualTo(ErrorCode.NO_MAJORITY);
    }

    /** Returns the action that lets the group's messages pass again. */
    private Runnable commitTailWithoutJumpEntry() {
        Runnable heal = script.dropMessages(message -> message.body().groupId().equals(GROUP_ID));
        PendingResponse write = script.submit(A, script.createWrite(GROUP_ID));
        script.runFor(ROUND_TRIP_NANOS);
        script.changeMembership(A, MembershipChange.newBuilder().setMinPosition(1));
        script.runFor(LEASE_NANOS / 2);
        heal.run();
        script.runUntil(write::isAnswered);
        heal = script.dropMessages(message -> message.body().groupId().equals(GROUP_ID));
        script.runFor(LEASE_NANOS / 4);
        return heal;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 6, 8})
    void isolatedSitesServeSnapshotsOfAGroupWrittenJustBeforeAPowerLoss(int halfRoundTripCount) {
        script.runFor(LEASE_NANOS);
        script.submit(A, script.createWrite(GROUP_ID));
        script.runFor(halfRoundTripCount * ROUND_TRIP_NANOS / 2);
        rebootAllSites();
        script.runFor(2 * LEASE_NANOS);

        List.of(A, B, C).forEach(script::isolateSites);
        script.runFor(2 * LEASE_NANOS);

        assertThat(List.of(A, B, C))
                .map(site -> script.submit(site, createSnapshotRead()).awaitResponse())
                .filteredOn(Response::hasError)
                .isEmpty();
    }

    /** There are more groups than {@code JumpEntries} has pending requests. */
    @Test
    void isolatedSiteServesSnapshotsOfEarlierCommitsThatItLearnedAfterAJump() {
        List<String> groupIds = ScriptedCluster.listGroupIds(300);
        script.createGroups(groupIds);
        Runnable restart = script.getMachine(C).killProcess();
        script.commitWrites(A, groupIds, 1);
        script.runFor(LEASE_NANOS);
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setMinPosition(1)))
                .isNull();
        restart.run();
        script.runFor(5 * LEASE_NANOS);
        script.isolateSites(C);
        script.runFor(2 * LEASE_NANOS);

        List<PendingResponse> snapshots = groupIds.stream()
                .map(groupId -> script.submit(
                        C, createSnapshotRead().toBuilder().setGroupId(groupId).build()))
                .toList();

        assertThat(script.awaitSuccesses(snapshots)).map(Ledger::decodeCount).containsOnly(1L);
    }

    @Test
    void isolatedSiteServesASnapshotOfRowsThatItCopiedAfterAJump() {
        Runnable restart = script.getMachine(C).killProcess();
        script.commitWrites(A, List.of(GROUP_ID), 10);
        script.runFor(Timing.DEFAULT.promotionDelay().toNanos() + LEASE_NANOS);
        for (int index = 0; index < 12; index++) {
            script.commitWrites(A, List.of(GROUP_ID), 100);
        }
        script.runFor(2 * LEASE_NANOS);
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setMinPosition(1)))
                .isNull();
        restart.run();
        script.runUntil(() -> isRunning(C));
        script.runFor(20 * LEASE_NANOS);
        assertThat(script.getCounter(C, "installed_snapshots")).isPositive();

        assertThat(readSnapshotInIsolation(C).getError().getMessage()).isEmpty();
    }

    @Test
    void isolatedSiteServesASnapshotAfterARestartHasDroppedItsJumpRequest() {
        Runnable restart = script.getMachine(C).killProcess();
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setMinPosition(1)))
                .isNull();
        Runnable heal =
                script.addRule(transmission -> transmission.dropNodeMessages(NodeMessage.KindCase.FORWARDED_CALL));
        restart.run();
        script.runFor(5 * LEASE_NANOS);
        Runnable secondRestart = script.getMachine(C).killProcess();
        heal.run();
        secondRestart.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(readSnapshotInIsolation(C).getError().getMessage())
                .as("the error of the snapshot read")
                .isEmpty();
    }

    @Test
    void failedJumpRequestCountsAsLagAndIsRepeated() {
        Runnable heal = catchUpWithoutJumpEntry();
        script.runUntil(() -> getLaggingGroupCount(C) == 1);
        script.runFor(20 * LEASE_NANOS);

        heal.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(getLaggingGroupCount(C)).isZero();
        assertThat(readSnapshotInIsolation(C).getError().getMessage()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {B, C})
    void jumpRequestIsNotRepeatedWhileAVotersDiskIsFull(int fullDiskSite) {
        Runnable heal = catchUpWithoutJumpEntry();
        long commitPosition = script.describeReplica(GROUP_ID, A).getCommitPosition();
        Runnable freeDiskSpace = script.getHardware(fullDiskSite).fullDisk.addHold();
        script.runFor(20 * LEASE_NANOS);

        heal.run();
        script.runFor(10 * LEASE_NANOS);
        assertThat(script.describeReplica(GROUP_ID, A).getCommitPosition()).isEqualTo(commitPosition);

        freeDiskSpace.run();
        script.runFor(10 * LEASE_NANOS);
        assertThat(readSnapshotInIsolation(C).getError().getMessage()).isEmpty();
    }

    /** The tails exceed the limit of a leader, and none can commit before the shard map that has the jump. */
    @Test
    void jumpCommitsWhileUncommittedEntriesFillEveryLeader() {
        List<String> groupIds = ScriptedCluster.listGroupIds(400);
        script.createGroups(groupIds);
        Runnable heal = script.dropMessages(ScriptedCluster.SentMessage::isAccepted);
        for (String groupId : groupIds) {
            script.submit(
                    A,
                    script.createWrite(
                            groupId, script.testbed.registry().createAction(null, List.of(), List.of(), 12_000, 0)));
            script.runFor(LEASE_NANOS / 1_000);
        }
        script.runFor(ROUND_TRIP_NANOS);
        List<Runnable> restarts = ALL_SITES.stream()
                .map(site -> script.getMachine(site).cutPower())
                .toList();
        heal.run();
        Runnable passMap = script.dropMessages(sent -> sent.body().groupId().equals(ShardRecords.SYSTEM_GROUP_ID));
        restarts.forEach(Runnable::run);
        script.runFor(5 * LEASE_NANOS);
        passMap.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(script.cluster.getMembership().getLatestMap().getShardsList())
                .extracting(Shard::getRecoveryCount)
                .doesNotContain(0);
        assertThat(ALL_SITES).allMatch(this::isRunning);
        script.commitWrite(A);
    }

    /** The first change gives the system group a placement, so that its witnesses forward their reads. */
    @Test
    void jumpCommitsWhileBlockedCallsFillEveryNode() {
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setMinPosition(1)))
                .isNull();
        script.runFor(2 * LEASE_NANOS);
        Runnable passMap = script.dropMessages(sent -> sent.body().groupId().equals(ShardRecords.SYSTEM_GROUP_ID));
        ALL_SITES.forEach(site -> script.getMachine(site).cutPower().run());
        script.runUntil(() -> ALL_SITES.stream().allMatch(this::isRunning));
        script.runFor(2 * LEASE_NANOS);
        PendingResponse blockedWrite = script.submit(A, script.createWrite(GROUP_ID));
        ALL_SITES.forEach(site -> submitReadsUntilOverloaded(site, GROUP_ID));
        assertThat(blockedWrite.isAnswered()).isFalse();

        List<PendingResponse> mapReads = ALL_SITES.stream()
                .map(site -> script.submit(site, script.createRead(ShardRecords.SYSTEM_GROUP_ID)))
                .toList();
        script.runFor(ROUND_TRIP_NANOS);
        passMap.run();

        assertThat(blockedWrite.awaitResponse().getError().getMessage()).isEmpty();
        script.awaitSuccesses(mapReads);
    }

    @Test
    void pendingReadsOfTheSystemGroupAreBounded() {
        script.dropMessages(sent -> sent.body().groupId().equals(ShardRecords.SYSTEM_GROUP_ID));

        submitReadsUntilOverloaded(A, ShardRecords.SYSTEM_GROUP_ID);
    }

    /** A read counts as over 256 bytes, so these exceed the node's limit of 1 MiB. */
    private void submitReadsUntilOverloaded(int site, String groupId) {
        List<PendingResponse> reads = IntStream.range(0, 4_096)
                .mapToObj(_ -> script.submit(site, script.createRead(groupId)))
                .toList();
        assertThat(reads.getLast().awaitResponse().getError().getCode()).isEqualTo(ErrorCode.OVERLOADED);
    }

    private Response readSnapshotInIsolation(int site) {
        script.isolateSites(site);
        script.runFor(2 * LEASE_NANOS);
        return script.submit(site, createSnapshotRead()).awaitResponse();
    }

    private Request createSnapshotRead() {
        return script.createRequest(GROUP_ID)
                .setRead(Ledger.createRead(Consistency.SNAPSHOT))
                .build();
    }

    private Response readSnapshot(int site) {
        return script.awaitSuccesses(List.of(script.submit(site, createSnapshotRead())))
                .getFirst();
    }

    private Response readAtLeast(int site, long position) {
        Request.Builder read = script.createRead(GROUP_ID).toBuilder();
        read.getReadBuilder().setConsistency(Consistency.AT_LEAST).setPosition(position);
        return script.submit(site, read.build()).awaitResponse();
    }

    private void rebootAllSites() {
        ALL_SITES.forEach(site -> script.getMachine(site).cutPower().run());
        script.runUntil(() -> ALL_SITES.stream()
                .allMatch(site -> isRunning(site) && script.getMachine(site).hasSyncWatermark()));
        script.runFor(2 * LEASE_NANOS);
    }

    /** C learns a commit from before a jump. Its requests for the jump's entry are dropped until the returned action runs. */
    private Runnable catchUpWithoutJumpEntry() {
        Runnable restart = script.getMachine(C).killProcess();
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setMinPosition(1)))
                .isNull();
        Runnable heal =
                script.addRule(transmission -> transmission.dropNodeMessages(NodeMessage.KindCase.FORWARDED_CALL));
        restart.run();
        script.runFor(5 * LEASE_NANOS);
        return heal;
    }

    private long getLaggingGroupCount(int site) {
        return Objects.requireNonNull(script.getMachine(site).getStatus()).getLaggingGroupCount();
    }

    private List<Runnable> stopSites(List<Integer> sites) {
        return sites.stream().map(site -> script.getMachine(site).killProcess()).toList();
    }

    private List<MachineData.Backup> createBackups(List<Integer> sites) {
        return sites.stream()
                .map(site -> script.getMachine(site).getData().createBackup())
                .toList();
    }

    private void restoreBackups(List<Integer> sites, List<MachineData.Backup> backups, boolean keepsWatermarks) {
        List<Runnable> restarts = IntStream.range(0, sites.size())
                .mapToObj(index -> script.getMachine(sites.get(index))
                        .getData()
                        .restoreBackup(backups.get(index), keepsWatermarks))
                .toList();
        script.runFor(LEASE_NANOS);
        restarts.forEach(Runnable::run);
    }

    private long commitLostWrites() {
        script.commitWrite(A);
        return script.commitWrite(A);
    }

    private boolean isRunning(int site) {
        NodeStatus status = script.getMachine(site).getStatus();
        return status != null && status.getState() == NodeState.RUNNING;
    }

    private void assertRefusesPosition(int site, long lostPosition) {
        assertThat(script.commitWrite(site)).isGreaterThan(Positions.MIN_JUMP);
        Request.Builder write = script.createWrite(GROUP_ID).toBuilder();
        write.getCommitBuilder()
                .setBasePosition(lostPosition)
                .setHistoryId(script.getHistoryId(GROUP_ID, lostPosition));
        Request.Builder watch =
                script.createRequest(GROUP_ID).setWatch(script.createWatchAfter(GROUP_ID, lostPosition));

        assertThat(script.execute(site, write.build())
                        .awaitResponse()
                        .getError()
                        .getCode())
                .isEqualTo(ErrorCode.STALE_POSITION);
        assertThat(script.submit(site, watch.build()).awaitResponse().getError().getCode())
                .isEqualTo(ErrorCode.POSITION_TOO_OLD);
    }
}
