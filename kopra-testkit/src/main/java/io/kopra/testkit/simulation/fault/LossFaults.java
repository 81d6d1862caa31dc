package io.kopra.testkit.simulation.fault;

import com.google.common.collect.Maps;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ShardRecords;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Implements each {@link LossKind}. Where a shard is left without a majority, the {@link Operator} recovers it. */
final class LossFaults {
    private static final long MAX_CLOCK_ERROR_MILLIS = Duration.ofDays(365).toMillis();

    private LossFaults() {}

    /** A bare majority gets entries. One of its voters reboots, mostly with an old disk, and is forced to start without the rest. */
    static void forceStart(Fault fault) {
        rebootAndForceStart(fault, false);
    }

    /** Like {@link #forceStart}, and the node restarts before, while or after a map commits the command. */
    static void withdrawForcedStart(Fault fault) {
        rebootAndForceStart(fault, true);
    }

    private static void rebootAndForceStart(Fault fault, boolean isWithdrawn) {
        List<Integer> sites = shuffleSites(fault);
        int majority = sites.size() / 2 + 1;
        Machine forced = fault.random.drawElement(fault.cluster.getMachines(sites.subList(0, 1)));
        MachineData.Backup backup = forced.getData().createBackup();
        Fault lag = startLag(fault, sites.subList(majority, sites.size()));
        fault.scheduleAfter(fault.drawDurationNanos(0.1, 3), () -> {
            fault.cluster.getMachines().forEach(machine -> machine.getData().allowEviction());
            startOutage(fault, fault.cluster.getMachines(sites.subList(1, majority)));
            if (forced.getData().canRestore(backup) && fault.random.drawChance(0.8)) {
                fault.reportNotice("rolls back " + forced);
                forced.getData().restoreBackup(backup, false).run();
            } else {
                forced.cutPower().run();
            }
            lag.endFault();
            stepWallClocks(fault, 0);
            scheduleForcedStart(fault, forced, isWithdrawn);
        });
    }

    private static void scheduleForcedStart(Fault fault, Machine forced, boolean isWithdrawn) {
        fault.scheduleAfter(fault.drawDurationNanos(0.1, 2), () -> {
            fault.reportNotice("forces the start of " + forced);
            forced.changeMembership(
                    MembershipChange.newBuilder().setForceStart(true).build(), _ -> {});
            if (isWithdrawn) {
                fault.scheduleAfter(fault.drawDurationNanos(0.05, 3), () -> {
                    fault.reportNotice("withdraws the forced start of " + forced);
                    forced.killProcess().run();
                });
            }
        });
    }

    /** A rebuilt voter reboots before it has its rows, while a minority is down. It is mostly forced to start, with a current disk. */
    static void rebootInBackfill(Fault fault) {
        List<Integer> sites = shuffleSites(fault);
        Machine victim = fault.random.drawElement(fault.cluster.getMachines(sites.subList(0, 1)));
        Fault stall = fault.createPart();
        stall.addRule(transmission -> transmission.dropMembershipMessages(MoveFaults::isRowRequest));
        MembershipFaults.destroyData(fault, victim, data -> {
            data.wipeDisks().run();
            return () -> {};
        });
        awaitBackfill(fault, victim, () -> {
            fault.cluster.getMachines().forEach(machine -> machine.getData().allowEviction());
            startOutage(fault, fault.cluster.getMachines(sites.subList(1, sites.size() / 2 + 1)));
            fault.reportNotice("reboots " + victim);
            victim.cutPower().run();
            stall.endFault();
            if (fault.random.drawChance(0.8)) {
                scheduleForcedStart(fault, victim, fault.random.nextBoolean());
            }
        });
    }

    private static void awaitBackfill(Fault fault, Machine machine, Runnable action) {
        fault.scheduleAfter(fault.drawDurationNanos(0.1, 1), () -> {
            MachineData data = machine.getData();
            if (data.getShardMap().getShardsList().stream()
                    .anyMatch(shard -> shard.getMemberIds(machine.getSite()) == data.getMemberId()
                            && ShardRecords.findJoin(shard, machine.getSite()) == null
                            && ShardRecords.findBackfill(shard, machine.getSite()) != null)) {
                action.run();
            } else {
                awaitBackfill(fault, machine, action);
            }
        });
    }

