package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which the only site's disk is behind its watermark. */
class SingleSiteScenarioTest {
    private final ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(1));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeWaitsForTheOperatorAlsoAfterARestart(boolean isRolledBack) {
        script.cluster.startNodes();
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        MachineData data = script.getMachine(A).getData();
        MachineData.Backup backup = data.createBackup();
        script.commitWrite(A);

        (isRolledBack ? data.restoreBackup(backup, true) : data.damageLastFrame(true)).run();

        for (int count = 0; count < 2; count++) {
            script.runFor(5 * LEASE_NANOS);
            assertThat(getStatus().getState()).isEqualTo(NodeState.STARTING);
            assertThat(getStatus().getWaitingReason()).contains("lacks WAL batches", "kopra node force-start");
            script.getMachine(A).killProcess().run();
        }
        script.runFor(LEASE_NANOS);
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setForceStart(true)))
                .isNull();
        assertThat(script.readCount(GROUP_ID, A)).isOne();
    }

    private NodeStatus getStatus() {
        return Objects.requireNonNull(script.getMachine(A).getStatus());
    }
}
