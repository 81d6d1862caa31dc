package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static io.kopra.testkit.simulation.ScriptedCluster.ROUND_TRIP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.NodeState;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.workload.Action;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** Resyncs after a power loss of all sites, with uncommitted entries of several times a node's limit of 1 MiB. */
class TailResyncScenarioTest {
    private static final int GROUPS_PER_SITE = 80;
    private static final int SMALL_TAIL_BYTES = 12_000;
    private static final int LARGE_TAIL_BYTES = 17_000;

    @Test
    void resyncDoesNotWaitForSmallTailsBesideAFewLargeOnes() {
        assertResyncFinishes(4, index -> index % 20 == 0 ? LARGE_TAIL_BYTES : SMALL_TAIL_BYTES);
    }

    /** An eighth of the shards are resynced at a time, so the tails of the open pages fit the limit. */
    @Test
    void resyncEvictsTheLargeTailsOfItsFinishedPages() {
        assertResyncFinishes(4_096, _ -> LARGE_TAIL_BYTES);
    }

    @Test
    void resyncDoesNotWaitForTheLargeTailsThatItsPagesPin() {
        assertResyncFinishes(4, _ -> LARGE_TAIL_BYTES);
    }

    private static void assertResyncFinishes(int shardCount, IntUnaryOperator paddingBytesByGroupIndex) {
        ScriptedCluster script = ScriptedCluster.startWithShards(shardCount);
        List<Machine> machines = script.cluster.getMachines();
        List<String> groupIds = ScriptedCluster.listGroupIds(GROUPS_PER_SITE * machines.size());
        for (int site = 0; site < machines.size(); site++) {
            script.commitWrites(site, groupIds.subList(GROUPS_PER_SITE * site, GROUPS_PER_SITE * (site + 1)), 1);
        }
        script.runFor(LEASE_NANOS);
        Runnable heal = script.dropMessages(ScriptedCluster.SentMessage::isAccepted);
        for (int index = 0; index < groupIds.size(); index++) {
            int paddingBytes = paddingBytesByGroupIndex.applyAsInt(index);
            Action action = script.testbed.registry().createAction(null, List.of(), List.of(), paddingBytes, 0);
            script.submit(index / GROUPS_PER_SITE, script.createWrite(groupIds.get(index), action));
            script.runFor(LEASE_NANOS / 1_000);
        }
        script.runFor(ROUND_TRIP_NANOS);
        List<Runnable> restarts = machines.stream().map(Machine::cutPower).toList();
        heal.run();

        restarts.forEach(Runnable::run);
        script.runFor(5 * LEASE_NANOS);

        assertThat(machines.stream()
                        .map(machine ->
                                Objects.requireNonNull(machine.getStatus()).getState()))
                .as("the nodes' states after the power loss")
                .containsOnly(NodeState.RUNNING);
    }
}
