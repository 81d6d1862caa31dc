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

import io.kopra.api.ReadVersion;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.WatchRequest;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which a majority may have lost commits, so that positions can repeat. */
class HistoryIdScenarioTest {
    private static final List<Integer> ALL_SITES = List.of(A, B, C, D, E);

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostCommitIsNoBaseAfterEveryDiskIsRestored(boolean keepsWatermarks) {
        List<Runnable> restarts = stopSites(ALL_SITES);
        List<MachineData.Backup> backups = createBackups(ALL_SITES);
        restarts.forEach(Runnable::run);
        Response lostCommit = commitLostWrites();

        restoreBackups(ALL_SITES, backups, keepsWatermarks);

        assertRefusesLostCommit(A, lostCommit);
    }

    @Test
    void lostCommitIsNoBaseWhileAMinorityKeepsRunning() {
        List<Integer> sites = List.of(A, B, C);
        Runnable heal = script.isolateSites(D, E);
        List<Runnable> restarts = stopSites(sites);
        List<MachineData.Backup> backups = createBackups(sites);
        restarts.forEach(Runnable::run);
        Response lostCommit = commitLostWrites();

        restoreBackups(sites, backups, false);
        heal.run();

        assertRefusesLostCommit(D, lostCommit);
    }

    @Test
    void lostCommitIsNoBaseAfterAForcedStartOnAnOldDisk() {
        Runnable heal = script.isolateSites(D, E);
        List<MachineData.Backup> backups = createBackups(List.of(C));
        Response lostCommit = commitLostWrites();
        stopSites(List.of(A, B));
        restoreBackups(List.of(C), backups, false);
        heal.run();
        script.runFor(2 * LEASE_NANOS);

        script.changeMembership(C, MembershipChange.newBuilder().setForceStart(true));

        assertRefusesLostCommit(C, lostCommit);
        assertThat(script.cluster.getMembership().getLatestMap().getShardsList())
                .extracting(Shard::getGeneration)
                .doesNotContain(0L);
    }

    @Test
    void oneSiteGetsANewGenerationOnlyAfterARebootAndKeepsItsPositions() {
        ScriptedCluster oneSite = new ScriptedCluster(Timing.DEFAULT, List.of(1));
        oneSite.cluster.startNodes();
        oneSite.commitWrite(A);

        oneSite.getMachine(A).killProcess().run();
        assertThat(oneSite.commitWrite(A)).isEqualTo(2);
        assertThat(oneSite.countGenerations()).isZero();
        oneSite.getMachine(A).cutPower().run();
        assertThat(oneSite.commitWrite(A)).isEqualTo(3);
        assertThat(oneSite.countGenerations()).isEqualTo(1);
    }

    @Test
    void restartBeforeTheNewGenerationDoesNotCancelIt() {
        Runnable heal = script.dropMessages(_ -> true);
        ALL_SITES.forEach(site -> script.getMachine(site).cutPower().run());
        script.runUntil(() -> ALL_SITES.stream().allMatch(this::isRunning));
        script.runFor(2 * LEASE_NANOS);

        stopSites(ALL_SITES).forEach(Runnable::run);
        heal.run();

        script.commitWrite(A);
        assertThat(script.cluster.getMembership().getLatestMap().getShardsList())
                .extracting(Shard::getGeneration)
                .doesNotContain(0L);
        script.auditCluster();
    }

    @Test
    void generationIsUnchangedAfterAMinorityRebootsOrEveryProcessRestarts() {
        List.of(A, B).forEach(site -> script.getMachine(site).cutPower().run());
        script.runUntil(() -> ALL_SITES.stream()
                .allMatch(site -> isRunning(site) && script.getMachine(site).hasSyncWatermark()));
        stopSites(ALL_SITES).forEach(Runnable::run);

        script.commitWrite(A);
        assertThat(script.cluster.getMembership().getLatestMap().getShardsList())
                .extracting(Shard::getGeneration)
                .containsOnly(0L);
    }

