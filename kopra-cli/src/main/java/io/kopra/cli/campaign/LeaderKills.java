package io.kopra.cli.campaign;

import io.kopra.api.proto.DescribeReplicaRequest;
import io.kopra.cli.cluster.LocalCluster;
import io.kopra.cli.cluster.LocalNode;
import io.kopra.client.AdminClient;
import io.kopra.testkit.history.Guarantee;
import io.kopra.testkit.history.HistoryFile;
import io.kopra.testkit.history.record.Groups;
import io.kopra.testkit.history.record.Recorder;
import io.kopra.testkit.history.record.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One run of {@code kopra verify faults --half-accepted}. Each site in turn loses its way to a majority, proposes a burst
 * of writes to groups of its own, and is killed. No client touches most of those groups until the site's next turn.
 */
public final class LeaderKills {
    private static final Duration RESOLUTION_TIMEOUT = Duration.ofSeconds(30);
    private static final int GROUPS_PER_SITE = 500;
    private static final int WRITES_PER_GROUP = 6;

    /** In one group of this many, the clients outlast the kill, and resend their writes through another site. */
    private static final int RESENDING_GROUP_INTERVAL = 8;

    /** A leader proposes nothing after about this long without a majority. */
    private static final Duration BURST_DURATION = Duration.ofMillis(700);

    private static final Duration LONG_TIMEOUT = Duration.ofSeconds(8);
    private static final int MAX_DOWNTIME_MILLIS = 2_500;

    /**
     * What the kills left behind.
     *
     * @param halfAcceptedCount the positions that leaders had accepted, and could not commit, when they were killed
     * @param adoptedCount the entries that new leaders found undecided and proposed again, once for each such leader
     * @param resolutionSeconds from the last kill until a check of every replica had found no open position
     */
    public record Summary(int killCount, long halfAcceptedCount, long adoptedCount, double resolutionSeconds) {}

    private final FaultyCluster cluster;
    private final HistoryFile history;
    private final Consumer<String> progress;
    private final FaultLog log;
    private final long seed;
    private final RandomGenerator random;
    private int killCount;
    private long halfAcceptedCount;
    private long adoptedCount;

    public LeaderKills(LocalCluster localCluster, HistoryFile history, Consumer<String> progress) throws IOException {
        cluster = new FaultyCluster(localCluster, history);
        this.history = history;
        this.progress = progress;
        log = new FaultLog(history, progress);
        seed = history.getStart().seed();
        random = new SplittableRandom(seed);
    }

    /** Kills leaders until {@code minHalfAcceptedCount} is reached, beside the workload of every campaign. */
    public Summary runKills(long minHalfAcceptedCount, int operationsPerSecond, Duration recoveryTimeout)
            throws IOException, InterruptedException {
        LocalCluster localCluster = cluster.getLocalCluster();
        List<String> sites = cluster.getSites();
        int groupCount = Groups.GROUP_COUNT + sites.size() * GROUPS_PER_SITE;
        try (AdminClient admin = new AdminClient(localCluster.createDirectClientConfig());
                Recorder recorder = new Recorder(localCluster.loadClientConfig(sites.getFirst()), sites, history);
                Tasks load = new Tasks()) {
            load.startTask(() -> recorder.runWorkload(_ -> !log.hasEnded(), operationsPerSecond, progress));
            while (halfAcceptedCount < minHalfAcceptedCount) {
                killNextSite(admin, recorder, load);
                load.rethrowFailure();
            }
            log.endFaults();
            new RecoveryCheck(cluster::restartCrashedNodes, log, new MemberTracker(admin, log), admin, seed)
                    .awaitRecovery(recoveryTimeout, groupCount);
            Duration resolutionTime = log.getTimeSinceLastFault();
            if (resolutionTime.compareTo(RESOLUTION_TIMEOUT) > 0) {
                log.recordFailure(
                        Guarantee.RECOVERY,
                        "Positions were not shown to be resolved until %d s after the last kill; the limit is %d s"
                                .formatted(resolutionTime.toSeconds(), RESOLUTION_TIMEOUT.toSeconds()));
            }
            adoptedCount += countAdoptedPositions(admin, cluster.getNodes());
            load.awaitTasks();
            recorder.finishHistory(recoveryTimeout, groupCount);
            cluster.restartCrashedNodes();
            return new Summary(killCount, halfAcceptedCount, adoptedCount, resolutionTime.toMillis() / 1e3);
        }
    }

