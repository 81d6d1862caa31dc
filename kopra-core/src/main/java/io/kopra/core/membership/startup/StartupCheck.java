package io.kopra.core.membership.startup;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.cluster.DirectSender;
import io.kopra.core.environment.SyncWatermark;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.MapBranches;
import io.kopra.core.model.MapConflicts;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.EpochRequest;
import io.kopra.core.proto.FallbackState;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.Handshake;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.PendingDiscard;
import io.kopra.core.proto.ProgressQuery;
import io.kopra.core.proto.ProgressReport;
import io.kopra.core.proto.ResyncBaseline;
import io.kopra.core.proto.Route;
import io.kopra.core.replica.RecoveredState;
import io.kopra.core.runtime.Intervals;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.AttachedMaps;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares a starting node's disk with what its peers have seen of it, and decides when its next incarnation may begin.
 *
 * <p>With a {@link SyncWatermark} the disk is intact, and a majority with this node is enough. Without one, it may have lost
 * votes that a leader holds or has yet to receive. Those are fenced first: by every peer, which ignores the earlier
 * incarnations from its report on, or else by a new epoch. The incarnation then starts with a resync.
 *
 * <p>The members of a new cluster exchange answers before any of them runs. Each then knows that no vote can have been
 * lost, and needs no peer for its resync, so the first commit already survives the failure of a minority.
 */
public final class StartupCheck {
    /** Connections are still being opened, and frames are dropped meanwhile, so the first queries repeat quickly. */
    private static final int FAST_QUERY_COUNT = 50;

    private static final int SUCCESSOR_WAIT_LEASES = 3;

    private final NodeRuntime runtime;
    private final ShardMap diskShardMap;
    private final Map<Integer, Long> copiedJoinEpochs;
    private final long lastSequence;
    private final Runnable onPassed;
    private final Consumer<PendingDiscard> onDiscard;
    private final DirectSender sender;
    private final long runId;
    private final long startNanos;
    private final PeerReports reports;
    private final Contradictions contradictions;
    private final FallbackState fallbackState;

    /** The members without which this node was forced to start. They may hold a history that it does not. */
    private final Set<Integer> abandonedIds = new TreeSet<>();

    /** The members whose report of a loss an operator has overruled. */
    private final Set<Integer> overruledIds = new HashSet<>();

    /** The members whose latest query says that their own disk was rolled back. */
    private final Set<Integer> rolledBackIds = new HashSet<>();

    /** A peer's proof that this disk is behind, while the other voters cannot rebuild it. */
    private @Nullable String provenLoss;

    private long proofNanos;
    private boolean isDiskProven;
    private NodeRecord nodeRecord;
    private ShardMap shardMap;
    private Set<Shard> storedShards = Set.of();

    /** The shards in which this node may have lost votes. */
    private Set<Shard> unprovenShards = Set.of();

    /** The watermark shows a loss, and no other site can make up for it. */
    private boolean hasUnrecoverableLoss;

    /** No voter of this node's shards had run when this process started. */
    private boolean isClusterNew;

    private long quorumNanos = Long.MAX_VALUE;
    private int queryCount;
    private long nextMapRequestNanos;
    private int polledMemberCount;
    private boolean isFinished;
    private boolean isForced;
    private long majorityNanos = Long.MAX_VALUE;
    private boolean isQuerying = true;

