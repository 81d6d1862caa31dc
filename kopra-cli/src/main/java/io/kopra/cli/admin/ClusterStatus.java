package io.kopra.cli.admin;

import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.client.AdminClient;
import io.kopra.client.AdminClient.NodeResult;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.MemberNames;
import io.kopra.core.model.ShardRecords;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster, as far as its nodes answer the caller.
 *
 * @param faultTolerance how many more voters the weakest shard can lose and keep a majority that is connected
 * @param unavailableShardCount shards without a majority of live, voting members
 * @param shardsMissingVotes shards in which some site has no live, voting member
 * @param shardsMissingRows shards with a rebuilt voter that has not fetched all its rows, or with none since a disk was lost
 * @param pendingMoveCount the voters of shards that are not yet on their intended nodes
 * @param copyingShardCount the shards that live nodes are copying, for a move or after a lost disk
 * @param backfillGroupCount the groups whose rows live nodes have yet to fetch in those copies
 * @param laggingGroupCount summed over the live nodes
 * @param isFullyReplicated every voter is live and voting, and knows of no change that it lacks
 * @param isRestoring a restore of the cluster is unfinished, so no message is delivered
 * @param procedureVersion the active deployment, or 0 if each node runs its {@code procedure_jars}
 * @param lastBackupAgeSeconds since the start of the latest finished backup of the cluster, if there is one
 * @param missingProcedures by the name of a live node, the procedures that it lacks and another live node has.
 *     A rolling change of the jars passes through this state, so it does not affect {@code isFullyReplicated}
 */
