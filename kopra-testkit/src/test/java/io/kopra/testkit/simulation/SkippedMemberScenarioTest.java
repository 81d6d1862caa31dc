package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;

import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member at site C keeps running in a partition while its peers are restored and forced, and is then reconnected. */
class SkippedMemberScenarioTest {
    /** Seed 111003081. The forced nodes are the only sources of the shard, and the joiner answers the controller. */
    @Test
    @KnownBug(name = "forced_start_waits_for_returned_joiner", failure = "shard 1 has not finished its move")
    void forcedStartEndsIfASkippedJoinerReturns() {
        LossScript losses = LossScript.startCluster(2, 2, 2);
        forceSourcesWithoutJoiner(losses);

        losses.repairAndAuditCluster();
    }

    @Test
    void forcedStartEndsIfTheReturnedJoinerIsStopped() {
        LossScript losses = LossScript.startCluster(2, 2, 2);
        Machine joiner = forceSourcesWithoutJoiner(losses);
        losses.script().runFor(10 * LEASE_NANOS);

        Runnable restartJoiner = joiner.killProcess();
        losses.script().runFor(10 * LEASE_NANOS);
        restartJoiner.run();

        losses.repairAndAuditCluster();
    }

    /** C has seen lost votes of all its peers. */
    @Test
    @KnownBug(name = "skipped_node_misses_its_removal", failure = "c1 does not run with the latest map")
    void skippedVoterIsRebuiltWithoutARestart() {
        LossScript losses = forceMajorityWithoutVoter();

        new MoveScript(losses.script()).auditCluster();
    }

    @Test
    void skippedVoterIsRebuiltAfterARestart() {
        LossScript losses = forceMajorityWithoutVoter();
        losses.script().runFor(10 * LEASE_NANOS);

        losses.script().getMachine(C).killProcess().run();

        new MoveScript(losses.script()).auditCluster();
    }

    /** Returns the joiner, which has copied nothing. The system group is in another shard. */
    private static Machine forceSourcesWithoutJoiner(LossScript losses) {
        ScriptedCluster script = losses.script();
        String groupId = losses.findGroupId(false);
        List<Machine> voters = losses.listVoters(groupId);
        List<Machine> sources = List.of(voters.get(A), voters.get(B));
        Machine joiner = voters.get(C);
        Runnable deliverCopies = script.dropCopyMessages(sent -> sent.sender() == joiner);
        joiner.getData().wipeDisks().run();
        script.runUntil(() -> script.cluster.getMembership().getLatestMap().getShardsList().stream()
                .anyMatch(shard -> shard.getJoinsCount() > 0));
        script.runFor(LEASE_NANOS);
        Runnable restoreSources = losses.backUpDisks(sources);
        new ForkedCluster(script).commitWrite(groupId, A);
        script.runFor(LEASE_NANOS);
        restoreAndForce(losses, sources, restoreSources, joiner);
        deliverCopies.run();
        return joiner;
    }

    private static LossScript forceMajorityWithoutVoter() {
        LossScript losses = LossScript.startCluster(1, 1, 1);
        ScriptedCluster script = losses.script();
        List<Machine> majority = script.cluster.getMachines(List.of(A, B));
        Runnable restoreMajority = losses.backUpDisks(majority);
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        restoreAndForce(losses, majority, restoreMajority, script.getMachine(C));
        return losses;
    }

    /** Drops all frames of {@code skipped} from the restore until half a lease after the forced start. */
    private static void restoreAndForce(
            LossScript losses, List<Machine> forcedMachines, Runnable restoreDisks, Machine skipped) {
        ScriptedCluster script = losses.script();
        Runnable endPartition = script.addRule(transmission -> {
            if (transmission.getSender() == skipped || transmission.getReceiver() == skipped) {
                transmission.dropFrame();
            }
        });
        restoreDisks.run();
        script.runFor(LEASE_NANOS / 2);
        forcedMachines.forEach(losses::forceStart);
        script.runFor(LEASE_NANOS / 2);
        endPartition.run();
    }
}
