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
import io.kopra.api.proto.Response;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node starts with a map in which all its peers are nodes that have since been replaced and stopped. */
class OutdatedMapScenarioTest {
    @Test
    void startingNodeFetchesTheMapFromAMemberThatContactsIt() {
        ScriptedCluster script = startCluster(1);
        Machine outdated = script.getMachine(C);
        MachineData.Backup backup = outdated.getData().createBackup();
        List.of(A, B).forEach(site -> replaceMachine(script, script.getMachine(site), C));

        outdated.getData().restoreBackup(backup, false).run();
        script.runFor(20 * LEASE_NANOS);

        assertThat(getStatus(outdated).getState()).isEqualTo(NodeState.RUNNING);
    }

    @Test
    void removedNodeLearnsOfItsRemovalFromAMemberThatIsNoPeer() {
        ScriptedCluster script = startCluster(2);
        List<Machine> voters = Stream.of(A, B, C)
                .map(site -> script.cluster.findVoter(ShardRecords.SYSTEM_GROUP_ID, site))
                .toList();
        int executorIndex = voters.contains(script.getMachine(0)) ? 1 : 0;
        Machine removed = voters.getLast();
        Runnable restart = replaceMachine(script, removed, executorIndex);
        voters.subList(0, 2).forEach(machine -> replaceMachine(script, machine, executorIndex));

        restart.run();
        script.runFor(5 * LEASE_NANOS);

        assertThat(getStatus(removed).getState()).isEqualTo(NodeState.EMPTY);
    }

    @Test
    void replacedNodesThatFormAMajorityLearnOfTheirRemoval() {
        ScriptedCluster script = startCluster(1);
        List<Machine> replaced = script.cluster.getMachines();
        List<MachineData.Backup> oldDisks = replaced.stream()
                .map(machine -> machine.getData().createBackup())
                .toList();
        List<Runnable> restarts = Stream.of(A, B, C)
                .map(site -> replaceMachine(script, script.getMachine(site), site + 1))
                .toList();

        for (int site : List.of(B, C)) {
            replaced.get(site)
                    .getData()
                    .restoreBackup(oldDisks.get(site), false)
                    .run();
            restarts.get(site).run();
        }
        script.runFor(5 * LEASE_NANOS);

        assertThat(replaced.subList(1, 3))
                .allMatch(machine -> getStatus(machine).getState() == NodeState.EMPTY);
    }

    @Test
    @KnownBug(name = "both_map_branches_accept_commits", failure = "the history that must survive")
    void replacedNodesThatFormAMajorityCommitNothingWhileTheyAreCutOff() {
        ScriptedCluster script = startCluster(1);
        List<Machine> replaced = script.cluster.getMachines();
        List<MachineData.Backup> oldDisks = replaced.stream()
                .map(machine -> machine.getData().createBackup())
                .toList();
        List<Runnable> restarts = Stream.of(A, B, C)
                .map(site -> replaceMachine(script, script.getMachine(site), site + 1))
                .toList();
        script.addRule(LinkRule.isolateMachines(replaced));
        replaced.forEach(machine -> machine.getData()
                .restoreBackup(oldDisks.get(machine.getSite()), false)
                .run());
        restarts.forEach(Runnable::run);
        script.runFor(10 * LEASE_NANOS);

        Response response =
                script.submit(B, script.createWrite(ScriptedCluster.GROUP_ID)).awaitResponse();

        assertThat(response.hasError()).isTrue();
    }

    private static ScriptedCluster startCluster(int nodesPerSite) {
        ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(nodesPerSite, nodesPerSite, nodesPerSite));
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        return script;
    }

    /** Stops {@code replaced} and replaces it. Returns the action that starts it again. */
    private static Runnable replaceMachine(ScriptedCluster script, Machine replaced, int executorIndex) {
        MembershipChange.Builder change = MembershipChange.newBuilder();
        Member node = script.cluster.addMachine(replaced.getSite()).createMember();
        String replacedName = getStatus(replaced).getNodeName();
        change.getReplaceBuilder()
                .setNodeName(replacedName)
                .setNewNodeName(node.getNodeName())
                .setNewAddress(node.getAddress());
        replaced.getData().allowLossReport();
        Runnable restart = replaced.killProcess();
        script.runFor(2 * LEASE_NANOS);
        assertThat(script.changeMembership(executorIndex, change)).isNull();
        script.runFor(30 * LEASE_NANOS);
        assertThat(ShardRecords.findMemberByName(script.cluster.getMembership().getLatestMap(), replacedName))
                .isNull();
        return restart;
    }

    private static NodeStatus getStatus(Machine machine) {
        return Objects.requireNonNull(machine.getStatus());
    }
}
