package io.kopra.cli.admin;

import io.kopra.api.Shards;
import io.kopra.api.proto.DescribeReplicaRequest;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.framework.CommandException;
import io.kopra.client.AdminClient;
import io.kopra.client.AdminClient.NodeResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A group, as its voters report it. The placement is that of the replica with the highest commit position.
 *
 * @param leaderSite null without a majority, or if no voter that answers leads the group
 * @param isLeaderKnown false if a voter that does not answer may lead. If it is true without a {@code leaderSite}, the next write elects one
 * @param position the highest commit position among the voters that answer
 * @param hasMajority false if the group may be at a later position, with another placement, or deleted
 * @param isKnownEmpty a majority of working voters has accepted no entry, so nothing was committed
 * @param size null unless it was requested and a full replica answers
 * @param requestsPerSecond from the clients of the sites that answer
 * @param conflictsPerSecond commits that are refused as stale
 * @param problems why requests are slow or refused, if they are
 */
public record GroupDescription(
        String groupId,
        int shard,
        long position,
        boolean hasMajority,
        boolean isKnownEmpty,
        String homeSite,
        List<String> fullSites,
        List<String> readerSites,
        @Nullable String leaderSite,
        boolean isLeaderKnown,
        boolean isDeleted,
        @Nullable Size size,
        long deadLetterCount,
        int requestsPerSecond,
        int conflictsPerSecond,
        List<String> problems,
        List<Replica> replicas) {

    /** The user rows, and the bytes of their keys and values. */
    public record Size(long rowCount, long byteCount, boolean isLowerBound) {}

    /**
     * One voter.
     *
     * @param role {@code leader}, {@code full}, {@code witness} or {@code unreachable}
     * @param checksum of the rows at {@code commitPosition}, if requested
     */
    public record Replica(
            String site,
            String node,
            String role,
            @Nullable Long commitPosition,
            @Nullable Long lastPosition,
            @Nullable Long stablePosition,
            long waitingRequestCount,
            long outboxMessageCount,
            @Nullable String checksum) {}

    public static GroupDescription fetchDescription(
            AdminClient admin, ShardMap shardMap, DescribeReplicaRequest request, Duration nodeTimeout) {
        int shard = Shards.computeShard(request.getGroupId(), shardMap.getShardsCount());
        List<Member> voters = shardMap.getMembersList().stream()
                .filter(member -> shardMap.getShards(shard).getMemberIdsList().contains(member.getMemberId()))
                .sorted(Comparator.comparingInt(Member::getSite))
                .toList();
        List<NodeResult<ReplicaStatus>> results =
                admin.callMembers(voters, address -> admin.describeReplica(address, request, nodeTimeout));
        List<ReplicaStatus> statuses =
                results.stream().map(NodeResult::value).filter(Objects::nonNull).toList();
        ReplicaStatus latest = statuses.stream()
                .max(Comparator.comparingLong(ReplicaStatus::getCommitPosition)
                        .thenComparing(ReplicaStatus::getIsLeader))
                .orElseThrow(() -> new CommandException(
                        "UNAVAILABLE",
                        "No voter of the group answered. " + results.getFirst().failure()));
        List<String> problems = new ArrayList<>();
        boolean hasMajority = statuses.size() > voters.size() / 2;
        // A voter that is still copying the shard answers too, with an empty log and a problem.
        boolean isKnownEmpty = statuses.stream().allMatch(status -> status.getLastPosition() == 0)
                && statuses.stream()
                                .filter(status -> status.getProblemsCount() == 0)
                                .count()
                        > voters.size() / 2;
        if (!hasMajority) {
            problems.add("Only %d of %d voters answer, which is no majority".formatted(statuses.size(), voters.size()));
        }
        String leaderSite = hasMajority ? findLeaderSite(statuses) : null;
        List<Replica> replicas = new ArrayList<>();
        for (NodeResult<ReplicaStatus> result : results) {
            String nodeName = result.member().getNodeName();
            List<String> nodeProblems = result.value() == null
                    ? List.of(String.valueOf(result.failure()))
                    : result.value().getProblemsList();
            nodeProblems.forEach(problem -> problems.add(nodeName + ": " + problem));
            replicas.add(describeReplica(
                    shardMap.getSites(result.member().getSite()).getName(),
                    nodeName,
                    result.value(),
                    leaderSite,
                    request.getIncludesChecksum()));
        }

        return new GroupDescription(
                request.getGroupId(),
                shard,
                latest.getCommitPosition(),
                hasMajority,
                isKnownEmpty,
                latest.getHomeSite(),
                latest.getFullSitesList(),
                latest.getReaderSitesList(),
                leaderSite,
                hasMajority && (leaderSite != null || !hasPromiseToUnreachableSite(statuses, replicas)),
                latest.getIsDeleted(),
                statuses.stream()
                        .filter(ReplicaStatus::hasSize)
                        .max(Comparator.comparingLong(ReplicaStatus::getCommitPosition))
                        .map(ReplicaStatus::getSize)
                        .map(size -> new Size(size.getRowCount(), size.getByteCount(), size.getIsLowerBound()))
                        .orElse(null),
                latest.getDeadLetterCount(),
                statuses.stream().mapToInt(ReplicaStatus::getRequestsPerSecond).sum(),
                statuses.stream().mapToInt(ReplicaStatus::getConflictsPerSecond).sum(),
                problems,
                replicas);
    }

    /** A deposed leader that is cut off still reports {@code is_leader}, so the highest commit position decides. */
    private static @Nullable String findLeaderSite(List<ReplicaStatus> statuses) {
        return statuses.stream()
                .filter(ReplicaStatus::getIsLeader)
                .max(Comparator.comparingLong(ReplicaStatus::getCommitPosition))
                .map(ReplicaStatus::getLeaderSite)
                .orElse(null);
    }

    /** A leader needs the promises of a majority, so one of any majority names it. */
    private static boolean hasPromiseToUnreachableSite(List<ReplicaStatus> statuses, List<Replica> replicas) {
        return replicas.stream()
                .filter(replica -> replica.commitPosition() == null)
                .anyMatch(replica -> statuses.stream()
                        .anyMatch(status -> status.getLeaderSite().equals(replica.site())));
    }

    private static Replica describeReplica(
            String site,
            String nodeName,
            @Nullable ReplicaStatus status,
            @Nullable String leaderSite,
            boolean includesChecksum) {
        if (status == null) {
            return new Replica(site, nodeName, "unreachable", null, null, null, 0, 0, null);
        }
        String followerRole = status.getHasRows() ? "full" : "witness";
        return new Replica(
                site,
                nodeName,
                site.equals(leaderSite) ? "leader" : followerRole,
                status.getCommitPosition(),
                status.getLastPosition(),
                status.getStablePosition(),
                status.getWaitingRequestCount(),
                status.getOutboxMessageCount(),
                includesChecksum && status.getHasRows() ? HexFormat.of().toHexDigits(status.getChecksum()) : null);
    }
}
