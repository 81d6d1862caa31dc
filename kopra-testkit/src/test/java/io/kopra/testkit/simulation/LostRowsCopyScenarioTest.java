package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.SavedCopy;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.workload.Action;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The witness C has the last copy of writes that a forced start of A and B gives up, and restarts after it has discarded them. */
class LostRowsCopyScenarioTest {
    private final LossScript losses = LossScript.startCluster(1, List.of(1, 1, 1));
    private final ScriptedCluster script = losses.script();
    private final ForkedCluster forked = new ForkedCluster(script);
    private final List<String> groupIds = ScriptedCluster.listGroupIds(10);

    @Test
    void copiesOfShortLogsSurviveARestart() {
        restartWitnessAfterFirstCopy(1);

        assertAllCommitsAreSaved();
    }

    @Test
    @KnownBug(name = "restart_drops_large_lost_rows_copies", failure = "is in a saved copy")
    void copiesOfLongLogsSurviveARestart() {
        restartWitnessAfterFirstCopy(64 << 10);

        assertAllCommitsAreSaved();
    }

    private void restartWitnessAfterFirstCopy(int valueBytes) {
        groupIds.forEach(groupId -> forked.commitPlacement(groupId, A, List.of(A, B)));
        script.runFor(3 * LEASE_NANOS);
        Runnable restoreFullSites = losses.backUpDisks(script.cluster.getMachines(List.of(A, B)));
        script.commitWrites(A, groupIds, 1);
        script.runFor(3 * LEASE_NANOS);
        Runnable restart = script.getMachine(B).killProcess();
        for (String groupId : groupIds) {
            commitPut(groupId, valueBytes);
            forked.commitWrite(groupId, A);
            forked.commitWrite(groupId, A);
        }
        script.runFor(10 * LEASE_NANOS);
        restoreFullSites.run();
        restart.run();
        script.runFor(5 * LEASE_NANOS);

        script.cluster.getMachines(List.of(A, B)).forEach(losses::forceStart);
        script.runUntil(() -> !forked.listReportedCopies().isEmpty());
        script.runFor(LEASE_NANOS / 10);
        script.getMachine(C).killProcess().run();
        script.awaitSettledMembers();
        script.runFor(10 * LEASE_NANOS);
    }

    private void commitPut(String groupId, int valueBytes) {
        byte[] value = new byte[valueBytes];
        new Random(0).nextBytes(value);
        Mutation put = Mutations.createPut(ByteString.copyFromUtf8("padding"), ByteString.copyFrom(value));
        Action action = script.testbed.registry().createAction(null, List.of(put), List.of(), 0, 0);
        script.awaitSuccesses(List.of(script.execute(A, script.createWrite(groupId, action))));
    }

    private void assertAllCommitsAreSaved() {
        assertThat(forked.commits)
                .allMatch(
                        commit -> forked.readSavedActionIds(commit.groupId()).contains(commit.actionId()),
                        "is in a saved copy");
        assertThat(forked.listReportedCopies()).extracting(SavedCopy::getCause).containsOnly(SavedCopy.Cause.LOST_ROWS);
    }
}
