package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.proto.Route;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A and B run from snapshots of two histories that C has missed, so each has seen a run that the other's disk lacks. */
class MutualRollbackScenarioTest {
    private final ScriptedCluster script = LossScript.startCluster(1, 1, 1).script();

    @Test
    void higherMemberIsRebuiltOnTheWordOfAThirdNode() {
        startFromTwoHistories().run();

        script.runFor(10 * LEASE_NANOS);

        assertThat(script.getMachine(B).getData().getMemberId()).isEqualTo(4);
        script.awaitSettledMembers();
        assertThat(script.readCount(GROUP_ID, B)).isOne();
    }

    @Test
    @KnownBug(name = "mutual_rollback_leaves_nodes_unlinked", failure = "the error of a read without the third node")
    void nodesServeWithoutAThirdNode() {
        Runnable heal = startFromTwoHistories();
        script.getMachine(C).killProcess();
        heal.run();

        script.runFor(10 * LEASE_NANOS);

        assertThat(script.submit(A, script.createRead(GROUP_ID)).awaitResponse().hasError())
                .as("the error of a read without the third node")
                .isFalse();
    }

    /** Returns the action that connects A and B. */
    private Runnable startFromTwoHistories() {
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable restartThird = script.getMachine(C).killProcess();
        List<Machine> machines = script.cluster.getMachines(List.of(A, B));
        List<MachineData.Snapshot> snapshots = machines.stream()
                .map(machine -> machine.getData().createSnapshot())
                .toList();
        machines.forEach(machine -> machine.killProcess().run());
        script.runFor(3 * LEASE_NANOS);
        MachineData.Snapshot firstHistory = script.getMachine(A).getData().createSnapshot();
        machines.forEach(machine -> machine.getData()
                .restoreSnapshot(snapshots.get(machine.getSite()))
                .run());
        script.cluster.getNetwork().resetConnections(machines);
        script.runFor(3 * LEASE_NANOS);
        Runnable heal = script.addRule(transmission -> {
            if (transmission.getFrame().getSenderMemberId() != 3
                    && (transmission.getReceiver().getSite() != C
                            || transmission.getFrame().getRoute() == Route.TO_RELAY)) {
                transmission.dropFrame();
            }
        });
        script.getMachine(A).getData().restoreSnapshot(firstHistory).run();
        script.cluster.getNetwork().resetConnections(machines);
        restartThird.run();
        script.runFor(5 * LEASE_NANOS);
        return heal;
    }
}
