package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Divergence;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.SetPlacement;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three sites, with full replicas at A and B. A and C commit while B is down, and C then votes with an older disk. */
class ForkScenarioTest {
    private final ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(1, 1, 1));

    @BeforeEach
    void createGroup() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        SetPlacement.Builder placement =
                SetPlacement.newBuilder().setHomeSite("a").addAllFullSites(List.of("a", "b"));
        script.awaitSuccesses(List.of(script.execute(
                A,
                script.createRequest(GROUP_ID)
                        .setCommit(script.testbed
                                .client()
                                .createCommit(script.testbed.registry().allocateId())
                                .setSetPlacement(placement))
                        .build())));
        script.runFor(LEASE_NANOS);
    }

    @Test
    @KnownBug(name = "k3_snapshot_with_disk_proof_loses_commit", failure = "the acknowledged commits")
    void commitSurvivesASnapshotThatIncludesTheSyncWatermark() {
        commitAndRollBack(1, true);

        assertThat(script.readCount(GROUP_ID, B)).as("the acknowledged commits").isOne();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 3"})
    void forkAfterASnapshotEndsInOneHistoryAndIsReportedAfterARestart(int lostCount, int laterCount) {
        Runnable heal = commitAndRollBack(lostCount, true);
        script.commitWrites(B, List.of(GROUP_ID), laterCount);

        heal.run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        script.runFor(10 * LEASE_NANOS);
        script.cluster.getMachines().forEach(machine -> machine.killProcess().run());
        script.runFor(2 * LEASE_NANOS);

        assertSameRows();
        assertThat(List.of(A, B))
                .flatMap(site -> getStatus(site).getDivergencesList())
                .isNotEmpty()
                .allMatch(divergence -> ((Divergence) divergence).getRepairedSitesCount() == 1);
    }

    @Test
    void forkEndsInOneHistoryIfTheLongerLogHasTheLowerBallot() {
        Runnable heal = commitAndRollBack(3, true);
        script.commitWrite(B);

        heal.run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        script.runFor(10 * LEASE_NANOS);

        assertSameRows();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skippedMemberOfAForcedStartIsRebuiltWithTheLaterHistory(boolean isRestarted) {
        Runnable heal = commitAndRollBack(3, false);
        script.getMachine(A).getData().allowLossReport();
        forceStart();
        script.commitWrite(B);
        if (isRestarted) {
            script.getMachine(A).killProcess().run();
            script.runFor(LEASE_NANOS);
            script.getMachine(A).getData().allowLossReport();
        }

        heal.run();
        script.runFor(2 * LEASE_NANOS);
        script.awaitSettledMembers();

        assertThat(script.readCount(GROUP_ID, A)).isOne();
        assertThat(getStatus(C).getMemberId()).isEqualTo(3);
        assertSameRows();
    }

    @Test
    void forcedMemberIsRebuiltIfTheSkippedOneReturnsBeforeItIsGivenUp() {
        Runnable heal = commitAndRollBack(3, false);
        forceStart();
        script.runUntil(() -> getStatus(C).getState() == NodeState.RUNNING);
        PendingResponse write = script.execute(B, script.createWrite(GROUP_ID));
        script.runFor(LEASE_NANOS / 2);
        assertThat(write.isAnswered()).as("the forced member has voted").isFalse();

        heal.run();
        script.awaitSuccesses(List.of(write));
        script.runFor(2 * LEASE_NANOS);
        script.awaitSettledMembers();

        assertThat(script.readCount(GROUP_ID, B)).isEqualTo(4);
        assertThat(getStatus(A).getMemberId()).isOne();
        assertThat(getStatus(C).getMemberId()).isGreaterThan(3);
        assertSameRows();
    }

    @Test
    void forcedMemberWaitsForAMajorityAndGivesUpNoPeerThatAnswers() {
        commitAndRollBack(1, false);
        Runnable restartB = script.getMachine(B).killProcess();
        script.getMachine(C).cutPower().run();
        script.runFor(LEASE_NANOS);
        forceStart();
        script.runFor(5 * LEASE_NANOS);
        assertThat(getStatus(C).getState()).isEqualTo(NodeState.STARTING);

        restartB.run();

        script.commitWrite(B);
        assertThat(getStatus(B).getMemberId()).isEqualTo(2);
    }

    private void forceStart() {
        assertThat(script.changeMembership(C, MembershipChange.newBuilder().setForceStart(true)))
                .isNull();
    }

    private void assertSameRows() {
        ReplicaStatus first = script.describeReplica(GROUP_ID, A);
        assertThat(script.describeReplica(GROUP_ID, B))
                .extracting(ReplicaStatus::getHasRows, ReplicaStatus::getCommitPosition, ReplicaStatus::getChecksum)
                .containsExactly(true, first.getCommitPosition(), first.getChecksum());
    }

    /** Leaves A cut off until the returned action runs. */
    private Runnable commitAndRollBack(int commitCount, boolean restoresWatermark) {
        Runnable restartB = script.getMachine(B).killProcess();
        script.runFor(LEASE_NANOS);
        MachineData data = script.getMachine(C).getData();
        MachineData.Snapshot snapshot = data.createSnapshot();
        script.commitWrites(A, List.of(GROUP_ID), commitCount);
        script.runFor(LEASE_NANOS);
        Runnable heal = script.isolateSites(A);
        (restoresWatermark ? data.restoreSnapshot(snapshot) : data.restoreBackup(snapshot.disks(), false)).run();
        restartB.run();
        script.runFor(2 * LEASE_NANOS);
        return heal;
    }

    private NodeStatus getStatus(int site) {
        return Objects.requireNonNull(script.getMachine(site).getStatus());
    }
}
