package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.model.ShardRecords;
import io.kopra.testkit.simulation.cluster.Machine;
import org.junit.jupiter.api.Test;

class RemovedNodeScenarioTest {
    /** {@code erase-deleted} fails for each address in {@code removed_addresses}. */
    @Test
    void mapKeepsTheAddressOfANodeThatWasRemovedWhileItWasStopped() {
        ScriptedCluster script = ScriptedCluster.startWithGroup();
        Machine removedNode = script.getMachine(C);
        int memberId = removedNode.getData().getMemberId();
        Runnable _ = removedNode.killProcess();
        script.runFor(6 * LEASE_NANOS);
        MoveScript moves = new MoveScript(script);

        moves.replaceNode(C);
        script.runUntil(() -> ShardRecords.findMemberById(moves.getLatestMap(), memberId) == null);
        script.runFor(5 * LEASE_NANOS);

        assertThat(moves.getLatestMap().getRemovedAddressesList())
                .containsExactly(removedNode.createMember().getAddress());
    }
}
