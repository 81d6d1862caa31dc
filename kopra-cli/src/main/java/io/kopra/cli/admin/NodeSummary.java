package io.kopra.cli.admin;

import io.kopra.api.proto.Divergence;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.PeerStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Succession;
import io.kopra.client.AdminClient.NodeResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * One member of the shard map, as it reports itself.
 *
 * @param state {@code running}, {@code starting}, {@code empty} or {@code unreachable}
 * @param isVoting it runs as the member that the shard map names, can write to its disk, and reaches a majority
 * @param unreadChangeCount the part of {@code laggingGroupCount} that counts changes, several for each group
 * @param problems why it is not {@code isReplicated}, and then the findings that leave its replication intact
 */
public record NodeSummary(
        String name,
        String site,
        String address,
        int memberId,
        String state,
        boolean isLive,
        boolean isVoting,
        boolean isReplicated,
        String release,
        int highestClusterVersion,
        int incarnation,
        int shardCount,
        long laggingGroupCount,
        long unreadChangeCount,
        long outboxGroupCount,
        long oldestMessageAgeMs,
        double cpuSeconds,
        List<String> problems,
        List<DivergedGroup> divergences,
        List<Peer> peers,
        Map<String, Long> counters) {

    /** A group in which the scrubber found different rows. No site was repaired if no checksum had a majority. */
    public record DivergedGroup(String groupId, long position, List<String> repairedSites) {}

    public record Peer(
            String name,
            double roundTripMs,
            boolean isSuspected,
            boolean isSilent,
            boolean isRelayed,
            boolean hasGrant) {}

    static NodeSummary summarizeNode(MembershipAdmin.View view, NodeResult<NodeStatus> result) {
        ShardMap shardMap = view.shardMap();
        Member member = result.member();
        boolean isLive = result.value() != null;
        NodeStatus status = Objects.requireNonNullElse(result.value(), NodeStatus.getDefaultInstance());
        boolean isMember =
                status.getClusterId().equals(shardMap.getClusterId()) && status.getMemberId() == member.getMemberId();
        boolean isRunning = status.getState() == NodeState.RUNNING;
        List<String> problems = new ArrayList<>();
        String mismatch = ProtocolVersions.describeMismatch(view, member);
        if (!isLive) {
            problems.add(String.valueOf(result.failure()));
        } else if (!isRunning) {
            problems.add("does not vote yet: " + Objects.requireNonNullElse(mismatch, status.getWaitingReason()));
            if (status.getIsDiskFull()) {
                problems.add("disk is full");
            }

        } else if (!isMember) {
            problems.add("runs as member %d of cluster %s".formatted(status.getMemberId(), status.getClusterId()));
        } else {
            if (mismatch != null) {
                problems.add(mismatch);
            }
            addProblems(problems, shardMap, status);
        }
        if (member.getIsAbandoned()) {
            problems.add(
                    "given up by force-start; is rebuilt once each of its shards has a running majority without it");
        }
        boolean isReplicated = problems.isEmpty();
        if (status.getLearningShardCount() > 0) {
            problems.add("copying %d shards ahead of their move".formatted(status.getLearningShardCount()));
        }
        if (status.getNamesWithoutSpaceCount() > 0) {
            problems.add(
                    "plans moves that wait for disk space on " + String.join(", ", status.getNamesWithoutSpaceList()));
        }
        if (status.getBackfillGroupCount() > 0) {
            problems.add("fetching the rows of %d groups".formatted(status.getBackfillGroupCount()));
        }
        if (status.getLostRowsGroupIdsCount() > 0) {
            problems.add(("no voter supplies the current rows of group %s (%d shards have such groups). If disks were"
                            + " restored from copies, run `kopra node recover`")
                    .formatted(status.getLostRowsGroupIds(0), status.getLostRowsGroupIdsCount()));
        }
        addFindings(problems, status);
        return new NodeSummary(
                member.getNodeName(),
                shardMap.getSites(member.getSite()).getName(),
                member.getAddress(),
                member.getMemberId(),
                isLive ? status.getState().name().toLowerCase(Locale.ROOT) : "unreachable",
                isLive,
                isRunning
                        && isMember
                        && status.getWaitingReason().isEmpty()
                        && !status.getIsWalStalled()
                        && status.getStoreStall().isEmpty()
                        && !status.getIsDiskFull()
                        && !isCutOff(shardMap, status),
                isReplicated,
                status.getRelease(),
                status.getHighestClusterVersion(),
                status.getIncarnation(),
                status.getShardCount(),
                status.getLaggingGroupCount(),
                status.getUnreadChangeCount(),
                status.getOutboxGroupCount(),
                status.getOldestMessageAgeMillis(),
                status.getCpuTimeNanos() / 1e9,
                problems,
                status.getDivergencesList().stream()
                        .map(group -> new DivergedGroup(
                                group.getGroupId(), group.getPosition(), group.getRepairedSitesList()))
                        .toList(),
                status.getPeersList().stream()
                        .map(peer -> new Peer(
                                peer.getNodeName(),
                                peer.getRoundTripMicros() / 1e3,
                                peer.getIsSuspected(),
                                peer.getIsSilent(),
                                peer.getIsRelayed(),
                                peer.getHasGrant()))
                        .toList(),
                new TreeMap<>(status.getCountersMap()));
    }

    /** The caller may reach a node that its peers cannot, over another network or from inside its site. */
    private static boolean isCutOff(ShardMap shardMap, NodeStatus status) {
        Map<String, Boolean> isLostBySite = status.getPeersList().stream()
                .collect(Collectors.toMap(PeerStatus::getSiteName, PeerStatus::getIsSuspected, Boolean::logicalAnd));
        return Collections.frequency(isLostBySite.values(), true) > shardMap.getSitesCount() / 2;
    }

    private static void addProblems(List<String> problems, ShardMap shardMap, NodeStatus status) {
        if (status.getConflictingMapAddressesCount() > 0) {
            problems.add(MembershipAdmin.describeMapConflict(status));
        }
        if (isCutOff(shardMap, status)) {
            problems.add("reaches no majority of the sites");
        }
        if (!status.getWaitingReason().isEmpty()) {
            problems.add("serves no group yet: " + status.getWaitingReason());
        }
        if (status.getIsWalStalled()) {
            problems.add("WAL is stalled");
        }
        if (!status.getStoreStall().isEmpty()) {
            problems.add("store is stuck: " + status.getStoreStall());
        }
        if (status.getIsDiskFull()) {
            problems.add("disk is full");
        }
        if (status.getShardMapVersion() != shardMap.getVersion()) {
            problems.add("has shard map version " + status.getShardMapVersion());
        }
        if (status.getShedShardCount() > 0) {
            problems.add("slow, overloaded or warming up: sheds %d shards".formatted(status.getShedShardCount()));
        }
        status.getSuccessionsList().stream()
                .collect(Collectors.groupingBy(
                        Succession::getHomeSite,
                        TreeMap::new,
                        Collectors.summingInt(succession -> succession.getEndShard() - succession.getFirstShard())))
                .forEach((homeSite, shardCount) ->
                        problems.add("serves %d shards for site %s".formatted(shardCount, homeSite)));
        if (status.getJoiningShardCount() > 0) {
            problems.add(
                    "copying the logs of %d shards, in which it has no vote".formatted(status.getJoiningShardCount()));
        }
        if (status.getStandbyShardCount() > 0) {
            problems.add(
                    "on standby from shard %d".formatted(shardMap.getShardsCount() - status.getStandbyShardCount()));
        }
        if (status.getLaggingGroupCount() > 0) {
            problems.add("%d groups lag, %d changes unread"
                    .formatted(
                            status.getLaggingGroupCount() - status.getUnreadChangeCount(),
                            status.getUnreadChangeCount()));
        }
        status.getDivergencesList().stream()
                .filter(divergence -> divergence.getRepairedSitesCount() == 0)
                .forEach(divergence ->
                        problems.add("the replicas of group %s differ".formatted(divergence.getGroupId())));
        addPeerProblem(problems, status, "no grant from ", peer -> !peer.getHasGrant());
        addPeerProblem(problems, status, "no direct link to ", PeerStatus::getIsRelayed);
        addPeerProblem(problems, status, "change backlog for ", PeerStatus::getHasChangeBacklog);
    }

    private static void addFindings(List<String> problems, NodeStatus status) {
        problems.addAll(status.getProblemsList());
        if (status.getSetAsidePathsCount() > 0) {
            problems.add("keeps old data in %s, which no deletion reaches; delete it once the node is rebuilt"
                    .formatted(String.join(", ", status.getSetAsidePathsList())));
        }
        if (status.getSavedCopyCount() > 0) {
            problems.add(
                    "has discarded data that may be acknowledged commits; `kopra fork list` shows its %d saved copies"
                            .formatted(status.getSavedCopyCount()));
        }
        status.getDivergencesList().stream()
                .filter(divergence -> divergence.getRepairedSitesCount() > 0)
                .map(Divergence::getGroupId)
                .distinct()
                .forEach(groupId -> problems.add(
                        "group %s had forked or was damaged, and needs `kopra fork acknowledge`".formatted(groupId)));
        status.getUnscrubbedGroupIdsList()
                .forEach(groupId -> problems.add("the scrubber cannot compare group " + groupId));
    }

    private static void addPeerProblem(
            List<String> problems, NodeStatus status, String prefix, Predicate<PeerStatus> isAffected) {
        List<String> peerNames = status.getPeersList().stream()
                .filter(isAffected)
                .map(PeerStatus::getNodeName)
                .toList();
        if (!peerNames.isEmpty()) {
            problems.add(prefix + String.join(",", peerNames));
        }
    }
}
