package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeStatus;
import io.kopra.core.model.NodeSettings.Timing;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a recovery refuses and reports, in three sites. */
class RecoveryReportScenarioTest {
    private final ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(1, 1, 1));
    private final MoveScript moves = new MoveScript(script);

    @BeforeEach
    void createGroup() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        moves.setFullSites("a", "b");
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
    }

    @Test
    void executorRefusesAPeerThatRunsWithItsData() {
        assertThat(script.changeMembership(C, createRecovery())).isNotNull();

        script.runFor(LEASE_NANOS);
        assertThat(moves.getLatestMap().getVersion()).isOne();
    }

    @Test
    void countOfEmptiedGroupsSurvivesARestart() {
        List.of(A, B)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        script.runFor(5 * LEASE_NANOS);
        assertThat(script.changeMembership(C, createRecovery())).isNull();
        script.awaitSettledMembers();
        script.cluster.getMachines().forEach(machine -> machine.killProcess().run());
        script.runFor(3 * LEASE_NANOS);

        assertThat(List.of(A, B))
                .map(site -> getStatus(site).getCountersOrThrow("emptied_groups"))
                .containsExactlyInAnyOrder(0L, 1L);
    }

    private static MembershipChange.Builder createRecovery() {
        return MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().addMemberIds(1).addMemberIds(2));
    }

    private NodeStatus getStatus(int site) {
        return Objects.requireNonNull(script.getMachine(site).getStatus());
    }
}
