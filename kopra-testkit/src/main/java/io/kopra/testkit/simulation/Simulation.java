package io.kopra.testkit.simulation;

import com.google.common.base.Throwables;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.SupportedVersions;
import io.kopra.testkit.simulation.check.VersionChecker;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import io.kopra.testkit.simulation.cluster.Violation;
import io.kopra.testkit.simulation.fault.FaultInjector;
import io.kopra.testkit.simulation.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The run of one seed: operations under faults, then progress without a minority, then convergence. */
final class Simulation {
    private static final int FAULT_PHASE_LEASES = 20;
    private static final int VERIFICATION_TIMEOUT_LEASES = 20;

    /** The phase waits for pins to expire, which takes longer than all other phases together. */
    private static final double IDLE_PHASE_PROBABILITY = 0.02;

    /** The share of the runs that end with one member cut off, or slowly rebuilt. */
    private static final double MEMBER_FAULT_PROBABILITY =
            Double.parseDouble(System.getProperty("kopra.memberFaultProbability", "0.2"));

    /** Long enough for the rebuilt member to vote, and to take its terms back if it would. */
    private static final int REBUILD_LEASES = 20;

    /** The share of the runs in which acknowledged commits may be lost. */
    private static final double LOSS_PROBABILITY =
            Double.parseDouble(System.getProperty("kopra.lossProbability", "0.2"));

    /** The share of the runs that start with the previous cluster version, and upgrade. */
    private static final double UPGRADE_PROBABILITY =
            Double.parseDouble(System.getProperty("kopra.upgradeProbability", "0.1"));

    /** The share of the runs in which the nodes' memory pools are always exhausted, which must stop no progress. */
    private static final double EXHAUSTION_PROBABILITY =
            Double.parseDouble(System.getProperty("kopra.exhaustionProbability", "0.1"));

    /**
     * Finds the lost commits that only a tail still had. It is off because no node can tell those from the entries of a failed proposal, so
     * one run with a loss in 100 fails with it. Turn it on to study such a run (journal/strict-loss-checks.md).
     */
    private static final boolean COUNTS_TAILS = Boolean.getBoolean("kopra.countsTails");

    private final long seed;
    private final SeededRandom random;
    private final boolean injectsLosses;
    private final boolean rollsUpgrade;
    private final Testbed testbed;
    private final SimulatedCluster cluster;
    private final FaultInjector faults;
    private final LossCoverage lossCoverage = new LossCoverage();

    Simulation(long seed) {
        this.seed = seed;
        this.random = new SeededRandom(seed);
        ClusterSettings settings = ClusterSettings.drawSettings(random.splitRandom());
        this.injectsLosses = random.drawChance(LOSS_PROBABILITY);
        SeededRandom modeRandom = new SeededRandom(~seed);
        this.rollsUpgrade = modeRandom.drawChance(UPGRADE_PROBABILITY);
        this.testbed = Testbed.createTestbed(
                injectsLosses && random.drawChance(0.3) ? settings.createWithDisjointVoters() : settings,
                random,
                rollsUpgrade ? drawEarlierBuild(modeRandom) : SupportedVersions.BUILD);
        this.cluster = testbed.cluster();
        cluster.addObserver(lossCoverage);
        cluster.setCountsTails(COUNTS_TAILS);
        boolean isMemoryExhausted = modeRandom.drawChance(EXHAUSTION_PROBABILITY);
        cluster.getMachines().forEach(machine -> machine.getHardware().isMemoryExhausted = isMemoryExhausted);
        this.faults = new FaultInjector(cluster, random.splitRandom());
    }

    private static SupportedVersions drawEarlierBuild(SeededRandom random) {
        return new SupportedVersions(random.drawElement(
                IntStream.range(SupportedVersions.BUILD.getLowest(), SupportedVersions.BUILD.highest())
                        .boxed()
                        .toList()));
    }

    SimulatedCluster getCluster() {
        return cluster;
    }

    SimulationReport runSimulation() {
        List<SimulationReport.Failure> failures = List.of();
        try {
            runPhases();
        } catch (Violation violation) {
            failures = List.of(describeFailure(violation.getCheck(), String.valueOf(violation.getMessage())));
        } catch (RuntimeException failure) {
            failures = List.of(describeFailure("exception", Throwables.getStackTraceAsString(failure)));
        }
        SortedMap<String, Long> coverage = new TreeMap<>();
        faults.getCountsByKind()
                .forEach((kind, count) -> coverage.put("fault_" + kind.toLowerCase(Locale.ROOT), count));
        cluster.getMachines()
                .forEach(machine ->
                        machine.sumCounters().forEach((name, count) -> coverage.merge(name, count, Long::sum)));
        coverage.putAll(lossCoverage.getCounts());
        coverage.put("lost_commits", testbed.checker().countLostCommits());
        coverage.putAll(testbed.client().getEndingCounts());
        return new SimulationReport(
                1, testbed.client().getOperationCount(), faults.getFaultCount(), failures, coverage);
    }

