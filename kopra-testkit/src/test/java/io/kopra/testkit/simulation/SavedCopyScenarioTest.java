package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.api.proto.AcknowledgeForksRequest;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.ListSavedCopiesRequest;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.PrepareErasureRequest;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.SavedCopy;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.wire.Applied;
import io.kopra.core.wire.StableNotice;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.workload.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a replica discards after a fork is saved first, and reported until an operator acknowledges it. */
class SavedCopyScenarioTest {
    private final ForkedCluster forked = new ForkedCluster(3);
    private final ScriptedCluster script = forked.script;

    /** No request and no message of the scrubber helps. */
    @ParameterizedTest
    @CsvSource({
        "ab, 1, 1",
        "ab, 1, 3",
        "ab, 3, 1",
        "ac, 1, 1",
        "ac, 1, 3",
        "ac, 3, 1",
        "cb, 1, 1",
        "cb, 1, 3",
        "cb, 3, 1",
        "abc, 1, 1"
    })
    void forkIsReportedWithinFourLeaseDurations(String fullSites, int firstCount, int secondCount) {
        Runnable heal = forkGroup(fullSites, firstCount, secondCount);
        Runnable _ = script.dropMessages(sent -> sent.message().hasScrub());

        heal.run();
        script.runFor(4 * LEASE_NANOS);

        // The restored node may save the rejected side too.
        assertThat(forked.listReportedCopies())
                .hasSizeLessThanOrEqualTo(2)
                .extracting(SavedCopy::getCause)
                .containsOnly(SavedCopy.Cause.FORK);
        assertLostCommitsAreSaved();
    }

    /** Each side has trimmed its log, so only the change lists show the fork. */
    @Test
    void forkWithDisjointFullSitesIsReportedWithinFourLeaseDurations() {
        Runnable heal = forked.forkCluster(
                () -> {
                    forked.commitPlacement(GROUP_ID, A, List.of(A, C));
                    commitWrites(A, 1);
                },
                () -> {
                    forked.commitPlacement(GROUP_ID, B, List.of(B, C));
                    commitWrites(B, 1);
                });
        Runnable _ = script.dropMessages(sent -> sent.message().hasScrub());

        heal.run();
        script.runFor(4 * LEASE_NANOS);

        assertThat(forked.listReportedCopies()).isNotEmpty();
        assertLostCommitsAreSaved();
    }

    @Test
    void copySurvivesAPowerLossAtEachStepOfTheRepair() {
        for (int stepCount = 0; stepCount < 60; stepCount++) {
            SavedCopyScenarioTest test = new SavedCopyScenarioTest();
            test.forkGroup("ab", 3, 2).run();
            test.script.runUntil(() -> test.script.sentMessages.stream()
                    .anyMatch(sent -> sent.message().getFork().hasRejection()));
            test.script.cutPowerAfterSteps(B, stepCount);
            test.script.runFor(10 * LEASE_NANOS);
            test.assertLostCommitsAreSaved();
        }
    }