    /** {@code isNewMember} means that this process was admitted under the member id, which thus has cast no vote. */
    public StartupCheck(
            NodeRuntime runtime,
            NodeRecord nodeRecord,
            ShardMap shardMap,
            RecoveredState recovered,
            boolean isNewMember,
            Runnable onPassed,
            Consumer<PendingDiscard> onDiscard) {
        this.onDiscard = onDiscard;
        this.runtime = runtime;
        this.nodeRecord = nodeRecord;
        this.shardMap = shardMap;
        this.onPassed = onPassed;
        diskShardMap = shardMap;
        copiedJoinEpochs = recovered.copiedJoinEpochs();
        lastSequence = recovered.lastSequence();
        SyncWatermark watermark = runtime.environment().syncWatermark();
        watermark.selectMember(
                nodeRecord.getClusterId(),
                nodeRecord.getMemberId(),
                runtime.settings().address());
        Runs.WatermarkResult watermarkResult =
                Runs.checkWatermark(nodeRecord, lastSequence, watermark.getRunId(), watermark.getSyncedSequence());
        List<Integer> resyncedIds = nodeRecord.getResyncBaseline().getResyncedMemberIdsList();
        isDiskProven = isNewMember || (watermarkResult == Runs.WatermarkResult.INTACT && resyncedIds.isEmpty());
        hasUnrecoverableLoss = shardMap.getSitesCount() == 1 && watermarkResult == Runs.WatermarkResult.BEHIND;
        sender = new DirectSender(runtime, nodeRecord.getMemberId());
        reports = new PeerReports(nodeRecord);
        reports.setResyncedMembers(watermarkResult == Runs.WatermarkResult.INTACT ? resyncedIds : List.of());
        contradictions = new Contradictions(runtime);
        fallbackState = FallbackStates.loadState(runtime, shardMap);
        runId = Runs.drawToken(runtime);
        startNanos = runtime.getNowNanos();
        adoptShardMap(shardMap);
        if (!nodeRecord.getProvenLoss().isEmpty()) {
            recordProvenLoss(nodeRecord.getProvenLoss());
        }
        runtime.timers().scheduleAfter(0, this::repeatQueries);
        if (nodeRecord.getResyncBaseline().getRepeatsForcedStart()) {
            runtime.timers().scheduleAfter(2 * runtime.intervals().leaseNanos(), () -> {
                if (!isFinished) {
                    forceStart(List.of());
                }
            });
        }
    }

    public int getMemberId() {
        return nodeRecord.getMemberId();
    }

    /** Returns the newest map that this node or a peer has. */
    public ShardMap getShardMap() {
        return shardMap;
    }

    /** Returns, by the peer's member id, each report that has been found consistent with this node's disk. */
    public Map<Integer, ProgressReport> getConfirmedReports() {
        return reports.getReports();
    }

    /** Returns the record of the next incarnation, which has a baseline if it must resync before it votes. */
    public NodeRecord createNextRecord() {
        NodeRecord.Builder next = Runs.startRun(nodeRecord, lastSequence, runId)
                .clearProvenLoss()
                .setMaxLeaseNanos(Math.max(
                        nodeRecord.getMaxLeaseNanos(), runtime.intervals().leaseNanos()))
                .setNeedsGeneration(nodeRecord.getNeedsGeneration() || undoesField(Shard::getGeneration))
                .setNeedsResetToken(nodeRecord.getNeedsResetToken() || isForced() || undoesField(Shard::getResetToken));
        if (isDiskProven || shardMap.getSitesCount() == 1) {
            return next.build();
        }
        // An interrupted resync may have saved a newer map, although the replicas are still as old as its baseline.
        return next.setResyncBaseline(
                        nodeRecord.hasResyncBaseline()
                                ? nodeRecord.getResyncBaseline().toBuilder().clearHoldsAllSentVotes().clearRepeatsForcedStart()
                                : createBaseline())
                .build();
    }

    private boolean undoesField(ToLongFunction<Shard> getField) {
        return MapBranches.undoesField(diskShardMap, shardMap, nodeRecord.getSite(), getMemberId(), getField);
    }

    private ResyncBaseline.Builder createBaseline() {
        ResyncBaseline.Builder baseline = ResyncBaseline.newBuilder();
        nodeRecord.getPeersList().forEach(peer -> baseline.putCursors(peer.getMemberId(), peer.getCursor()));
        BitSet votingShards = new BitSet();
        for (int shard = 0; shard < diskShardMap.getShardsCount(); shard++) {
            votingShards.set(
                    shard,
                    ShardRecords.getVoterId(diskShardMap.getShards(shard), nodeRecord.getSite()) == getMemberId());
        }
        return baseline.setVotingShards(ByteString.copyFrom(votingShards.toByteArray()))
                .setHoldsAllSentVotes(unprovenShards.stream()
                        .allMatch(shard -> shard.getEpoch() <= diskShardMap.getVersion()
                                && shard.getJoinsCount() == 0
                                && reports.hasUninterruptedPeers(shard)));
    }

