package io.kopra.testkit.simulation.workload;

import io.kopra.api.Key;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;

/** Starts random operations at random times, whether or not earlier ones have ended. Each run has its own mix. */
public final class Workload {
    private static final int ARRIVAL_COUNT = 1_000;

    private interface Operation {
        void startOperation(GroupSession session, int site);
    }

    /** A group, and the sites from which most of its operations come. */
    private record Target(GroupSession session, List<Integer> frequentSites) {}

    private final SimulatedCluster cluster;
    private final ActionRegistry registry;
    private final SimulatedClient client;
    private final SeededRandom random;
    private final List<String> groupIds;
    private final ActionGenerator actionGenerator;
    private final List<Target> targets = new ArrayList<>();

    /** Each operation appears as often as its weight says. */
    private final List<Operation> operations = new ArrayList<>();

    private boolean isRunning;

    public Workload(SimulatedCluster cluster, ActionRegistry registry, SimulatedClient client, SeededRandom random) {
        this.cluster = cluster;
        this.registry = registry;
        this.client = client;
        this.random = random;
        ClusterSettings settings = cluster.getSettings();
        this.groupIds = LongStream.range(0, random.drawLogUniform(2, 40))
                .mapToObj(index -> "g" + index)
                .toList();
        this.actionGenerator = new ActionGenerator(registry, random, groupIds, cluster);
        List<Integer> sites = settings.topology().listSites();
        for (String groupId : groupIds) {
            targets.add(new Target(
                    new GroupSession(groupId, settings, this, client, random),
                    random.drawElements(sites, random.nextInt(1, sites.size() + 1))));
        }
        addOperation(GroupSession::readCurrent, 100, 300, 900);
        addOperation(GroupSession::readSnapshot, 10, 40);
        addOperation(GroupSession::readAtKnownPosition, 0, 30);
        addOperation(GroupSession::readPinned, 0, 10);
        addOperation(GroupSession::watchChanges, 0, 10);
        addOperation(GroupSession::commitOptimistically, 0, 30, 100);
        addOperation(GroupSession::callProcedure, 10, 100);
        addOperation(GroupSession::writeConditionally, 10, 100);
        addOperation(GroupSession::setPlacement, 0, 3, 20);
        addOperation(GroupSession::deleteGroup, 0, 0, 3);
        addOperation(GroupSession::resolveDeadLetter, 0, 15);
    }

    public List<String> getGroupIds() {
        return groupIds;
    }

    /** Schedules the operations of the next {@code durationNanos}, some of them in bursts on one group or on all. */
    public void startOperations(long durationNanos) {
        isRunning = true;
        // Probes repair what they read, so some runs go without.
        if (random.drawChance(0.7)) {
            cluster.addObserver(new CommitProbe(cluster, registry, client, random, () -> isRunning));
        }
        client.setLossProbability(random.drawElement(List.of(0.0, 0.02, 0.1)));
        client.setVariesConnections(true);
        // A leader proposes simultaneous writes to several groups in one batch.
        for (int sweepCount = random.drawChance(0.4) ? 15 : 0; sweepCount > 0; sweepCount--) {
            int site = random.nextInt(cluster.getSettings().topology().getSiteCount());
            scheduleWhileRunning(
                    random.nextLong(durationNanos),
                    () -> targets.forEach(target -> target.session.callProcedure(site)));
        }
        long burstNanos = cluster.getSettings().latency().maxRoundTripNanos();
        for (int arrivalCount = 0; arrivalCount < ARRIVAL_COUNT; ) {
            // The first groups are hot, and the last are idle most of the time.
            Target target = targets.get((int) (random.drawLogUniform(1, targets.size() + 1) - 1));
            long startNanos = random.nextLong(durationNanos);
            for (long i = random.drawChance(0.05) ? random.drawLogUniform(2, 30) : 1; i > 0; i--, arrivalCount++) {
                scheduleWhileRunning(startNanos + random.nextLong(burstNanos), () -> startOperation(target));
            }
        }
    }

    public void stopOperations() {
        isRunning = false;
        client.abandonRequests();
        client.setLossProbability(0);
        client.setVariesConnections(false);
    }

    Action drawAction(long knownCount, boolean mayHaveGuard) {
        return actionGenerator.drawAction(knownCount, mayHaveGuard);
    }

    public boolean usesTimers() {
        return actionGenerator.usesTimers();
    }

    Key drawTimerKey() {
        return actionGenerator.drawTimerKey();
    }

    long allocateId() {
        return registry.allocateId();
    }

    void scheduleFollowUp(Runnable action) {
        scheduleWhileRunning(
                random.drawLogUniform(1_000_000, 3 * cluster.getSettings().getLeaseNanos()), action);
    }

    private void scheduleWhileRunning(long delayNanos, Runnable action) {
        cluster.getScheduler().scheduleAfter(delayNanos, () -> {
            if (isRunning) {
                action.run();
            }
        });
    }

    private void startOperation(Target target) {
        int site = random.drawChance(0.9)
                ? random.drawElement(target.frequentSites)
                : random.nextInt(cluster.getSettings().topology().getSiteCount());
        random.drawElement(operations).startOperation(target.session, site);
    }

    private void addOperation(Operation operation, int... possibleWeights) {
        operations.addAll(Collections.nCopies(possibleWeights[random.nextInt(possibleWeights.length)], operation));
    }
}
