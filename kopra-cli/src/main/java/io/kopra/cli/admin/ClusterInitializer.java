package io.kopra.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.cli.framework.CommandException;
import io.kopra.cli.framework.Json;
import io.kopra.client.AdminClient;
import io.kopra.client.AdminClient.NodeResult;
import io.kopra.core.membership.ShardMaps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/**
 * Gives the nodes of a new cluster their first shard map.
 *
 * <p>A node that lost its disk is as empty as one that an interrupted attempt did not reach, but it must not get its old
 * member id back, because it has forgotten its votes. So an attempt records its progress in a file, and an empty node
 * beside initialized ones gets the map only while that file says that it never had it.
 */
public final class ClusterInitializer {
    /** The shape of the new cluster. {@code addressesBySite} lists every node. */
    public record Layout(Map<String, List<String>> addressesBySite, Set<String> witnessOnlySites, int shardCount) {
        public static final int MAX_SHARD_COUNT = ShardMaps.MAX_SHARD_COUNT;

        public Layout {
            checkArgument(
                    shardCount >= 1 && shardCount <= MAX_SHARD_COUNT,
                    "--shards must be from 1 to %s, but is %s",
                    MAX_SHARD_COUNT,
                    shardCount);
            checkArgument(
                    addressesBySite.keySet().containsAll(witnessOnlySites),
                    "--witness-only names %s, but the sites are %s",
                    witnessOnlySites,
                    addressesBySite.keySet());
        }
    }

    /** The outcome. {@code initializedNodeCount} is 0 if the cluster existed. */
    public record Result(String clusterId, int nodeCount, int initializedNodeCount) {}

    private record Progress(String clusterId, String shardMapHash, Set<String> initializedAddresses) {}

    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final int MAX_LISTED_FAILURES = 10;

    private final AdminClient admin;
    private final Layout layout;
    private final Path progressFile;
    private final Duration timeout;

    public ClusterInitializer(AdminClient admin, Layout layout, Path progressFile, Duration timeout) {
        this.admin = admin;
        this.layout = layout;
        this.progressFile = progressFile;
        this.timeout = timeout;
    }

    /** Changes nothing unless every node answers. */
    public Result initializeCluster() throws IOException, InterruptedException {
        List<NodeResult<NodeStatus>> statuses = awaitStatuses();
        requireAllAnswers(statuses, "No node was initialized, because some did not answer");
        Set<String> clusterIds = new TreeSet<>();
        List<Member> members = new ArrayList<>();
        List<Member> emptyMembers = new ArrayList<>();
        for (NodeResult<NodeStatus> result : statuses) {
            NodeStatus status = Objects.requireNonNull(result.value());
            members.add(result.member().toBuilder()
                    .setNodeName(status.getNodeName())
                    .build());
            if (status.getState() == NodeState.EMPTY) {
                MembershipAdmin.requireOwnAddress(status, result.member().getAddress());
                emptyMembers.add(result.member());
            } else {
                clusterIds.add(status.getClusterId());
            }
        }
        if (clusterIds.size() > 1) {
            throw new CommandException("CLUSTER_MISMATCH", "The nodes belong to different clusters: " + clusterIds);
        }
        int clusterVersion = statuses.stream()
                .mapToInt(result -> Objects.requireNonNull(result.value()).getHighestClusterVersion())
                .min()
                .orElseThrow();
        if (clusterIds.isEmpty()) {
            ShardMap shardMap = createShardMap(UUID.randomUUID().toString(), members, clusterVersion);
            return sendShardMap(shardMap, emptyMembers, new HashSet<>());
        }
        String clusterId = clusterIds.iterator().next();
        if (!Files.exists(progressFile)) {
            return new Result(clusterId, members.size(), 0);
        }
        Progress progress = Json.readFile(progressFile, Progress.class);
        ShardMap shardMap = createShardMap(clusterId, members, clusterVersion);
        if (!computeHash(shardMap).equals(progress.shardMapHash())) {
            throw new CommandException(
                    "CLUSTER_MISMATCH",
                    "%s records an unfinished initialization of cluster %s; repeat it with the same nodes and options"
                            .formatted(progressFile, progress.clusterId()));
        }
        Set<String> initializedAddresses = new HashSet<>(progress.initializedAddresses());
        emptyMembers.removeIf(member -> initializedAddresses.contains(member.getAddress()));
        return sendShardMap(shardMap, emptyMembers, initializedAddresses);
    }