    private void runPhases() {
        ClusterSettings settings = cluster.getSettings();
        ClusterObserver observer = cluster.getObserver();
        LivenessChecker liveness = new LivenessChecker(testbed);
        Workload workload = new Workload(cluster, testbed.registry(), testbed.client(), random.splitRandom());
        observer.onNotice(
                "seed %d, %d groups, %s".formatted(seed, workload.getGroupIds().size(), settings));
        cluster.startNodes();

        long durationNanos = FAULT_PHASE_LEASES * settings.getLeaseNanos();
        workload.startOperations(durationNanos);
        // Without other faults, many more operations succeed between the steps of a loss.
        if (!injectsLosses || random.drawChance(0.7)) {
            faults.scheduleFaults(durationNanos);
        }
        if (injectsLosses) {
            faults.scheduleLosses(durationNanos);
        }
        if (rollsUpgrade) {
            faults.startUpgrade();
        }
        cluster.getScheduler().runFor(durationNanos);
        workload.stopOperations();
        faults.endFaults();
        awaitSettledMembers();

        // These requests repair every group, so the other runs leave all that the faults did to the background work.
        if (random.nextBoolean()) {
            observer.onNotice("progress phase");
            awaitSyncWatermarks();
            List<Integer> healthySites = new ArrayList<>(settings.topology().listSites());
            healthySites.removeAll(faults.failMinority());
            // A request would help a group to fire its timers, so such a group gets one only after that check.
            Map<Boolean, List<String>> groupIdsByHasTimer =
                    workload.getGroupIds().stream().collect(Collectors.partitioningBy(liveness::hasTimerDueSoon));
            List<String> timerGroupIds = groupIdsByHasTimer.getOrDefault(true, List.of());
            liveness.checkProgress(groupIdsByHasTimer.getOrDefault(false, List.of()), healthySites, random);
            liveness.checkTimersFire(timerGroupIds);
            liveness.checkProgress(timerGroupIds, healthySites, random);
            faults.endFaults();
            awaitSettledMembers();
        }
        observer.onNotice("convergence phase");
        liveness.checkConvergence(workload.getGroupIds());
        VersionChecker.awaitOneVersion(cluster);
        observer.onNotice("audit phase");
        liveness.auditRows(workload.getGroupIds());
        Violation.requireTrue(
                injectsLosses || !testbed.checker().hasPermittedLoss(),
                "lost commit",
                "A loss was permitted, although the faults spared a majority of the disks");
        testbed.checker().checkEqualChecksums();
        for (Machine machine : cluster.getMachines()) {
            // The counter also covers a finding that was never synced. It names no shard.
            long divergedCount = machine.sumCounters().getOrDefault("diverged_groups", 0L);
            Violation.requireTrue(
                    divergedCount == 0 || testbed.checker().hasPermittedLoss(),
                    "replica checksum",
                    "The scrubber of %s found a difference",
                    machine);
        }
        if (random.drawChance(IDLE_PHASE_PROBABILITY)) {
            observer.onNotice("idle phase");
            liveness.checkSnapshotsClosed();
        }
        // Nodes hand calls back only from cluster version 3 on.
        if (random.drawChance(MEMBER_FAULT_PROBABILITY)
                && settings.topology().getSiteCount() > 1
                && ClusterVersions.getVersion(cluster.getMembership().getLatestMap()) >= ClusterVersions.RELEASE_0_7) {
            observer.onNotice("member fault phase");
            checkProgressDuringMemberFault(liveness, workload.getGroupIds());
        }
    }

    private void checkProgressDuringMemberFault(LivenessChecker liveness, List<String> groupIds) {
        awaitSyncWatermarks();
        List<Machine> machines = new ArrayList<>(cluster.getMembership().getLatestMap().getMembersList().stream()
                .map(cluster::getMachine)
                .toList());
        if (random.nextBoolean()) {
            machines.remove(faults.cutOffMember());
        } else {
            var _ = faults.startSlowRebuild();
            cluster.getScheduler().runFor(REBUILD_LEASES * cluster.getSettings().getLeaseNanos());
        }
        random.drawElements(groupIds, Math.min(3, groupIds.size()))
                .forEach(groupId -> liveness.checkProgressAtEachNode(groupId, machines));
        faults.endFaults();
        awaitSettledMembers();
        liveness.checkConvergence(groupIds);
    }

    /** A rebooted node counts as failed until it has verified its disk, for which it needs more than a majority. */
    private void awaitSyncWatermarks() {
        List<Machine> machines = cluster.getMembership().getLatestMap().getMembersList().stream()
                .map(cluster::getMachine)
                .toList();
        Violation.requireTrue(
                cluster.getScheduler()
                        .runUntil(
                                () -> machines.stream().allMatch(Machine::hasSyncWatermark),
                                VERIFICATION_TIMEOUT_LEASES
                                        * cluster.getSettings().getLeaseNanos()),
                "progress",
                "Not every node has verified its disk after %d lease durations",
                VERIFICATION_TIMEOUT_LEASES);
    }

    private void awaitSettledMembers() {
        if (faults.mayHaveChangedMembers()) {
            cluster.getObserver().onNotice("membership phase");
            new MembershipChecker(cluster).awaitSettledMap();
        }
    }

    private SimulationReport.Failure describeFailure(String check, String message) {
        double seconds = cluster.getScheduler().getNowNanos() / 1e9;
        return new SimulationReport.Failure(seed, check, String.format(Locale.ROOT, "at %.6f s: %s", seconds, message));
    }
}
