package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.proto.Frame;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.PeerRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In another branch of the shard map, the member id of A can belong to another node, whose progress A's disk lacks. */
class BranchReportScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void runningNodeIgnoresALossReportFromAnotherBranch() {
        int memberId = script.getMachine(A).getData().getMemberId();
        Frame.Builder frame = captureFrameFromBToA().toBuilder();
        long runId = frame.getReceiverRunId();
        NodeMessage.Builder report = NodeMessage.newBuilder();
        report.getHandshakeBuilder()
                .getProgressReportBuilder()
                .setRecord(PeerRecord.newBuilder()
                        .setMemberId(memberId)
                        .setIncarnation(1)
                        .setRunId(runId + 1));

        script.getMachine(A)
                .deliverFrame(frame.setShardMapBranchId(frame.getShardMapBranchId() + 1)
                        .clearNodeMessages()
                        .addNodeMessages(report)
                        .build());
        script.runFor(3 * LEASE_NANOS);

        assertThat(captureFrameFromBToA().getReceiverRunId()).isEqualTo(runId);
        script.auditCluster();
    }

    private Frame captureFrameFromBToA() {
        List<Frame> frames = new ArrayList<>();
        Runnable removeRule = script.addRule(transmission -> {
            if (transmission.getSender().getSite() == B
                    && transmission.getReceiver().getSite() == A) {
                frames.add(transmission.getFrame());
            }
        });
        script.runUntil(() -> !frames.isEmpty());
        removeRule.run();
        return frames.getFirst();
    }
}
