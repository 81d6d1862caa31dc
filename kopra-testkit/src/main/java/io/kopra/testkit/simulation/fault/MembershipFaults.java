package io.kopra.testkit.simulation.fault;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Replacement;
import io.kopra.api.proto.ReplicaLimit;
import io.kopra.api.proto.Shard;
import io.kopra.core.model.ShardRecords;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.util.List;
import java.util.function.Function;

/** Lost disks, in at most a minority of the sites at a time, and an operator's changes to the members. */
final class MembershipFaults {
    private static final int MAX_NODES_PER_SITE = 4;

    private MembershipFaults() {}

    static void wipeDisks(Fault fault) {
        fault.drawVictims().forEach(machine -> destroyData(fault, machine, MachineData::wipeDisks));
    }

    static void corruptWal(Fault fault) {
        fault.drawVictims().forEach(machine -> destroyData(fault, machine, data -> data.flipWalBit(fault.random)));
    }

    static void rollBackDisks(Fault fault) {
        for (Machine machine : fault.drawVictims()) {
            MachineData.Backup backup = machine.getData().createBackup();
            fault.scheduleAfter(
                    fault.drawDurationNanos(0.02, 3),
                    () -> destroyData(
                            fault, machine, data -> data.restoreBackup(backup, fault.random.drawChance(0.25))));
        }
    }

    static void damageLastFrames(Fault fault) {
        fault.drawVictims()
                .forEach(machine ->
                        destroyData(fault, machine, data -> data.damageLastFrame(fault.random.drawChance(0.25))));
    }

    /** A voter reaches only one site, and a bare majority gets entries. It then loses those votes, and that site is cut off. */
    static void loseVote(Fault fault) {
        ClusterSettings.Topology topology = fault.cluster.getSettings().topology();
        List<Integer> sites = fault.random.drawElements(topology.listSites(), topology.getSiteCount());
        if (sites.size() == 1) {
            return;
        }
        Machine voter = fault.random.drawElement(fault.cluster.getMachines(sites.subList(0, 1)));
        List<Machine> informed = fault.cluster.getMachines(sites.subList(1, 2));
        List<Machine> lagging = fault.cluster.getMachines(sites.subList(topology.getMajority(), sites.size()));
        MachineData.Backup backup = voter.getData().createBackup();
        fault.extendToEndOfPhase();
        Fault voting = fault.createPart();
        voting.addRule(LinkRule.cutLinks((sender, receiver) -> sender.equals(voter) && !informed.contains(receiver)));
        voting.addRule(transmission -> {
            if (lagging.contains(transmission.getReceiver())) {
                transmission.dropGroupMessages(_ -> true);
            }
        });
        fault.scheduleAfter(fault.drawDurationNanos(0.1, 0.5), () -> {
            destroyData(fault, voter, data -> data.restoreBackup(backup, false));
            voting.endFault();
            Fault partition = fault.createPart();
            partition.addRule(LinkRule.isolateMachines(
                    fault.cluster.getMachines(sites.subList(1, fault.random.nextInt(2, topology.getMajority() + 1)))));
            partition.scheduleAfter(fault.drawDurationNanos(1, 6), partition::endFault);
        });
    }

    static void destroyData(Fault fault, Machine machine, Function<MachineData, Runnable> damage) {
        if (machine.getData().getMemberId() != 0
                && fault.cluster.getMembership().toleratesLoss(machine.getSite())) {
            fault.affectsMembers = true;
            fault.reportNotice("destroys the data of " + machine);
            Runnable release = damage.apply(machine.getData());
            if (fault.random.nextBoolean()) {
                release.run();
            } else {
                fault.addUndoAction(release);
            }
        }
    }

    /** Replaces a node, and then takes from the moving shards the majority that the remaining voters form. */
    static void failDuringMove(Fault fault) {
        fault.extendToEndOfPhase();
        replaceNode(fault);
        failOnceSystemShardMoves(fault);
    }

