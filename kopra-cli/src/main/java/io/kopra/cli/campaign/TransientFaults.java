package io.kopra.cli.campaign;

import com.google.common.collect.Maps;
import io.kopra.api.proto.DescribeReplicaRequest;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.cli.cluster.LocalNode;
import io.kopra.client.AdminClient;
import io.kopra.testkit.history.record.Groups;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Kills, pauses and partitions. Each method returns when its fault is undone, or at once if another has its targets. */
final class TransientFaults {
    private static final Duration LEADER_QUERY_TIMEOUT = Duration.ofMillis(500);

    private final FaultyCluster cluster;
    private final FaultLog log;
    private final AdminClient admin;
    private final long seed;
    private final Semaphore network = new Semaphore(1);

    TransientFaults(FaultyCluster cluster, FaultLog log, AdminClient admin, long seed) {
        this.cluster = cluster;
        this.log = log;
        this.admin = admin;
        this.seed = seed;
    }

    static <T> List<T> shuffleCopy(List<T> values, RandomGenerator random) {
        List<T> copy = new ArrayList<>(values);
        Collections.shuffle(copy, random);
        return copy;
    }

    void stopRandomNodes(FaultKind kind, int count, RandomGenerator random) throws IOException, InterruptedException {
        stopNodes(kind, cluster.claimNodes(shuffleCopy(cluster.getNodes(), random), count), random);
    }

    /** Kills up to a majority of the sites. */
    void killSites(RandomGenerator random) throws IOException, InterruptedException {
        List<String> sites = shuffleCopy(cluster.getSites(), random)
                .subList(0, 1 + random.nextInt(cluster.getSites().size() / 2 + 1));
        List<LocalNode> nodes = cluster.getNodes().stream()
                .filter(node -> sites.contains(node.site()))
                .toList();
        stopNodes(FaultKind.KILL_SITES, cluster.claimNodes(nodes, nodes.size()), random);
    }

    void stopLeaders(FaultKind kind, int count, RandomGenerator random) throws IOException, InterruptedException {
        int group = random.nextInt(Groups.BUSY_COUNT);
        for (int index = 0; index < count && log.sleepUnlessEnded(Duration.ZERO); index++) {
            stopNodes(kind, cluster.claimNodes(findLeaders(group), 1), random);
        }
    }

    void isolateLeader(RandomGenerator random) throws IOException, InterruptedException {
        for (LocalNode leader :
                findLeaders(random.nextInt(Groups.BUSY_COUNT)).stream().limit(1).toList()) {
            List<String> otherSites = cluster.getSites().stream()
                    .filter(site -> !site.equals(leader.site()))
                    .toList();
            holdPartition(FaultKind.ISOLATE_LEADER, List.of(List.of(leader.site()), otherSites), random);
        }
    }

    void partitionSites(FaultKind kind, RandomGenerator random) throws IOException, InterruptedException {
        holdPartition(kind, drawSides(kind, random), random);
    }

    private void stopNodes(FaultKind kind, List<LocalNode> nodes, RandomGenerator random)
            throws IOException, InterruptedException {
        if (!nodes.isEmpty()) {
            boolean isPause = kind == FaultKind.PAUSE || kind == FaultKind.PAUSE_LEADER;
            cluster.stopNodes(nodes, isPause);
            if (kind == FaultKind.REBOOT) {
                cluster.deleteSyncWatermarks(nodes);
            }
            log.recordFault(kind, FaultyCluster.getNames(nodes));
            log.holdFault(random);
            cluster.startNodes(nodes, isPause);
            log.reportProgress((isPause ? "resumed " : "restarted ") + FaultyCluster.getNames(nodes));
        }
    }

    private void holdPartition(FaultKind kind, List<List<String>> sides, RandomGenerator random)
            throws IOException, InterruptedException {
        if (!network.tryAcquire()) {
            return;
        }
        cluster.setPartition(sides, kind == FaultKind.ONE_WAY_PARTITION);
        log.recordFault(kind, sides);
        if (kind == FaultKind.FLAPPING_PARTITION) {
            for (int count = random.nextInt(4, 9);
                    count > 0 && log.sleepUnlessEnded(Duration.ofMillis(random.nextInt(200, 2_000)));
                    count--) {
                cluster.setPartition(
                        random.nextInt(3) == 0 ? List.of() : drawSides(kind, random), random.nextBoolean());
            }
        } else {
            log.holdFault(random);
        }
        cluster.setPartition(List.of(), false);
        log.reportProgress("healed");
        network.release();
    }

    private List<List<String>> drawSides(FaultKind kind, RandomGenerator random) {
        List<String> sites = shuffleCopy(cluster.getSites(), random);
        boolean isPartial =
                kind == FaultKind.PARTIAL_PARTITION || (kind != FaultKind.PARTITION && random.nextBoolean());
        int siteCount = isPartial ? random.nextInt(2, sites.size()) : sites.size();
        int firstEnd = random.nextInt(1, siteCount);
        int secondEnd = random.nextInt(4) == 0 ? random.nextInt(firstEnd, siteCount) : firstEnd;
        return Stream.of(
                        sites.subList(0, firstEnd),
                        sites.subList(firstEnd, secondEnd),
                        sites.subList(secondEnd, siteCount))
                .filter(side -> !side.isEmpty())
                .toList();
    }

    /** Returns the nodes that answer, and believe that they lead the group. */
    private List<LocalNode> findLeaders(int group) throws IOException {
        DescribeReplicaRequest request = DescribeReplicaRequest.newBuilder()
                .setGroupId(Groups.formatGroupId(seed, group))
                .build();
        Map<LocalNode, CompletableFuture<Boolean>> answers = new LinkedHashMap<>();
        for (LocalNode node : cluster.getNodes()) {
            answers.put(
                    node,
                    admin.describeReplica(cluster.getLocalCluster().getAddress(node), request, LEADER_QUERY_TIMEOUT)
                            .thenApply(ReplicaStatus::getIsLeader)
                            .exceptionally(_ -> false));
        }
        return List.copyOf(Maps.filterValues(answers, CompletableFuture::join).keySet());
    }
}
