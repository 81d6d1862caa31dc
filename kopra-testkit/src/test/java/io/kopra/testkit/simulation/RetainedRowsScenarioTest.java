package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.core.model.NodeSettings;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resyncs and forced starts in three sites, while a voter is backfilling and the other voters lack a group's current rows. */
class RetainedRowsScenarioTest {
    private final ScriptedCluster script = new ScriptedCluster(NodeSettings.Timing.DEFAULT, List.of(1, 1, 1));
    private final MoveScript moves = new MoveScript(script);
    private int writeCount;

    @BeforeEach
    void createGroup() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.createGroups(List.of(GROUP_ID));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backfillingVoterGetsItsRowsFromTheFormerVoter(boolean isForced) {
        Machine successor = loseVoterRows(false);

        rebootMachines(successor, isForced);

        assertRowsKept(successor);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void voterStartsAndKeepsBackfillingUntilTheFormerVoterReturns(boolean isForced) {
        Machine successor = loseVoterRows(false);
        Runnable restartFormerVoter = script.getMachine(C).killProcess();

        rebootMachines(successor, isForced);
        script.runFor(20 * LEASE_NANOS);
        assertThat(Objects.requireNonNull(successor.getStatus()).getState()).isEqualTo(NodeState.RUNNING);
        assertThat(moves.getShard().getBackfillsList()).hasSize(1);
        restartFormerVoter.run();

        assertRowsKept(successor);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void voterBelowTheStablePositionGetsItsRowsFromTheFormerVoter(boolean isForced) {
        Machine successor = loseVoterRows(true);

        rebootMachines(script.getMachine(A), isForced);

        assertRowsKept(successor);
    }

    /** B's backfill needs the rows of C, and a map can give up neither A nor C before it ends. */
    @Test
    void forcedStartIsWithdrawnIfTheSkippedPeerReturnsDuringABackfill() {
        moves.setFullSites("b", "c");
        commitWrite();
        script.runFor(LEASE_NANOS);
        Runnable deliverRows = moves.dropRowRequests();
        moves.rebuildVotes(B);
        Runnable restartSkipped = script.getMachine(A).killProcess();
        Machine forced = script.getMachine(C);
        forced.cutPower().run();
        forceStart(forced);
        script.runFor(10 * LEASE_NANOS);
        deliverRows.run();

        restartSkipped.run();

        assertRowsKept(script.getMachine(B));
    }

    private void commitWrite() {
        script.commitWrite(B);
        writeCount++;
    }

    /** A resync lists only the groups in which its node may have missed a change. */
    private void commitWriteWithout(int site) {
        Runnable deliverEntries = dropEntries(site);
        commitWrite();
        script.cluster.getScheduler().scheduleAfter(LEASE_NANOS / 2, deliverEntries);
    }

    private Runnable dropEntries(int site) {
        return script.dropMessages(
                sent -> sent.receiverSite() == site && sent.body().groupId().equals(GROUP_ID));
    }

    /** Commits writes, of which only the former voter of C keeps the rows, and returns that member's successor. */
    private Machine loseVoterRows(boolean isFullSiteLagging) {
        moves.setFullSites(isFullSiteLagging ? new String[] {"b", "a", "c"} : new String[] {"b", "c"});
        script.runFor(LEASE_NANOS);
        long laggingPosition = script.describeReplica(GROUP_ID, A).getCommitPosition();
        Runnable deliverRows = moves.dropRowRequests();
        Runnable restartLagging = isFullSiteLagging ? script.getMachine(A).killProcess() : () -> {};
        script.runFor(3 * LEASE_NANOS);
        // The stable position passes a full replica that is down only after many entries.
        do {
            commitWrite();
        } while (isFullSiteLagging && script.describeReplica(GROUP_ID, B).getStablePosition() <= laggingPosition);
        script.runFor(LEASE_NANOS);
        Runnable deliverEntries = isFullSiteLagging ? dropEntries(A) : () -> {};
        restartLagging.run();
        Runnable restartFormerVoter = script.getMachine(C).killProcess();
        script.runFor(6 * LEASE_NANOS);
        Machine successor = moves.replaceNode(C);
        moves.awaitVoter(successor);
        restartFormerVoter.run();
        script.runFor(10 * LEASE_NANOS);
        commitWriteWithout(isFullSiteLagging ? A : C);
        script.getMachine(B).getData().wipeDisks().run();
        if (isFullSiteLagging) {
            assertThat(script.describeReplica(GROUP_ID, A).getHasRows()).isTrue();
            assertThat(script.describeReplica(GROUP_ID, A).getCommitPosition()).isEqualTo(laggingPosition);
        }
        assertThat(moves.getShard().getRetainedMemberIdsList()).hasSize(1);
        script.cluster.getScheduler().scheduleAfter(LEASE_NANOS / 2, () -> {
            deliverRows.run();
            deliverEntries.run();
        });
        return successor;
    }

    /** Cuts the power of all machines. {@code firstMachine} starts before the others, and so can be forced. */
    private void rebootMachines(Machine firstMachine, boolean isForced) {
        List<Runnable> restarts = script.cluster.getMachines().stream()
                .filter(machine -> !machine.equals(firstMachine))
                .map(Machine::cutPower)
                .toList();
        firstMachine.cutPower().run();
        if (isForced) {
            forceStart(firstMachine);
        }
        restarts.forEach(Runnable::run);
    }

    private void forceStart(Machine machine) {
        script.runFor(2 * LEASE_NANOS);
        assertThat(Objects.requireNonNull(machine.getStatus()).getState()).isEqualTo(NodeState.STARTING);
        machine.changeMembership(
                MembershipChange.newBuilder().setForceStart(true).build(),
                error -> assertThat(error).isNull());
        script.runFor(LEASE_NANOS);
    }

    private void assertRowsKept(Machine backfillingVoter) {
        moves.auditCluster();
        assertThat(script.readCount(GROUP_ID, A)).isEqualTo(writeCount);
        assertThat(backfillingVoter.sumCounters()).containsEntry("emptied_groups", 0L);
    }
}
