package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Replacement;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** c1 is down while a2 replaces a1. An operator recovers from c1 alone, and later selects the map of a2, which also has c1. */
class DiscardedBranchScenarioTest {
    private static final int SUCCESSOR_INDEX = 5;

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void memberOfBothBranchesBringsNoDiscardedCommitIntoTheSelectedOne() {
        Runnable restartStaleNode = script.getMachine(C).killProcess();
        replaceFirstNode();
        script.commitWrites(B, List.of(GROUP_ID), 2);
        script.runFor(2 * LEASE_NANOS);
        Runnable restartSuccessor = script.getMachine(SUCCESSOR_INDEX).killProcess();
        List<Runnable> restarts = Stream.of(B, D, E)
                .map(site -> script.getMachine(site).getData().wipeDisks())
                .toList();
        restartStaleNode.run();
        recoverAt(C, List.of(1, 2, 4, 5));
        restarts.forEach(Runnable::run);
        script.runFor(20 * LEASE_NANOS);
        script.commitWrites(C, List.of(GROUP_ID), 5);
        restartSuccessor.run();
        script.runFor(10 * LEASE_NANOS);

        selectMapOfSuccessor();

        assertThat(Objects.requireNonNull(script.getMachine(C).getStatus()).getMemberId())
                .isZero();
        recoverAt(SUCCESSOR_INDEX, List.of(2, 3, 4, 5));
        script.runFor(30 * LEASE_NANOS);
        assertThat(script.readCount(GROUP_ID, C)).isEqualTo(2);
    }

    private void replaceFirstNode() {
        var _ = script.getMachine(A).killProcess();
        var successor = script.cluster.addMachine(A).createMember();
        script.runFor(5 * LEASE_NANOS);
        Replacement.Builder replacement = Replacement.newBuilder()
                .setNodeName("a1")
                .setNewNodeName(successor.getNodeName())
                .setNewAddress(successor.getAddress());
        assertThat(script.changeMembership(B, MembershipChange.newBuilder().setReplace(replacement)))
                .isNull();
        script.runFor(30 * LEASE_NANOS);
    }

    private void selectMapOfSuccessor() {
        MembershipChange.Builder selection = MembershipChange.newBuilder();
        script.getMachine(SUCCESSOR_INDEX)
                .runOnNode(node -> selection.setSelectMap(Objects.requireNonNull(node.getShardMap())));
        script.runUntil(selection::hasSelectMap);
        for (int site : List.of(B, C, D, E)) {
            script.getMachine(site).getData().allowLossReport();
            script.getMachine(site).changeMembership(selection.build(), _ -> {});
        }
        script.runFor(5 * LEASE_NANOS);
    }

    /** The first change only lets the starting node go on without {@code lostIds}. */
    private void recoverAt(int machineIndex, List<Integer> lostIds) {
        MembershipChange.Builder recovery = MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().addAllMemberIds(lostIds));
        script.runFor(5 * LEASE_NANOS);
        script.changeMembership(machineIndex, recovery);
        script.runFor(5 * LEASE_NANOS);
        assertThat(script.changeMembership(machineIndex, recovery)).isNull();
    }
}