public record ClusterStatus(
        String clusterId,
        long shardMapVersion,
        int nodeCount,
        int liveNodeCount,
        int faultTolerance,
        int unavailableShardCount,
        int shardsMissingVotes,
        int shardsMissingRows,
        long pendingMoveCount,
        long copyingShardCount,
        long backfillGroupCount,
        long laggingGroupCount,
        boolean isFullyReplicated,
        boolean isRestoring,
        int clusterVersion,
        int procedureVersion,
        @Nullable Long lastBackupAgeSeconds,
        long outboxGroupCount,
        long oldestMessageAgeMs,
        long deadLetterCount,
        long deadLetterGroupCount,
        List<SiteSummary> sites,
        List<NodeSummary> nodes,
        Map<String, List<String>> missingProcedures) {
    /** How long an operator waits for a node before it counts as down. */
    public static final Duration DEFAULT_NODE_TIMEOUT = Duration.ofSeconds(2);

    public record SiteSummary(String name, boolean isWitnessOnly, int nodeCount, int liveNodeCount) {}

    public static ClusterStatus fetchStatus(AdminClient admin, ShardMap shardMap, Duration nodeTimeout)
            throws InterruptedException {
        return NodeStatuses.collectStatuses(admin, shardMap, nodeTimeout).summarizeCluster();
    }

    static ClusterStatus summarizeCluster(ShardMap shardMap, List<NodeResult<NodeStatus>> results) {
        Map<Integer, NodeStatus> statuses = new TreeMap<>();
        results.forEach(result -> statuses.compute(result.member().getMemberId(), (_, _) -> result.value()));
        MembershipAdmin.View view = new MembershipAdmin.View(shardMap, statuses);
        List<NodeSummary> nodes = results.stream()
                .map(result -> NodeSummary.summarizeNode(view, result))
                .toList();
        Map<Integer, NodeSummary> nodesById =
                nodes.stream().collect(Collectors.toMap(NodeSummary::memberId, node -> node));
        int majority = shardMap.getSitesCount() / 2 + 1;
        int shardsMissingVotes = 0;
        int shardsMissingRows = 0;
        int unavailableShardCount = 0;
        boolean isFullyReplicated = true;
        for (Shard shard : shardMap.getShardsList()) {
            int voterCount = 0;
            for (int site = 0; site < shard.getMemberIdsCount(); site++) {
                NodeSummary node = nodesById.get(shard.getMemberIds(site));
                boolean isJoining = (shard.getJoiningSites() & (1 << site)) != 0;
                if (node != null && node.isVoting() && !isJoining) {
                    voterCount++;
                    isFullyReplicated &= node.isReplicated();
                }
            }
            shardsMissingVotes += voterCount < shardMap.getSitesCount() ? 1 : 0;
            shardsMissingRows += ShardRecords.countIntactSources(shard, _ -> true) < shardMap.getSitesCount() ? 1 : 0;
            unavailableShardCount += voterCount < majority ? 1 : 0;
        }
        long lastBackupMillis = shardMap.getBackup().getLastBackupMillis();
        return new ClusterStatus(
                shardMap.getClusterId(),
                shardMap.getVersion(),
                countNodes(nodes, _ -> true),
                countNodes(nodes, NodeSummary::isLive),
                FaultTolerance.computeTolerance(shardMap, nodes, NodeSummary::isVoting),
                unavailableShardCount,
                shardsMissingVotes,
                shardsMissingRows,
                ShardMaps.countPendingMoves(shardMap),
                sumStatuses(results, status -> status.getLearningShardCount() + status.getJoiningShardCount()),
                sumStatuses(results, NodeStatus::getBackfillGroupCount),
                nodes.stream().mapToLong(NodeSummary::laggingGroupCount).sum(),
                isFullyReplicated && shardsMissingVotes == 0 && shardsMissingRows == 0,
                shardMap.getBackup().getIsRestoring(),
                ClusterVersions.getVersion(shardMap),
                shardMap.getProcedures().getActiveNumber(),
                lastBackupMillis == 0 ? null : Math.max(0, System.currentTimeMillis() - lastBackupMillis) / 1000,
                nodes.stream().mapToLong(NodeSummary::outboxGroupCount).sum(),
                nodes.stream().mapToLong(NodeSummary::oldestMessageAgeMs).max().orElse(0),
                sumStatuses(results, NodeStatus::getDeadLetterCount),
                sumStatuses(results, NodeStatus::getDeadLetterGroupCount),
                shardMap.getSitesList().stream()
                        .map(site -> summarizeSite(site, nodes))
                        .toList(),
                nodes,
                findMissingProcedures(results));
    }

    private static Map<String, List<String>> findMissingProcedures(List<NodeResult<NodeStatus>> results) {
        Map<String, List<String>> namesByNode = new TreeMap<>();
        Set<String> allNames = new TreeSet<>();
        for (NodeResult<NodeStatus> result : results) {
            NodeStatus status = result.value();
            if (status != null) {
                namesByNode.put(result.member().getNodeName(), status.getProcedureNamesList());
                allNames.addAll(status.getProcedureNamesList());
            }
        }
        namesByNode.replaceAll((_, names) ->
                allNames.stream().filter(name -> !names.contains(name)).toList());
        namesByNode.values().removeIf(List::isEmpty);
        return namesByNode;
    }

    private static SiteSummary summarizeSite(Site site, List<NodeSummary> nodes) {
        List<NodeSummary> siteNodes = nodes.stream()
                .filter(node -> node.site().equals(site.getName()))
                .toList();
        return new SiteSummary(
                site.getName(),
                site.getIsWitnessOnly(),
                countNodes(siteNodes, _ -> true),
                countNodes(siteNodes, NodeSummary::isLive));
    }

    private static long sumStatuses(List<NodeResult<NodeStatus>> results, ToLongFunction<NodeStatus> getCount) {
        return results.stream()
                .map(NodeResult::value)
                .filter(Objects::nonNull)
                .mapToLong(getCount)
                .sum();
    }

    /** Counts the nodes whose members all match {@code filter}. */
    private static int countNodes(List<NodeSummary> members, Predicate<NodeSummary> filter) {
        Map<String, Boolean> matchesByNode = members.stream()
                .collect(Collectors.toMap(
                        member -> MemberNames.getNodeName(member.name()), filter::test, Boolean::logicalAnd));
        return Collections.frequency(matchesByNode.values(), true);
    }
}
