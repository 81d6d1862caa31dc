package io.kopra.cli.campaign;

import io.kopra.cli.cluster.LocalCluster;
import io.kopra.cli.cluster.LocalNode;
import io.kopra.server.MappedSyncWatermark;
import io.kopra.testkit.history.Event.Failure;
import io.kopra.testkit.history.Event.Outage;
import io.kopra.testkit.history.Guarantee;
import io.kopra.testkit.history.HistoryFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A local cluster with the faults that are in effect. A fault claims its nodes, so that no two faults control one
 * process. Every outage is recorded as starting after its cause and ending before its repair. Thread-safe.
 */
final class FaultyCluster {
    private static final int CRASH_LOG_LINE_COUNT = 12;

    private final LocalCluster cluster;
    private final HistoryFile history;
    private final Set<LocalNode> claimedNodes = new HashSet<>();
    private final Set<LocalNode> stoppedNodes = new HashSet<>();
    private final Map<String, Long> outageStartNanosBySite = new HashMap<>();
    private final List<String> sites;
    private final List<LocalNode> nodes;
    private List<List<String>> sides = List.of();
    private boolean isOneWay;

    FaultyCluster(LocalCluster cluster, HistoryFile history) throws IOException {
        this.cluster = cluster;
        this.history = history;
        sites = cluster.getSiteNames();
        nodes = new ArrayList<>(cluster.getNodes());
    }

    LocalCluster getLocalCluster() {
        return cluster;
    }

    List<String> getSites() {
        return sites;
    }

    synchronized List<LocalNode> getNodes() {
        return List.copyOf(nodes);
    }

    /** Claims those of {@code candidates} that no other fault has, up to {@code maxCount}. */
    synchronized List<LocalNode> claimNodes(List<LocalNode> candidates, int maxCount)
            throws IOException, InterruptedException {
        restartCrashedNodes();
        List<LocalNode> claimed = candidates.stream()
                .filter(node -> !claimedNodes.contains(node))
                .limit(maxCount)
                .toList();
        claimedNodes.addAll(claimed);
        return claimed;
    }

    /** Kills or pauses claimed nodes. */
    synchronized void stopNodes(List<LocalNode> targets, boolean isPause) throws IOException, InterruptedException {
        var _ = isPause ? cluster.pauseNodes(getNames(targets)) : cluster.killNodes(getNames(targets));
        stoppedNodes.addAll(targets);
        updateOutages();
    }

    /** Erases what killed nodes keep in their host's volatile memory. */
    void deleteSyncWatermarks(List<LocalNode> targets) throws IOException {
        for (LocalNode node : targets) {
            Path dataDirectory = cluster.getDataDirectory(node.name());
            if (Files.exists(dataDirectory)) {
                MappedSyncWatermark.deleteWatermark(dataDirectory);
            }
        }
    }

    /** Undoes {@link #stopNodes}, and releases the claim. */
    synchronized void startNodes(List<LocalNode> targets, boolean isPause) throws IOException, InterruptedException {
        targets.forEach(stoppedNodes::remove);
        updateOutages();
        var _ = isPause ? cluster.resumeNodes(getNames(targets)) : cluster.restartNodes(getNames(targets));
        targets.forEach(claimedNodes::remove);
    }

    /** Replaces the partition. No sides means no partition. */
    synchronized void setPartition(List<List<String>> newSides, boolean isNewOneWay)
            throws IOException, InterruptedException {
        if (isOneWay && !sides.isEmpty()) {
            // A majority may have accepted a write, and the proxy now delivers its held replies, even from killed
            // nodes.
            sites.forEach(this::endOutage);
        }
        sides = List.of();
        updateOutages();
        cluster.partitionSites(newSides, isNewOneWay);
        sides = newSides;
        isOneWay = isNewOneWay;
        updateOutages();
    }

    /** Starts an empty node. It is no member yet, so it cannot end an outage. */
    void addNode(String site) throws IOException, InterruptedException {
        LocalNode node = cluster.addNode(site);
        synchronized (this) {
            nodes.add(node);
            updateOutages();
        }
    }

    /** Reports each node that has exited by itself, and restarts it so that the campaign can go on. */
    synchronized void restartCrashedNodes() throws IOException, InterruptedException {
        for (LocalNode node : nodes) {
            if (!claimedNodes.contains(node) && cluster.findPid(node.name()).isEmpty()) {
                List<String> lines = Files.readAllLines(cluster.getLogFile(node.name()), StandardCharsets.ISO_8859_1);
                int lastRecord = IntStream.range(0, lines.size())
                        .filter(index -> lines.get(index).contains("Halting"))
                        .max()
                        .orElse(Math.max(0, lines.size() - CRASH_LOG_LINE_COUNT));
                String cause = lines.stream()
                        .skip(lastRecord)
                        .limit(CRASH_LOG_LINE_COUNT)
                        .collect(Collectors.joining("\n"));
                history.appendEvent(
                        new Failure(Guarantee.NO_CRASH, "Node %s exited by itself: %s".formatted(node.name(), cause)));
                cluster.restartNodes(List.of(node.name()));
            }
        }
    }

    static List<String> getNames(List<LocalNode> targets) {
        return targets.stream().map(LocalNode::name).toList();
    }

    private void updateOutages() {
        Set<String> liveSites = nodes.stream()
                .filter(node -> !stoppedNodes.contains(node))
                .map(LocalNode::site)
                .collect(Collectors.toSet());
        Reachability reachability = new Reachability(sites, liveSites, sides, isOneWay);
        long nowNanos = history.getNowNanos();
        for (String site : sites) {
            if (!reachability.mayReachMajority(site)) {
                outageStartNanosBySite.putIfAbsent(site, nowNanos);
            } else {
                endOutage(site);
            }
        }
    }

    private void endOutage(String site) {
        Long startNanos = outageStartNanosBySite.remove(site);
        if (startNanos != null) {
            history.appendEvent(new Outage(site, startNanos, history.getNowNanos()));
        }
    }
}
