package io.kopra.cli.console;

import com.google.common.collect.Sets;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.PeerStatus;
import io.kopra.cli.admin.CatchUp;
import io.kopra.cli.admin.ClusterStatus;
import io.kopra.cli.admin.NodeStatuses;
import io.kopra.cli.admin.NodeSummary;
import io.kopra.cli.console.ConsoleState.HotGroup;
import io.kopra.cli.console.ConsoleState.Sample;
import io.kopra.cli.console.Traffic.StatusPair;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Derives rates and trends from successive statuses of the nodes. Not thread-safe. */
final class StateBuilder {
    static final int MAX_SAMPLES = 300;
    private static final int MAX_HOTTEST_GROUPS = 5;

    /** The catch-up rate is the mean of this many samples. */
    private static final int CATCH_UP_SAMPLES = 10;

    /** Twice the time in which a node suspects a silent peer, at the default lease duration. Release 0.6.0 gives no other evidence. */
    private static final long PEER_REPORT_DELAY_MS = 3_000;

    /** The last reply of a failed member may arrive this long after the start of the poll that it has missed. */
    private static final long LATE_REPLY_MS = 1_000;

    private final String viewpointSite;
    private final Map<String, Long> recentAnswerTimesMs = new HashMap<>();

    /** For each member that does not answer, the time of the first poll that it has missed. */
    private final Map<String, Long> silenceStartTimesMs = new HashMap<>();

    private final List<Sample> history = new ArrayList<>();
    private Map<ProcessId, NodeStatus> previousStatuses = Map.of();
    private long previousTimeMs;
    private long peakLaggingGroupCount;
    private long peakPendingMoveCount;

    /** Totals start at zero in each process. */
    private record ProcessId(int memberId, int incarnation) {}

    StateBuilder(String viewpointSite) {
        this.viewpointSite = viewpointSite;
    }

    /** {@code timeMs} is when the statuses were requested, and increases with each call. */
    ConsoleState addStatuses(NodeStatuses statuses, long timeMs) {
        ClusterStatus cluster = statuses.summarizeCluster();
        List<NodeStatus> answers = statuses.listAnswers();
        answers.forEach(status -> recentAnswerTimesMs.put(status.getNodeName(), timeMs));
        recentAnswerTimesMs.values().removeIf(answerTimeMs -> timeMs - answerTimeMs > PEER_REPORT_DELAY_MS);
        Availability availability = Availability.assessCluster(
                statuses.shardMap(),
                cluster.nodes(),
                Sets.union(recentAnswerTimesMs.keySet(), findUnconfirmedNames(cluster, answers, timeMs)));
        Map<ProcessId, NodeStatus> currentStatuses = new HashMap<>();
        List<StatusPair> pairs = new ArrayList<>();
        for (NodeStatus status : answers) {
            if (status.getState() == NodeState.RUNNING) {
                ProcessId processId = new ProcessId(status.getMemberId(), status.getIncarnation());
                currentStatuses.put(processId, status);
                NodeStatus earlier = previousStatuses.get(processId);
                if (earlier != null) {
                    pairs.add(new StatusPair(earlier, status));
                }
            }
        }
        if (previousTimeMs > 0) {
            addSample(
                    cluster, availability.hasUnmeasuredNodes() || pairs.size() < currentStatuses.size(), pairs, timeMs);
        }
        previousStatuses = currentStatuses;
        previousTimeMs = timeMs;
        long laggingCount = cluster.laggingGroupCount();
        peakLaggingGroupCount = laggingCount == 0 ? 0 : Math.max(peakLaggingGroupCount, laggingCount);
        long moveCount = cluster.pendingMoveCount();
        peakPendingMoveCount = moveCount == 0 ? 0 : Math.max(peakPendingMoveCount, moveCount);
        return new ConsoleState(
                timeMs,
                viewpointSite,
                cluster,
                availability,
                SiteLink.summarizeLinks(answers),
                listHottestGroups(answers),
                answers.stream().mapToLong(NodeStatus::getUnreadChangeCount).sum(),
                peakLaggingGroupCount,
                peakPendingMoveCount,
                estimateCatchUp(laggingCount, timeMs),
                List.copyOf(history));
    }

    /** Returns the silent members that have replied to no peer since they fell silent. Peers may not suspect them yet. */
    private Set<String> findUnconfirmedNames(ClusterStatus cluster, List<NodeStatus> answers, long timeMs) {
        for (NodeSummary node : cluster.nodes()) {
            if (node.isLive()) {
                silenceStartTimesMs.remove(node.name());
            } else {
                silenceStartTimesMs.putIfAbsent(node.name(), timeMs);
            }
        }
        Map<String, Long> replyTimesMs = answers.stream()
                .flatMap(status -> status.getPeersList().stream())
                .filter(peer -> peer.hasReplyAgeMillis() && silenceStartTimesMs.containsKey(peer.getNodeName()))
                .collect(Collectors.toMap(
                        PeerStatus::getNodeName, peer -> timeMs - peer.getReplyAgeMillis(), Math::max));
        replyTimesMs
                .entrySet()
                .removeIf(reply ->
                        reply.getValue() >= silenceStartTimesMs.getOrDefault(reply.getKey(), timeMs) + LATE_REPLY_MS);
        return replyTimesMs.keySet();
    }

    private void addSample(ClusterStatus cluster, boolean isPartial, List<StatusPair> pairs, long timeMs) {
        double elapsedSeconds = (timeMs - previousTimeMs) / 1e3;
        Map<String, Traffic> trafficBySite = new TreeMap<>();
        pairs.stream()
                .collect(Collectors.groupingBy(pair -> pair.later().getSiteName()))
                .forEach((site, sitePairs) ->
                        trafficBySite.put(site, Traffic.measureTraffic(sitePairs, elapsedSeconds)));
        if (history.size() == MAX_SAMPLES) {
            history.removeFirst();
        }
        history.add(new Sample(
                timeMs,
                isPartial,
                Traffic.measureTraffic(pairs, elapsedSeconds),
                trafficBySite,
                cluster.laggingGroupCount(),
                cluster.oldestMessageAgeMs()));
    }

    /** Measures from the highest recent count, because a returning site first learns what it lacks. */
    private CatchUp estimateCatchUp(long laggingCount, long timeMs) {
        return history.reversed().stream()
                .limit(CATCH_UP_SAMPLES)
                .max(Comparator.comparingLong(Sample::laggingGroupCount))
                .map(highest -> CatchUp.estimateCatchUp(
                        highest.laggingGroupCount(), laggingCount, (timeMs - highest.timeMs()) / 1e3))
                .orElse(new CatchUp(0, null));
    }

    /** Each node counts the requests of its own site's clients, so a group's load is the sum. */
    private static List<HotGroup> listHottestGroups(List<NodeStatus> statuses) {
        Comparator<HotGroup> descendingLoad =
                Comparator.comparingInt(HotGroup::requestsPerSecond).reversed();
        Map<String, HotGroup> totals = new LinkedHashMap<>();
        statuses.stream()
                .flatMap(status -> status.getHottestGroupsList().stream()
                        .map(load ->
                                new HotGroup(load.getGroupId(), status.getNodeName(), load.getRequestsPerSecond())))
                .sorted(descendingLoad)
                .forEach(group -> totals.merge(
                        group.groupId(),
                        group,
                        (total, part) -> new HotGroup(
                                total.groupId(), total.node(), total.requestsPerSecond() + part.requestsPerSecond())));
        return totals.values().stream()
                .sorted(descendingLoad)
                .limit(MAX_HOTTEST_GROUPS)
                .toList();
    }
}
