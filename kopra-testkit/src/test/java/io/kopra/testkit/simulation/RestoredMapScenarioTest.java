package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The voters of the system shard are restored from copies, while nodes that joined later keep running with no requests. */
class RestoredMapScenarioTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void restoredVotersLearnOfTheLaterMap(int replacedSiteCount) {
        ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(2, 2, 2));
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        List<Machine> systemMachines = Stream.of(A, B, C)
                .map(site -> script.cluster.findVoter(ShardRecords.SYSTEM_GROUP_ID, site))
                .toList();
        List<MachineData.Backup> backups = systemMachines.stream()
                .map(machine -> machine.getData().createBackup())
                .toList();
        List<String> newNames = IntStream.range(0, replacedSiteCount)
                .mapToObj(site -> replaceOtherNode(script, site, systemMachines.get(site)))
                .toList();
        script.runFor(5 * LEASE_NANOS);

        IntStream.range(0, systemMachines.size())
                .mapToObj(site -> systemMachines.get(site).getData().restoreBackup(backups.get(site), false))
                .toList()
                .forEach(Runnable::run);
        script.runFor((replacedSiteCount == 3 ? 40 : 5) * LEASE_NANOS);

        List<ShardMap> shardMaps = new ArrayList<>();
        systemMachines.forEach(machine -> machine.runOnNode(node -> shardMaps.add(node.getShardMap())));
        script.runUntil(() -> shardMaps.size() == systemMachines.size());
        assertThat(shardMaps)
                .allSatisfy(shardMap -> assertThat(shardMap.getMembersList())
                        .map(Member::getNodeName)
                        .containsAll(newNames));
    }

    @Test
    void nodeThatTheLostMapHasDrainedSetsItsLaterCommitsAside() {
        ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(2, 2, 2));
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        List<Machine> restored = Stream.of(A, B, C)
                .map(site -> script.cluster.findVoter(ShardRecords.SYSTEM_GROUP_ID, site))
                .toList();
        Machine drained = restored.get(B);
        List<String> groupIds = ScriptedCluster.listGroupIds(16).stream()
                .filter(id -> script.cluster.findVoter(id, B).equals(drained))
                .toList();
        List<MachineData.Backup> backups = restored.stream()
                .map(machine -> machine.getData().createBackup())
                .toList();
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setDrain(drained.getName())))
                .isNull();
        script.awaitSettledMembers();
        Machine successor = script.cluster.findVoter(groupIds.getFirst(), B);
        List<Runnable> restarts = script.cluster.getMachines().stream()
                .filter(machine -> !restored.contains(machine))
                .map(Machine::killProcess)
                .toList();
        restored.forEach(machine -> machine.getData()
                .restoreBackup(backups.get(machine.getSite()), false)
                .run());
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());
        script.commitWrites(B, groupIds, 1);
        List<String> notices = new ArrayList<>();
        script.cluster.addObserver(new ClusterObserver() {
            @Override
            public void onNotice(String description) {
                notices.add(description);
            }
        });
        // No peer can tell the drained node that its disk is old.
        script.addRule(transmission -> {
            if (transmission.getReceiver().equals(drained)
                    && transmission.getFrame().getNodeMessagesList().stream()
                            .anyMatch(message -> message.getHandshake().hasProgressReport())) {
                transmission.dropFrame();
            }
        });

        restarts.forEach(Runnable::run);
        new MoveScript(script).selectMap(successor);
        script.runFor(30 * LEASE_NANOS);

        assertThat(notices)
                .anyMatch(notice -> notice.startsWith(drained + " sets its data aside")
                        && notice.contains("without their later commits"));
    }

    /** Replaces and stops the node beside {@code systemMachine}, and returns the name of the new one. */
    private static String replaceOtherNode(ScriptedCluster script, int site, Machine systemMachine) {
        Machine replaced = script.cluster.getMachines(List.of(site)).stream()
                .filter(machine -> !machine.equals(systemMachine))
                .findFirst()
                .orElseThrow();
        replaced.getData().allowLossReport();
        Member node = script.cluster.addMachine(site).createMember();
        MembershipChange.Builder change = MembershipChange.newBuilder();
        change.getReplaceBuilder()
                .setNodeName(Objects.requireNonNull(replaced.getStatus()).getNodeName())
                .setNewNodeName(node.getNodeName())
                .setNewAddress(node.getAddress());
        assertThat(script.changeMembership(script.cluster.getMachines().indexOf(systemMachine), change))
                .isNull();
        script.awaitSettledMembers();
        replaced.killProcess();
        return node.getNodeName();
    }
}
