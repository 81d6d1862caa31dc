package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ProvisionalMaps;
import io.kopra.core.model.ShardRecords;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.cluster.SimulatedClock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three sites of two nodes. All voters of the system shard are restored from copies that lack a change of members. */
class LostMapScenarioTest {
    private final ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(2, 2, 2));
    private final List<Machine> systemMachines;
    private final Map<Machine, MachineData.Backup> backups = new HashMap<>();
    private final List<String> otherGroupIds;

    LostMapScenarioTest() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        systemMachines = Stream.of(A, B, C)
                .map(site -> script.cluster.findVoter(ShardRecords.SYSTEM_GROUP_ID, site))
                .toList();
        otherGroupIds = ScriptedCluster.listGroupIds(16).stream()
                .filter(groupId -> !systemMachines.contains(script.cluster.findVoter(groupId, A)))
                .toList();
        backUpMachines(systemMachines);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacedNodesKeepTheirShards(boolean rebootsOtherNodes) {
        script.commitWrites(A, otherGroupIds, 1);
        List.of(A, B).forEach(this::replaceOtherNode);
        ShardMap lostMap = getLatestMap();
        List<Runnable> restarts = listOtherMachines().stream()
                .map(machine -> rebootsOtherNodes ? machine.cutPower() : machine.killProcess())
                .toList();
        restoreMachines(systemMachines);
        assertThat(getLatestMap().getVersion()).isGreaterThan(lostMap.getVersion());

        restarts.forEach(Runnable::run);
        script.runFor(20 * LEASE_NANOS);

        assertThat(ProvisionalMaps.isProvisional(getLatestMap())).isFalse();
        assertThat(listVoterIds(getLatestMap())).isEqualTo(listVoterIds(lostMap));
        assertThat(otherGroupIds).isNotEmpty().allMatch(groupId -> script.readCount(groupId, A) == 1);
    }

    @Test
    void refusesAChangeOfMembersUntilEachShardHasAnAnsweringMajority() {
        List<Runnable> restarts = killMachines(listOtherMachines());
        restoreMachines(systemMachines);
        MembershipChange.Builder change = MembershipChange.newBuilder()
                .setAdd(script.cluster.addMachine(A).createMember());
        int executorIndex = script.cluster.getMachines().indexOf(systemMachines.getFirst());

        restarts.get(0).run();
        script.runFor(5 * LEASE_NANOS);
        assertThat(script.changeMembership(executorIndex, change))
                .extracting(RequestError::getCode)
                .isEqualTo(ErrorCode.UNAVAILABLE);

        restarts.get(1).run();
        script.runFor(5 * LEASE_NANOS);
        assertThat(script.changeMembership(executorIndex, change)).isNull();
    }

    @Test
    void lostForcedMapOfAMinorityDoesNotUndoAConfirmedChange() {
        assertAddedNodeSurvivesLostForcedMap();
    }

    /** The map that is confirmed after the reboot is ahead of the time when the forced map is computed from it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostForcedMapAfterARebootDoesNotUndoAConfirmedChange(boolean isBackupAfterReboot) {
        Runnable restartOtherMachine = listOtherMachines().getFirst().killProcess();
        systemMachines.stream().map(Machine::cutPower).toList().forEach(Runnable::run);
        script.runFor(10 * LEASE_NANOS);
        assertThat(getLatestMap().getVersion()).isGreaterThan(SimulatedClock.START_WALL_MILLIS + 1_000_000);
        restartOtherMachine.run();
        script.runFor(5 * LEASE_NANOS);
        if (isBackupAfterReboot) {
            backUpMachines(systemMachines);
        }

        assertAddedNodeSurvivesLostForcedMap();
    }

    /** All members of the restored map answer, and only a node that it has never contained keeps the forced map. */
    @Test
    void nodeAddedByALostBranchDoesNotRestoreItsForcedMap() {
        List<Machine> originalMachines = List.copyOf(script.cluster.getMachines());
        backUpMachines(originalMachines);
        List<List<Integer>> expectedVoterIds = listVoterIds(getLatestMap());
        int executorIndex = originalMachines.indexOf(systemMachines.get(C));
        Machine addedMachine = script.cluster.addMachine(A);
        addedMachine.getData().allowLossReport();
        assertThat(script.changeMembership(
                        executorIndex, MembershipChange.newBuilder().setAdd(addedMachine.createMember())))
                .isNull();
        script.awaitSettledMembers();
        Runnable restartSkippedMachine = systemMachines.get(B).killProcess();
        forceStartAfterReboot(systemMachines.get(C));
        Runnable restartAddedMachine = addedMachine.killProcess();
        restoreMachines(originalMachines);
        restartSkippedMachine.run();
        script.runFor(10 * LEASE_NANOS);
        List<String> groupIds = ScriptedCluster.listGroupIds(16);
        script.commitWrites(B, groupIds, 1);

        restartAddedMachine.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(listVoterIds(getLatestMap()))
                .as("the voters after the added node restarted")
                .isEqualTo(expectedVoterIds);
        assertThat(groupIds).allMatch(groupId -> script.readCount(groupId, B) == 1);
    }

    private void forceStartAfterReboot(Machine machine) {
        machine.cutPower().run();
        script.runFor(5 * LEASE_NANOS);
        long previousVersion = getLatestMap().getVersion();
        script.changeMembership(
                script.cluster.getMachines().indexOf(machine),
                MembershipChange.newBuilder().setForceStart(true));
        script.runFor(5 * LEASE_NANOS);
        assertThat(getLatestMap().getVersion())
                .isGreaterThan(previousVersion)
                .isGreaterThan(SimulatedClock.START_WALL_MILLIS + 1_000_000);
    }

    private void assertAddedNodeSurvivesLostForcedMap() {
        List<Machine> otherMachines = listOtherMachines();
        List<Runnable> majorityRestarts = killMachines(otherMachines.subList(0, 2));
        Runnable restartSkippedMachine = systemMachines.get(A).killProcess();
        forceStartAfterReboot(systemMachines.get(C));
        int executorIndex = script.cluster.getMachines().indexOf(systemMachines.get(C));
        Runnable restartMinority = otherMachines.getLast().killProcess();
        restoreMachines(systemMachines);
        restartSkippedMachine.run();
        majorityRestarts.forEach(Runnable::run);
        script.runFor(10 * LEASE_NANOS);
        var node = script.cluster.addMachine(A).createMember();
        assertThat(script.changeMembership(
                        executorIndex, MembershipChange.newBuilder().setAdd(node)))
                .isNull();

        restartMinority.run();
        script.runFor(10 * LEASE_NANOS);

        List<ShardMap> shardMaps = new ArrayList<>();
        systemMachines.get(C).runOnNode(running -> shardMaps.add(running.getShardMap()));
        script.runUntil(() -> !shardMaps.isEmpty());
        assertThat(shardMaps.getFirst().getMembersList())
                .extracting(Member::getNodeName)
                .contains(node.getNodeName());
    }

    private void replaceOtherNode(int site) {
        Machine replaced = script.cluster.findVoter(otherGroupIds.getFirst(), site);
        replaced.getData().allowLossReport();
        var node = script.cluster.addMachine(site).createMember();
        MembershipChange.Builder change = MembershipChange.newBuilder();
        change.getReplaceBuilder()
                .setNodeName(Objects.requireNonNull(replaced.getStatus()).getNodeName())
                .setNewNodeName(node.getNodeName())
                .setNewAddress(node.getAddress());
        assertThat(script.changeMembership(script.cluster.getMachines().indexOf(systemMachines.getFirst()), change))
                .isNull();
        script.awaitSettledMembers();
    }

    private void backUpMachines(List<Machine> machines) {
        List<Runnable> restarts = killMachines(machines);
        machines.forEach(machine -> backups.put(machine, machine.getData().createBackup()));
        restarts.forEach(Runnable::run);
        script.runFor(2 * LEASE_NANOS);
    }

    private void restoreMachines(List<Machine> machines) {
        machines.stream()
                .map(machine -> machine.getData().restoreBackup(Objects.requireNonNull(backups.get(machine)), false))
                .toList()
                .forEach(Runnable::run);
        script.runFor(10 * LEASE_NANOS);
    }

    private List<Machine> listOtherMachines() {
        return script.cluster.getMachines().stream()
                .filter(machine -> !systemMachines.contains(machine))
                .toList();
    }

    private ShardMap getLatestMap() {
        return script.cluster.getMembership().getLatestMap();
    }

    private static List<List<Integer>> listVoterIds(ShardMap shardMap) {
        return shardMap.getShardsList().stream()
                .map(shard -> List.copyOf(shard.getMemberIdsList()))
                .toList();
    }

    private static List<Runnable> killMachines(List<Machine> machines) {
        return machines.stream().map(Machine::killProcess).toList();
    }
}
