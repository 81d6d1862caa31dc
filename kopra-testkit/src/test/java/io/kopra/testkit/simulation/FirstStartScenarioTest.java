package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules of a new cluster of three sites, in which one node is later than the others. */
class FirstStartScenarioTest {
    private final ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(1, 1, 1));
    private final ShardMap firstMap = script.cluster.getMembership().getLatestMap();

    @Test
    void commitSurvivesTheFailureOfItsLeaderIfTheThirdNodeIsInitializedLate() {
        script.cluster.startProcesses();
        initializeNodes(A, B);
        PendingResponse write = script.execute(A, script.createWrite(GROUP_ID));
        script.runFor(3 * LEASE_NANOS);

        initializeNodes(C);

        assertCommitSurvivesWithoutA(write);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitSurvivesTheFailureOfItsLeaderIfTheThirdNodeGetsItsAnswersLate(boolean isReportDropped) {
        Runnable deliverAnswers = script.addRule(transmission -> {
            if (transmission.getSender().getSite() == A
                    && transmission.getReceiver().getSite() == C
                    && transmission.getFrame().getNodeMessagesList().stream()
                            .anyMatch(message -> isAnswer(message, isReportDropped))) {
                transmission.dropFrame();
            }
        });
        script.cluster.startProcesses();
        initializeNodes(A, B, C);
        PendingResponse write = script.execute(A, script.createWrite(GROUP_ID));
        script.runFor(3 * LEASE_NANOS);

        deliverAnswers.run();

        assertCommitSurvivesWithoutA(write);
    }

    @Test
    void twoNodesServeIfTheThirdIsNeverInitialized() {
        script.cluster.startProcesses();
        initializeNodes(A, B);

        assertThat(script.commitWrite(A)).isPositive();
        script.awaitSettledMembers();
        script.auditCluster();
    }

    @Test
    void wipedNodeWithTheFirstMapWaitsForThePeerThatHasSeenItsVotes() {
        script.cluster.startProcesses();
        initializeNodes(A, C);
        script.commitWrite(A);
        script.isolateSites(A);
        List.of(B, C)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        script.runFor(LEASE_NANOS / 10);

        initializeNodes(B, C);
        script.runFor(10 * LEASE_NANOS);

        assertThat(List.of(B, C))
                .map(site -> Objects.requireNonNull(script.getMachine(site).getStatus()))
                .allMatch(status -> status.getState() == NodeState.STARTING);
    }

    private static boolean isAnswer(NodeMessage message, boolean isReport) {
        return isReport
                ? message.getHandshake().hasProgressReport()
                : message.getMembership().hasResyncSummary();
    }

    private void initializeNodes(Integer... sites) {
        for (int site : sites) {
            script.getMachine(site).runOnNode(node -> node.initializeNode(firstMap, () -> {}));
        }
    }

    private void assertCommitSurvivesWithoutA(PendingResponse write) {
        script.awaitSuccesses(List.of(write));
        script.getMachine(A).killProcess();

        assertThat(script.readCount(GROUP_ID, C)).isOne();
    }
}