    /** Returns whether the node has waited for silent peers for longer than a healthy start takes. */
    public boolean lacksMajority() {
        return !isFinished
                && quorumNanos == Long.MAX_VALUE
                && runtime.getNowNanos() - startNanos > runtime.intervals().getLinkTimeoutNanos();
    }

    public String describeWait() {
        List<String> silentNames =
                listSilentPeers().stream().map(Member::getNodeName).toList();
        if (hasOtherAddress()) {
            return "The shard map has another address for it. Run `kopra node set-address`";
        } else if (hasUnrecoverableLoss) {
            return "Its disk lacks WAL batches that this host has synced, and no other site has them."
                    + " Put the latest data back, or run `kopra node force-start`";
        } else if (isFinished) {
            return "It saves its new incarnation";
        } else if (provenLoss != null && canBeRebuilt()) {
            return provenLoss + ". It tells its peers of that, and is then rebuilt";
        } else if (provenLoss != null) {
            return provenLoss + ". It keeps its old data, because no intact majority of the other voters answers. Start"
                    + " those, put its latest data back, or run `kopra node force-start` to go on from all that the disks hold";
        } else if (!listContradictingNames().isEmpty() && rolledBackIds.containsAll(contradictions.getMemberIds())) {
            return "It waits for %s, whose disks were rolled back".formatted(listContradictingNames());
        } else if (!listContradictingNames().isEmpty()) {
            return ("Its disk and those of %s contradict each other, and both sides keep their data. Start the other voters,"
                            + " or run `kopra node force-start` on the nodes whose data is to be kept")
                    .formatted(listContradictingNames());
        } else if (isDiskProven || isForced) {
            return "It must reach a majority of each shard's voters, and has no answer from " + silentNames;
        } else if (isAwaitingNewPeers()) {
            return "It waits for the other nodes of its new cluster to start";
        } else if (quorumNanos == Long.MAX_VALUE) {
            return "It has no proof that its disk is current, so it needs all other voters, a majority that runs"
                    + " without it, or `kopra node force-start`. It has no answer from " + silentNames;
        }
        return "It has no proof that its disk is current, and waits for a majority of the system shard to start a new"
                + " epoch, or for an answer from " + silentNames;
    }

    /** Returns whether the member has answered with no votes, or an operator has said not to wait for it. */
    public boolean isExempt(int memberId) {
        return isClusterNew || reports.isExempt(memberId);
    }

    /** Stops waiting for members that an operator declares lost, once a successor has had time to announce a later map. */
    public void skipLostMembers(List<Integer> memberIds) {
        long delayNanos =
                startNanos + SUCCESSOR_WAIT_LEASES * runtime.intervals().leaseNanos() - runtime.getNowNanos();
        runtime.timers().scheduleAfter(Math.max(0, delayNanos), () -> {
            skipMembers(memberIds);
            // The lost members cannot rebuild an old disk, and it may have rows that no other survivor has.
            if (provenLoss != null
                    && !isFinished
                    && !canBeRebuilt()
                    && storedShards.stream()
                            .anyMatch(shard -> ShardRecords.countSources(shard, memberIds::contains) > 0)) {
                forceStart(List.of());
            }
        });
    }

    private void skipMembers(List<Integer> memberIds) {
        reports.skipMembers(memberIds);
    }

    /** Takes the operator's word for this disk. {@code awaitedIds} are the silent sources of a resync that has begun. */
    public void forceStart(List<Integer> awaitedIds) {
        hasUnrecoverableLoss = false;
        isForced = true;
        if (!isDiskProven && !isFinished) {
            overruledIds.addAll(contradictions.getMemberIds());
            provenLoss = null;
            majorityNanos = Long.MAX_VALUE;
        }
        if (isDiskProven && !isFinished) {
            skipMembers(listSilentPeerIds());
        } else if (unprovenShards.stream()
                .allMatch(shard -> ShardRecords.countSources(
                                shard, memberId -> !awaitedIds.contains(memberId) && !abandonedIds.contains(memberId))
                        >= ShardRecords.getMajority(shard))) {
            abandonMembers(awaitedIds);
        }
    }

