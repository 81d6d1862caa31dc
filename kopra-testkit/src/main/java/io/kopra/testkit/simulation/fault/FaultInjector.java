package io.kopra.testkit.simulation.fault;

import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Injects overlapping faults at random times. Each run uses its own subset of the kinds, so that none hides another. */
public final class FaultInjector {
    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final List<Fault> faults = new ArrayList<>();
    private final SortedMap<String, Long> countsByKind = new TreeMap<>();

    public FaultInjector(SimulatedCluster cluster, SeededRandom random) {
        this.cluster = cluster;
        this.random = random;
    }

    /** Schedules faults that start within {@code durationNanos}. */
    public void scheduleFaults(long durationNanos) {
        if (random.nextBoolean()) {
            FaultKind.CLOCK_DRIFT.injectFault(createFault(FaultKind.CLOCK_DRIFT.name()));
        }
        if (random.drawChance(0.2)) {
            FaultKind.WORKER_BURSTS.injectFault(createFault(FaultKind.WORKER_BURSTS.name()));
        }
        List<FaultKind> allKinds = List.of(FaultKind.values());
        List<FaultKind> kinds = random.drawElements(allKinds, (int) random.drawLogUniform(3, allKinds.size()));
        for (long i = random.drawLogUniform(6, 50); i > 0; i--) {
            FaultKind kind = random.drawElement(kinds);
            cluster.getScheduler().scheduleAfter(random.nextLong(durationNanos), () -> {
                Fault fault = createFault(kind.name());
                kind.injectFault(fault);
                fault.scheduleEnd();
            });
        }
    }

    /** Schedules one or two faults that may lose commits, early enough for operations to follow within {@code durationNanos}. */
    public void scheduleLosses(long durationNanos) {
        for (int count = random.drawChance(0.2) ? 2 : 1; count > 0; count--) {
            // With one node in each site, the rollback of a shard is that of all disks.
            boolean hasSeveralVoterSets =
                    !cluster.getSettings().topology().nodeCounts().contains(1);
            LossKind kind = hasSeveralVoterSets && random.nextBoolean()
                    ? LossKind.SHARD_ROLLBACK
                    : random.drawElement(List.of(LossKind.values()));
            cluster.getScheduler()
                    .scheduleAfter(
                            random.nextLong(durationNanos / 3), () -> kind.injectFault(createFault(kind.name())));
        }
        new Operator(cluster).pollCluster();
    }

    /** Changes the machines' builds, and may finalize the upgrade, until {@link #endFaults}. */
    public void startUpgrade() {
        UpgradeFaults.rollUpgrade(createFault("ROLLING_UPGRADE"));
    }

    /** Stops, pauses, isolates or stalls the largest minority of the sites until {@link #endFaults}, and returns it. */
    public List<Integer> failMinority() {
        ClusterSettings.Topology topology = cluster.getSettings().topology();
        List<Integer> sites =
                random.drawElements(topology.listSites(), topology.getSiteCount() - topology.getMajority());
        for (int site : sites) {
            Fault fault = createFault("MINORITY_FAILURE");
            List<Machine> machines = cluster.getMachines(List.of(site));
            int mode = random.nextInt(5);
            fault.reportNotice("strikes %s in mode %d".formatted(machines, mode));
            for (Machine machine : machines) {
                switch (mode) {
                    case 0 -> fault.addUndoAction(machine.cutPower());
                    case 1 -> fault.addUndoAction(machine.getHardware().pause.addHold());
                    case 2 -> fault.addUndoAction(machine.getHardware().hungSync.addHold());
                    case 3 -> fault.addRule(LinkRule.cutLinks((_, receiver) -> receiver.equals(machine)));
                    default -> fault.addRule(LinkRule.cutLinks((sender, _) -> sender.equals(machine)));
                }
            }
        }
        return sites;
    }

    /** Cuts one member off from the other sites until {@link #endFaults}, and returns its machine. It still reaches its own site. */
    public Machine cutOffMember() {
        Fault fault = createFault("MEMBER_CUT_OFF");
        Machine victim = drawMember(fault);
        fault.addRule(LinkRule.cutLinks((sender, receiver) ->
                sender.getSite() != receiver.getSite() && (sender.equals(victim) || receiver.equals(victim))));
        return victim;
    }

    /** Wipes the disks of one member, and returns its machine. That rejoins, and gets no rows until {@link #endFaults}. */
    public Machine startSlowRebuild() {
        Fault fault = createFault("SLOW_REBUILD");
        Machine victim = drawMember(fault);
        fault.affectsMembers = true;
        fault.addRule(transmission -> transmission.dropMembershipMessages(
                message -> transmission.getSender().equals(victim)
                        && message.getCopyRequest().hasRowsGeneration()));
        victim.getData().wipeDisks().run();
        return victim;
    }

    private Machine drawMember(Fault fault) {
        Machine machine = cluster.getMachine(
                random.drawElement(cluster.getMembership().getLatestMap().getMembersList()));
        fault.reportNotice("strikes " + machine);
        return machine;
    }

    public void endFaults() {
        faults.forEach(Fault::endFault);
    }

    /** Returns whether a voter may be missing or joining, so that the failure of a minority of sites is too much. */
    public boolean mayHaveChangedMembers() {
        ClusterSettings settings = cluster.getSettings();
        boolean replacesDeadNodes =
                cluster.getMachines().size() > settings.topology().getSiteCount()
                        && settings.timing().replacementDelay().compareTo(Timing.DEFAULT.replacementDelay()) < 0;
        return replacesDeadNodes || faults.stream().anyMatch(fault -> fault.affectsMembers);
    }

    public int getFaultCount() {
        return faults.size();
    }

    public SortedMap<String, Long> getCountsByKind() {
        return countsByKind;
    }

    private Fault createFault(String kindName) {
        Fault fault = new Fault(cluster, random, "fault %d %s".formatted(faults.size(), kindName));
        faults.add(fault);
        countsByKind.merge(kindName, 1L, Long::sum);
        return fault;
    }
}
