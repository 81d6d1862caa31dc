package io.kopra.server.procedure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.ProcedureVersions;
import io.kopra.api.proto.ProcedureState;
import io.kopra.api.proto.ProcedureVersion;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ClusterVersions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastDeploymentTest {
    private static final ProcedureState FIRST = deployJar(ProcedureState.getDefaultInstance(), "1");
    private static final ProcedureState SECOND = deployJar(FIRST, "2");
    private static final ProcedureState THIRD = deployJar(SECOND, "3");

    @TempDir
    Path directory;

    private ShardMap shardMap = ShardMap.getDefaultInstance();
    private final List<String> restoredHashes = new ArrayList<>();

    @Test
    void repeatsLostDeploymentsAfterItsDataWasSetAside() {
        startNode("cluster", THIRD);

        runSteps(startNode("cluster", FIRST));

        assertThat(shardMap.getProcedures()).isEqualTo(THIRD);
        assertThat(restoredHashes).containsExactly("3".repeat(64));
    }

    @Test
    void repeatsALostRollback() {
        startNode("cluster", ProcedureVersions.activateVersion(SECOND, 1));

        runSteps(startNode("cluster", SECOND));

        assertThat(shardMap.getProcedures().getActiveNumber()).isOne();
    }

    @Test
    void undoesNoCommandThatHasFollowedTheLoss() {
        for (ProcedureState later : List.of(deployJar(FIRST, "4"), ProcedureVersions.activateVersion(FIRST, 0))) {
            startNode("other", FIRST);
            startNode("cluster", THIRD);

            runSteps(startNode("cluster", later));

            assertThat(shardMap.getProcedures()).isEqualTo(later);
        }
    }

    @Test
    void doesNotUndoARedeploymentOfTheSurvivingVersion() {
        startNode("cluster", SECOND);
        LastDeployment node = startNode("cluster", FIRST);
        setResetToken(7);
        commitCommand(deployJar(FIRST, "1"));

        runSteps(node);

        assertThat(shardMap.getProcedures().getActiveNumber()).isOne();
    }

    @Test
    void doesNotUndoARollbackAfterALostRollback() {
        startNode("cluster", ProcedureVersions.activateVersion(THIRD, 2));
        LastDeployment node = startNode("cluster", SECOND);
        setResetToken(7);
        commitCommand(ProcedureVersions.activateVersion(SECOND, 1));

        runSteps(node);

        assertThat(shardMap.getProcedures().getActiveNumber()).isOne();
    }

    @Test
    void repeatsADeploymentThatASecondRecoveryHasLost() {
        startNode("cluster", FIRST);
        setResetToken(7);
        commitCommand(FIRST);
        ProcedureState surviving = shardMap.getProcedures();
        commitCommand(deployJar(surviving, "2"));
        startNode("cluster", shardMap.getProcedures());
        LastDeployment node = startNode("cluster", surviving);
        setResetToken(8);

        runSteps(node);

        assertThat(shardMap.getProcedures().getActiveNumber()).isEqualTo(2);
    }

    @Test
    void deploysNothingToAnotherCluster() {
        startNode("cluster", THIRD);

        runSteps(startNode("other", FIRST));

        assertThat(shardMap.getProcedures()).isEqualTo(FIRST);
    }

    @Test
    void reportsAVersionWhoseJarsAreLostAndDoesNotActivateIt() {
        startNode("cluster", SECOND);
        LastDeployment node = startNode("cluster", FIRST);

        node.runStep(_ -> CompletableFuture.failedFuture(new IOException("no jar")), this::commitState);

        assertThat(shardMap.getProcedures()).isEqualTo(FIRST);
        assertThat(node.findProblem()).get().asString().contains("version 2", "no jar");
    }

    private LastDeployment startNode(String clusterId, ProcedureState state) {
        shardMap = ShardMap.newBuilder()
                .setClusterId(clusterId)
                .setVersion(1)
                .setProcedures(state)
                .addShards(Shard.getDefaultInstance())
                .build();
        return new LastDeployment(directory, () -> shardMap);
    }

    private void runSteps(LastDeployment node) {
        for (int count = 0; count < 5; count++) {
            node.runStep(hashes -> CompletableFuture.completedFuture(restoredHashes.addAll(hashes)), this::commitState);
        }
        assertThat(node.findProblem()).isEmpty();
    }

    private void setResetToken(long resetToken) {
        shardMap = shardMap.toBuilder()
                .setClusterVersion(ClusterVersions.RELEASE_0_7)
                .setShards(0, Shard.newBuilder().setResetToken(resetToken))
                .build();
    }

    private void commitCommand(ProcedureState state) {
        commitState(ProcedureVersions.addResetToken(shardMap, state));
    }

    private void commitState(ProcedureState state) {
        shardMap = ProcedureVersions.applyState(shardMap, state);
    }

    private static ProcedureState deployJar(ProcedureState state, String digit) {
        return ProcedureVersions.addVersion(
                state,
                ProcedureVersion.newBuilder().addJarHashes(digit.repeat(64)).build());
    }
}
