package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.ProcedureVersions;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ProcedureState;
import io.kopra.api.proto.ProcedureVersion;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.workload.Action;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Schedules in which the active version of the procedures changes. */
class DeploymentScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void callsAndMessagesWaitUntilANodeHasLoadedTheNewVersion() {
        script.commitWrite(A);
        List<Integer> executedVersions = new ArrayList<>();
        script.cluster.addObserver(new ClusterObserver() {
            @Override
            public void onProcedureExecuted(String groupId, long basePosition, ByteString argument, int versionNumber) {
                executedVersions.add(versionNumber);
            }
        });
        List<Runnable> releases = script.cluster.getMachines().stream()
                .map(machine -> machine.getProcedureLoads().addHold())
                .toList();
        ProcedureState state = ProcedureVersions.addVersion(
                ProcedureState.getDefaultInstance(),
                ProcedureVersion.newBuilder().addJarHashes("0".repeat(64)).build());
        long initialCount = script.readCount(GROUP_ID, A);

        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setSetProcedures(state)))
                .isNull();
        // This call arrives before the leader's next tick.
        ScriptedCluster.PendingResponse call = script.execute(A, script.createWrite(GROUP_ID));
        Action sender = script.testbed
                .registry()
                .createAction(new Action.Send(
                        List.of(GROUP_ID), script.testbed.registry().createAction(), /* isProcedureCall= */ true));
        script.awaitSuccesses(List.of(script.execute(
                A,
                script.createRequest("sender")
                        .setCommit(script.testbed
                                .client()
                                .createCommit(sender.id())
                                .setConditionalWrite(sender.encodeConditionalWrite()))
                        .build())));
        script.runFor(20 * LEASE_NANOS);
        assertThat(executedVersions).isEmpty();

        releases.forEach(Runnable::run);
        script.awaitSuccesses(List.of(call));
        script.auditCluster();
        assertThat(executedVersions).containsOnly(1);
        assertThat(script.readCount(GROUP_ID, A)).isEqualTo(initialCount + 2);
    }
}