    private static void failOnceSystemShardMoves(Fault fault) {
        fault.scheduleAfter(fault.drawDurationNanos(0.1, 1.5), () -> {
            Shard systemShard =
                    ShardRecords.getSystemShard(fault.cluster.getMembership().getLatestMap());
            if (systemShard.getJoinsCount() == 0) {
                failOnceSystemShardMoves(fault);
                return;
            }
            List<Machine> voters = fault.cluster.getMachines().stream()
                    .filter(machine -> machine.getData().getMemberId() != ShardRecords.NO_MEMBER
                            && machine.getData().getMemberId()
                                    == ShardRecords.getVoterId(systemShard, machine.getSite()))
                    .toList();
            Fault outage = fault.createPart();
            for (Machine voter :
                    fault.random.drawElements(voters, Math.min(voters.size(), systemShard.getMemberIdsCount() / 2))) {
                if (fault.random.nextBoolean()) {
                    destroyData(outage, voter, MachineData::wipeDisks);
                } else {
                    outage.addRule(LinkRule.isolateMachines(List.of(voter)));
                }
            }
            outage.scheduleAfter(fault.drawDurationNanos(2, 8), outage::endFault);
        });
    }

    static void addNode(Fault fault) {
        Machine model = fault.random.drawElement(fault.cluster.getMachines());
        Machine added = fault.random.drawChance(0.3) ? model : findSpare(fault, model.getSite());
        submitChange(fault, MembershipChange.newBuilder().setAdd(added.createMember()));
    }

    static void drainNode(Fault fault) {
        Machine machine = fault.random.drawElement(fault.cluster.getMachines());
        submitChange(fault, MembershipChange.newBuilder().setDrain(machine.getName()));
    }

    static void decommissionNode(Fault fault) {
        Machine machine = fault.random.drawElement(fault.cluster.getMachines());
        fault.cluster.markRetiring(machine);
        submitChange(fault, MembershipChange.newBuilder().setDecommission(machine.getName()));
    }

    static void replaceNode(Fault fault) {
        Machine machine = fault.random.drawElement(fault.cluster.getMachines());
        Member spare = findSpare(fault, machine.getSite()).createMember();
        fault.cluster.markRetiring(machine);
        submitChange(
                fault,
                MembershipChange.newBuilder()
                        .setReplace(Replacement.newBuilder()
                                .setNodeName(machine.getName())
                                .setNewNodeName(spare.getNodeName())
                                .setNewAddress(spare.getAddress())));
    }

    /** Gives every shard a new epoch, generation and reset token, although no commit is lost. */
    static void resetShards(Fault fault) {
        submitChange(fault, MembershipChange.newBuilder().setDeclareRollback(true));
    }

    /** Changes the default full sites, so that the holder of a term may be no full site of an existing group. */
    static void limitReplicas(Fault fault) {
        submitChange(
                fault,
                MembershipChange.newBuilder()
                        .setLimitReplicas(ReplicaLimit.newBuilder()
                                .setSite(fault.random.nextInt(
                                        fault.cluster.getSettings().topology().getSiteCount()))
                                .setShardPercent(50 * fault.random.nextInt(3))));
    }

    private static Machine findSpare(Fault fault, int site) {
        List<Machine> machines = fault.cluster.getMachines(List.of(site));
        return machines.size() < MAX_NODES_PER_SITE
                ? fault.cluster.addMachine(site)
                : fault.random.drawElement(machines);
    }

    /** The change may be refused, fail, or have an unknown outcome. The cluster must converge in each case. */
    private static void submitChange(Fault fault, MembershipChange.Builder change) {
        fault.affectsMembers = true;
        Machine executor = fault.random.drawElement(fault.cluster.getMachines());
        fault.reportNotice("asks %s to %s".formatted(executor, change.toString().replaceAll("\\s+", " ")));
        executor.changeMembership(
                change.build(), error -> fault.reportNotice(error == null ? "is committed" : error.getMessage()));
    }
}
