package io.kopra.cli.campaign;

import io.kopra.cli.cluster.LocalCluster;
import io.kopra.client.AdminClient;
import io.kopra.testkit.history.HistoryFile;
import io.kopra.testkit.history.record.Groups;
import io.kopra.testkit.history.record.Recorder;
import io.kopra.testkit.history.record.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One run of {@code kopra verify faults}. The seed chooses the round trips and the faults, but not their exact timing. */
public final class Campaign {
    private static final int MIN_GAP_MILLIS = 2_500;
    private static final int MAX_GAP_MILLIS = 6_000;
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    private final LocalCluster localCluster;
    private final HistoryFile history;
    private final Consumer<String> progress;
    private final FaultLog log;
    private final long seed;

    public Campaign(LocalCluster localCluster, HistoryFile history, Consumer<String> progress) {
        this.localCluster = localCluster;
        this.history = history;
        this.progress = progress;
        log = new FaultLog(history, progress);
        seed = history.getStart().seed();
    }

    /** Returns a round trip from 4 to 100 ms for each pair of sites. */
    public static Map<String, Double> drawRoundTrips(long seed, int siteCount) {
        RandomGenerator random = new SplittableRandom(~seed);
        Map<String, Double> roundTrips = new TreeMap<>();
        for (char first = 'a'; first < 'a' + siteCount; first++) {
            for (char second = (char) (first + 1); second < 'a' + siteCount; second++) {
                roundTrips.put(first + "-" + second, (double) random.nextInt(4, 101));
            }
        }
        return roundTrips;
    }

    public void runCampaign(Duration duration, int operationsPerSecond, Duration recoveryTimeout)
            throws IOException, InterruptedException {
        FaultyCluster cluster = new FaultyCluster(localCluster, history);
        List<String> sites = cluster.getSites();
        try (AdminClient admin = new AdminClient(localCluster.createDirectClientConfig());
                Recorder recorder = new Recorder(localCluster.loadClientConfig(sites.getFirst()), sites, history);
                Tasks load = new Tasks()) {
            MemberTracker members = new MemberTracker(admin, log);
            var _ = members.findView();
            load.startTask(() -> recorder.runWorkload(duration, operationsPerSecond, progress));
            injectFaults(
                    duration,
                    new TransientFaults(cluster, log, admin, seed),
                    new MemberFaults(cluster, log, members, sites.get(Math.floorMod(seed, sites.size()))));
            load.awaitTasks();
            new RecoveryCheck(cluster::restartCrashedNodes, log, members, admin, seed)
                    .awaitRecovery(recoveryTimeout, Groups.GROUP_COUNT);
            recorder.finishHistory(recoveryTimeout, Groups.GROUP_COUNT);
            cluster.restartCrashedNodes();
        }
    }

    /** Draws the kinds from shuffled lists of all of them, so that a short run has variety too. */
    private void injectFaults(Duration duration, TransientFaults transientFaults, MemberFaults memberFaults)
            throws InterruptedException {
        SplittableRandom random = new SplittableRandom(seed);
        Deque<FaultKind> kinds = new ArrayDeque<>();
        long endNanos = history.getNowNanos() + duration.toNanos();
        try (Tasks faults = new Tasks()) {
            RandomGenerator memberRandom = random.split();
            faults.startTask(() -> memberFaults.injectFaults(memberRandom));
            Duration gap = drawGap(random);
            while (history.getNowNanos() < endNanos) {
                // A fault whose targets are taken records nothing, and the next kind follows at once.
                if (log.getTimeSinceLastFault().compareTo(gap) >= 0) {
                    if (kinds.isEmpty()) {
                        kinds.addAll(TransientFaults.shuffleCopy(FaultKind.TRANSIENT_KINDS, random));
                    }
                    FaultKind kind = kinds.removeFirst();
                    RandomGenerator faultRandom = random.split();
                    faults.startTask(() -> runFault(kind, transientFaults, faultRandom));
                    Thread.sleep(RETRY_DELAY);
                    gap = drawGap(random);
                }
                Thread.sleep(RETRY_DELAY);
                faults.rethrowFailure();
            }
            log.endFaults();
            faults.awaitTasks();
        }
    }

    private static Duration drawGap(RandomGenerator random) {
        return Duration.ofMillis(random.nextInt(MIN_GAP_MILLIS, MAX_GAP_MILLIS));
    }

    private static void runFault(FaultKind kind, TransientFaults transientFaults, RandomGenerator random)
            throws IOException, InterruptedException {
        switch (kind) {
            case KILL -> transientFaults.stopRandomNodes(kind, 1, random);
            case KILL_SITES -> transientFaults.killSites(random);
            case KILL_ALL -> transientFaults.stopRandomNodes(kind, Integer.MAX_VALUE, random);
            case REBOOT ->
                transientFaults.stopRandomNodes(
                        kind, random.nextBoolean() ? random.nextInt(1, 4) : Integer.MAX_VALUE, random);
            case KILL_LEADERS -> transientFaults.stopLeaders(kind, 2, random);
            case PAUSE -> transientFaults.stopRandomNodes(kind, random.nextInt(1, 3), random);
            case PAUSE_LEADER -> transientFaults.stopLeaders(kind, 1, random);
            case ISOLATE_LEADER -> transientFaults.isolateLeader(random);
            case PARTITION, PARTIAL_PARTITION, ONE_WAY_PARTITION, FLAPPING_PARTITION ->
                transientFaults.partitionSites(kind, random);
            case WIPE_DISK, ROLL_BACK_DISK, DAMAGE_LAST_FRAME, MEMBERSHIP_CHANGE ->
                throw new IllegalArgumentException(kind + " is not transient");
        }
    }
}
