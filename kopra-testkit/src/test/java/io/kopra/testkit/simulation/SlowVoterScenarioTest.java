package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Schedules in which a full site answers heartbeats promptly, and votes late. */
class SlowVoterScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();
    private final List<String> groupIds = ScriptedCluster.listGroupIds(50);

    @Test
    void writesWaitForASlowVoterOnlyUntilItsFirstLateVote() {
        writeEachGroup();
        Runnable restoreSpeed = script.getHardware(C).slowSync.addDelay(LEASE_NANOS / 20);
        // Only the longest of these syncs make a vote late.
        for (int round = 0; round < 5 && script.getCounter(A, "hedges") == 0; round++) {
            writeEachGroup();
        }
        long hedgeCount = script.getCounter(A, "hedges");

        for (int round = 0; round < 5; round++) {
            writeEachGroup();
        }
        assertThat(script.getCounter(A, "hedges")).isPositive().isEqualTo(hedgeCount);

        restoreSpeed.run();
        writeEachGroup();
        script.sentMessages.clear();
        writeEachGroup();
        assertThat(script.sentMessages)
                .filteredOn(ScriptedCluster.SentMessage::isAccept)
                .as("accepts, which go to two sites again")
                .hasSize(2 * groupIds.size());
    }

    @Test
    void delayThatAllVotersHaveSendsNothingToTheWitnesses() {
        writeEachGroup();
        script.addRule(transmission -> transmission.delayFrame(LEASE_NANOS / 50));
        for (int round = 0; round < 3; round++) {
            writeEachGroup();
        }

        script.sentMessages.clear();
        writeEachGroup();

        assertThat(script.sentMessages)
                .filteredOn(ScriptedCluster.SentMessage::isAccept)
                .hasSize(2 * groupIds.size());
    }

    /** Takes one lease duration. */
    private void writeEachGroup() {
        for (String groupId : groupIds) {
            script.submit(A, script.createWrite(groupId));
            script.runFor(LEASE_NANOS / groupIds.size());
        }
    }
}