    /** C leads and acknowledges the write, and A never learns that it is committed. The other group's votes reveal the rollback. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acknowledgedEntryInATailIsSavedBeforeItIsOverwritten(boolean awaitsSuspicion) {
        forked.awaitsSuspicion = awaitsSuspicion;
        forked.commitPlacement(GROUP_ID, C, List.of(C, B));
        Runnable heal = forked.forkCluster(
                () -> {
                    forked.commitPlacement("other", C, List.of(C, A));
                    forked.submitWrite(GROUP_ID, C);
                    script.runUntil(() -> !forked.commits.isEmpty());
                },
                () -> commitWrites(B, 2));

        heal.run();
        script.runFor(5 * LEASE_NANOS);

        assertThat(forked.listReportedCopies())
                .extracting(SavedCopy::getCause)
                .containsExactly(SavedCopy.Cause.OVERWRITTEN_ENTRIES);
        assertLostCommitsAreSaved();
    }

    @Test
    void overwrittenEntryIsNeitherReportedNorKeptIfNoVoterHasLostVotes() {
        forked.commitPlacement(GROUP_ID, A, List.of(A, B));
        script.runFor(LEASE_NANOS);
        Runnable heal = script.isolateSites(A);
        forked.submitWrite(GROUP_ID, A);
        script.runFor(LEASE_NANOS);
        script.getMachine(A).killProcess().run();
        script.commitWrite(B);

        heal.run();
        script.runUntil(() -> script.getCounter(A, "learned_entries") > 0);
        assertThat(findErasureBlocker(A)).get().asString().contains("has not yet decided");
        script.runFor(3 * LEASE_NANOS);

        assertThat(findErasureBlocker(A)).isEmpty();
        assertThat(forked.listReportedCopies()).isEmpty();
    }

    @Test
    void copyOutlivesAMoveAndARestartAndBlocksErasureUntilItIsAcknowledged() {
        SavedCopy copy = saveCopyAtB();
        drainNodeB();
        restartNode(B);

        assertThat(forked.listReportedCopies()).containsExactly(copy);
        assertLostCommitsAreSaved();
        assertThat(findErasureBlocker(B)).get().asString().contains("kopra fork acknowledge");

        AcknowledgeForksRequest request = AcknowledgeForksRequest.newBuilder()
                .addCopyIds(copy.getCopyId())
                .setGroupId(GROUP_ID)
                .build();
        for (Machine machine : script.cluster.getMachines()) {
            forked.<Boolean>callNode(
                    machine, (node, onResult) -> node.acknowledgeForks(request, () -> onResult.accept(true)));
        }
        restartNode(B);

        assertThat(forked.listReportedCopies()).isEmpty();
        assertThat(Objects.requireNonNull(script.getMachine(A).getStatus()).getDivergencesList())
                .isEmpty();
        assertThat(countStoredPages(B)).isZero();
        assertThat(findErasureBlocker(B)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true,false", "false,false", "true,true", "false,true"})
    void pagesAreErasedFiveDaysAfterTheDeletionOfTheirGroup(boolean isDeleted, boolean hasShardLeft) {
        saveCopyAtB();
        if (hasShardLeft) {
            drainNodeB();
        }
        if (isDeleted) {
            CommitRequest.Builder commit = forked.createCommit().setDeleteGroup(DeleteGroup.getDefaultInstance());
            script.awaitSuccesses(List.of(script.execute(
                    A, script.createRequest(GROUP_ID).setCommit(commit).build())));
        }
        script.runFor(LEASE_NANOS);
        assertThat(countStoredPages(B)).isOne();

        script.getHardware(B).clock.stepWallClock(Duration.ofDays(5).toMillis());
        script.runFor(LEASE_NANOS);

        assertThat(countStoredPages(B)).isEqualTo(isDeleted ? 0 : 1);
        assertThat(forked.listReportedCopies()).hasSize(1);
    }

    /** C acknowledges a write, and returns to its snapshot before A learns of the commit. */
    @Test
    void commitIsSavedAlthoughNoPeerHasSeenItsRestoredLeaderVote() {
        loseCommitOfRestoredLeader();
    }

    private void loseCommitOfRestoredLeader() {
        forked.commitPlacement(GROUP_ID, C, List.of(C, A, B));
        forked.commitWrite(GROUP_ID, C);
        script.runFor(LEASE_NANOS);
        Runnable heal = forked.forkCluster(
                () -> {
                    long _ = forked.submitWrite(GROUP_ID, C);
                    script.runUntil(() -> forked.commits.size() == 2);
                },
                () -> commitWrites(B, 2));

        heal.run();
        script.runFor(20 * LEASE_NANOS);

        forked.includesUnreported = true;
        assertLostCommitsAreSaved();
    }

