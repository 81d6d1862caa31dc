package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.core.erasure.ErasureSweeper;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group is deleted while full site B is down, and the only other site, C, is witness-only. */
class WitnessOnlyErasureScenarioTest {
    private static final Duration PROMOTION_DELAY = Duration.ofNanos(3 * LEASE_NANOS);

    private final ScriptedCluster script = new ScriptedCluster(
            new Timing(
                    Timing.DEFAULT.leaseDuration(),
                    Timing.DEFAULT.maxClockDrift(),
                    Timing.DEFAULT.procedureTimeout(),
                    PROMOTION_DELAY,
                    Timing.DEFAULT.replacementDelay(),
                    Timing.DEFAULT.deduplicationWindow(),
                    Timing.DEFAULT.scrubInterval()),
            new ClusterSettings.Topology(List.of(1, 1, 1), 1 << C, 1),
            1 << 20);

    private Runnable restartB = () -> {};

    @BeforeEach
    void startOutage() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.commitWrite(A);
        restartB = script.getMachine(B).killProcess();
        script.commitWrite(A);
    }

    @Test
    void deletedGroupsEntriesAreDroppedDuringTheOutage() {
        long position = deleteGroup(script);

        script.runFor(ErasureSweeper.SWEEP_INTERVAL.toNanos() + 10 * LEASE_NANOS);

        assertThat(List.of(A, C))
                .allSatisfy(site -> assertThat(
                                script.describeReplica(GROUP_ID, site).getStablePosition())
                        .isGreaterThanOrEqualTo(position));
        restartB.run();
        script.runFor(20 * LEASE_NANOS);
        script.commitWrite(A);
        script.runFor(5 * LEASE_NANOS);
        script.commitWrite(A);
        script.runFor(5 * LEASE_NANOS);
        assertThat(script.describeReplica(GROUP_ID, C).getHasRows()).isFalse();
        script.auditCluster();
    }

    @Test
    void groupWithoutADeletionGetsNoRowsAtTheWitnessOnlySite() {
        script.runFor(PROMOTION_DELAY.toNanos() + 2 * LEASE_NANOS);

        script.commitWrite(A);
        script.runFor(5 * LEASE_NANOS);

        assertThat(script.describeReplica(GROUP_ID, C).getHasRows()).isFalse();
    }

    @Test
    void groupSurvivesTheLossOfItsOtherFullSitesDisk() {
        long position = deleteGroup(script);
        script.runFor(PROMOTION_DELAY.toNanos() + 2 * LEASE_NANOS);
        script.commitWrite(A);
        script.runFor(5 * LEASE_NANOS);
        assertThat(script.describeReplica(GROUP_ID, C).getStablePosition()).isGreaterThan(position);

        Runnable restartA = script.getMachine(A).getData().wipeDisks();
        restartB.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(script.readCount(GROUP_ID, B)).isOne();
        restartA.run();
        script.runFor(10 * LEASE_NANOS);
        script.commitWrite(B);
        script.runFor(5 * LEASE_NANOS);
        script.auditCluster();
    }

    private static long deleteGroup(ScriptedCluster script) {
        CommitRequest.Builder commit = script.testbed
                .client()
                .createCommit(script.testbed.registry().allocateId())
                .setDeleteGroup(DeleteGroup.getDefaultInstance());
        return script.awaitSuccesses(List.of(script.execute(
                        A, script.createRequest(GROUP_ID).setCommit(commit).build())))
                .getFirst()
                .getPosition();
    }
}
