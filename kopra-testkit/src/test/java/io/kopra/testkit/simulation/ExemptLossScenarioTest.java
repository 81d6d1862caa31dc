package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.MembershipChange;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.fault.Operator;
import java.util.List;
import java.util.Objects;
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

    /** Seed 101001048. The restored voters have the rows of an earlier generation, so they refuse the learner's row requests. */
    @Test
    void learnerWithoutRowsSavesTheEntriesThatAllVotersHaveLost() {
        LossScript losses = LossScript.startCluster(2, 2, 2);
        ScriptedCluster script = losses.script();
        MoveScript moves = new MoveScript(script);
        String groupId = losses.findGroupId(false);
        List<Machine> voters = losses.listVoters(groupId);
        new ForkedCluster(script).commitPlacement(groupId, A, List.of(A, C));
        script.runFor(LEASE_NANOS);
        Runnable startCutover = moves.holdCutovers();
        Runnable deliverRows = moves.dropRowRequests();
        moves.commitChange(MembershipChange.newBuilder().setDrain(voters.get(C).getName()));
        script.runFor(3 * LEASE_NANOS);
        Runnable restoreVoters = losses.backUpDisks(voters);
        losses.rebootMachines(voters);
        for (int index = 0; index < 3; index++) {
            script.commitWrites(A, List.of(groupId), 1);
            script.runFor(LEASE_NANOS / 2);
        }

        restoreVoters.run();
        deliverRows.run();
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

    /** Seed 81004159: only the joining witness C has the stable position that the restored full sites lack. */
    @Test
    void forcedStartReportsTheLostRowsThatOnlyAJoinerProves() {
        LossScript losses = LossScript.startCluster(2, 2, 2);
        ScriptedCluster script = losses.script();
        Runnable finishJoins = new MoveScript(script).holdJoins();
        String groupId = losses.findGroupId(true);
        List<Machine> voters = losses.listVoters(groupId).subList(A, C);
        rollBackVotersDuringJoin(losses, groupId);

        voters.forEach(losses::forceStart);
        script.runFor(LEASE_NANOS / 4);
        losses.rebootMachines(voters);
        script.runFor(5 * LEASE_NANOS);

        assertThat(voters)
                .extracting(voter -> Objects.requireNonNull(voter.getStatus()).getWaitingReason())
                .anyMatch(reason -> reason.contains("no peer has the current rows"));
        finishJoins.run();
        losses.repairAndAuditCluster();
    }

    /** Seed 82001311: the forced voters restart after the commit of their reset token, and before they have listed the joiner. */
    @Test
    void forcedStartListsTheJoinerAfterARestart() {
        LossScript losses = LossScript.startCluster(2, 2, 2);
        ScriptedCluster script = losses.script();
        Runnable finishJoins = new MoveScript(script).holdJoins();
        String groupId = losses.findGroupId(false);
        List<Machine> voters = losses.listVoters(groupId).subList(A, C);
        Machine joiner = script.cluster.findVoter(groupId, C);
        rollBackVotersDuringJoin(losses, groupId);
        Runnable heal = script.addRule(transmission -> {
            if (transmission.getFrame().getSenderMemberId() == joiner.getData().getMemberId()) {
                transmission.dropNodeMessages(NodeMessage.KindCase.MEMBERSHIP);
            }
        });
        voters.forEach(losses::forceStart);
        script.runFor(3 * LEASE_NANOS);

        heal.run();
        losses.rebootMachines(losses.listVoters(groupId));
        finishJoins.run();
        new Operator(script.cluster).pollCluster();
        script.awaitSettledMembers();

        assertThat(script.submit(C, script.createRead(groupId)).awaitResponse().hasError())
                .isFalse();
        assertThat(script.submit(A, script.createRead(groupId)).awaitResponse().hasError())
                .as("the error of the read after the forced start")
                .isFalse();
        script.auditCluster();
    }

    /** Leaves the full sites A and B without the group, and the joining witness C with its stable position. */
    private static void rollBackVotersDuringJoin(LossScript losses, String groupId) {
        ScriptedCluster script = losses.script();
        List<Machine> voters = losses.listVoters(groupId).subList(A, C);
        Machine joiner = script.cluster.findVoter(groupId, C);
        Runnable restoreVoters = losses.backUpDisks(voters);
        Runnable startJoiner = joiner.getData().wipeDisks();
        new ForkedCluster(script).commitPlacement(groupId, A, List.of(A, B));
        script.commitWrites(A, List.of(groupId), 2);
        losses.rebootMachines(voters);
        startJoiner.run();
        script.runFor(10 * LEASE_NANOS);
        restoreVoters.run();
        script.runFor(5 * LEASE_NANOS);
    }
}
