package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.PeerStatus;
import java.util.ArrayList;
import java.util.List;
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

    @Test
    void peerThatKeepsUpWithItsListsHasNoBacklogUnderLoad() {
        script.dropMessages(message -> message.senderSite() == B && message.isAccepted());
        List<Boolean> samples = new ArrayList<>();
        sampleBacklogWhileWriting(samples);
        assertThat(script.getCounter(A, "listed_changes")).isPositive();
        assertThat(samples).containsOnly(false);

        script.isolateSites(B);
        sampleBacklogWhileWriting(samples);
        assertThat(samples).endsWith(true);
    }

    private void sampleBacklogWhileWriting(List<Boolean> samples) {
        for (int step = 0; step < 60; step++) {
            script.commitWrite(A);
            samples.add(requireNonNull(script.getMachine(A).getStatus()).getPeersList().stream()
                    .anyMatch(PeerStatus::getHasChangeBacklog));
        }
    }

    private long countLaggingGroups() {
        return requireNonNull(script.getMachine(B).getStatus()).getLaggingGroupCount();
    }
}
