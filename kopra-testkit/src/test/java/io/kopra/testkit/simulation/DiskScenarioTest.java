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
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.PeerStatus;
import io.kopra.api.proto.Response;
import io.kopra.storage.StallDetector;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import io.kopra.testkit.simulation.workload.Action;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which a disk loses power, fails, fills or stalls. */
class DiskScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void keepsAcknowledgedWritesThroughPowerLossOnAllVoters() {
        int acknowledgedCount = 0;
        for (int round = 0; round < 20; round++) {
            List<PendingResponse> writes = new ArrayList<>();
            for (int i = 0; i < 30 + round; i++) {
                writes.add(script.submit(A, script.createWrite(GROUP_ID)));
                script.runFor(ROUND_TRIP_NANOS / 10);
            }
            script.cluster.getMachines().forEach(machine -> machine.cutPower().run());
            acknowledgedCount += (int) writes.stream()
                    .filter(write ->
                            write.isAnswered() && !write.awaitResponse().hasError())
                    .count();
            assertThat(script.readCount(GROUP_ID, A)).isGreaterThanOrEqualTo(acknowledgedCount);
            script.commitWrite(A);
        }
        assertThat(acknowledgedCount).isGreaterThan(200);
        script.auditCluster();
    }

    @Test
    void neitherSkipsNorRepeatsAnEntryWhateverStepOfApplyOrRecoveryACrashInterrupts() {
        for (int stepCount = 0; stepCount < 40; stepCount++) {
            if (stepCount % 2 == 0) {
                script.getMachine(B).cutPower().run();
            }
            script.cutPowerAfterSteps(B, stepCount / 2);
            script.commitWrites(A, List.of(GROUP_ID), 3);
            script.runFor(LEASE_NANOS / 2);
        }
        script.auditCluster();
        assertThat(script.describeReplica(GROUP_ID, B).getChecksum())
                .isEqualTo(script.describeReplica(GROUP_ID, A).getChecksum());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 4, 6, 8, 10, 14, 18, 24, 30})
    void finishesSnapshotThatACrashInterrupts(int stepCount) {
        for (int i = 0; i < 8; i++) {
            Action action = script.testbed.registry().createAction(null, List.of(), List.of(), 30_000, 0);
            script.awaitSuccesses(List.of(script.execute(A, script.createWrite(GROUP_ID, action))));
        }
        CommitRequest.Builder commit =
                script.testbed.client().createCommit(script.testbed.registry().allocateId());
        commit.getSetPlacementBuilder().setHomeSite("a").addAllFullSites(List.of("a", "b", "d"));
        script.awaitSuccesses(List.of(script.execute(
                A, script.createRequest(GROUP_ID).setCommit(commit).build())));
        script.runUntil(() -> script.sentCopyMessages.stream().anyMatch(sent -> sent.isRowChunk()));
        script.cutPowerAfterSteps(D, stepCount);
        script.commitWrites(A, List.of(GROUP_ID), 3);
        script.auditCluster();
        assertThat(script.describeReplica(GROUP_ID, D).getHasRows()).isTrue();
        assertThat(script.describeReplica(GROUP_ID, C).getHasRows()).isFalse();
    }

    @Test
    void stopsAtAFailedSyncWithoutAcknowledging() {
        script.getHardware(B).disk.setFailsNextSync(true);
        script.sentMessages.clear();
        script.submit(A, script.createWrite(GROUP_ID));
        script.runUntil(() -> script.getMachine(B).getStatus() == null);
        assertThat(script.sentMessages)
                .anyMatch(sent -> sent.receiverSite() == B && sent.isAccept())
                .noneMatch(sent -> sent.senderSite() == B);
        script.auditCluster();
    }

    @Test
    void startsUnaidedAfterPowerLossAtAnyStepOfTheFirstStart() {
        for (int stepCount = 0; stepCount < 25; stepCount++) {
            ScriptedCluster fresh = new ScriptedCluster();
            fresh.cutPowerAfterSteps(A, stepCount);
            fresh.cluster.startNodes();
            assertThat(fresh.commitWrite(A)).isEqualTo(1);
            fresh.auditCluster();
        }
    }

    @Test
    void fullDisksRefuseWritesOnlyWhenTheyAreAMajority() {
        List<Runnable> releases =
                new ArrayList<>(List.of(script.getHardware(C).fullDisk.addHold()));
        script.runFor(LEASE_NANOS);
        assertThat(script.commitWrites(A, List.of(GROUP_ID), 5)).isLessThan(2 * ROUND_TRIP_NANOS);

        List.of(D, E)
                .forEach(site -> releases.add(script.getHardware(site).fullDisk.addHold()));
        script.getMachine(D).killProcess().run();
        script.runFor(LEASE_NANOS);
        assertThat(script.submit(A, script.createWrite(GROUP_ID))
                        .awaitResponse()
                        .getError()
                        .getCode())
                .isEqualTo(ErrorCode.DISK_FULL);
        assertThat(script.readCount(GROUP_ID, D)).isEqualTo(5);
        CommitRequest.Builder delete = script.testbed
                .client()
                .createCommit(script.testbed.registry().allocateId())
                .setDeleteGroup(DeleteGroup.getDefaultInstance());
        assertThat(script.submit(
                                A,
                                script.createRequest(GROUP_ID).setCommit(delete).build())
                        .awaitResponse()
                        .hasError())
                .isFalse();

        releases.forEach(Runnable::run);
        script.commitWrite(A);
        script.auditCluster();
    }

    @Test
    void anotherSiteTakesOverFromAStuckStore() {
        script.commitWrite(A);
        Runnable release = script.getHardware(A).hungStore.addHold();
        script.commitWrite(A);
        script.runFor(StallDetector.TIMEOUT.toNanos() + 2 * LEASE_NANOS);

        assertThat(script.getMachine(A).getStatus().getStoreStall()).contains("apply thread");
        assertThat(script.getMachine(A).getStatus().getIsWalStalled()).isFalse();
        assertThat(script.getMachine(B).getStatus().getPeersList())
                .filteredOn(PeerStatus::getIsSuspected)
                .extracting(PeerStatus::getSiteName)
                .containsExactly("a");
        long ownCommitCount = script.getCounter(A, "commits");
        script.commitWrites(A, List.of(GROUP_ID), 5);
        assertThat(script.getCounter(A, "commits")).isEqualTo(ownCommitCount).isPositive();

        release.run();
        script.runFor(LEASE_NANOS);
        assertThat(script.getMachine(A).getStatus().getStoreStall()).isEmpty();
        script.auditCluster();
    }

    @Test
    void nodeWithAStuckStoreCountsTowardsAMajority() {
        List.of(D, E).forEach(site -> script.getMachine(site).killProcess());
        script.commitWrite(A);
        script.getHardware(C).hungStore.addHold();
        script.commitWrite(A);
        script.runFor(StallDetector.TIMEOUT.toNanos() + 2 * LEASE_NANOS);

        assertThat(script.submit(A, script.createWrite(GROUP_ID))
                        .awaitResponse()
                        .getError()
                        .getCode())
                .isEqualTo(ErrorCode.ERROR_CODE_UNSPECIFIED);
        assertThat(script.readCount(GROUP_ID, A)).isEqualTo(3);
    }

    @Test
    void repeatsALostAcceptToANeededNodeWithAStuckStore() {
        List.of(D, E).forEach(site -> script.getMachine(site).killProcess());
        stallStores(C);
        Runnable reconnect = script.dropMessages(sent -> sent.receiverSite() == C && sent.isAccept());
        PendingResponse write = script.submit(A, script.createWrite(GROUP_ID));
        script.runFor(2 * ROUND_TRIP_NANOS);
        reconnect.run();

        script.awaitSuccesses(List.of(write));
    }

    @Test
    void oneFullSiteKeepsLeadingIfAllHaveAStuckStore() {
        stallStores(A, B, C);
        script.commitWrite(D);
        script.sentMessages.clear();

        for (int site : List.of(A, B, C, D, E)) {
            script.awaitSuccesses(List.of(script.submit(site, script.createWrite(GROUP_ID))));
            script.awaitSuccesses(List.of(script.submit(site, script.createRead(GROUP_ID))));
        }
        assertThat(script.sentMessages).noneMatch(sent -> sent.message().hasPrepare());
    }

    @Test
    void anotherSiteTakesOverFromAFullBacklogBeforeTheStoreCountsAsStuck() {
        Runnable release = script.getHardware(A).hungStore.addHold();
        Response response;
        do {
            Action action = script.testbed.registry().createAction(null, List.of(), List.of(), 900_000, 0);
            response = script.submit(A, script.createWrite(GROUP_ID, action)).awaitResponse();
        } while (!response.hasError()
                && script.getMachine(A).getStatus().getStoreStall().isEmpty());
        script.runFor(3 * LEASE_NANOS / 2);

        script.awaitSuccesses(List.of(script.submit(B, script.createWrite(GROUP_ID))));
        assertThat(script.getMachine(A).getStatus().getStoreStall()).isEmpty();
        release.run();
        script.auditCluster();
    }

    private void stallStores(Integer... sites) {
        List.of(sites).forEach(site -> script.getHardware(site).hungStore.addHold());
        script.commitWrite(A);
        script.runFor(StallDetector.TIMEOUT.toNanos() + 2 * LEASE_NANOS);
        assertThat(sites)
                .allMatch(site ->
                        !script.getMachine(site).getStatus().getStoreStall().isEmpty());
    }

    @Test
    void commitsGoAroundALeaderWhoseSyncIsSlowAndThenHangs() {
        Runnable restoreSpeed = script.getHardware(A).slowSync.addDelay(LEASE_NANOS);
        script.commitWrite(B);
        Runnable release = script.getHardware(A).hungSync.addHold();
        assertThat(script.commitWrites(B, List.of(GROUP_ID), 5)).isLessThan(3 * LEASE_NANOS / 2 + 5 * ROUND_TRIP_NANOS);
        script.runFor(LEASE_NANOS);
        assertThat(script.getMachine(A).getStatus().getIsWalStalled()).isTrue();
        assertThat(script.commitWrites(B, List.of(GROUP_ID), 5)).isLessThan(3 * ROUND_TRIP_NANOS);
        restoreSpeed.run();
        release.run();
        script.auditCluster();
    }
}