    /** The tail is the same as if C had crashed before its own vote was durable, so a report would be false after most crashes. */
    @Test
    @KnownBug(name = "restored_leader_loses_commit_without_report", failure = "the reported copies")
    void commitIsReportedAlthoughNoPeerHasSeenItsRestoredLeaderVote() {
        loseCommitOfRestoredLeader();

        assertThat(forked.listReportedCopies()).as("the reported copies").isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void discardedTailIsDeletedAfterADayOrByAnErasure(boolean isErased) {
        loseCommitOfRestoredLeader();
        restartNode(A);
        assertThat(countStoredPages(A)).isOne();

        if (isErased) {
            assertThat(findErasureBlocker(A)).isEmpty();
        } else {
            script.getHardware(A).clock.stepWallClock(Duration.ofDays(1).toMillis());
        }
        script.runFor(LEASE_NANOS);

        assertThat(countStoredPages(A)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unreportedCopyOutlivesTheRemovalOfItsNode(boolean isRetained) {
        if (isRetained) {
            eraseRestoredDisk(false);
        } else {
            loseCommitOfRestoredLeader();
        }
        assertUnreportedCopiesOutliveRemoval(() -> {});
    }

    @ParameterizedTest
    @ValueSource(ints = {B, C})
    void discardedTailIsNotHandedToAFullDisk(int fullSite) {
        loseCommitOfRestoredLeader();

        assertUnreportedCopiesOutliveRemoval(() -> {
            String nodeName = script.getMachine(A).getName();
            assertThat(script.changeMembership(B, MembershipChange.newBuilder().setDrain(nodeName)))
                    .isNull();
            script.awaitSettledMembers();
            Runnable _ = script.getHardware(fullSite).fullDisk.addHold();
        });
    }

    /** Removes the node of site A, after {@code beforeRemoval}. */
    private void assertUnreportedCopiesOutliveRemoval(Runnable beforeRemoval) {
        forked.includesUnreported = true;
        List<SavedCopy> copies = listUnreportedCopies(A);
        assertThat(copies).isNotEmpty();
        Member newNode = script.cluster.addMachine(A).createMember();
        assertThat(script.changeMembership(B, MembershipChange.newBuilder().setAdd(newNode)))
                .isNull();
        script.awaitSettledMembers();
        beforeRemoval.run();

        script.cluster.markRetiring(script.getMachine(A));
        assertThat(script.changeMembership(
                        B,
                        MembershipChange.newBuilder()
                                .setDecommission(script.getMachine(A).getName())))
                .isNull();
        script.awaitSettledMembers();
        script.runFor(5 * LEASE_NANOS);

        assertThat(countStoredPages(A)).isZero();
        assertThat(Stream.of(B, C).flatMap(site -> listUnreportedCopies(site).stream()))
                .containsAll(copies);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forkIsSavedAlthoughTheRestoredDiskIsErased(boolean restartsSurvivor) {
        eraseRestoredDisk(restartsSurvivor);

        forked.includesUnreported = true;
        assertLostCommitsAreSaved();
    }

    @Test
    @KnownBug(name = "erased_snapshot_disk_hides_fork", failure = "the reported copies")
    void forkIsReportedAlthoughTheRestoredDiskIsErased() {
        eraseRestoredDisk(false);

        assertOverwrittenEntriesAreReported();
    }

    @Test
    @KnownBug(name = "erased_snapshot_disk_hides_fork", failure = "the reported copies")
    void forkIsReportedAlthoughTheSurvivorAlsoRestarts() {
        eraseRestoredDisk(true);

        assertOverwrittenEntriesAreReported();
    }

    private void assertOverwrittenEntriesAreReported() {
        assertThat(forked.listReportedCopies())
                .as("the reported copies")
                .extracting(SavedCopy::getCause)
                .containsExactly(SavedCopy.Cause.OVERWRITTEN_ENTRIES);
    }

    /** C leads and acknowledges a write that only A's tail has. Its disk is erased before A can prove its rollback. */
    private void eraseRestoredDisk(boolean restartsSurvivor) {
        forked.commitPlacement(GROUP_ID, C, List.of(C, B));
        Runnable heal = forked.forkCluster(
                () -> {
                    forked.submitWrite(GROUP_ID, C);
                    script.runUntil(() -> !forked.commits.isEmpty());
                },
                () -> commitWrites(B, 2));
        script.getMachine(C).getData().wipeDisks().run();
        if (restartsSurvivor) {
            restartNode(B);
        }

        heal.run();
        script.runFor(10 * LEASE_NANOS);
    }

    @Test
    void replicaWithAFullDiskSavesItsPagesOnAnotherNode() {
        forked.commitPlacement(GROUP_ID, A, List.of(A, B));
        script.runFor(LEASE_NANOS);
        Runnable heal = forked.forkCluster(() -> commitWrites(A, 9), () -> {
            commitWrites(B, 1);
            for (int index = 0; index < 3; index++) {
                Action action = script.testbed
                        .registry()
                        .createAction(null, List.of(), List.of(), Limits.MAX_PAGE_BYTES / 2, 0);
                script.awaitSuccesses(List.of(script.execute(B, script.createWrite(GROUP_ID, action))));
            }
        });
        Runnable freeDisk = script.getHardware(B).fullDisk.addHold();

        heal.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(countStoredPages(B)).isZero();
        assertThat(countStoredPages(A)).isGreaterThan(1);
        freeDisk.run();
        assertLostCommitsAreSaved();
    }

    @Test
    void replicaKeepsItsRowsWhileNoDiskHasSpaceForThem() {
        Runnable heal = forkGroup("ab", 3, 1);
        List<Runnable> diskHolds = Stream.of(A, B, C)
                .map(site -> script.getHardware(site).fullDisk.addHold())
                .toList();
        heal.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(forked.listReportedCopies()).isEmpty();
        assertThat(Objects.requireNonNull(script.getMachine(A).getStatus()).getDivergencesList())
                .anyMatch(divergence -> divergence.getRepairedSitesCount() == 0);

        diskHolds.forEach(Runnable::run);
        script.runFor(10 * LEASE_NANOS);
        assertLostCommitsAreSaved();
    }

    @Test
    void replicaWithAFullDiskVotesForACurrentRead() {
        forked.commitPlacement(GROUP_ID, A, List.of(A, B));
        commitWrites(A, 3);
        Runnable _ = script.getHardware(B).fullDisk.addHold();

        assertReadSucceedsWithoutSiteC();
    }

    @Test
    void rejectedReplicaWithAFullDiskVotesForACurrentRead() {
        Runnable heal = forkGroup("ab", 3, 1);
        Runnable _ = script.getHardware(B).fullDisk.addHold();
        heal.run();

        assertReadSucceedsWithoutSiteC();
    }

    @ParameterizedTest
    @CsvSource({"ab, 1", "ab, 3", "ba, 3"})
    void rejectedReplicaServesNoCurrentReadWhileItCannotSaveItsRows(String fullSites, int firstCount) {
        Runnable heal = forkGroup(fullSites, firstCount, 1);
        Runnable _ = script.getHardware(B).fullDisk.addHold();
        heal.run();
        script.runFor(10 * LEASE_NANOS);

        Response response = script.submit(B, script.createRead(GROUP_ID)).awaitResponse();

        long keptHistoryId = forked.commits.get(firstCount - 1).response().getHistoryId();
        assertThat(response).matches(read -> read.hasError() || read.getHistoryId() == keptHistoryId);
    }

    /** B leads and reads locally. Its ballot is the higher one, so the change lists of A leave no mark. */
    @Test
    void rejectedReplicaServesNoLocalReadWhileItSavesItsRows() {
        forked.commitPlacement(GROUP_ID, B, List.of(B, A));
        script.runFor(LEASE_NANOS);
        Runnable heal = forked.forkCluster(() -> commitWrites(A, 5), () -> {
            commitWrites(B, 1);
            restartNode(B);
            commitWrites(B, 1);
        });
        Runnable deliverRejections =
                script.dropMessages(sent -> sent.message().getFork().hasRejection());
        heal.run();
        script.runFor(10 * LEASE_NANOS);
        long keptHistoryId = forked.commits.get(4).response().getHistoryId();
        // The first reads of a connection lack the clock evidence for a local one.
        for (int count = 0; count < 10; count++) {
            var _ = script.submit(B, script.createRead(GROUP_ID));
            script.runFor(LEASE_NANOS / 10);
        }
        assertThat(script.getCounter(B, "local_reads")).isPositive();
        script.sentMessages.clear();
        deliverRejections.run();
        script.runUntil(() -> script.sentMessages.stream()
                .anyMatch(sent -> sent.senderSite() == A
                        && sent.receiverSite() == B
                        && sent.message().getFork().hasRejection()));
        Runnable resumeStore = script.getHardware(B).hungStore.addHold();
        script.runFor(ScriptedCluster.ROUND_TRIP_NANOS);

        ScriptedCluster.PendingResponse read = script.submit(B, script.createRead(GROUP_ID));
        script.runFor(ScriptedCluster.ROUND_TRIP_NANOS);
        resumeStore.run();

        assertThat(read.awaitResponse())
                .matches(response -> response.hasError() || response.getHistoryId() == keptHistoryId);
    }

    /** The second side becomes stable only after the rebuild of C, and that notice is the first message that reaches A. */
    @Test
    void witnessTrimsNothingOnAStableNoticeOfTheOtherSide() {
        forked.commitPlacement(GROUP_ID, C, List.of(C, B));
        script.runFor(LEASE_NANOS);
        Runnable healReports = script.dropMessages(sent -> sent.body() instanceof Applied);
        Runnable heal = forked.forkCluster(() -> commitWrites(A, 1), () -> commitWrites(B, 1));
        Runnable healWitness = script.dropMessages(sent -> (sent.senderSite() == A || sent.receiverSite() == A)
                && sent.body().groupId().equals(GROUP_ID)
                && !(sent.body() instanceof StableNotice));

        heal.run();
        script.runFor(LEASE_NANOS);
        healReports.run();
        script.runFor(40 * LEASE_NANOS);
        assertThat(script.describeReplica(GROUP_ID, A).getStablePosition()).isOne();
        healWitness.run();
        script.runFor(40 * LEASE_NANOS);

        assertLostCommitsAreSaved();
    }

    /** B has not voted for the entries that the witness C retains, so its lost disk cannot have forked them. */
    @Test
    void restartDuringARebuildReportsNothingForEntriesThatTheLostVoterMissed() {
        forked.commitPlacement(GROUP_ID, A, List.of(A, B));
        script.runFor(LEASE_NANOS);
        Runnable restart = script.getMachine(B).getData().wipeDisks();
        script.runFor(2 * LEASE_NANOS);
        commitWrites(A, 1);
        restartNode(C);
        Runnable healWitness = script.dropMessages(
                sent -> sent.receiverSite() == C && sent.body().groupId().equals(GROUP_ID));
        restart.run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        commitWrites(A, 2);

        healWitness.run();
        script.auditCluster();

        assertThat(forked.listReportedCopies()).isEmpty();
    }

    @Test
    void rebuildDuringAnOutageReportsNothing() {
        forked.commitPlacement(GROUP_ID, A, List.of(A, B, C));
        commitWrites(A, 1);
        script.runFor(LEASE_NANOS);
        Runnable restartReturning = script.getMachine(C).killProcess();
        forked.commitPlacement(GROUP_ID, A, List.of(A, B));
        commitWrites(A, 2);
        script.runFor(LEASE_NANOS);

        script.getMachine(B).getData().wipeDisks().run();
        restartReturning.run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        script.auditCluster();

        assertThat(forked.listReportedCopies()).as("the reported copies").isEmpty();
        assertThat(listUnreportedCopies(C)).isNotEmpty();
        assertThat(findErasureBlocker(C)).isEmpty();
        assertThat(listUnreportedCopies(C)).isEmpty();
    }

    /** B observes the same as in {@link #eraseRestoredDisk} if it stops before the outage of A. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void peerRestartBeforeADiskReplacementReportsNothing(boolean stopsBeforeOutage) {
        forked.commitPlacement(GROUP_ID, A, List.of(A, B));
        script.runFor(LEASE_NANOS);
        Runnable restartB = stopsBeforeOutage ? script.getMachine(B).killProcess() : () -> {};
        Runnable restartA = killLeaderWithUnacknowledgedWrite();
        restartB.run();
        script.commitWrite(B);
        if (!stopsBeforeOutage) {
            restartNode(B);
        }
        script.runFor(LEASE_NANOS);

        assertDiskReplacementReportsNothing(restartA);
    }

    @Test
    void killedJoinerCausesNoReportInALaterDiskReplacement() {
        forked.commitPlacement(GROUP_ID, A, List.of(A, B));
        Machine joiner = script.cluster.addMachine(B);
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setAdd(joiner.createMember())))
                .isNull();
        script.runUntil(this::hasJoin);
        Runnable heal = script.isolateSites(C);
        script.runFor(LEASE_NANOS);
        Runnable restartJoiner = joiner.killProcess();
        heal.run();
        script.runUntil(() -> !hasJoin());
        restartJoiner.run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        commitWrites(A, 1);
        Runnable restartA = killLeaderWithUnacknowledgedWrite();
        script.commitWrite(B);

        assertDiskReplacementReportsNothing(restartA);
    }

    private boolean hasJoin() {
        return script.cluster.getMembership().getLatestMap().getShardsList().stream()
                .anyMatch(shard -> shard.getJoinsCount() > 0);
    }

    /** Returns the action that restarts A. */
    private Runnable killLeaderWithUnacknowledgedWrite() {
        Runnable heal = script.isolateSites(A);
        forked.submitWrite(GROUP_ID, A);
        script.runFor(LEASE_NANOS);
        Runnable restartA = script.getMachine(A).killProcess();
        heal.run();
        return restartA;
    }

    private void assertDiskReplacementReportsNothing(Runnable restartA) {
        script.getMachine(C).getData().wipeDisks().run();
        restartA.run();
        script.runFor(10 * LEASE_NANOS);
        script.awaitSettledMembers();
        script.auditCluster();

        assertThat(forked.listReportedCopies()).as("the reported copies").isEmpty();
        assertThat(listUnreportedCopies(A)).isNotEmpty();
        assertThat(findErasureBlocker(A)).isEmpty();
    }

    /** C has answered B since its rollback, of which only A knows. B never learns that C has committed the entry. */
    @Test
    void tailOfTheSecondSideIsSavedAlthoughTheRestoredLeaderHasAnswered() {
        forked.commitPlacement(GROUP_ID, A, List.of(A, C));
        script.runFor(LEASE_NANOS);
        Runnable heal = forked.forkCluster(() -> commitWrites(A, 3), () -> {
            int commitCount = forked.commits.size();
            forked.submitWrite(GROUP_ID, C);
            script.runUntil(() -> forked.commits.size() > commitCount);
        });
        Runnable deliverNotices = script.dropMessages(sent -> sent.senderSite() == C);

        heal.run();
        script.runUntil(() -> script.getMachine(C).getData().getMemberId() == 0);
        deliverNotices.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(forked.listReportedCopies())
                .extracting(SavedCopy::getCause)
                .contains(SavedCopy.Cause.OVERWRITTEN_ENTRIES);
        assertLostCommitsAreSaved();
    }

    /** B has answered the restarted witness C, so its later loss is no rollback during that restart. */
    @Test
    void diskLossAfterARestartReportsNothing() {
        forked.commitPlacement(GROUP_ID, A, List.of(A, B));
        script.runFor(LEASE_NANOS);
        Runnable healReports = script.dropMessages(sent -> sent.body() instanceof Applied);
        Runnable healWitness = script.dropMessages(
                sent -> sent.receiverSite() == C && sent.body().groupId().equals(GROUP_ID) && !sent.isAccept());
        commitWrites(A, 2);
        restartNode(C);
        Runnable healAccepts = script.dropMessages(
                sent -> sent.receiverSite() == C && sent.body().groupId().equals(GROUP_ID));
        healReports.run();
        script.getMachine(B).getData().wipeDisks().run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        commitWrites(A, 3);

        healWitness.run();
        healAccepts.run();
        script.auditCluster();

        assertThat(forked.listReportedCopies()).isEmpty();
    }

    private void assertReadSucceedsWithoutSiteC() {
        script.runFor(30 * LEASE_NANOS);
        Runnable _ = script.isolateSites(C);
        script.runFor(5 * LEASE_NANOS);

        assertThat(script.submit(A, script.createRead(GROUP_ID)).awaitResponse().hasError())
                .as("the error of the read that needs B's vote")
                .isFalse();
    }

    private void drainNodeB() {
        Member newNode = script.cluster.addMachine(B).createMember();
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setAdd(newNode)))
                .isNull();
        script.awaitSettledMembers();
        assertThat(script.changeMembership(
                        A,
                        MembershipChange.newBuilder()
                                .setDrain(script.getMachine(B).getName())))
                .isNull();
        script.awaitSettledMembers();
    }

    private SavedCopy saveCopyAtB() {
        forkGroup("ab", 3, 1).run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        script.runFor(20 * LEASE_NANOS);
        return Iterables.getOnlyElement(forked.listCopies(script.getMachine(B)));
    }

    private Runnable forkGroup(String fullSites, int firstCount, int secondCount) {
        forked.commitPlacement(
                GROUP_ID, A, fullSites.chars().mapToObj(letter -> letter - 'a').toList());
        script.runFor(LEASE_NANOS);
        return forked.forkCluster(() -> commitWrites(A, firstCount), () -> commitWrites(B, secondCount));
    }

    private void commitWrites(int site, int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            forked.commitWrite(GROUP_ID, site);
        }
        script.runFor(LEASE_NANOS);
    }

    private void assertLostCommitsAreSaved() {
        forked.assertLostCommitsAreSaved(GROUP_ID);
    }

    private Optional<String> findErasureBlocker(int site) {
        return forked.callNode(
                script.getMachine(site),
                (node, onResult) -> node.prepareErasure(
                        PrepareErasureRequest.getDefaultInstance(),
                        failure -> onResult.accept(Optional.ofNullable(failure))));
    }

    private List<SavedCopy> listUnreportedCopies(int site) {
        ListSavedCopiesRequest request =
                ListSavedCopiesRequest.newBuilder().setIncludesUnreported(true).build();
        return forked.callNode(
                script.getMachine(site),
                (node, onResult) -> onResult.accept(node.getSavedCopies().listCopies(request)));
    }

    private int countStoredPages(int site) {
        List<ByteString> keys = new ArrayList<>();
        try (StoreSnapshot snapshot = script.getHardware(site).store.acquireSnapshot()) {
            snapshot.scanRange(
                    Table.METADATA,
                    StoreKeys.SAVED_PAGES,
                    StoreKeys.SAVED_PAGES.concat(StoreKeys.GROUP_END),
                    false,
                    (key, _) -> keys.add(key));
        }
        return keys.size();
    }

    private void restartNode(int site) {
        script.getMachine(site).killProcess().run();
        script.runFor(3 * LEASE_NANOS);
    }
}
