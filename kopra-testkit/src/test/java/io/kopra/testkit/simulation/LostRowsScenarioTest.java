package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every shard keeps a majority, but only witnesses know a group's stable position. */
class LostRowsScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();
    private final MoveScript moves = new MoveScript(script);

    @ParameterizedTest
    @ValueSource(ints = {A, C})
    void olderRowsSurviveUntilARecoveryContinuesFromThem(int reportingSite) {
        loseCurrentRows();

        assertThat(script.describeReplica(GROUP_ID, C).getHasRows()).isTrue();
        assertThat(listLostRowsGroupIds(reportingSite)).containsExactly(GROUP_ID);
        long resetToken = moves.getShard().getResetToken();
        moves.commitChange(MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder()
                        .putLostRowsMemberIds(
                                GROUP_ID,
                                script.getMachine(reportingSite).getData().getMemberId())));

        moves.auditCluster();
        assertThat(moves.getShard().getResetToken()).isNotEqualTo(resetToken);
        script.commitWrite(B);
        assertThat(script.readCount(GROUP_ID, A)).isEqualTo(2);
        assertThat(List.of(A, B, C)).flatMap(this::listLostRowsGroupIds).isEmpty();
    }

    @Test
    void recoveryAfterAFalseReportLosesNoCommit() {
        script.commitWrite(A);

        moves.commitChange(MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().putLostRowsMemberIds(GROUP_ID, 1)));
        script.commitWrite(B);

        moves.auditCluster();
        assertThat(script.readCount(GROUP_ID, A)).isEqualTo(2);
    }

    /** C returns to a snapshot with one write, of which the witnesses have seen no later state. A and B are rebuilt. */
    private void loseCurrentRows() {
        script.commitWrite(A);
        script.runFor(2 * LEASE_NANOS);
        Runnable heal = script.addRule(transmission -> {
            if (transmission.getFrame().getSenderMemberId() == C + 1
                    && transmission.getReceiver().getSite() >= D) {
                transmission.dropFrame();
            }
        });
        MachineData.Snapshot snapshot = script.getMachine(C).getData().createSnapshot();
        moves.setFullSites("b", "a", "c");
        script.commitWrite(B);
        script.runFor(3 * LEASE_NANOS);
        List<Runnable> restarts = List.of(
                script.getMachine(A).getData().wipeDisks(),
                script.getMachine(B).getData().wipeDisks(),
                script.getMachine(C).getData().restoreSnapshot(snapshot));
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());
        heal.run();
        restarts.forEach(Runnable::run);
        script.runFor(30 * LEASE_NANOS);
    }

    private List<String> listLostRowsGroupIds(int site) {
        return Objects.requireNonNull(script.getMachine(site).getStatus()).getLostRowsGroupIdsList();
    }
}
