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
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** a2 takes the shards of a1 while that is down. b1 and c1 then lose their disks, and a1 starts with its old map. */
class StaleSurvivorScenarioTest {
    private static final int SUCCESSOR_INDEX = 3;

    private final ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(1, 1, 1));
    private final MembershipChange.Builder recovery = MembershipChange.newBuilder()
            .setDeclareLost(LostMembers.newBuilder().addAllMemberIds(List.of(2, 3)));

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void staleNodeHearsOfItsSuccessorBeforeItCanRecover(boolean isReplaced, boolean restartsSuccessor) {
        Runnable restartStaleNode = moveShardsOfStoppedNode(isReplaced);
        var _ = loseMajority();
        if (restartsSuccessor) {
            script.getMachine(SUCCESSOR_INDEX).killProcess().run();
        }
        script.runFor(5 * LEASE_NANOS);

        restartStaleNode.run();
        script.runUntil(() -> script.getMachine(A).getStatus() != null);
        assertThat(script.changeMembership(A, recovery)).isNotNull();
        script.runUntil(() -> script.getMachine(A).getStatus() != null
                && (getStatus(A).getState() != NodeState.STARTING
                        || getStatus(A).getShardMapVersion() != 1));

        assertThat(getStatus(A).getShardMapVersion())
                .as("the map version of a1")
                .isNotEqualTo(1);
    }

    @Test
    void successorThatWasDownDuringTheRecoveryKeepsItsCommits() {
        Runnable restartStaleNode = moveShardsOfStoppedNode(true);
        List<Runnable> restarts = loseMajority();
        Runnable restartSuccessor = script.getMachine(SUCCESSOR_INDEX).killProcess();
        restartStaleNode.run();
        recoverAt(A);
        restarts.forEach(Runnable::run);
        script.awaitSettledMembers();

        restartSuccessor.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(getStatus(B).getConflictingMapAddressesList())
                .containsExactly(getStatus(SUCCESSOR_INDEX).getAddress());
        MembershipChange.Builder selection = MembershipChange.newBuilder();
        script.getMachine(SUCCESSOR_INDEX)
                .runOnNode(node -> selection.setSelectMap(Objects.requireNonNull(node.getShardMap())));
        script.runUntil(selection::hasSelectMap);
        for (int site : List.of(A, B, C)) {
            script.getMachine(site).getData().allowLossReport();
            script.getMachine(site).changeMembership(selection.build(), _ -> {});
        }
        recoverAt(SUCCESSOR_INDEX);
        script.runFor(30 * LEASE_NANOS);
        assertThat(script.readCount(GROUP_ID, B)).isEqualTo(2);
    }

    @Test
    void majorityThatWasDeclaredLostStopsServingWhenItHearsOfTheRecovery() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        Runnable heal = script.isolateSites(A);
        script.runFor(5 * LEASE_NANOS);
        assertThat(script.changeMembership(B, MembershipChange.newBuilder().setDeclareRollback(true)))
                .isNull();
        Stream.of(B, C).forEach(site -> script.getMachine(site).getData().allowLossReport());
        assertThat(script.changeMembership(A, recovery)).isNull();

        heal.run();
        script.runFor(20 * LEASE_NANOS);

        assertThat(Stream.of(B, C).map(site -> getStatus(site).getMemberId())).allMatch(memberId -> memberId > 3);
    }

    @Test
    void survivorGetsTheMapOfALostExecutorFromAStartingNode() {
        ScriptedCluster large = ScriptedCluster.startWithGroup();
        List<Runnable> restarts = Stream.of(A, B, C)
                .map(site -> large.getMachine(site).getData().wipeDisks())
                .toList();
        Runnable heal = large.isolateSites(E);
        large.runFor(2 * LEASE_NANOS);
        recovery.getDeclareLostBuilder().addMemberIds(1);
        assertThat(large.changeMembership(D, recovery)).isNull();
        restarts.getFirst().run();
        large.runUntil(() -> large.getMachine(A).getData().getMemberId() > 5);
        var _ = large.getMachine(D).killProcess();

        heal.run();
        large.runFor(25 * LEASE_NANOS);

        NodeStatus survivor = Objects.requireNonNull(large.getMachine(E).getStatus());
        assertThat(survivor.getConflictingMapAddressesList()).isEmpty();
        assertThat(survivor.getShardMapVersion()).isGreaterThan(1);
    }

    /** The first change only lets the starting node go on without the lost members. */
    private void recoverAt(int machineIndex) {
        script.runFor(5 * LEASE_NANOS);
        script.changeMembership(machineIndex, recovery);
        script.runFor(5 * LEASE_NANOS);
        assertThat(script.changeMembership(machineIndex, recovery)).isNull();
    }

    private Runnable moveShardsOfStoppedNode(boolean isReplaced) {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.createGroups(List.of(GROUP_ID));
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        script.getMachine(A).getData().allowLossReport();
        Runnable restart = script.getMachine(A).killProcess();
        Machine successor = script.cluster.addMachine(A);
        assertThat(script.changeMembership(B, MembershipChange.newBuilder().setAdd(successor.createMember())))
                .isNull();
        script.runFor(10 * LEASE_NANOS);
        MembershipChange.Builder change = MembershipChange.newBuilder();
        assertThat(script.changeMembership(B, isReplaced ? change.setDecommission("a1") : change.setDrain("a1")))
                .isNull();
        script.runFor(20 * LEASE_NANOS);
        script.commitWrite(B);
        script.runFor(2 * LEASE_NANOS);
        return restart;
    }

    private List<Runnable> loseMajority() {
        return Stream.of(B, C)
                .map(site -> script.getMachine(site).getData().wipeDisks())
                .toList();
    }

    private NodeStatus getStatus(int machineIndex) {
        return Objects.requireNonNull(script.getMachine(machineIndex).getStatus());
    }
}
