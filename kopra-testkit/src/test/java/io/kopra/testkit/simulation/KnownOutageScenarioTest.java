package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The open bugs of outages, returns and rebuilds. */
class KnownOutageScenarioTest {
    @Test
    @KnownBug(name = "scrub_problems_are_not_durable", failure = "the unscrubbed groups after the restart")
    void groupThatTheScrubberCannotCompareStaysReportedAfterARestart() {
        ScriptedCluster script = ScriptedCluster.startWithGroup(
                ScriptedCluster.createTiming(Timing.DEFAULT.replacementDelay(), Duration.ofNanos(20 * LEASE_NANOS)));
        script.dropMessages(sent -> sent.senderSite() == C
                && sent.message().hasScrub()
                && sent.body().groupId().equals(GROUP_ID));
        Machine home = script.getMachine(A);
        script.runUntil(() -> home.getStatus().getUnscrubbedGroupIdsList().contains(GROUP_ID));
        script.runFor(LEASE_NANOS);

        home.killProcess().run();
        script.runFor(3 * LEASE_NANOS);

        assertThat(home.getStatus().getUnscrubbedGroupIdsList())
                .as("the unscrubbed groups after the restart")
                .contains(GROUP_ID);
    }
}
