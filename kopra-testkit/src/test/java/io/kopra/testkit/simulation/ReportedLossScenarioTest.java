package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;

import io.kopra.api.proto.MembershipChange;
import io.kopra.core.model.ShardRecords;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules with which release 0.6.0 loses rows on real processes. Only the simulator's own checks judge them. */
class ReportedLossScenarioTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forcedStartOfACurrentDiskInABackfillLosesNothing(boolean isWithdrawn) {
        LossScript losses = startClusterWithGroup(List.of(A, B), 1, 1, 1);
        ScriptedCluster script = losses.script();
        MoveScript moves = new MoveScript(script);
        Runnable deliverRows = moves.dropRowRequests();
        moves.rebuildVotes(A);
        Runnable restartForced = script.getMachine(A).cutPower();
        script.commitWrite(B);
        script.runFor(LEASE_NANOS);
        Runnable restartSkipped = script.getMachine(B).killProcess();
        deliverRows.run();
        restartForced.run();
        script.runFor(2 * LEASE_NANOS);

        losses.forceStart(script.getMachine(A));
        script.runFor(isWithdrawn ? LEASE_NANOS / 2 : 10 * LEASE_NANOS);
        if (isWithdrawn) {
            script.getMachine(A).killProcess().run();
        }
        restartSkipped.run();

        losses.repairAndAuditCluster();
    }

    @Test
    void latestDiskIsUsedWhenItIsPutBack() {
        LossScript losses = startClusterWithGroup(List.of(A, B), 1, 1, 1);
        ScriptedCluster script = losses.script();
        List<Machine> restored = List.of(script.getMachine(B));
        Runnable restartWitness = script.getMachine(C).killProcess();
        Runnable restoreOldDisk = losses.backUpDisks(restored);
        new ForkedCluster(script).commitPlacement(GROUP_ID, A, List.of(B, A));
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable restart = script.getMachine(B).killProcess();
        Runnable restoreLatestDisk = losses.backUpDisks(restored);
        restartWitness.run();
        script.runFor(10 * LEASE_NANOS);
        script.getMachine(A).getData().wipeDisks().run();
        restoreOldDisk.run();
        restart.run();
        script.runFor(10 * LEASE_NANOS);

        restoreLatestDisk.run();

        losses.repairAndAuditCluster();
    }

    @Test
    void forcedStartKeepsTheLastRowsOfADemotedSite() {
        LossScript losses = startClusterWithGroup(List.of(A, B, C), 1, 1, 1, 1, 1);
        ScriptedCluster script = losses.script();
        List<Machine> forced = script.cluster.getMachines(List.of(C, D));
        Runnable restartWitness = script.getMachine(E).killProcess();
        Runnable restoreForced = losses.backUpDisks(forced);
        new ForkedCluster(script).commitPlacement(GROUP_ID, A, List.of(A, B, D));
        script.runFor(5 * LEASE_NANOS);
        List<Runnable> restarts = forced.stream().map(Machine::killProcess).toList();
        restartWitness.run();
        script.runFor(10 * LEASE_NANOS);
        List<Runnable> replacements = script.cluster.getMachines(List.of(A, B)).stream()
                .map(machine -> machine.getData().wipeDisks())
                .toList();
        restoreForced.run();
        restarts.forEach(Runnable::run);
        script.runFor(2 * LEASE_NANOS);

        forced.forEach(losses::forceStart);
        script.runFor(10 * LEASE_NANOS);
        replacements.forEach(Runnable::run);

        losses.repairAndAuditCluster();
    }

    @Test
    void diskFromBeforeAnEarlierRestoreEmptiesNoOtherNode() {
        LossScript losses = startClusterWithGroup(List.of(A, B), 1, 1, 1);
        ScriptedCluster script = losses.script();
        // The newer disk has the commit that the first restore has given up only in its tail.
        script.cluster.setCountsTails(false);
        List<Machine> machines = script.cluster.getMachines();
        Runnable restoreCopies = losses.backUpDisks(machines);
        losses.rebootMachines(machines);
        script.commitWrite(A);
        Runnable restoreNewerDisk = losses.backUpDisks(List.of(script.getMachine(A)));
        restoreCopies.run();
        script.runFor(5 * LEASE_NANOS);
        script.commitWrite(A);

        machines.forEach(machine -> machine.cutPower().run());
        restoreNewerDisk.run();

        losses.repairAndAuditCluster();
    }

    /** With {@code addsNode}, the lost map has moved only one of the restored voters' shards. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returningMapLosesNoCommitOfTheRestoredVoters(boolean addsNode) {
        LossScript losses = LossScript.startCluster(6, List.of(2, 2, 2));
        ScriptedCluster script = losses.script();
        script.cluster.setCountsTails(true);
        List<Machine> voters = losses.listVoters(ShardRecords.SYSTEM_GROUP_ID);
        List<String> groupIds = ScriptedCluster.listGroupIds(12).stream()
                .filter(groupId -> losses.listVoters(groupId).equals(voters))
                .toList();
        script.commitWrites(A, groupIds, 1);
        Runnable restoreVoters = losses.backUpDisks(voters);
        MembershipChange.Builder change = addsNode
                ? MembershipChange.newBuilder()
                        .setAdd(script.cluster.addMachine(A).createMember())
                : MembershipChange.newBuilder().setDrain(voters.get(C).getName());
        new MoveScript(script).commitChange(change);
        script.awaitSettledMembers();
        List<Runnable> restarts = script.cluster.getMachines().stream()
                .filter(machine -> !voters.contains(machine))
                .map(Machine::killProcess)
                .toList();
        restoreVoters.run();
        script.runFor(5 * LEASE_NANOS);
        script.commitWrites(B, groupIds, 1);

        restarts.forEach(Runnable::run);

        losses.repairAndAuditCluster();
    }

    private static LossScript startClusterWithGroup(List<Integer> fullSites, Integer... nodeCounts) {
        LossScript losses = LossScript.startCluster(nodeCounts);
        losses.script().cluster.setCountsTails(true);
        new ForkedCluster(losses.script()).commitPlacement(GROUP_ID, A, fullSites);
        losses.script().commitWrite(A);
        losses.script().runFor(LEASE_NANOS);
        return losses;
    }
}