    @Test
    void resetTokenOfCurrentReadsDoesNotRevertWhileAReaderLacksTheShardReset() {
        script.makeReader(GROUP_ID, B);
        Runnable heal = script.isolateSites(B);
        script.getMachine(A)
                .changeMembership(
                        MembershipChange.newBuilder().setDeclareRollback(true).build(), _ -> {});
        List<PendingResponse> homeReads = new ArrayList<>();
        long initialReadCount = script.getCounter(B, "local_reads");
        while (!hasNewResetToken(homeReads)) {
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

    @Test
    @KnownBug(name = "reset_token_reverts_at_isolated_reader", failure = "the reset token of the later read")
    void resetTokenOfASnapshotReadDoesNotRevertAtAnIsolatedReader() {
        script.makeReader(GROUP_ID, B);
        Runnable _ = script.isolateSites(B);
        script.getMachine(A)
                .changeMembership(
                        MembershipChange.newBuilder().setDeclareRollback(true).build(), _ -> {});
        List<PendingResponse> snapshotReads = new ArrayList<>();
        while (!hasNewResetToken(snapshotReads)) {
            assertThat(snapshotReads).hasSizeLessThan(1_000);
            snapshotReads.add(script.submit(A, createSnapshotRead()));
            script.submit(B, script.createRead(GROUP_ID));
            script.runFor(ROUND_TRIP_NANOS / 9);
        }

        Response laterRead = script.submit(B, script.createRead(GROUP_ID)).awaitResponse();

        assertThat(laterRead)
                .as("the reset token of the later read")
                .matches(read -> read.hasError() || read.getResetToken() != 0);
    }

    @Test
    @KnownBug(name = "positions_fall_and_repeat", failure = "the read of at least the lost position")
    void readOfAtLeastALostPositionReturnsNoStateWithoutItsCommit() {
        List<Runnable> restarts = stopSites(ALL_SITES);
        List<MachineData.Backup> backups = createBackups(ALL_SITES);
        restarts.forEach(Runnable::run);
        Response lostCommit = commitLostWrites();
        restoreBackups(ALL_SITES, backups, false);
        script.commitWrites(A, List.of(GROUP_ID), 2);

        assertThat(readAtLeast(A, lostCommit.getPosition()).hasError())
                .as("the read of at least the lost position")
                .isTrue();
    }

    /** Unless the group is idle, the first power loss leaves the write in a tail. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isolatedSiteServesAReadOfAtLeastAPositionFromBeforeTwoReboots(boolean isGroupIdle) {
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
        assertThat(response.getPosition()).isEqualTo(position);
        assertThat(script.countGenerations()).isEqualTo(2);
    }

    @Test
    void isolatedSiteRefusesAPositionFromBeforeARebootThatItsReplicaLacks() {
        script.dropMessages(message ->
                message.receiverSite() == C && message.body().groupId().equals(GROUP_ID));
        long position = script.commitWrite(A);
        List.of(A, B, D).forEach(site -> script.getMachine(site).cutPower().run());
        script.commitWrite(A);
        script.runFor(2 * LEASE_NANOS);
        script.isolateSites(C);
        script.runFor(2 * LEASE_NANOS);

        assertThat(readAtLeast(C, position).getError().getCode()).isEqualTo(ErrorCode.NO_MAJORITY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isolatedReaderIsNotBehindASnapshotAtAnotherSite(boolean restartsSite) {
        script.makeReader(GROUP_ID, B);
        script.isolateSites(B);
        script.getMachine(A)
                .changeMembership(
                        MembershipChange.newBuilder().setDeclareRollback(true).build(), _ -> {});
        script.runUntil(
                () -> script.cluster.getMembership().getLatestMap().getShards(0).getGeneration() != 0);
        script.runFor(ROUND_TRIP_NANOS);
        if (restartsSite) {
            script.getMachine(C).killProcess().run();
            script.runUntil(() -> isRunning(C));
        }

        // The checker reports a current read that lacks this write after any response has had it.
        PendingResponse write = script.execute(A, script.createWrite(GROUP_ID));
        long initialReadCount = script.getCounter(B, "local_reads");
        for (long endNanos = script.getNowNanos() + 2 * LEASE_NANOS; script.getNowNanos() < endNanos; ) {
            script.submit(C, createSnapshotRead());
            script.submit(B, script.createRead(GROUP_ID));
            script.runFor(ROUND_TRIP_NANOS / 3);
        }

        script.awaitSuccesses(List.of(write));
        assertThat(script.getCounter(B, "local_reads")).isGreaterThan(initialReadCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {A, C, E})
    void powerLossOfAllSitesCostsNoCommitAndKeepsEveryBase(int site) {
        script.commitWrite(A);
        Response earlier = executeRequest(A, script.createRead(GROUP_ID));
        rebootAllSites();

        PendingResponse watch = script.submit(site, createWatch(earlier, /* isPositionsOnly= */ false));
        Response current = executeRequest(site, script.createRead(GROUP_ID));
        executeRequest(site, createExactRead(earlier));
        Response commit = executeRequest(site, createWriteOn(earlier));

