package io.kopra.core.membership.startup;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.membership.DirectSender;
import io.kopra.core.membership.ShardRecords;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.Handshake;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.PeerRecord;
import io.kopra.core.proto.ProgressQuery;
import io.kopra.core.proto.ProgressReport;
import io.kopra.core.proto.Route;
import io.kopra.core.runtime.Intervals;
import io.kopra.core.runtime.NodeRuntime;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares a starting node's disk with what its peers have seen of it, before the node votes or answers. It passes when
 * every peer has answered, or shortly after a majority of each shard has. Starting peers answer too, so a whole cluster
 * can restart at once. Empty peers know nothing, and do not count.
 */
public final class StartupCheck {
    /** Connections are still being opened, and frames are dropped meanwhile, so the first queries repeat quickly. */
    private static final int FAST_QUERY_COUNT = 50;

    private final NodeRuntime runtime;
    private final NodeRecord nodeRecord;
    private final long lastSequence;
    private final Runnable onPassed;
    private final DirectSender sender;
    private final long queryId;
    private final long startNanos;
    private final Map<Integer, PeerRecord> reportsByMemberId = new TreeMap<>();
    private final Set<String> emptyAddresses = new HashSet<>();
    private final Set<Integer> lostMemberIds = new HashSet<>();
    private ShardMap shardMap;
    private Set<Shard> storedShards = Set.of();
    private long majorityNanos = Long.MAX_VALUE;
    private int queryCount;
    private boolean isFinished;

    /** {@code lastSequence} is the end of the recovered WAL. */
    public StartupCheck(
            NodeRuntime runtime, NodeRecord nodeRecord, ShardMap shardMap, long lastSequence, Runnable onPassed) {
        this.runtime = runtime;
        this.nodeRecord = nodeRecord;
        this.shardMap = shardMap;
        this.lastSequence = lastSequence;
        this.onPassed = onPassed;
        sender = new DirectSender(runtime, nodeRecord.getMemberId());
        queryId = Runs.drawToken(runtime);
        startNanos = runtime.getNowNanos();
        adoptShardMap(shardMap);
        runtime.timers().scheduleAfter(0, this::repeatQueries);
    }

    public NodeRecord getNodeRecord() {
        return nodeRecord;
    }

    /** Returns the newest map that this node or a peer has. */
    public ShardMap getShardMap() {
        return shardMap;
    }

    /** Returns, by the peer's member id, each record of this node that has been found consistent with its disk. */
    public Map<Integer, PeerRecord> getConfirmedRecords() {
        return reportsByMemberId;
    }

    /** Returns whether some shard has had no majority for longer than a healthy start takes. */
    public boolean lacksMajority() {
        return !isFinished
                && majorityNanos == Long.MAX_VALUE
                && runtime.getNowNanos() - startNanos > runtime.intervals().getLinkTimeoutNanos();
    }

    public String describeWait() {
        return "It must compare its disk with a majority of each shard's voters, and has no answer from "
                + listSilentPeers().stream().map(Member::getNodeName).toList();
    }

    /** Stops waiting for members that an operator has declared lost. */
    public void skipLostMembers(List<Integer> memberIds) {
        lostMemberIds.addAll(memberIds);
    }

    public void receiveFrame(Frame frame) {
        if (!frame.getClusterId().equals(shardMap.getClusterId()) || frame.getRoute() == Route.TO_RELAY) {
            return;
        }
        if (frame.getShardMap().getVersion() > shardMap.getVersion() && !isFinished) {
            adoptShardMap(frame.getShardMap());
        }
        for (NodeMessage message : frame.getNodeMessagesList()) {
            Handshake handshake = message.getHandshake();
            if (handshake.hasProgressQuery()) {
                ProgressQuery query = handshake.getProgressQuery();
                sender.sendReport(frame, shardMap, query, findPeerRecord(query.getMemberId()));
            } else if (handshake.hasProgressReport() && !isFinished) {
                handleReport(frame, handshake.getProgressReport());
            }
        }
        if (frame.getShardMapVersion() > shardMap.getVersion() && !isFinished) {
            sendQuery(frame.getSenderAddress());
        }
    }

    private PeerRecord findPeerRecord(int memberId) {
        return nodeRecord.getPeersList().stream()
                .filter(record -> record.getMemberId() == memberId)
                .findFirst()
                .orElse(PeerRecord.getDefaultInstance());
    }

