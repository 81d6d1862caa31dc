package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.ProcedureVersions;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ProcedureState;
import io.kopra.api.proto.ProcedureVersion;
import io.kopra.junit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostDeploymentScenarioTest {
    /** Only A and B commit the deployment. B returns with an older disk, and A with an empty one. */
    @Test
    @KnownBug(name = "lost_map_reverts_procedure_version", failure = "the active version after the loss")
    void deploymentSurvivesTheLossOfEveryDiskThatHasSeenIt() {
        LossScript losses = LossScript.startCluster(1, 1, 1);
        ScriptedCluster script = losses.script();
        Runnable restartLagging = script.getMachine(C).killProcess();
        script.runFor(2 * LEASE_NANOS);
        Runnable restoreForced = losses.backUpDisks(List.of(script.getMachine(B)));
        ProcedureState deployed = ProcedureVersions.addVersion(
                script.getMachine(A).getShardMap().getProcedures(),
                ProcedureVersion.newBuilder().addJarHashes("0".repeat(64)).build());
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setSetProcedures(deployed)))
                .isNull();
        Runnable restartSkipped = script.getMachine(A).getData().wipeDisks();
        restoreForced.run();
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());
        restartLagging.run();
        script.runFor(2 * LEASE_NANOS);
        losses.forceStart(script.getMachine(B));
        script.runFor(15 * LEASE_NANOS);

        restartSkipped.run();
        script.awaitSettledMembers();

        assertThat(script.getMachine(C).getShardMap().getProcedures().getActiveNumber())
                .as("the active version after the loss")
                .isEqualTo(deployed.getActiveNumber());
    }
}