    /** All disks are restored and serve. Then one or all get those copies again, or the disks that the copies replaced. */
    static void restoreDisksTwice(Fault fault) {
        Map<Machine, MachineData.Backup> copies = createBackups(fault.cluster.getMachines());
        fault.scheduleAfter(fault.drawDurationNanos(0.1, 2), () -> {
            Map<Machine, MachineData.Backup> replacedDisks = createBackups(fault.cluster.getMachines());
            restoreBackups(fault, copies);
            fault.scheduleAfter(fault.drawDurationNanos(1, 6), () -> {
                Map<Machine, MachineData.Backup> backups = fault.random.drawChance(0.7) ? replacedDisks : copies;
                if (fault.random.nextBoolean()) {
                    backups.keySet()
                            .retainAll(fault.random.drawElements(
                                    List.copyOf(backups.keySet()), Math.min(1, backups.size())));
                    fault.cluster
                            .getMachines()
                            .forEach(machine -> machine.cutPower().run());
                }
                restoreBackups(fault, backups);
            });
        });
    }

    private static Map<Machine, MachineData.Backup> createBackups(List<Machine> machines) {
        return new LinkedHashMap<>(
                Maps.toMap(machines, machine -> machine.getData().createBackup()));
    }

    /** Removes the copies of members that their machines no longer are. */
    private static void restoreBackups(Fault fault, Map<Machine, MachineData.Backup> backups) {
        backups.entrySet().removeIf(backup -> !backup.getKey().getData().canRestore(backup.getValue()));
        fault.reportNotice("rolls back " + backups.keySet());
        fault.cluster.getMachines().forEach(machine -> machine.getData().allowEviction());
        backups.forEach((victim, backup) ->
                victim.getData().restoreBackup(backup, false).run());
        fault.cluster.getNetwork().resetConnections(backups.keySet());
    }

    /** The other sites mostly detect this, unless they were cut off since the copy. */
    static void rollBackMajority(Fault fault) {
        List<Integer> sites = shuffleSites(fault);
        List<Machine> victims = fault.cluster.getMachines(sites.subList(0, sites.size() / 2 + 1));
        if (fault.random.drawChance(0.7)) {
            startOutage(fault, listOtherMachines(fault, victims));
        }
        rollBackDisks(fault, victims);
    }

    /** Rolls back all voters of one shard, mostly of the system shard. The other nodes keep later maps and messages. */
    static void rollBackShard(Fault fault) {
        ShardMap shardMap = fault.cluster.getMembership().getLatestMap();
        Shard shard = fault.random.drawChance(0.7)
                ? ShardRecords.getSystemShard(shardMap)
                : fault.random.drawElement(shardMap.getShardsList());
        rollBackDisks(
                fault,
                fault.cluster.getMachines().stream()
                        .filter(machine -> shard.getMemberIdsList()
                                .contains(machine.getData().getMemberId()))
                        .toList());
    }

    static void rollBackAllDisks(Fault fault) {
        rollBackDisks(fault, fault.cluster.getMachines());
    }

    /** The disks are lost one after another while a survivor lags, so witnesses have tails and joining members have parts. */
    static void wipeMajority(Fault fault) {
        List<Integer> sites = shuffleSites(fault);
        if (sites.size() == 1) {
            return;
        }
        List<Integer> lostSites = sites.subList(0, fault.random.nextInt(sites.size() / 2 + 1, sites.size()));
        List<Machine> survivors = listOtherMachines(fault, fault.cluster.getMachines(lostSites));
        Fault lag = startLag(fault, fault.random.nextBoolean() ? List.of(sites.getLast()) : List.of());
        long delayNanos = fault.drawDurationNanos(0.1, 3);
        for (int site : lostSites) {
            Machine victim = fault.random.drawElement(fault.cluster.getMachines(List.of(site)));
            fault.scheduleAfter(delayNanos, () -> {
                if (survivors.stream()
                        .map(Machine::getData)
                        .allMatch(data -> data.isIntact()
                                && data.getMemberId() != 0
                                && !ShardRecords.isEvicted(
                                        fault.cluster.getMembership().getLatestMap(), data.getMemberId()))) {
                    fault.reportNotice("destroys the data of " + victim);
                    victim.getData().wipeDisks().run();
                }
            });
            delayNanos += fault.random.nextBoolean() ? 0 : fault.drawDurationNanos(0.1, 2);
        }
        fault.scheduleAfter(delayNanos, lag::endFault);
    }

