package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.MembershipChange;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A disk is restored from a copy that precedes the move of a shard to its node. */
class RestoredMoveScenarioTest {
    @Test
    void restoredDiskKeepsTheLastRowsIfNoShardHasMoved() {
        assertThat(restoreLastRowsAndReadCount(false)).isOne();
    }

    /** Seed 121000319. The restored disk has the last rows of a group in the shard that has not moved. */
    @Test
    @KnownBug(name = "missing_shard_copy_sets_last_rows_aside", failure = "count after the recovery")
    void restoredDiskKeepsTheLastRowsOfItsOtherShard() {
        assertThat(restoreLastRowsAndReadCount(true))
                .as("count after the recovery")
                .isOne();
    }

    /** Restores the full replica at A from a copy with one increment, wipes the one at B, and repairs the cluster. */
    private static long restoreLastRowsAndReadCount(boolean movesShard) {
        LossScript losses = LossScript.startCluster(2, 1, 1);
        ScriptedCluster script = losses.script();
        Machine restored = script.cluster.findVoter(GROUP_ID, A);
        new ForkedCluster(script).commitPlacement(GROUP_ID, A, List.of(A, B));
        script.commitWrite(A);
        losses.rebootMachines(script.cluster.getMachines());
        Runnable restoreDisk = losses.backUpDisks(List.of(restored));
        if (movesShard) {
            Machine leaving = script.cluster.getMachines(List.of(A)).stream()
                    .filter(machine -> !machine.equals(restored))
                    .findFirst()
                    .orElseThrow();
            script.cluster.markRetiring(leaving);
            new MoveScript(script).commitChange(MembershipChange.newBuilder().setDecommission(leaving.getName()));
        }
        script.awaitSettledMembers();
        losses.rebootMachines(List.of(restored));

        script.cluster.findVoter(GROUP_ID, B).getData().wipeDisks().run();
        restoreDisk.run();
        script.runFor(LEASE_NANOS);

        losses.repairAndAuditCluster();
        return script.readCount(GROUP_ID, A);
    }
}
