package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.MembershipChange;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.wire.Applied;
import io.kopra.core.wire.Committed;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.fault.Operator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A fault destroys the other copies of a group while a node is about to discard its own. */
class LateDiscardScenarioTest {
    private static final String UNSTABLE_GROUP_ID = "unstable";

    private final LossScript losses = LossScript.startCluster(1, List.of(1, 1, 1));
    private final ScriptedCluster script = losses.script();
    private final ForkedCluster forked = new ForkedCluster(script);
    private final MoveScript moves = new MoveScript(script);

    /** The comparison starts before the loss, and so omits the idle group. */
    @Test
    void formerVoterRepeatsItsComparisonAfterARecovery() {
        forked.commitPlacement(GROUP_ID, A, List.of(A, B));
        forked.commitWrite(GROUP_ID, A);
        script.runFor(LEASE_NANOS);
        Runnable deliverReports = script.dropMessages(
                sent -> sent.body() instanceof Applied && sent.body().groupId().equals(UNSTABLE_GROUP_ID));
        forked.commitPlacement(UNSTABLE_GROUP_ID, A, List.of(A, B));
        Runnable deliverRequests =
                script.dropCopyMessages(sent -> sent.request().hasGetHeaders());
        Machine newVoter = moveShardFromA();
        script.runFor(LEASE_NANOS);
        deliverReports.run();

        List.of(newVoter, script.getMachine(B))
                .forEach(machine -> machine.getData().wipeDisks().run());
        new Operator(script.cluster).pollCluster();
        script.runUntil(() -> ShardRecords.getGeneration(moves.getShard()) != 0);
        script.runFor(LEASE_NANOS);
        deliverRequests.run();

        moves.auditCluster();
        assertThat(forked.readSavedActionIds(GROUP_ID))
                .contains(forked.commits.getFirst().actionId());
    }

    /** The witness A has the only copy of its side, and gets no group message. The stream of B finds the other side stable. */
    @Test
    void witnessKeepsItsSideOfAForkOnAStreamNotice() {
        forked.commitPlacement(GROUP_ID, C, List.of(C, B));
        script.runFor(LEASE_NANOS);
        Runnable heal = forked.forkCluster(
                () -> {
                    forked.commitWrite(GROUP_ID, A);
                    script.runFor(LEASE_NANOS);
                },
                () -> forked.commitWrite(GROUP_ID, C));
        Runnable deliverMessages = script.dropMessages(
                sent -> sent.body().groupId().equals(GROUP_ID) && (sent.senderSite() == A || sent.receiverSite() == A));
        heal.run();
        script.runUntil(() -> ShardRecords.getVoterId(moves.getShard(), C) > 3);
        script.runFor(3 * LEASE_NANOS);
        script.dropMessages(sent -> sent.body() instanceof Committed && sent.receiverSite() == B);
        script.commitWrite(C);
        Runnable restartLagging = script.getMachine(B).killProcess();
        script.runFor(3 * LEASE_NANOS);

        restartLagging.run();
        script.runFor(3 * LEASE_NANOS);
        assertThat(script.getCounter(B, "streamed_groups")).isPositive();
        deliverMessages.run();

        script.runFor(10 * LEASE_NANOS);
        forked.assertLostCommitsAreSaved(GROUP_ID);
    }

    /** Seed 95009175. The last map needs the rows of C and the log of B, which the restored map of C names only as a joiner. */
    @Test
    void checksExcuseAMapThatSuccessiveFaultsHaveDestroyed() {
        Runnable finishJoins = moves.holdJoins();
        script.getMachine(B).getData().wipeDisks().run();
        script.runUntil(() -> moves.getShard().getJoinsCount() > 0);
        script.runFor(2 * LEASE_NANOS);
        Runnable restoreDisks = losses.backUpDisks(List.of(script.getMachine(C), script.getMachine(B)));
        finishJoins.run();
        script.awaitSettledMembers();
        Runnable restartFullSite = script.getMachine(C).killProcess();
        script.runFor(2 * LEASE_NANOS);
        Machine spare = script.cluster.addMachine(C);
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setAdd(spare.createMember())))
                .isNull();
        spare.killProcess();
        script.runFor(LEASE_NANOS);

        script.getMachine(A).getData().wipeDisks().run();
        restartFullSite.run();
        restoreDisks.run();

        losses.repairAndAuditCluster();
    }

    /** Returns the new voter of A, once the map no longer needs the first node's copy. */
    private Machine moveShardFromA() {
        Machine spare = script.cluster.addMachine(A);
        spare.getData().allowEviction();
        moves.commitChange(MembershipChange.newBuilder().setAdd(spare.createMember()));
        script.runFor(2 * LEASE_NANOS);
        moves.commitChange(
                MembershipChange.newBuilder().setDrain(script.getMachine(A).getName()));
        script.runUntil(() -> !ShardRecords.isKeptBy(moves.getShard(), A, 1));
        return spare;
    }
}
