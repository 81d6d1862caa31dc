package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;

import io.kopra.api.proto.MembershipChange;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs the checks without their exemption for tails. */
class ExemptLossScenarioTest {
    @Test
    void forcedStartSavesAnEntryThatIsOnlyInTheTailOfARestoredDisk() {
        LossScript losses = LossScript.startCluster(1, 1, 1);
        ScriptedCluster script = losses.script();
        script.cluster.setCountsTails(true);
        ForkedCluster forked = new ForkedCluster(script);
        forked.commitPlacement(GROUP_ID, A, List.of(A, B));
        script.runFor(LEASE_NANOS);
        Runnable deliverVotes = script.dropMessages(sent -> sent.receiverSite() == A || sent.senderSite() == A);
        ScriptedCluster.PendingResponse write = script.execute(A, script.createWrite(GROUP_ID));
        script.runFor(LEASE_NANOS / 10);
        Runnable restoreFullSites = losses.backUpDisks(script.cluster.getMachines(List.of(A, B)));
        deliverVotes.run();
        script.awaitSuccesses(List.of(write));
        forked.commitPlacement(GROUP_ID, B, List.of(B, A));
        script.runFor(LEASE_NANOS);

        restoreFullSites.run();

        losses.repairAndAuditCluster();
    }

    /** The witness C detects the rollback of both full sites. */
    @Test
    void recoveryKeepsTheRowsOfTwoRestoredDisks() {
        LossScript losses = LossScript.startCluster(1, 1, 1);
        ScriptedCluster script = losses.script();
        script.cluster.setCountsTails(true);
        new ForkedCluster(script).commitPlacement(GROUP_ID, A, List.of(A, B));
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable restoreFullSites = losses.backUpDisks(script.cluster.getMachines(List.of(A, B)));
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);

        restoreFullSites.run();

        losses.repairAndAuditCluster();
    }

    @Test
    void learnerSavesTheCommitsThatAllVotersHaveLost() {
        LossScript losses = LossScript.startCluster(2, 2, 2);
        ScriptedCluster script = losses.script();
        MoveScript moves = new MoveScript(script);
        script.cluster.setCountsTails(true);
        String groupId = losses.findGroupId(false);
        List<Machine> voters = losses.listVoters(groupId);
        new ForkedCluster(script).commitPlacement(groupId, A, List.of(A, C));
        Runnable startCutover = moves.holdCutovers();
        moves.commitChange(MembershipChange.newBuilder().setDrain(voters.get(C).getName()));
        script.runFor(10 * LEASE_NANOS);
        Runnable restoreVoters = losses.backUpDisks(voters);
        script.commitWrites(A, List.of(groupId), 3);
        script.runFor(LEASE_NANOS);

        restoreVoters.run();
        script.runFor(10 * LEASE_NANOS);
        startCutover.run();

        losses.repairAndAuditCluster();
    }

    /** The witness C is being rebuilt, and has seen both full sites restart after their copies were taken. */
    @Test
    void restoredVotersKeepTheirRowsAlthoughOnlyAJoinerProvesTheirRollback() {
        LossScript losses = LossScript.startCluster(1, 1, 1);
        ScriptedCluster script = losses.script();
        MoveScript moves = new MoveScript(script);
        script.cluster.setCountsTails(true);
        new ForkedCluster(script).commitPlacement(GROUP_ID, A, List.of(A, B));
        script.commitWrite(A);
        List<Machine> voters = script.cluster.getMachines(List.of(A, B));
        Runnable finishJoins = moves.holdJoins();
        script.getMachine(C).getData().wipeDisks().run();
        script.runUntil(() -> moves.getShard().getJoinsCount() > 0);
        script.runFor(2 * LEASE_NANOS);
        Runnable restoreVoters = losses.backUpDisks(voters);
        losses.rebootMachines(voters);

        restoreVoters.run();
        finishJoins.run();

        losses.repairAndAuditCluster();
    }
}
