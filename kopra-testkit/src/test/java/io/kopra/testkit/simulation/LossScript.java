package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;

import com.google.common.collect.Maps;
import io.kopra.api.proto.MembershipChange;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.fault.Operator;
import java.util.List;
import java.util.Map;

/** The steps of scenarios in which disks are restored, and the simulated operator repairs the cluster. */
record LossScript(ScriptedCluster script) {
    static LossScript startCluster(Integer... nodeCounts) {
        return startCluster(2, List.of(nodeCounts));
    }

    static LossScript startCluster(int shardCount, List<Integer> nodeCounts) {
        ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, nodeCounts, 1 << 20, shardCount);
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.cluster.getMachines().forEach(machine -> machine.getData().allowEviction());
        return new LossScript(script);
    }

    List<Machine> listVoters(String groupId) {
        return script.cluster.getSettings().topology().listSites().stream()
                .map(site -> script.cluster.findVoter(groupId, site))
                .toList();
    }

    /** Returns a group whose voters do, or do not, store the shard map. */
    String findGroupId(boolean isInSystemShard) {
        return ScriptedCluster.listGroupIds(20).stream()
                .filter(id -> listVoters(id).equals(listVoters(ShardRecords.SYSTEM_GROUP_ID)) == isInSystemShard)
                .findFirst()
                .orElseThrow();
    }

    /** Returns the action that restores the present disks of {@code machines}, and boots them. */
    Runnable backUpDisks(List<Machine> machines) {
        Map<Machine, MachineData.Backup> backups =
                Maps.toMap(machines, machine -> machine.getData().createBackup());
        return () -> {
            backups.forEach((machine, backup) ->
                    machine.getData().restoreBackup(backup, false).run());
            script.cluster.getNetwork().resetConnections(machines);
        };
    }

    void rebootMachines(List<Machine> machines) {
        machines.forEach(machine -> machine.cutPower().run());
        script.runFor(5 * LEASE_NANOS);
    }

    void forceStart(Machine machine) {
        machine.changeMembership(
                MembershipChange.newBuilder().setForceStart(true).build(), _ -> {});
    }

    /** Lets the simulated operator run the commands that the nodes advise, and checks the result. */
    void repairAndAuditCluster() {
        new Operator(script.cluster).pollCluster();
        script.awaitSettledMembers();
        script.auditCluster();
    }
}
