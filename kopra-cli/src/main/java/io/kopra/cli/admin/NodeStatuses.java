package io.kopra.cli.admin;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.framework.CommandException;
import io.kopra.client.AdminClient;
import io.kopra.client.AdminClient.NodeResult;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/** The answer of each member of {@code shardMap} to one status request. */
public record NodeStatuses(ShardMap shardMap, List<NodeResult<NodeStatus>> results) {
    /** Asks every member of {@code shardMap}, or of a newer map if one of them has it, over a connection to each. */
    public static NodeStatuses fetchStatuses(AdminClient admin, ShardMap shardMap, Duration nodeTimeout)
            throws InterruptedException {
        return fetchStatuses(admin, shardMap, nodeTimeout, map -> admin.getStatuses(map, nodeTimeout));
    }

    /** Like {@link #fetchStatuses}, with fewer connections. That is faster unless the caller polls, and so reuses them. */
    static NodeStatuses collectStatuses(AdminClient admin, ShardMap shardMap, Duration nodeTimeout)
            throws InterruptedException {
        StatusTree tree = new StatusTree(admin, nodeTimeout, StatusTree.DEFAULT_MIN_BATCH_SIZE);
        return fetchStatuses(admin, shardMap, nodeTimeout, tree::fetchStatuses);
    }

    private static NodeStatuses fetchStatuses(
            AdminClient admin,
            ShardMap shardMap,
            Duration nodeTimeout,
            Function<ShardMap, List<NodeResult<NodeStatus>>> askMembers)
            throws InterruptedException {
        List<NodeResult<NodeStatus>> results = askMembers.apply(shardMap);
        for (NodeResult<NodeStatus> result : results) {
            String failure = result.failure();
            if (failure != null && failure.startsWith(ErrorCode.PERMISSION_DENIED.name())) {
                throw new CommandException(
                        ErrorCode.PERMISSION_DENIED.name(), "This command needs an admin certificate. " + failure);
            }
            if (result.value() != null && result.value().getShardMapVersion() > shardMap.getVersion()) {
                try {
                    ShardMap newerMap = admin.fetchShardMap(result.member().getAddress(), nodeTimeout)
                            .get();
                    return new NodeStatuses(newerMap, askMembers.apply(newerMap));
                } catch (ExecutionException _) {
                    // The node has just failed. The summary names the difference in versions.
                    break;
                }
            }
        }
        return new NodeStatuses(shardMap, results);
    }

    /** Asks the members that have answered again. */
    public NodeStatuses refreshAnswers(AdminClient admin, Duration nodeTimeout) {
        List<Member> members = results.stream()
                .filter(result -> result.value() != null)
                .map(NodeResult::member)
                .toList();
        Iterator<NodeResult<NodeStatus>> answers = admin.callMembers(
                        members, address -> admin.getStatus(address, nodeTimeout))
                .iterator();
        return new NodeStatuses(
                shardMap,
                results.stream()
                        .map(result -> result.value() == null ? result : answers.next())
                        .toList());
    }

    /** Returns the statuses of the nodes that answered. */
    public List<NodeStatus> listAnswers() {
        return results.stream().map(NodeResult::value).filter(Objects::nonNull).toList();
    }

    public ClusterStatus summarizeCluster() {
        return ClusterStatus.summarizeCluster(shardMap, results);
    }
}