    /** Like {@link GenerationRequester#requireResetTokens}. Returns false if the check has already passed. */
    public boolean tryRequireResetTokens() {
        nodeRecord = nodeRecord.toBuilder().setNeedsResetToken(true).build();
        return !isFinished;
    }

    public boolean hasOverruledLoss() {
        return !overruledIds.isEmpty();
    }

    /** Returns a view that grows if the resync is forced too. */
    public Set<Integer> getAbandonedIds() {
        return Collections.unmodifiableSet(abandonedIds);
    }

    private void abandonMembers(List<Integer> memberIds) {
        memberIds.stream().filter(memberId -> !reports.isExempt(memberId)).forEach(abandonedIds::add);
        skipMembers(memberIds);
    }

    /** A forced node must fetch from a majority, since it could later vote with any peer that it has not given up. */
    private void abandonSilentPeersIfForced() {
        if (isDiskProven || !storedShards.stream().allMatch(reports::hasMajorityWithThisNode)) {
            return;
        }
        majorityNanos = Math.min(majorityNanos, runtime.getNowNanos());
        if (isForced
                && runtime.getNowNanos() - majorityNanos >= runtime.intervals().getRetryNanos()) {
            // An overruled member has answered, and may have the latest commits.
            abandonMembers(listSilentPeerIds().stream()
                    .filter(id -> !overruledIds.contains(id))
                    .toList());
        }
    }

    /** Returns whether the disk may lack commits that no resync is sure to notice. */
    public boolean requiresGeneration() {
        return !isDiskProven && (isForced || (shardMap.getSitesCount() == 1 && nodeRecord.getIncarnation() > 0));
    }

    /**
     * Returns until when a member that only a lost map has made a voter may use a grant of an earlier process of this node.
     * Maps may be lost only if the system shard has a new generation in {@code runningShardMap}.
     */
    long computeEarlierGrantsEndNanos(ShardMap runningShardMap) {
        if (isDiskProven
                || shardMap.getSitesCount() == 1
                || ShardRecords.getSystemShard(runningShardMap).getGeneration()
                        == ShardRecords.getSystemShard(diskShardMap).getGeneration()) {
            return Long.MIN_VALUE;
        }
        long maxLeaseNanos =
                Math.max(nodeRecord.getMaxLeaseNanos(), runtime.intervals().leaseNanos());
        return startNanos + new Intervals(maxLeaseNanos, runtime.intervals().driftMargin()).getGrantNanos();
    }

    /** Returns whether an operator has accepted that this disk, which has no watermark, may lack commits. */
    public boolean isForced() {
        return isForced && !isDiskProven;
    }

    /** The queries go on during a resync, which must learn of a source that has become empty. */
    public void stopQueries() {
        isQuerying = false;
    }

