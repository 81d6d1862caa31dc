package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.core.environment.SyncWatermark;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.testkit.simulation.ScriptedCluster.SentMessage;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.cluster.Violation;
import io.kopra.testkit.simulation.workload.Action;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Leader A loses the WAL frame with its vote for an unannounced entry of A and B, then forms a majority with C. */
class UnobservedSyncScenarioTest {
    private final ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(1, 1, 1));
    private final Action lostAction = script.testbed.registry().createAction();

    @Test
    void allowsReplacingAnEntryAfterLossOfAnUnobservedVote() {
        Runnable reconnectB = loseLeaderVote(false);

        script.commitWrite(A);

        reconnectB.run();
        assertThat(script.testbed.checker().findPosition(GROUP_ID, lostAction.id()))
                .isZero();
        assertThat(script.readCount(GROUP_ID, B)).isEqualTo(2);
        script.auditCluster();
    }

    @Test
    void rejectsReplacingAnEntryAfterLossOfAnObservedVote() {
        loseLeaderVote(true);

        assertThatThrownBy(() -> script.commitWrite(A))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("another entry than round");
    }

    /** Returns the action that reconnects B. */
    private Runnable loseLeaderVote(boolean isSyncObserved) {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.createGroups(List.of(GROUP_ID));
        long position = script.commitWrite(A) + 1;
        script.runFor(LEASE_NANOS);
        MachineData data = script.getMachine(A).getData();
        SyncWatermark watermark = script.getHardware(A).watermark;

        Runnable reconnectC = script.isolateSites(C);
        Runnable deliverVotes = script.dropMessages(message -> isSyncObserved && message.isAccepted());
        Runnable resumeSync = script.getHardware(A).hungSync.addHold();
        script.sentMessages.clear();
        script.submit(A, script.createWrite(GROUP_ID, lostAction));
        script.runUntil(() -> script.sentMessages.stream().anyMatch(SentMessage::isAccepted));
        script.runFor(ScriptedCluster.ROUND_TRIP_NANOS);
        Runnable resumeEventLoop = script.getHardware(A).pause.addHold();
        long provenSequence = watermark.getSyncedSequence();
        resumeSync.run();
        script.runUntil(() -> script.testbed.checker().findPosition(GROUP_ID, lostAction.id()) >= position);
        assertThat(data.getObservedSequence()).isEqualTo(provenSequence);
        assertThat(watermark.getSyncedSequence()).isEqualTo(provenSequence);

        resumeEventLoop.run();
        if (isSyncObserved) {
            script.runUntil(() -> watermark.getSyncedSequence() > provenSequence);
            // Simulates a defective node that runs a sync callback without advancing its sync watermark.
            watermark.recordSync(watermark.getRunId(), provenSequence);
        }
        Runnable restart = data.damageLastFrame(true);
        Runnable reconnectB = script.isolateSites(B);
        reconnectC.run();
        deliverVotes.run();
        restart.run();
        return reconnectB;
    }
}
