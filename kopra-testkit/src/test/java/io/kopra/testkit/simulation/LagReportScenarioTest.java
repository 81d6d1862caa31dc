package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagReportScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void groupLagsOnlyOnceItsListedEntryIsOverdue() {
        script.makeReader(GROUP_ID, B);
        script.dropMessages(message -> message.receiverSite() == B);
        long markCount = script.getCounter(B, "marked_groups");
        script.submit(A, script.createWrite(GROUP_ID));

        script.runUntil(() -> script.getCounter(B, "marked_groups") > markCount);
        assertThat(countLaggingGroups()).isZero();

        script.runFor(LEASE_NANOS / 4);
        assertThat(countLaggingGroups()).isOne();
    }

    private long countLaggingGroups() {
        return requireNonNull(script.getMachine(B).getStatus()).getLaggingGroupCount();
    }
}
