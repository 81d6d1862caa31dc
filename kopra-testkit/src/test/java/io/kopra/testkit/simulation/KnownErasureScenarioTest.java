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
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The open bugs that keep a deleted group's data. */
class KnownErasureScenarioTest {
    /** If C could be promoted, the entries would be gone after this time. */
    @Test
    @KnownBug(name = "outage_delays_erasure", failure = "the stable position of the deleted group")
    void deletedGroupsEntriesAreDroppedAlthoughNoWitnessCanBePromoted() {
        ScriptedCluster script =
                new ScriptedCluster(Timing.DEFAULT, new ClusterSettings.Topology(List.of(1, 1, 1), 1 << C, 1), 1 << 20);
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.commitWrite(A);
        Runnable _ = script.getMachine(B).killProcess();
        script.commitWrite(A);
        long position = deleteGroup(script);

        script.runFor(Timing.DEFAULT
                        .promotionDelay()
                        .plus(ErasureSweeper.SWEEP_INTERVAL)
                        .toNanos()
                + 10 * LEASE_NANOS);

        assertThat(script.describeReplica(GROUP_ID, C).getStablePosition())
                .as("the stable position of the deleted group")
                .isGreaterThanOrEqualTo(position);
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