    /** Handles a frame that arrives before the next incarnation runs. */
    public void receiveFrame(Frame frame) {
        if (!isForThisNode(frame)) {
            return;
        }
        ShardMap received = AttachedMaps.findUnknownMap(frame, shardMap);
        if (received != null && !isFinished) {
            adoptShardMap(
                    frame.getIsMapActive()
                            ? MapConflicts.selectActiveMap(shardMap, received, nodeRecord)
                            : MapConflicts.selectMap(shardMap, received));
        }
        boolean hasConflict = received != null && MapConflicts.haveConflict(shardMap, received);
        if (frame.getShardMapVersion() > shardMap.getVersion()
                && frame.getSenderMemberId() != ShardRecords.NO_MEMBER
                && !isFinished
                && runtime.getNowNanos() >= nextMapRequestNanos) {
            nextMapRequestNanos = runtime.getNowNanos() + runtime.intervals().getTickNanos();
            requestShardMap(frame.getSenderAddress());
        }
        for (NodeMessage message : frame.getNodeMessagesList()) {
            Handshake handshake = message.getHandshake();
            if (handshake.hasProgressQuery()) {
                ProgressQuery query = handshake.getProgressQuery();
                if (query.getRunId() != 0) {
                    rolledBackIds.remove(query.getMemberId());
                }
                if (query.getIsRolledBack()) {
                    rolledBackIds.add(query.getMemberId());
                    nodeRecord = nodeRecord.toBuilder()
                            .setPeerRollbackMillis(runtime.environment().clock().getWallMillis())
                            .build();
                }
                if (query.getDiscardsRecord() && !isFinished && !hasConflict) {
                    discardPeerRecords(List.of(query.getMemberId()));
                }
                sender.sendReport(
                        frame,
                        shardMap,
                        Runs.createReport(Runs.findPeerRecord(nodeRecord, query.getMemberId()))
                                .setQuery(query)
                                .setFallbackState(fallbackState)
                                .setHasNeverRun(nodeRecord.getIncarnation() == 0)
                                .setAwaitsAnswer(listSilentPeers().stream()
                                        .anyMatch(peer -> peer.getMemberId() == query.getMemberId())));
            } else if (handshake.hasProgressReport() && !isFinished && !hasConflict) {
                handleReport(frame, handshake.getProgressReport());
            }
        }
    }

    private void handleReport(Frame frame, ProgressReport report) {
        String loss = Runs.findLoss(nodeRecord, lastSequence, report.getRecord(), frame.getSenderAddress());
        if (loss == null) {
            if (report.getRecord().getMemberId() == getMemberId()
                    && report.getResyncingRunId() != 0
                    && !Runs.hasRun(nodeRecord, report.getResyncingRunId())) {
                // That incarnation ran on another host, and may have voted with peers that have not answered.
                discardWatermark();
            }
            addReport(frame, report);
            passIfComplete();
        } else if (!overruledIds.contains(frame.getSenderMemberId())
                && !ShardRecords.isLossReportIgnored(
                        shardMap, nodeRecord, frame.getSenderMemberId(), frame.getShardMapVersion())) {
            contradictions.addMember(frame.getSenderMemberId());
            if (!report.getAwaitsAnswer() || contradictions.formMajorities(storedShards)) {
                recordProvenLoss(loss);
                passIfComplete();
            }
        }
    }

    private void recordProvenLoss(String loss) {
        if (provenLoss == null) {
            provenLoss = loss;
            proofNanos = runtime.getNowNanos();
            discardWatermark();
        }
    }

    /** The watermark is from a snapshot of memory, or from before the disk ran on another host. */
    private void discardWatermark() {
        if (isDiskProven || reports.hasResyncedMembers()) {
            isDiskProven = false;
            reports.setResyncedMembers(List.of());
            runtime.environment().syncWatermark().eraseWatermark();
            selectShards(shardMap);
        }
    }

