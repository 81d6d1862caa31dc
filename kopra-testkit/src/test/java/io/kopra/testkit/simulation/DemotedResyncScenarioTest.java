package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.ScriptedCluster.SentCopyMessage;
import io.kopra.testkit.simulation.ScriptedCluster.SentMessage;
import io.kopra.testkit.simulation.workload.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Site E is demoted between the listing and the pull of its resync, and so installs rows that it must drop. */
class DemotedResyncScenarioTest {
    private final ScriptedCluster script =
            LossScript.startCluster(1, List.of(1, 1, 1, 1, 1)).script();
    private final ForkedCluster forkedCluster = new ForkedCluster(script);

    @Test
    void demotedSiteDropsItsRowsAtTheEndOfThePage() {
        resyncDemotedSite(false);

        assertThat(script.describeReplica(GROUP_ID, E).getHasRows()).isFalse();
    }

    /** Seed 120004601. The repeated listing omits the group, which no longer has a tail. */
    @Test
    @KnownBug(name = "interrupted_resync_keeps_demoted_rows", failure = "hasRows at the demoted site")
    void demotedSiteDropsItsRowsIfTheSourceRestartsDuringThePull() {
        resyncDemotedSite(true);
        script.commitWrite(A);
        script.runFor(5 * LEASE_NANOS);

        boolean hasRows = script.describeReplica(GROUP_ID, E).getHasRows();
        assertThat(script.readCount(GROUP_ID, E)).as("count of a current read").isEqualTo(4);
        assertThat(hasRows).as("hasRows at the demoted site").isFalse();
    }

    /** Commits three writes to {@code GROUP_ID}. Large tails of other groups make the pull span several chunks. */
    private void resyncDemotedSite(boolean restartsSource) {
        List<String> largeGroupIds = ScriptedCluster.listGroupIds(6);
        forkedCluster.commitPlacement(GROUP_ID, A, List.of(A, B, C, E));
        largeGroupIds.forEach(groupId -> forkedCluster.commitPlacement(groupId, A, List.of(A, B, C, E)));
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable bootNode = script.getMachine(E).cutPower();
        script.commitWrite(A);
        script.runFor(2 * LEASE_NANOS);

        Runnable deliverReceipts = script.dropMessages(SentMessage::isAccepted);
        var responses = new ArrayList<>(List.of(script.execute(A, script.createWrite(GROUP_ID))));
        for (String groupId : largeGroupIds) {
            Action action = script.testbed.registry().createAction(null, List.of(), List.of(), 40_000, 0);
            responses.add(script.execute(A, script.createWrite(groupId, action)));
        }
        AtomicBoolean hasRequestedPull = new AtomicBoolean();
        Runnable deliverPulls = script.dropCopyMessages(sent -> {
            boolean isPull = sent.sender().getSite() == E && sent.request().hasPullGroups();
            hasRequestedPull.compareAndSet(false, isPull);
            return isPull;
        });
        bootNode.run();
        script.runUntil(hasRequestedPull::get);
        deliverReceipts.run();
        script.awaitSuccesses(responses);
        forkedCluster.commitPlacement(GROUP_ID, A, List.of(A, B, C));
        script.runFor(LEASE_NANOS / 4);

        Runnable deliverLastChunk = script.dropCopyMessages(DemotedResyncScenarioTest::isLastChunk);
        deliverPulls.run();
        script.runUntil(() -> script.sentCopyMessages.stream().anyMatch(DemotedResyncScenarioTest::isLastChunk));
        script.runFor(LEASE_NANOS / 4);
        if (restartsSource) {
            SentCopyMessage lastChunk = script.sentCopyMessages.stream()
                    .filter(DemotedResyncScenarioTest::isLastChunk)
                    .findFirst()
                    .orElseThrow();
            lastChunk.sender().killProcess().run();
        }
        deliverLastChunk.run();
        script.runFor(20 * LEASE_NANOS);
    }

    private static boolean isLastChunk(SentCopyMessage sent) {
        return sent.receiver().getSite() == E && sent.reply().getChunk().getIsLast();
    }
}
