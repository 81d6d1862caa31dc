package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.ShardMap;
import io.kopra.core.wire.Committed;
import io.kopra.junit.KnownBug;
import org.junit.jupiter.api.Test;

/** The only node that has adopted the map which ends a rebuild loses its disk. */
class MapLossScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    @KnownBug(name = "k10_committed_map_lost_with_one_disk", failure = "the read has failed")
    void rebuiltMemberVotesAfterTheControllerLosesItsDisk() {
        script.getMachine(E).getData().wipeDisks();
        script.getMachine(D).getData().wipeDisks().run();
        script.runUntil(() -> getLatestMap().getVersion() > 1);
        script.runFor(LEASE_NANOS / 2);
        long joinVersion = getLatestMap().getVersion();
        script.dropMessages(sent -> sent.senderSite() == A && sent.body() instanceof Committed);
        script.addRule(transmission -> {
            if (transmission.getSender().getSite() == A
                    && transmission.getFrame().getShardMapVersion() > joinVersion) {
                transmission.dropFrame();
            }
        });
        script.runUntil(() -> getLatestMap().getShardsList().stream().allMatch(shard -> shard.getJoinsCount() == 0));

        script.getMachine(A).getData().wipeDisks();
        script.runFor(10 * LEASE_NANOS);

        assertThat(script.submit(B, script.createRead(GROUP_ID)).awaitResponse().hasError())
                .as("the read has failed")
                .isFalse();
    }

    private ShardMap getLatestMap() {
        return script.cluster.getMembership().getLatestMap();
    }
}