    /** The victims mostly reboot after the copy, so that the lost history has a later shard generation. */
    private static void rollBackDisks(Fault fault, List<Machine> victims) {
        long copyNanos = fault.cluster.getScheduler().getNowNanos();
        long maxSkewNanos = fault.random.drawChance(0.2) ? fault.drawDurationNanos(0.01, 0.3) : 1;
        Map<Machine, MachineData.Backup> backups = new LinkedHashMap<>();
        for (Machine victim : victims) {
            fault.scheduleAfter(
                    fault.random.nextLong(maxSkewNanos),
                    () -> backups.put(victim, victim.getData().createBackup()));
        }
        long delayNanos = maxSkewNanos + fault.drawDurationNanos(0.1, 2);
        if (fault.random.drawChance(0.7)) {
            fault.scheduleAfter(delayNanos, () -> {
                fault.reportNotice("reboots " + victims);
                victims.forEach(victim -> victim.cutPower().run());
                stepWallClocks(fault, copyNanos);
            });
            delayNanos += fault.drawDurationNanos(3, 7);
        }
        fault.scheduleAfter(delayNanos, () -> {
            if (fault.random.drawChance(0.7)) {
                startOutage(fault, listOtherMachines(fault, victims));
            }
            restoreBackups(fault, backups);
            stepWallClocks(fault, copyNanos);
        });
    }

    /** For a few lease durations, mostly sets all wall clocks ahead, behind, or back to the true time {@code earlierNanos}. */
    private static void stepWallClocks(Fault fault, long earlierNanos) {
        long deltaMillis = switch (fault.random.nextInt(4)) {
            case 0 -> fault.random.drawLogUniform(1_000, MAX_CLOCK_ERROR_MILLIS);
            case 1 -> -fault.random.drawLogUniform(1_000, MAX_CLOCK_ERROR_MILLIS);
            case 2 ->
                TimeUnit.NANOSECONDS.toMillis(
                        earlierNanos - fault.cluster.getScheduler().getNowNanos());
            default -> 0;
        };
        fault.reportNotice("steps the wall clocks by %d ms".formatted(deltaMillis));
        Fault clockError = fault.createPart();
        for (Machine machine : fault.cluster.getMachines()) {
            machine.getHardware().clock.stepWallClock(deltaMillis);
            clockError.addUndoAction(() -> machine.getHardware().clock.stepWallClock(-deltaMillis));
        }
        clockError.scheduleAfter(fault.drawDurationNanos(1.5, 5), clockError::endFault);
    }

    private static Fault startLag(Fault fault, List<Integer> laggingSites) {
        Fault lag = fault.createPart();
        lag.addRule(transmission -> {
            if (laggingSites.contains(transmission.getReceiver().getSite())) {
                transmission.dropGroupMessages(_ -> true);
            }
        });
        // A site that gets no frame cannot tell that a disk is behind.
        if (fault.random.drawChance(0.8)) {
            lag.addRule(LinkRule.isolateMachines(fault.cluster.getMachines(laggingSites)));
        }
        return lag;
    }

    private static void startOutage(Fault fault, List<Machine> machines) {
        Fault outage = fault.createPart();
        if (fault.random.nextBoolean()) {
            outage.reportNotice("isolates " + machines);
            outage.addRule(LinkRule.isolateMachines(machines));
        } else {
            machines.forEach(machine -> outage.addUndoAction(ProcessFaults.stopMachine(fault, machine)));
        }
        outage.scheduleAfter(fault.drawDurationNanos(3, 12), outage::endFault);
    }

    private static List<Integer> shuffleSites(Fault fault) {
        List<Integer> sites = fault.cluster.getSettings().topology().listSites();
        return fault.random.drawElements(sites, sites.size());
    }

    private static List<Machine> listOtherMachines(Fault fault, List<Machine> machines) {
        return fault.cluster.getMachines().stream()
                .filter(machine -> !machines.contains(machine))
                .toList();
    }
}