        assertThat(ReadVersion.fromResponse(current)).isEqualTo(ReadVersion.fromResponse(earlier));
        assertThat(commit.getPosition()).isEqualTo(earlier.getPosition() + 1);
        assertThat(watch.awaitResponse().getChangesList())
                .extracting(Change::getHistoryId)
                .containsExactly(commit.getHistoryId());
    }

    /** Both boots from the copy have the same incarnation and ballot, so only their run ids differ. */
    @Test
    void transactionIdThatIsRepeatedAfterARollbackGetsAnotherHistoryId() {
        ScriptedCluster oneSite = new ScriptedCluster(Timing.DEFAULT, List.of(1));
        oneSite.cluster.startNodes();
        oneSite.commitWrite(A);
        MachineData data = oneSite.getMachine(A).getData();
        MachineData.Backup backup = data.createBackup();
        Request write = oneSite.createWrite(GROUP_ID);
        List<Response> commits = new ArrayList<>();
        for (int bootCount = 0; bootCount < 2; bootCount++) {
            data.restoreBackup(backup, false).run();
            oneSite.runFor(3 * LEASE_NANOS);
            commits.addAll(oneSite.awaitSuccesses(List.of(oneSite.submit(A, write))));
        }

        assertThat(commits).map(Response::getPosition).containsExactly(2L, 2L);
        assertThat(commits).map(Response::getHistoryId).doesNotHaveDuplicates();
    }

    @Test
    void lostCommitIsNoBaseAfterARecovery() {
        Runnable heal = script.dropMessages(sent -> sent.receiverSite() == C || sent.receiverSite() == E);
        script.commitWrites(A, List.of(GROUP_ID), 3);
        Response lostCommit = commitLostWrites();
        List.of(A, B, D)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        heal.run();
        script.runFor(5 * LEASE_NANOS);
        LostMembers.Builder lostMembers = LostMembers.newBuilder().addAllMemberIds(List.of(1, 2, 4));
        assertThat(script.changeMembership(C, MembershipChange.newBuilder().setDeclareLost(lostMembers)))
                .isNull();
        script.awaitSettledMembers();

        assertRefusesLostCommit(C, lostCommit);
    }

    @Test
    void shardThatWaitsForANewGenerationServesOnlyTheMinimumPositionsThatItHas() {
        long position = script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable heal = script.dropMessages(message -> !message.body().groupId().equals(GROUP_ID));
        ALL_SITES.forEach(site -> script.getMachine(site).cutPower().run());
        script.runUntil(() -> ALL_SITES.stream().allMatch(this::isRunning));
        script.runFor(2 * LEASE_NANOS);

        assertThat(readAtLeast(A, position).getPosition()).isEqualTo(position);
        assertThat(readAtLeast(A, position + 1).getError().getMessage()).contains("waits for a new shard generation");
        heal.run();
        script.auditCluster();
    }

    @Test
    void lostCommitIsNoBaseAfterARollbackPastSeveralReboots() {
        List<Runnable> restarts = stopSites(ALL_SITES);
        List<MachineData.Backup> backups = createBackups(ALL_SITES);
        restarts.forEach(Runnable::run);
        for (int rebootCount = 0; rebootCount < 3; rebootCount++) {
            rebootAllSites();
        }
        Response lostCommit = commitLostWrites();

        restoreBackups(ALL_SITES, backups, false);

        assertRefusesLostCommit(A, lostCommit);
    }

    @Test
    void snapshotDoesNotShowARestoredTailWithALostHistoryId() {
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable heal = script.dropMessages(message -> message.body().groupId().equals(GROUP_ID));
        script.submit(A, script.createWrite(GROUP_ID));
        script.runFor(ROUND_TRIP_NANOS);
        List<Runnable> restarts = stopSites(ALL_SITES);
        List<MachineData.Backup> backups = createBackups(ALL_SITES);
        heal.run();
        restarts.subList(B, E + 1).forEach(Runnable::run);
        long lostHistoryId = script.getHistoryId(GROUP_ID, script.commitWrite(B));
        restarts.getFirst().run();

        restoreBackups(ALL_SITES, backups, false);

        List<PendingResponse> snapshots = new ArrayList<>();
        for (long endNanos = script.getNowNanos() + 5 * LEASE_NANOS; script.getNowNanos() < endNanos; ) {
            snapshots.add(script.submit(A, createSnapshotRead()));
            script.runFor(ROUND_TRIP_NANOS / 3);
        }
        assertThat(snapshots.stream().map(snapshot -> snapshot.awaitResponse().getHistoryId()))
                .doesNotContain(lostHistoryId);
        assertThat(script.readCount(GROUP_ID, A)).as("the count with the tail").isEqualTo(2);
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

    @Test
    void isolatedSiteServesSnapshotsOfEarlierCommitsThatItLearnedAfterAShardReset() {
        List<String> groupIds = ScriptedCluster.listGroupIds(300);
        script.createGroups(groupIds);
        Runnable restart = script.getMachine(C).killProcess();
        script.commitWrites(A, groupIds, 1);
        script.runFor(LEASE_NANOS);
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setDeclareRollback(true)))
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
    void isolatedSiteServesASnapshotOfRowsThatItCopiedAfterAShardReset() {
        Runnable restart = script.getMachine(C).killProcess();
        script.commitWrites(A, List.of(GROUP_ID), 10);
        script.runFor(Timing.DEFAULT.promotionDelay().toNanos() + LEASE_NANOS);
        for (int index = 0; index < 12; index++) {
            script.commitWrites(A, List.of(GROUP_ID), 100);
        }
        script.runFor(2 * LEASE_NANOS);
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setDeclareRollback(true)))
                .isNull();
        restart.run();
        script.runUntil(() -> isRunning(C));
        script.runFor(20 * LEASE_NANOS);
        assertThat(script.getCounter(C, "installed_snapshots")).isPositive();

        assertThat(readSnapshotInIsolation(C).getError().getMessage()).isEmpty();
    }

    /** The tails exceed the limit of a leader, and none can commit before the shard map that has the new generation. */
    @Test
    void generationCommitsWhileUncommittedEntriesFillEveryLeader() {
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
                .extracting(Shard::getGeneration)
                .doesNotContain(0L);
        assertThat(ALL_SITES).allMatch(this::isRunning);
        script.commitWrite(A);
    }

    /** The first change gives the system group a placement, so that its witnesses forward their reads. */
    @Test
    void generationCommitsWhileBlockedCallsFillEveryNode() {
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setDeclareRollback(true)))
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

    private static boolean hasNewResetToken(List<PendingResponse> reads) {
        return reads.stream()
                .anyMatch(read -> read.isAnswered() && read.awaitResponse().getResetToken() != 0);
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

    private Response commitLostWrites() {
        script.commitWrite(A);
        return executeRequest(A, script.createWrite(GROUP_ID));
    }

    private boolean isRunning(int site) {
        NodeStatus status = script.getMachine(site).getStatus();
        return status != null && status.getState() == NodeState.RUNNING;
    }

    /** Extends the surviving history past the position of {@code lostCommit}. At each step, only its own state is a base. */
    private void assertRefusesLostCommit(int site, Response lostCommit) {
        Response current = executeRequest(site, script.createRead(GROUP_ID));
        assertThat(current.getPosition()).isLessThan(lostCommit.getPosition());
        while (current.getPosition() <= lostCommit.getPosition() + 1) {
            assertThat(List.of(createWriteOn(lostCommit), createExactRead(lostCommit)))
                    .map(request -> script.execute(site, request)
                            .awaitResponse()
                            .getError()
                            .getCode())
                    .containsOnly(ErrorCode.STALE_POSITION);
            assertThat(List.of(false, true))
                    .map(isPositionsOnly -> script.submit(site, createWatch(lostCommit, isPositionsOnly))
                            .awaitResponse()
                            .getError()
                            .getCode())
                    .containsOnly(ErrorCode.POSITION_TOO_OLD);
            assertThat(readAtLeast(site, lostCommit.getPosition()).getHistoryId())
                    .isEqualTo(current.getHistoryId());

            executeRequest(site, createExactRead(current));
            PendingResponse watch = script.submit(site, createWatch(current, /* isPositionsOnly= */ false));
            current = executeRequest(site, createWriteOn(current));
            assertThat(watch.awaitResponse().getChangesList())
                    .extracting(Change::getHistoryId)
                    .containsExactly(current.getHistoryId());
        }
    }

    private Response executeRequest(int site, Request request) {
        return script.awaitSuccesses(List.of(script.execute(site, request))).getFirst();
    }

    private Request createWriteOn(Response base) {
        Request.Builder write = script.createWrite(GROUP_ID).toBuilder();
        write.getCommitBuilder().setBasePosition(base.getPosition()).setHistoryId(base.getHistoryId());
        return write.build();
    }

    private Request createExactRead(Response base) {
        return script.createRequest(GROUP_ID)
                .setRead(Ledger.createRead(Consistency.EXACT)
                        .setPosition(base.getPosition())
                        .setHistoryId(base.getHistoryId()))
                .build();
    }

    private Request createWatch(Response base, boolean isPositionsOnly) {
        return script.createRequest(GROUP_ID)
                .setWatch(WatchRequest.newBuilder()
                        .setAfterPosition(base.getPosition())
                        .setHistoryId(base.getHistoryId())
                        .setIsPositionsOnly(isPositionsOnly))
                .build();
    }
}
