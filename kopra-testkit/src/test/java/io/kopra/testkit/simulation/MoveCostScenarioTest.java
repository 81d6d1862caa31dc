package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.model.NodeSettings;
import io.kopra.core.proto.NodeMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a cluster goes on paying after its shards have moved. */
class MoveCostScenarioTest {
    /** Every lease message carries the table. */
    @Test
    void successiveCutoversEndInOneRangeOfTheTermTable() {
        ScriptedCluster script = new ScriptedCluster(NodeSettings.Timing.DEFAULT, List.of(1, 1, 1), 1 << 20, 64);
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);

        new MoveScript(script).replaceNode(A);
        script.awaitSettledMembers();
        script.runFor(5 * LEASE_NANOS);

        List<Integer> rangeCounts = new ArrayList<>();
        script.addRule(transmission -> transmission.getFrame().getNodeMessagesList().stream()
                .filter(NodeMessage::hasLeaseReply)
                .forEach(message ->
                        rangeCounts.add(message.getLeaseReply().getTerms().getRangesCount())));
        script.runFor(LEASE_NANOS);
        assertThat(rangeCounts).containsOnly(1);
    }
}