    /** Retries until the timeout, because nodes that were just started do not listen yet. */
    private List<NodeResult<NodeStatus>> awaitStatuses() throws InterruptedException {
        long lastAttemptNanos = System.nanoTime() + timeout.minus(RETRY_DELAY).toNanos();
        List<Member> members = listMembers();
        while (true) {
            List<NodeResult<NodeStatus>> statuses =
                    admin.callMembers(members, address -> admin.getStatus(address, timeout));
            members = addSiblings(statuses);
            if (members.size() > statuses.size()) {
                continue;
            }
            if (System.nanoTime() - lastAttemptNanos >= 0
                    || statuses.stream().allMatch(result -> result.failure() == null)) {
                return statuses;
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    /** Returns each called member, followed by the other members of its node. */
    private static List<Member> addSiblings(List<NodeResult<NodeStatus>> statuses) {
        Set<Member> members = new LinkedHashSet<>();
        for (NodeResult<NodeStatus> result : statuses) {
            members.add(result.member());
            Objects.requireNonNullElse(result.value(), NodeStatus.getDefaultInstance())
                    .getSiblingAddressesList()
                    .forEach(address -> members.add(
                            result.member().toBuilder().setAddress(address).build()));
        }
        return List.copyOf(members);
    }

    private Result sendShardMap(ShardMap shardMap, List<Member> receivers, Set<String> initializedAddresses)
            throws IOException {
        Progress progress = new Progress(shardMap.getClusterId(), computeHash(shardMap), initializedAddresses);
        Json.writeFile(progressFile, progress);
        var results = admin.callMembers(receivers, address -> admin.initializeNode(address, shardMap, timeout));
        results.stream()
                .filter(result -> result.failure() == null)
                .forEach(result -> initializedAddresses.add(result.member().getAddress()));
        Json.writeFile(progressFile, progress);
        requireAllAnswers(results, "Some nodes were not initialized; run the command again");
        Files.delete(progressFile);
        return new Result(shardMap.getClusterId(), shardMap.getMembersCount(), receivers.size());
    }

    private List<Member> listMembers() {
        List<Member> members = new ArrayList<>();
        int site = 0;
        for (List<String> addresses : layout.addressesBySite().values()) {
            for (String address : addresses) {
                members.add(
                        Member.newBuilder().setSite(site).setAddress(address).build());
            }
            site++;
        }
        return members;
    }

    private ShardMap createShardMap(String clusterId, List<Member> members, int clusterVersion) {
        List<Site> sites = layout.addressesBySite().keySet().stream()
                .map(name -> Site.newBuilder()
                        .setName(name)
                        .setIsWitnessOnly(layout.witnessOnlySites().contains(name))
                        .build())
                .toList();
        return ShardMaps.createShardMap(clusterId, sites, members, layout.shardCount()).toBuilder()
                .setClusterVersion(clusterVersion)
                .build();
    }

    private static String computeHash(ShardMap shardMap) {
        return Hashing.sha256().hashBytes(shardMap.toByteArray()).toString();
    }

    private static void requireAllAnswers(List<? extends NodeResult<?>> results, String consequence) {
        List<String> failures = results.stream()
                .map(NodeResult::failure)
                .filter(Objects::nonNull)
                .toList();
        if (!failures.isEmpty()) {
            throw new CommandException(
                    "UNAVAILABLE",
                    "%s. %d of %d nodes failed, among them:\n%s"
                            .formatted(
                                    consequence,
                                    failures.size(),
                                    results.size(),
                                    String.join(
                                            "\n",
                                            failures.subList(0, Math.min(failures.size(), MAX_LISTED_FAILURES)))));
        }
    }
}
