package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.cluster.PermittedLoss;
import io.kopra.testkit.simulation.cluster.PermittedLoss.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which injected events permit a loss. Members 1, 3 and 5 store shards 0 and 1, and the other members the rest. */
class PermittedLossScenarioTest {
    private final ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(2, 2, 2));
    private final List<PermittedLoss> losses = new ArrayList<>();

    @BeforeEach
    void startCluster() {
        script.cluster.addObserver(new ClusterObserver() {
            @Override
            public void onLossPermitted(PermittedLoss loss) {
                losses.add(loss);
            }
        });
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
    }

    @Test
    void powerLossAndForcedStartWithCurrentDisksPermitNoLoss() {
        script.cluster.getMachines().forEach(machine -> machine.cutPower().run());
        script.getMachine(2).killProcess();
        forceStart();

        assertThat(losses).isEmpty();
    }

    @Test
    void rollbacksOfOneVoterAtATimePermitNoLoss() {
        for (int memberId : List.of(1, 3)) {
            rollBackDisks(memberId);
            script.awaitSettledMembers();
        }

        assertThat(losses).isEmpty();
    }

    @Test
    void rollbackOfAMajorityPermitsALossOnlyInItsShards() {
        rollBackDisks(1, 3, 5);

        assertLosses(Cause.MAJORITY_ROLLBACK, List.of(Set.of(1, 3, 5)));
    }

    @Test
    void forcedStartWithAnOldDiskPermitsEachMajorityOfItsNodeToContinue() {
        script.getMachine(2).killProcess();
        script.getMachine(4).killProcess();
        getData(1).damageLastFrame(false).run();
        forceStart();

        assertLosses(Cause.FORCED_START, List.of(Set.of(1, 3), Set.of(1, 5)));
    }

    @Test
    void wipedMajorityPermitsALossOnlyWithTheRecovery() {
        List.of(3, 5).forEach(memberId -> getData(memberId).wipeDisks().run());
        script.runFor(5 * LEASE_NANOS);
        assertThat(losses).isEmpty();

        script.changeMembership(
                A,
                MembershipChange.newBuilder()
                        .setDeclareLost(LostMembers.newBuilder().addAllMemberIds(List.of(3, 5))));

        assertLosses(Cause.RECOVERY, List.of(Set.of(1)));
    }

    private void forceStart() {
        script.runFor(LEASE_NANOS);
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setForceStart(true)))
                .isNull();
        script.runFor(5 * LEASE_NANOS);
    }

    private void rollBackDisks(Integer... memberIds) {
        List<MachineData.Backup> backups = Stream.of(memberIds)
                .map(memberId -> getData(memberId).createBackup())
                .toList();
        script.commitWrites(A, ScriptedCluster.listGroupIds(16), 1);
        for (int index = 0; index < memberIds.length; index++) {
            getData(memberIds[index]).restoreBackup(backups.get(index), false).run();
        }
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());
        script.runFor(5 * LEASE_NANOS);
    }

    private void assertLosses(Cause expectedCause, List<Set<Integer>> expectedSurvivorSets) {
        assertThat(losses).extracting(PermittedLoss::shard).containsOnly(0, 1);
        assertThat(losses).extracting(PermittedLoss::cause).containsOnly(expectedCause);
        assertThat(losses).allSatisfy(loss -> assertThat(loss.survivorSets()).isEqualTo(expectedSurvivorSets));
    }

    private MachineData getData(int memberId) {
        return script.getMachine(memberId - 1).getData();
    }
}
