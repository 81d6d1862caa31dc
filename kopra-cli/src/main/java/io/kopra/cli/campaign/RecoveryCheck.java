package io.kopra.cli.campaign;

import com.google.common.collect.Maps;
import com.google.protobuf.TextFormat;
import io.kopra.api.Shards;
import io.kopra.api.proto.DescribeReplicaRequest;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.ClusterStatus;
import io.kopra.cli.admin.MembershipAdmin.View;
import io.kopra.client.AdminClient;
import io.kopra.core.membership.ShardMaps;
import io.kopra.testkit.history.Guarantee;
import io.kopra.testkit.history.HistoryFile;
import io.kopra.testkit.history.record.Groups;
import io.kopra.testkit.history.record.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Waits until the cluster has repaired itself with no client's help, and then compares the replicas of every group. */
public final class RecoveryCheck {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(10);

    private final Tasks.Task checkProcesses;
    private final FaultLog log;
    private final MemberTracker members;
    private final AdminClient admin;
    private final long seed;

    /** {@code checkProcesses} runs before each poll. */
    RecoveryCheck(Tasks.Task checkProcesses, FaultLog log, MemberTracker members, AdminClient admin, long seed) {
        this.checkProcesses = checkProcesses;
        this.log = log;
        this.members = members;
        this.admin = admin;
        this.seed = seed;
    }

    /** Returns the check of a cluster whose processes and faults the caller does not control. */
    public static RecoveryCheck createForExistingCluster(
            AdminClient admin, HistoryFile history, Consumer<String> progress) {
        FaultLog log = new FaultLog(history, progress);
        return new RecoveryCheck(
                () -> {},
                log,
                new MemberTracker(admin, log),
                admin,
                history.getStart().seed());
    }

    /** Records a failure in the history if the cluster is not repaired within {@code timeout}. */
    public void awaitRecovery(Duration timeout, int groupCount) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (String problem = findProblem(groupCount); problem != null; problem = findProblem(groupCount)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                log.recordFailure(
                        Guarantee.RECOVERY, "%d s after the last fault: %s".formatted(timeout.toSeconds(), problem));
                return;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        log.reportProgress("fully replicated");
    }

    private @Nullable String findProblem(int groupCount) throws IOException, InterruptedException {
        checkProcesses.runTask();
        View view = members.findView();
        if (view == null) {
            return "no node has the newest shard map";
        }
        ClusterStatus status = ClusterStatus.fetchStatus(admin, view.shardMap(), NODE_TIMEOUT);
        if (!status.isFullyReplicated() || status.outboxGroupCount() > 0 || !ShardMaps.isConverged(view.shardMap())) {
            return "not fully replicated: "
                    + status.nodes().stream()
                            .map(node -> "%s %s, %d outboxes"
                                    .formatted(node.name(), node.problems(), node.outboxGroupCount()))
                            .toList();
        }
        return IntStream.range(0, groupCount)
                .parallel()
                .mapToObj(group -> Optional.ofNullable(findProblem(view.shardMap(), Groups.formatGroupId(seed, group))))
                .flatMap(Optional::stream)
                .findAny()
                .orElse(null);
    }

    /** Every voter must have committed its whole log and know the full sites, which must hold the same, latest rows. */
    private @Nullable String findProblem(ShardMap shardMap, String groupId) {
        List<Integer> voterIds = shardMap.getShards(Shards.computeShard(groupId, shardMap.getShardsCount()))
                .getMemberIdsList();
        List<Member> voters = shardMap.getMembersList().stream()
                .filter(member -> voterIds.contains(member.getMemberId()))
                .toList();
        DescribeReplicaRequest request = DescribeReplicaRequest.newBuilder()
                .setGroupId(groupId)
                .setIncludesChecksum(true)
                .build();
        Map<String, ReplicaStatus> replicasBySite = new TreeMap<>();
        for (AdminClient.NodeResult<ReplicaStatus> result :
                admin.callMembers(voters, address -> admin.describeReplica(address, request, NODE_TIMEOUT))) {
            if (result.value() == null) {
                return result.failure();
            }
            replicasBySite.put(shardMap.getSites(result.member().getSite()).getName(), result.value());
        }
        long lastPosition = replicasBySite.values().stream()
                .mapToLong(ReplicaStatus::getLastPosition)
                .max()
                .orElse(0);
        Collection<ReplicaStatus> fullReplicas = Maps.filterEntries(
                        replicasBySite,
                        entry -> entry.getValue().getFullSitesList().contains(entry.getKey()))
                .values();
        boolean isResolved = replicasBySite.values().stream()
                        .allMatch(replica -> replica.getCommitPosition() == replica.getLastPosition()
                                && replica.getMarkedPosition() == 0)
                && replicasBySite.values().stream()
                                .map(ReplicaStatus::getFullSitesList)
                                .distinct()
                                .count()
                        == 1
                && (lastPosition == 0 || fullReplicas.size() > voters.size() / 2)
                && fullReplicas.stream()
                        .allMatch(replica -> replica.getHasRows() && replica.getCommitPosition() == lastPosition);
        boolean hasEqualRows =
                fullReplicas.stream().map(ReplicaStatus::getChecksum).distinct().count() <= 1;
        if (isResolved && hasEqualRows) {
            return null;
        }
        String replicas = "group %s has the replicas %s"
                .formatted(
                        groupId,
                        Maps.transformValues(
                                replicasBySite, TextFormat.printer().emittingSingleLine(true)::printToString));
        if (!isResolved) {
            return replicas;
        }
        log.recordFailure(Guarantee.REPLICA_EQUALITY, "The checksums differ: " + replicas);
        return null;
    }
}