    private void killNextSite(AdminClient admin, Recorder recorder, Tasks load)
            throws IOException, InterruptedException {
        int siteIndex = killCount++ % cluster.getSites().size();
        String site = cluster.getSites().get(siteIndex);
        List<Integer> groups = IntStream.range(0, GROUPS_PER_SITE)
                .mapToObj(index -> Groups.GROUP_COUNT + siteIndex * GROUPS_PER_SITE + index)
                .toList();
        List<LocalNode> nodes = cluster.claimNodes(
                cluster.getNodes().stream()
                        .filter(node -> node.site().equals(site))
                        .toList(),
                Integer.MAX_VALUE);
        try (Tasks elections = new Tasks()) {
            groups.forEach(group -> elections.startTask(() -> recorder.appendToken(group, site, LONG_TIMEOUT)));
            elections.awaitTasks();
        }
        cutOffMajority(site);
        for (int round = 0; round < WRITES_PER_GROUP; round++) {
            for (int group : groups) {
                Duration timeout = group % RESENDING_GROUP_INTERVAL == 0 ? LONG_TIMEOUT : BURST_DURATION;
                load.startTask(() -> recorder.appendToken(group, site, timeout));
            }
        }
        Thread.sleep(BURST_DURATION);
        halfAcceptedCount += countOpenPositions(admin, nodes, groups);
        adoptedCount += countAdoptedPositions(admin, nodes);
        cluster.stopNodes(nodes, false);
        log.recordFault(FaultKind.KILL_LEADERS, FaultyCluster.getNames(nodes));
        log.reportProgress("%,d half-accepted positions so far".formatted(halfAcceptedCount));
        // The proxy delivers what a cut link holds, so this also decides whether those entries precede the elections.
        Thread.sleep(random.nextInt(MAX_DOWNTIME_MILLIS));
        cluster.setPartition(List.of(), false);
        cluster.startNodes(nodes, false);
    }

    /** Lets the entries of {@code site} reach every voter, one other voter or none, and no majority answer it. */
    private void cutOffMajority(String site) throws IOException, InterruptedException {
        List<String> otherSites = TransientFaults.shuffleCopy(cluster.getSites(), random);
        otherSites.remove(site);
        List<String> minority = new ArrayList<>(List.of(site));
        boolean isOneWay = random.nextBoolean();
        if (!isOneWay && otherSites.size() > 2 && random.nextBoolean()) {
            minority.add(otherSites.removeLast());
        }
        cluster.setPartition(List.of(otherSites, minority), isOneWay);
    }

    /** Returns the positions above the commit position in those of {@code groups} that {@code nodes} lead. */
    private long countOpenPositions(AdminClient admin, List<LocalNode> nodes, List<Integer> groups) throws IOException {
        List<CompletableFuture<Long>> counts = new ArrayList<>();
        for (LocalNode node : nodes) {
            String address = cluster.getLocalCluster().getAddress(node);
            for (int group : groups) {
                DescribeReplicaRequest request = DescribeReplicaRequest.newBuilder()
                        .setGroupId(Groups.formatGroupId(seed, group))
                        .build();
                counts.add(admin.describeReplica(address, request, BURST_DURATION)
                        .thenApply(replica ->
                                replica.getIsLeader() ? replica.getLastPosition() - replica.getCommitPosition() : 0));
            }
        }
        return sumAnswers(counts);
    }

    private long countAdoptedPositions(AdminClient admin, List<LocalNode> nodes) throws IOException {
        List<CompletableFuture<Long>> counts = new ArrayList<>();
        for (LocalNode node : nodes) {
            counts.add(admin.getStatus(cluster.getLocalCluster().getAddress(node), BURST_DURATION)
                    .thenApply(status -> status.getCountersOrDefault("adopted_entries", 0)));
        }
        return sumAnswers(counts);
    }

    /** A call that fails counts as 0, so the sum is a lower bound. */
    private static long sumAnswers(List<CompletableFuture<Long>> counts) {
        return counts.stream()
                .mapToLong(count -> count.exceptionally(_ -> 0L).join())
                .sum();
    }
}
