package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Frame;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three sites of two nodes. The voters of the system shard are restored from copies, and both branches change the members. */
class MapConflictScenarioTest {
    private static final long DAY_MILLIS = 86_400_000;

    private final ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(2, 2, 2));
    private final List<String> groupIds = ScriptedCluster.listGroupIds(16);
    private final List<Machine> systemMachines;
    private final List<Machine> otherMachines;
    private final List<MachineData.Backup> backups;

    MapConflictScenarioTest() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        systemMachines = Stream.of(A, B, C)
                .map(site -> script.cluster.findVoter(ShardRecords.SYSTEM_GROUP_ID, site))
                .toList();
        otherMachines = script.cluster.getMachines().stream()
                .filter(machine -> !systemMachines.contains(machine))
                .toList();
        script.commitWrites(A, groupIds, 1);
        script.runFor(2 * LEASE_NANOS);
        List<Runnable> restarts = killMachines(systemMachines);
        backups = systemMachines.stream()
                .map(machine -> machine.getData().createBackup())
                .toList();
        restarts.forEach(Runnable::run);
        script.runFor(2 * LEASE_NANOS);
    }

    /** The lost branch gives up the system node of site a, or changes only generations. The cluster then replaces a node. */
    @ParameterizedTest
    @CsvSource({"0, true, false", "86400000, true, false", "86400000, true, true", "86400000, false, false"})
    void minorityOnALostBranchJoinsTheActiveOne(
            long clockErrorMillis, boolean isLostBranchForced, boolean keepsRunning) {
        List<Runnable> majorityRestarts = killMachines(otherMachines.subList(0, 2));
        rebootSystemMachines(clockErrorMillis);
        if (isLostBranchForced) {
            majorityRestarts.add(systemMachines.get(A).killProcess());
            forceStartAfterReboot(systemMachines.get(C));
        }
        Runnable restartMinority = keepsRunning
                ? script.addRule(LinkRule.isolateMachines(List.of(otherMachines.get(C))))
                : otherMachines.get(C).killProcess();
        restoreSystemMachines();
        majorityRestarts.forEach(Runnable::run);
        script.runFor(10 * LEASE_NANOS);
        replaceNode(otherMachines.get(A));
        List<Member> expectedMembers = fetchMap(systemMachines.get(B)).getMembersList();
        List<Integer> expectedIds = listMemberIds(List.of(systemMachines.get(A), otherMachines.get(C)));
        script.commitWrites(
                B, groupIds.stream().filter(id -> !isOnOtherMachines(id)).toList(), 1);

        restartMinority.run();
        script.runFor(60 * LEASE_NANOS);

        ShardMap shardMap = fetchMap(systemMachines.get(B));
        assertThat(shardMap.getMembersList())
                .extracting(Member::getNodeName)
                .contains(expectedMembers.getLast().getNodeName());
        assertThat(listMemberIds(List.of(systemMachines.get(A), otherMachines.get(C))))
                .isEqualTo(expectedIds);
        assertThat(fetchMap(otherMachines.get(C))).isEqualTo(shardMap);
        assertThat(ShardMaps.isConverged(shardMap)).isTrue();
        assertThat(groupIds).allMatch(id -> script.readCount(id, B) == (isOnOtherMachines(id) ? 1 : 2));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, DAY_MILLIS})
    void replacementsOfALostBranchKeepTheirDataUntilAnOperatorSelectsAMap(long clockErrorMillis) {
        rebootSystemMachines(clockErrorMillis);
        List<Machine> replacements =
                otherMachines.stream().map(this::replaceNode).toList();
        List<Integer> expectedIds = listMemberIds(replacements);
        var _ = killMachines(otherMachines);
        List<Runnable> restarts = killMachines(replacements);
        restoreSystemMachines();
        Runnable restartSkippedMachine = systemMachines.get(B).killProcess();
        forceStartAfterReboot(systemMachines.get(C));

        restarts.forEach(Runnable::run);
        script.runFor(40 * LEASE_NANOS);

        assertThat(listMemberIds(replacements)).isEqualTo(expectedIds);
        assertThat(getStatus(systemMachines.get(A)).getConflictingMapAddressesList())
                .contains(replacements.getFirst().createMember().getAddress());

        MembershipChange.Builder selection =
                MembershipChange.newBuilder().setSelectMap(fetchMap(replacements.getFirst()));
        assertThat(script.changeMembership(getIndex(replacements.getFirst()), selection))
                .isNull();
        for (int site : List.of(A, C)) {
            assertThat(script.changeMembership(getIndex(systemMachines.get(site)), selection))
                    .isNull();
        }
        systemMachines.get(B).getData().wipeDisks().run();
        restartSkippedMachine.run();
        script.awaitSettledMembers();

        assertThat(groupIds).allMatch(id -> script.readCount(id, A) == 1);
        assertThat(script.awaitSuccesses(groupIds.stream()
                        .map(id -> script.execute(A, script.createRead(id)))
                        .toList()))
                .noneMatch(response -> response.getResetToken() == 0);
        assertThat(getStatus(systemMachines.get(A)).getConflictingMapAddressesList())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 10", "true, 10"})
    void equalVersionsOfFormat6Conflict(boolean cutsPower, int delayLeases) {
        Machine odd = otherMachines.get(C);
        ShardMap base = fetchMap(odd);
        Runnable heal = script.addRule(LinkRule.isolateMachines(List.of(odd)));
        ShardMap.Builder other = base.toBuilder();
        assertThat(script.changeMembership(getIndex(systemMachines.get(C)),
                MembershipChange.newBuilder().setDrain(otherMachines.get(A).getName()))).isNull();
        script.runFor(30 * LEASE_NANOS);
        ShardMap main = fetchMap(systemMachines.get(A));
        other.setVersion(main.getVersion());
        // The other branch has given a shard of site b to the site's other node.
        int shard = IntStream.range(0, base.getShardsCount()).filter(index -> base.getShards(index).getMemberIds(C) == odd.getData().getMemberId()).findFirst().orElseThrow();
        other.getShardsBuilder(shard).setEpoch(main.getVersion()).setMemberIds(B, systemMachines.get(B).getData().getMemberId());
        List<Machine> machines = script.cluster.getMachines();
        odd.deliverFrame(io.kopra.core.proto.Frame.newBuilder()
                .setFormatVersion(io.kopra.core.environment.Network.PROTOCOL_VERSION)
                .setSenderRunId(1).setClusterId(base.getClusterId()).setShardMapVersion(main.getVersion())
                .setSenderAddress(systemMachines.get(A).createMember().getAddress())
                .setShardMap(io.kopra.core.wire.MapEncoding.encodeMap(other.build())).build());
        script.runFor(LEASE_NANOS);
        assertThat(fetchMap(odd)).isEqualTo(other.build());
        assertThat(main.getBranchId()).isZero();
        List<Runnable> restarts = machines.stream().map(machine -> cutsPower ? machine.cutPower() : machine.killProcess()).toList();
        heal.run();
        IntStream.range(0, machines.size()).filter(index -> machines.get(index) != odd).forEach(index -> restarts.get(index).run());
        script.runFor(delayLeases * LEASE_NANOS);
        if (delayLeases > 0 && Boolean.getBoolean("commitsMap")) {
            assertThat(script.changeMembership(getIndex(systemMachines.get(C)), MembershipChange.newBuilder().setDrain(otherMachines.get(B).getName()))).isNull();
            script.runFor(LEASE_NANOS);
        }
        restarts.get(getIndex(odd)).run();
        script.runFor(20 * LEASE_NANOS);
        System.out.printf("RESULT cutsPower=%s delay=%d mainVersion=%d now=%d/%x odd=%d/%x conflicts=%s oddState=%s keepsLayout=%s%n", cutsPower, delayLeases, main.getVersion(),
                fetchMap(systemMachines.get(A)).getVersion(), fetchMap(systemMachines.get(A)).getBranchId(), fetchMap(odd).getVersion(), fetchMap(odd).getBranchId(),
                getStatus(systemMachines.get(A)).getConflictingMapAddressesList(), getStatus(odd).getState(), fetchMap(odd).getShards(shard).getMemberIdsList().equals(other.getShards(shard).getMemberIdsList()));
        assertThat(getStatus(systemMachines.get(A)).getConflictingMapAddressesList()).isNotEmpty();
    }

    @Test
    void onlyOneSideOfAConflictCommitsOnceTheSidesHaveMet() {
        String groupId =
                groupIds.stream().filter(this::isOnOtherMachines).findFirst().orElseThrow();
        List<MachineData.Backup> oldDisks = otherMachines.stream()
                .map(machine -> machine.getData().createBackup())
                .toList();
        List<Runnable> restarts = new ArrayList<>();
        List<Machine> replacements = new ArrayList<>();
        for (Machine replaced : otherMachines) {
            restarts.add(replaced.killProcess());
            replacements.add(replaceNode(replaced));
        }
        Runnable heal = script.addRule(LinkRule.isolateMachines(replacements));
        for (int site : List.of(A, B, C)) {
            restarts.add(otherMachines.get(site).getData().restoreBackup(oldDisks.get(site), false));
        }
        restoreSystemMachines();
        restarts.forEach(Runnable::run);
        script.runFor(20 * LEASE_NANOS);

        heal.run();
        script.runFor(20 * LEASE_NANOS);

        assertThat(getStatus(otherMachines.get(A)).getState()).isEqualTo(NodeState.RUNNING);
        assertThat(script.submit(getIndex(replacements.get(A)), script.createWrite(groupId))
                        .awaitResponse()
                        .hasError())
                .as("whether the inactive side refuses a write")
                .isTrue();
    }

    @Test
    void waitingNodeDoesNotDisturbTheMemberThatHasItsIdInTheActiveBranch() {
        List<Runnable> restarts = killMachines(otherMachines);
        Machine lostNode = addNode(A);
        Runnable restartLostNode = lostNode.killProcess();
        restoreSystemMachines();
        restarts.forEach(Runnable::run);
        script.runFor(10 * LEASE_NANOS);
        Machine activeNode = addNode(B);
        drainNode(otherMachines.get(B));
        assertThat(activeNode.getData().getMemberId())
                .isEqualTo(lostNode.getData().getMemberId());

        List<Frame> challenges = new ArrayList<>();
        script.addRule(transmission -> {
            if (transmission.getReceiver().equals(activeNode)
                    && transmission.getFrame().getNodeMessagesList().stream()
                            .anyMatch(message -> message.getHandshake().hasProgressReport())) {
                challenges.add(transmission.getFrame());
            }
        });

        restartLostNode.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(getStatus(lostNode).getConflictingMapAddressesList()).isNotEmpty();
        assertThat(challenges.size()).as("the challenges to the active node").isZero();
    }

    private Machine addNode(int site) {
        Machine added = script.cluster.addMachine(site);
        assertThat(script.changeMembership(
                        getIndex(systemMachines.get(C)),
                        MembershipChange.newBuilder().setAdd(added.createMember())))
                .isNull();
        script.runFor(10 * LEASE_NANOS);
        drainNode(systemMachines.get(site));
        return added;
    }

    private void drainNode(Machine machine) {
        assertThat(script.changeMembership(
                        getIndex(systemMachines.get(C)),
                        MembershipChange.newBuilder().setDrain(machine.getName())))
                .isNull();
        script.runFor(30 * LEASE_NANOS);
    }

    private boolean isOnOtherMachines(String groupId) {
        return !systemMachines.contains(script.cluster.findVoter(groupId, C));
    }

    private void rebootSystemMachines(long clockErrorMillis) {
        systemMachines.getFirst().getHardware().clock.stepWallClock(clockErrorMillis);
        systemMachines.stream().map(Machine::cutPower).toList().forEach(Runnable::run);
        script.runFor(10 * LEASE_NANOS);
        systemMachines.getFirst().getHardware().clock.stepWallClock(-clockErrorMillis);
    }

    private void forceStartAfterReboot(Machine machine) {
        machine.cutPower().run();
        script.runFor(5 * LEASE_NANOS);
        script.changeMembership(getIndex(machine), MembershipChange.newBuilder().setForceStart(true));
        script.runUntil(machine::hasSyncWatermark);
        script.runFor(5 * LEASE_NANOS);
    }

    private void restoreSystemMachines() {
        IntStream.range(0, systemMachines.size())
                .mapToObj(index -> systemMachines.get(index).getData().restoreBackup(backups.get(index), false))
                .toList()
                .forEach(Runnable::run);
        script.runFor(10 * LEASE_NANOS);
    }

    private Machine replaceNode(Machine replaced) {
        replaced.getData().allowLossReport();
        Machine replacement = script.cluster.addMachine(replaced.getSite());
        MembershipChange.Builder change = MembershipChange.newBuilder();
        change.getReplaceBuilder()
                .setNodeName(replaced.getName())
                .setNewNodeName(replacement.getName())
                .setNewAddress(replacement.createMember().getAddress());
        assertThat(script.changeMembership(getIndex(systemMachines.get(B)), change))
                .isNull();
        script.runFor(30 * LEASE_NANOS);
        return replacement;
    }

    private ShardMap fetchMap(Machine machine) {
        List<ShardMap> shardMaps = new ArrayList<>();
        machine.runOnNode(node -> shardMaps.add(Objects.requireNonNull(node.getShardMap())));
        script.runUntil(() -> !shardMaps.isEmpty());
        return shardMaps.getFirst();
    }

    private int getIndex(Machine machine) {
        return script.cluster.getMachines().indexOf(machine);
    }

    private static NodeStatus getStatus(Machine machine) {
        return Objects.requireNonNull(machine.getStatus());
    }

    private static List<Integer> listMemberIds(List<Machine> machines) {
        return machines.stream().map(machine -> machine.getData().getMemberId()).toList();
    }

    private static List<Runnable> killMachines(List<Machine> machines) {
        return new ArrayList<>(machines.stream().map(Machine::killProcess).toList());
    }
}
