package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Schedules in which a voter's event loop falls behind its peers' frames. */
class SaturatedVoterScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();
    private final List<String> groupIds = ScriptedCluster.listGroupIds(24);

    @Test
    void laggingVoterStreamsWithoutLeavingItsStandbyAndThenReturns() {
        script.createGroups(groupIds);
        Runnable restoreLoop = script.getHardware(C).slowLoop.addDelay(LEASE_NANOS / 2);
        script.runUntil(() -> countStandbyShards() > 0);
        script.runFor(LEASE_NANOS);

        script.commitWrites(A, groupIds, 8);
        int shardCount = countStandbyShards();

        assertThat(script.cluster.getScheduler().runUntil(() -> countStandbyShards() < shardCount, 3 * LEASE_NANOS))
                .as("whether a shard has left the standby")
                .isFalse();
        assertThat(shardCount).isPositive();
        assertThat(script.getCounter(C, "fetches")).isZero();
        assertThat(script.getCounter(C, "streamed_groups")).isEqualTo(groupIds.size());
        restoreLoop.run();
        script.runUntil(() -> countStandbyShards() == 0);
        script.auditCluster();
        assertThat(script.getCounter(C, "streamed_groups"))
                .as("groups whose entries the leader withheld")
                .isEqualTo(groupIds.size());
    }

    @Test
    void fallingLagStartsNoStandby() {
        List<Runnable> restoreActions = IntStream.range(0, 8)
                .mapToObj(_ -> script.getHardware(C).slowLoop.addDelay(LEASE_NANOS / 10))
                .toList();

        for (Runnable restoreAction : restoreActions) {
            script.runFor(LEASE_NANOS / 11);
            assertThat(countStandbyShards()).isZero();
            restoreAction.run();
        }
    }

    private int countStandbyShards() {
        return script.getMachine(C).getStatus().getStandbyShardCount();
    }
}
