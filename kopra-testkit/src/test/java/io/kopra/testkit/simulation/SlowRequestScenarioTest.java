package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowRequestScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void logsWhereSlowWritesWaitedAndOmitsFastOnes() {
        script.commitWrite(B);
        assertThat(drainLines(A)).isEmpty();

        Runnable heal = script.dropMessages(sent -> sent.senderSite() == A);
        List<PendingResponse> writes = new ArrayList<>();
        while (writes.size() < 12) {
            writes.add(script.submit(B, script.createWrite(GROUP_ID)));
        }
        script.runFor(LEASE_NANOS / 2);
        heal.run();
        script.awaitSuccesses(writes);

        List<String> leaderLines = drainLines(A);
        assertThat(leaderLines.getFirst())
                .containsPattern(
                        "operation=procedure_call, result=OK, total_ms=\\d{4},.* replicating_ms=\\d{3,}, .*group=g$");
        assertThat(leaderLines).hasSize(11).endsWith("Slow requests omitted: count=2");
        assertThat(drainLines(B).getFirst()).containsPattern("forwarded_ms=\\d{4}");
    }

    private List<String> drainLines(int site) {
        List<String> lines = new ArrayList<>();
        assertThat(script.getMachine(site).runOnNode(node -> lines.addAll(node.drainSlowRequests())))
                .isTrue();
        script.runFor(LEASE_NANOS / 100);
        return lines;
    }
}