    /** Before cluster version 3, no peer's proof can be overruled. */
    private boolean mustSetDataAside() {
        if (!runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)) {
            return true;
        }
        // The peers must first hear of the rollback. Those that have served with this node may be about to get a proof
        // too.
        return runtime.getNowNanos() - proofNanos >= runtime.intervals().leaseNanos() && canBeRebuilt();
    }

    private boolean canBeRebuilt() {
        return storedShards.stream()
                .filter(shard -> ShardRecords.getSourceId(shard, nodeRecord.getSite()) == getMemberId())
                .allMatch(shard -> ShardRecords.countIntactSources(
                                shard,
                                id -> reports.hasPassedCheck(id)
                                        || contradictions.getMemberIds().contains(id))
                        >= ShardRecords.getMajority(shard));
    }

    private List<String> listContradictingNames() {
        return shardMap.getMembersList().stream()
                .filter(member -> contradictions.getMemberIds().contains(member.getMemberId())
                        && !reports.isExempt(member.getMemberId())
                        && !overruledIds.contains(member.getMemberId()))
                .map(Member::getNodeName)
                .toList();
    }

    /** Handles a frame that arrives during the resync, in which the running node has adopted {@code runningShardMap}. */
    public void observeFrame(Frame frame, ShardMap runningShardMap) {
        if (runningShardMap.getVersion() > shardMap.getVersion()) {
            selectShards(runningShardMap);
        }
        if (isForThisNode(frame)) {
            frame.getNodeMessagesList()
                    .forEach(message -> addReport(frame, message.getHandshake().getProgressReport()));
        }
    }

    private boolean isForThisNode(Frame frame) {
        return frame.getClusterId().equals(shardMap.getClusterId()) && frame.getRoute() != Route.TO_RELAY;
    }

    private void addReport(Frame frame, ProgressReport report) {
        if (report.getQuery().getRunId() == runId && frame.getShardMapVersion() <= shardMap.getVersion()) {
            reports.addReport(frame.getSenderMemberId(), report);
        }
    }

    /** Returns false if the check has already passed with its present map. */
    public boolean tryAdoptShardMap(ShardMap newShardMap) {
        if (isFinished) {
            return false;
        }
        adoptShardMap(newShardMap);
        return true;
    }

    private void adoptShardMap(ShardMap newShardMap) {
        String loss = Runs.findLossInMap(nodeRecord, shardMap, newShardMap, copiedJoinEpochs);
        ShardMap previous = shardMap;
        selectShards(newShardMap);
        if (loss != null) {
            discardData(Runs.createDiscard(runtime, nodeRecord, previous, newShardMap, loss));
        } else {
            discardPeerRecords(ShardRecords.listUnrelatedMemberIds(previous, newShardMap, nodeRecord));
        }
    }

    private void discardPeerRecords(List<Integer> memberIds) {
        NodeRecord.Builder builder = nodeRecord.toBuilder().clearPeers();
        nodeRecord.getPeersList().stream()
                .filter(peer -> !memberIds.contains(peer.getMemberId()))
                .forEach(builder::addPeers);
        if (builder.hasResyncBaseline()) {
            memberIds.forEach(builder.getResyncBaselineBuilder()::removeCursors);
        }
        nodeRecord = builder.build();
    }

    private void selectShards(ShardMap newShardMap) {
        shardMap = newShardMap;
        storedShards = shardMap.getShardsList().stream()
                .filter(shard -> ShardRecords.isStoredBy(shard, nodeRecord.getSite(), getMemberId()))
                .collect(Collectors.toSet());
        if (storedShards.isEmpty()) {
            // The disk may be from before this member got its shards, which only a newer map can show.
            storedShards = Set.of(ShardRecords.getSystemShard(shardMap));
        }
        if (!isDiskProven) {
            unprovenShards = ShardRecords.findReliedOnShards(shardMap, nodeRecord, copiedJoinEpochs).stream()
                    .mapToObj(shardMap::getShards)
                    .collect(Collectors.toSet());
        }
    }

    private void discardData(PendingDiscard discard) {
        isFinished = true;
        stopQueries();
        onDiscard.accept(discard);
    }

    /** Peers that have answered are asked again, since they may have been verified or have a newer map by now. */
    private void repeatQueries() {
        passIfComplete();
        if (!isQuerying) {
            return;
        }
        for (Member peer : listPeers()) {
            if (hasOtherAddress()) {
                requestShardMap(peer.getAddress());
                continue;
            }
            ProgressQuery.Builder query = ProgressQuery.newBuilder()
                    .setRunId(runId)
                    .setMemberId(getMemberId())
                    .setReceiverMemberId(peer.getMemberId())
                    .setIsRolledBack(provenLoss != null)
                    .setDiscardsRecord(
                            overruledIds.contains(peer.getMemberId()) && !reports.hasReport(peer.getMemberId()));
            sender.sendHandshake(
                    peer.getAddress(), shardMap, Handshake.newBuilder().setProgressQuery(query));
        }
        if (lacksMajority()) {
            ShardRecords.listFormerVoterAddresses(shardMap, getMemberId()).forEach(this::requestShardMap);
            // All peers may have been replaced, and no member with a majority contacts a node that was removed.
            Member polled = shardMap.getMembers(Math.floorMod(polledMemberCount++, shardMap.getMembersCount()));
            if (polled.getMemberId() != getMemberId() && !listPeers().contains(polled)) {
                requestShardMap(polled.getAddress());
            }
        }
        if (!isFinished && isQuorumOverdue()) {
            sender.sendToControllers(
                    shardMap,
                    getMemberId(),
                    Handshake.newBuilder()
                            .setEpochRequest(EpochRequest.newBuilder()
                                    .setMemberId(getMemberId())
                                    .setToken(runId)));
        }
        long delayNanos = runtime.intervals().getTickNanos() / (++queryCount <= FAST_QUERY_COUNT ? 4 : 1);
        runtime.timers().scheduleAfter(delayNanos, this::repeatQueries);
    }

    /** The answer carries any newer map. With no run id, the query announces no restart, and its answer is not counted. */
    private void requestShardMap(String address) {
        sender.sendHandshake(
                address, shardMap, Handshake.newBuilder().setProgressQuery(ProgressQuery.getDefaultInstance()));
    }

    /** A process at the map's address may still run as this member, so this one must not announce a restart. */
    private boolean hasOtherAddress() {
        Member member = ShardRecords.findMemberById(shardMap, getMemberId());
        return member != null && !member.getAddress().equals(runtime.settings().address());
    }

    private void passIfComplete() {
        if (!isFinished && provenLoss != null && mustSetDataAside()) {
            discardData(PendingDiscard.newBuilder()
                    .setReason(provenLoss)
                    .setShardMap(shardMap)
                    .build());
        }
        if (isFinished || provenLoss != null || hasUnrecoverableLoss || hasOtherAddress()) {
            return;
        }
        abandonSilentPeersIfForced();
        if (isAwaitingNewPeers()
                || !listContradictingNames().isEmpty()
                || !storedShards.stream().allMatch(reports::hasMajorityWithThisNode)
                || !unprovenShards.stream()
                        .allMatch(shard -> reports.hasAllAnswers(shard) || reports.hasVerifiedMajority(shard))) {
            quorumNanos = Long.MAX_VALUE;
            return;
        }
        quorumNanos = Math.min(quorumNanos, runtime.getNowNanos());
        if (storedShards.stream().allMatch(reports::hasAllAnswers) || (isQuorumOverdue() && areOldVotesFenced())) {
            isFinished = true;
            isClusterNew = shardMap.getVersion() == 1 && storedShards.stream().allMatch(reports::isUnused);
            onPassed.run();
        }
    }

    /** A peer that has not started when {@code kopra init} should have reached it counts as failed. */
    private boolean isAwaitingNewPeers() {
        return nodeRecord.getIncarnation() == 0
                && !isDiskProven
                && runtime.getNowNanos() - startNanos
                        < JoinRequester.INIT_WAIT_LEASES * runtime.intervals().leaseNanos()
                && storedShards.stream().anyMatch(reports::hasWaitingPeer);
    }

    /** Returns whether enough peers have answered, and the others have had time to. */
    private boolean isQuorumOverdue() {
        return quorumNanos <= runtime.getNowNanos() - runtime.intervals().getRetryNanos();
    }

    private boolean areOldVotesFenced() {
        Member member = Objects.requireNonNull(ShardRecords.findMemberById(shardMap, getMemberId()));
        return member.getEpochToken() == runId || unprovenShards.stream().allMatch(reports::hasAllAnswers);
    }

    private List<Member> listPeers() {
        Set<Integer> peerIds = storedShards.stream()
                .flatMapToInt(reports::streamPeerIds)
                .boxed()
                .collect(Collectors.toSet());
        return shardMap.getMembersList().stream()
                .filter(member -> peerIds.contains(member.getMemberId()))
                .toList();
    }

    private List<Integer> listSilentPeerIds() {
        return listSilentPeers().stream().map(Member::getMemberId).toList();
    }

    private List<Member> listSilentPeers() {
        return listPeers().stream()
                .filter(peer -> !reports.hasReport(peer.getMemberId()))
                .toList();
    }
}