    private void adoptShardMap(ShardMap newShardMap) {
        shardMap = newShardMap;
        storedShards = shardMap.getShardsList().stream()
                .filter(shard -> ShardRecords.isStoredBy(shard, nodeRecord.getSite(), nodeRecord.getMemberId()))
                .collect(Collectors.toSet());
        if (storedShards.isEmpty()) {
            // The disk may be from before this member got its shards, which only a newer map can show.
            storedShards = Set.of(ShardRecords.getSystemShard(shardMap));
        }
        reportLossIfAny(Runs.findRemoval(shardMap, nodeRecord.getMemberId()));
    }

    private void handleReport(Frame frame, ProgressReport report) {
        reportLossIfAny(Runs.findLoss(nodeRecord, lastSequence, report.getRecord(), frame.getSenderAddress()));
        if (report.getQueryId() != queryId || frame.getShardMapVersion() > shardMap.getVersion()) {
            return;
        }
        if (frame.getSenderMemberId() == ShardRecords.NO_MEMBER) {
            emptyAddresses.add(frame.getSenderAddress());
        } else {
            reportsByMemberId.put(frame.getSenderMemberId(), report.getRecord());
        }
        passIfComplete();
    }

    private void reportLossIfAny(@Nullable String reason) {
        if (reason != null) {
            isFinished = true;
            runtime.environment().dataLossHandler().accept(reason);
        }
    }

    private void repeatQueries() {
        passIfComplete();
        if (!isFinished) {
            listSilentPeers().forEach(peer -> sendQuery(peer.getAddress()));
            Intervals intervals = runtime.intervals();
            runtime.timers()
                    .scheduleAfter(
                            intervals.getTickNanos() / (++queryCount <= FAST_QUERY_COUNT ? 4 : 1), this::repeatQueries);
        }
    }

    private void sendQuery(String address) {
        ProgressQuery.Builder query =
                ProgressQuery.newBuilder().setQueryId(queryId).setMemberId(nodeRecord.getMemberId());
        sender.sendHandshake(address, shardMap, Handshake.newBuilder().setProgressQuery(query));
    }

    private void passIfComplete() {
        if (isFinished || !storedShards.stream().allMatch(this::hasMajority)) {
            return;
        }
        long nowNanos = runtime.getNowNanos();
        majorityNanos = Math.min(majorityNanos, nowNanos);
        // A rollback that only a slower peer has seen is still caught when that peer answers later.
        if (listSilentPeers().stream().allMatch(peer -> emptyAddresses.contains(peer.getAddress()))
                || nowNanos - majorityNanos >= runtime.intervals().getRetryNanos()) {
            isFinished = true;
            onPassed.run();
        }
    }

    /** A joining member counts for its site only if it has seen this node, and so could contradict it. */
    private boolean hasMajority(Shard shard) {
        int answerCount = 1;
        int possibleCount = 1;
        for (int site = 0; site < shard.getMemberIdsCount(); site++) {
            if (site != nodeRecord.getSite()) {
                int sourceId = ShardRecords.getSourceId(shard, site);
                PeerRecord memberReport = reportsByMemberId.get(shard.getMemberIds(site));
                answerCount +=
                        hasAnswered(sourceId) || (memberReport != null && memberReport.getIncarnation() > 0) ? 1 : 0;
                possibleCount += sourceId != ShardRecords.NO_MEMBER && !lostMemberIds.contains(sourceId) ? 1 : 0;
            }
        }
        return answerCount >= Math.min(possibleCount, ShardRecords.getMajority(shard));
    }

    private boolean hasAnswered(int memberId) {
        return reportsByMemberId.containsKey(memberId);
    }

    private List<Member> listSilentPeers() {
        Set<Integer> peerIds = new HashSet<>();
        for (Shard shard : storedShards) {
            peerIds.addAll(shard.getMemberIdsList());
            shard.getJoinsList().forEach(join -> peerIds.add(join.getFormerMemberId()));
        }
        peerIds.remove(nodeRecord.getMemberId());
        return shardMap.getMembersList().stream()
                .filter(member -> peerIds.contains(member.getMemberId()) && !hasAnswered(member.getMemberId()))
                .toList();
    }
}
