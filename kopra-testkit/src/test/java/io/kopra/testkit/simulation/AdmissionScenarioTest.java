package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which a node starts empty while the system shard has a majority, and the node's own shards have none. */
class AdmissionScenarioTest {
    private final ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(2, 2, 2));

    @BeforeEach
    void startNodes() {
        script.cluster.startNodes();
    }

    /** The controller has a recent report of every member just after the start, and of none five leases later. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void emptyNodeIsAdmittedOnlyOnceItsShardsHaveARunningMajority(int idleLeaseCount) {
        script.runFor(LEASE_NANOS / 2 + idleLeaseCount * LEASE_NANOS);
        Runnable restart = getOrdinaryVoter(A).killProcess();
        getOrdinaryVoter(C).getData().wipeDisks().run();

        script.runFor(10 * LEASE_NANOS);

        assertThat(getStatus(C).getState()).isEqualTo(NodeState.EMPTY);
        assertThat(script.cluster.getMembership().getLatestMap().getVersion()).isOne();
        restart.run();
        script.awaitSettledMembers();
        assertThat(getStatus(C).getMemberId()).isEqualTo(7);
    }

    @Test
    void requestOfAnEmptyProcessThatHasStoppedReplacesNoMember() {
        script.runFor(LEASE_NANOS);
        Runnable restart = getOrdinaryVoter(A).killProcess();
        getOrdinaryVoter(C).getData().wipeDisks().run();
        script.runFor(5 * LEASE_NANOS);
        getOrdinaryVoter(C).killProcess();
        script.runFor(2 * LEASE_NANOS);

        restart.run();
        script.runFor(5 * LEASE_NANOS);

        assertThat(List.of(A, B)).map(this::getStatus).allMatch(status -> status.getState() == NodeState.RUNNING);
        assertThat(script.cluster.getMembership().getLatestMap().getVersion()).isOne();
    }

    /** Returns the node of {@code site} that does not vote in the system shard of the first map. */
    private Machine getOrdinaryVoter(int site) {
        Machine systemVoter = script.cluster.findVoter(ShardRecords.SYSTEM_GROUP_ID, site);
        return script.cluster.getMachines(List.of(site)).stream()
                .filter(machine -> !machine.equals(systemVoter))
                .findFirst()
                .orElseThrow();
    }

    private NodeStatus getStatus(int site) {
        return Objects.requireNonNull(getOrdinaryVoter(site).getStatus());
    }
}
