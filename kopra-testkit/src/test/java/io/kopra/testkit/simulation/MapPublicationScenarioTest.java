package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.MembershipChange;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.NodeMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Changes of the shard map whose commit has an unknown outcome. */
class MapPublicationScenarioTest {
    /** Seed 82003977. The witness C forwards its commit, and receives no response. */
    @Test
    void nodesAdoptACommittedMapWhoseProposerHasNoResponse() {
        ScriptedCluster script = LossScript.startCluster(1, 1, 1).script();
        MembershipChange.Builder change = MembershipChange.newBuilder().setDeclareRollback(true);
        assertThat(script.changeMembership(A, change)).isNull();
        script.runFor(5 * LEASE_NANOS);
        long initialVersion = script.getMachine(A).getShardMap().getVersion();
        long initialPosition = getMapPosition(script);
        Runnable deliverResponses = script.addRule(transmission -> {
            if (transmission.getFrame().getNodeMessagesList().stream()
                    .anyMatch(message ->
                            message.getForwardedResponse().getResponse().getPosition() > initialPosition)) {
                transmission.dropNodeMessages(NodeMessage.KindCase.FORWARDED_RESPONSE);
            }
        });

        assertThat(script.changeMembership(C, change)).isNotNull();
        deliverResponses.run();
        script.runFor(30 * LEASE_NANOS);

        assertThat(getMapPosition(script)).isGreaterThan(initialPosition);
        assertThat(script.cluster.getMachines(List.of(A, B, C)))
                .as("the map version after the commit")
                .allMatch(machine -> machine.getShardMap().getVersion() > initialVersion);
    }

    private static long getMapPosition(ScriptedCluster script) {
        return script.testbed.checker().getChosenPosition(ShardRecords.SYSTEM_GROUP_ID);
    }
}
