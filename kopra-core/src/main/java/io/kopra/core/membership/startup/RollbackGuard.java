package io.kopra.core.membership.startup;

import io.kopra.api.proto.Member;
import io.kopra.core.cluster.DirectSender;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.coordinator.PeerRecords;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.FallbackState;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.Handshake;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.PeerRecord;
import io.kopra.core.proto.ProgressQuery;
import io.kopra.core.proto.ProgressReport;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.AttachedMaps;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * A running node's part in its peers' start-up checks. From the moment that it reports a restarting peer's progress, it
 * ignores that peer's earlier incarnations, so it counts no vote that the report does not cover. It also ignores the new
 * incarnation, and keeps its record, until the peer has confirmed that its disk holds that record's progress. So a
 * rolled-back peer cannot reuse a WAL sequence that this node's cursors have passed.
 *
 * <p>A process that this node has not admitted may belong to a copy of the cluster, so its reports and maps do not count.
 */
public final class RollbackGuard {
    /** Far longer than a controller with a majority takes to give up a skipped member. */
    private static final int BLOCKED_RESYNC_TIMEOUT_LEASES = 10;

    /** Only a process that is alive after the query of {@code runId} can return {@code nonce}; a delayed frame cannot. */
    private record Challenge(long runId, long nonce) {}

    private final NodeRuntime runtime;
    private final Topology topology;
    private final Messenger messenger;
    private final BatchWriter batches;
    private final NodeRecord nodeRecord;
    private final PeerRecords peerRecords;
    private final DirectSender sender;
    private final Set<Integer> abandonedIds;
    private final boolean hasOverruledLoss;
    private final IntConsumer onRestart;
    private final Consumer<String> onLoss;
    private final Supplier<FallbackState> fallbackState;
    private final Map<Integer, Challenge> challengesByMemberId = new HashMap<>();

    /** By skipped member, when it first reported a loss on this disk from its resync. */
    private final Map<Integer, Long> blockedNanosByMemberId = new HashMap<>();

    /** By peer, its answer to the last {@link #askPeersForRun}. */
    private final Map<Integer, Long> admittedRunIds = new HashMap<>();

    private final Map<Integer, Long> lossReportNanos = new HashMap<>();

    public boolean hasReportedLoss(int memberId) {
        return lossReportNanos.getOrDefault(memberId, Long.MIN_VALUE) > runtime.getNowNanos() - runtime.intervals().leaseNanos();
    }

    private int queriedMemberId = -1;
    private long nextRunQueryNanos = Long.MIN_VALUE;

    /**
     * @param onRestart gets the id of a starting member before this node first answers it
     * @param onLoss gets a peer's proof that this disk has lost votes. The node must handle no further message.
     */
    public RollbackGuard(
            NodeRuntime runtime,
            Topology topology,
            Messenger messenger,
            BatchWriter batches,
            NodeRecord nodeRecord,
            PeerRecords peerRecords,
            StartupCheck check,
            IntConsumer onRestart,
            Consumer<String> onLoss,
            Supplier<FallbackState> fallbackState) {
        this.runtime = runtime;
        this.topology = topology;
        this.messenger = messenger;
        this.batches = batches;
        this.nodeRecord = nodeRecord;
        this.peerRecords = peerRecords;
        abandonedIds = check.getAbandonedIds();
        hasOverruledLoss = check.hasOverruledLoss();
        this.onRestart = onRestart;
        this.onLoss = onLoss;
        this.fallbackState = fallbackState;
        sender = new DirectSender(runtime, nodeRecord.getMemberId());
    }

    /** Tells the peer that this node's disk holds the progress in {@code report}. */
    public void confirmProgress(int peerId, ProgressReport report) {
        sendHandshake(peerId, Handshake.newBuilder().setConfirmedProgress(report));
    }

    /** Ignores the member until a live process confirms an empty record, so that no delayed frame restores a discarded one. */
    public void challengeMember(int memberId) {
        challengesByMemberId.put(memberId, new Challenge(0, Runs.drawToken(runtime)));
    }

    /** Returns whether the sender's branch of the map has given it a member id that names another node here. */
    private boolean hasConflictingMemberId(Frame frame) {
        Member member = topology.findMember(frame.getSenderMemberId());
        return member != null
                && !member.getAddress().equals(frame.getSenderAddress())
                && AttachedMaps.isFromOtherBranch(frame, topology.getShardMap());
    }

    /** Returns whether {@code query} is from a run that this node has not admitted, at the member's address. */
    public boolean mayDiscardRecord(Frame frame, ProgressQuery query) {
        Member member = topology.findMember(query.getMemberId());
        long recordedRunId = peerRecords.getRunId(query.getMemberId());
        return member != null
                && member.getAddress().equals(frame.getSenderAddress())
                && !AttachedMaps.isFromOtherBranch(frame, topology.getShardMap())
                && recordedRunId != 0
                && recordedRunId != query.getRunId();
    }

    public void handleHandshake(Frame frame, Handshake handshake) {
        if (hasConflictingMemberId(frame)) {
            return;
        }
        switch (handshake.getKindCase()) {
            case PROGRESS_QUERY -> handleQuery(frame, handshake.getProgressQuery());
            case PROGRESS_REPORT -> handleReport(frame, handshake.getProgressReport());
            case CONFIRMED_PROGRESS -> handleConfirmation(frame, handshake.getConfirmedProgress());
            default -> {}
        }
    }

    private void handleQuery(Frame frame, ProgressQuery query) {
        int memberId = query.getMemberId();
        Challenge challenge = challengesByMemberId.get(memberId);
        if (query.getRunId() != 0
                && query.getRunId() != peerRecords.getRecord(memberId).getRunId()
                && (challenge == null || challenge.runId() != query.getRunId())) {
            challengesByMemberId.put(memberId, new Challenge(query.getRunId(), Runs.drawToken(runtime)));
            onRestart.accept(memberId);
        }
        sender.sendReport(
                frame,
                topology.getShardMap(),
                createReport(memberId).setQuery(query).setFallbackState(fallbackState.get()));
        requestMapIfOrphaned(frame);
    }

    /** Only starting nodes may have the map of another branch, and those send a map only in an answer. */
    private void requestMapIfOrphaned(Frame frame) {
        if (frame.getSenderRunId() == 0
                && frame.getSenderMemberId() != ShardRecords.NO_MEMBER
                && AttachedMaps.isFromOtherBranch(frame, topology.getShardMap())) {
            Handshake.Builder query = Handshake.newBuilder()
                    .setProgressQuery(ProgressQuery.newBuilder().setRunId(getRunId()));
            messenger.sendToAddress(
                    frame.getSenderAddress(),
                    NodeMessage.newBuilder().setHandshake(query).build());
        }
    }

    private void handleReport(Frame frame, ProgressReport report) {
        String loss =
                Runs.findLoss(nodeRecord, batches.getSyncedSequence(), report.getRecord(), frame.getSenderAddress());
        recordAdmittedRun(frame, report);
        if (loss != null) {
            lossReportNanos.put(frame.getSenderMemberId(), runtime.getNowNanos());
            // Once a forced node votes, a map decides which side is rebuilt. Otherwise both could be.
            boolean isEvicted = (topology.isDiskVerified()
                            && abandonedIds.contains(frame.getSenderMemberId())
                            && !isResyncBlocked(frame.getSenderMemberId(), report))
                    || ShardRecords.isLossReportIgnored(
                            topology.getShardMap(), nodeRecord, frame.getSenderMemberId(), frame.getShardMapVersion());
            // The sender repeats its report once both have one branch, in which a member id names one node.
            if (isEvicted || AttachedMaps.isFromOtherBranch(frame, topology.getShardMap())) {
                return;
            }
            if (isFromAdmittedRun(frame) || answersOwnQuery(report) || isFromRunThatAPeerHasAdmitted(frame)) {
                reportLoss(loss);
            } else if (isSuccessor(frame.getSenderMemberId())) {
                // It drops this node's listings, and is no peer. The process at its address in the map must repeat the
                // report.
                sendHandshake(
                        frame.getSenderMemberId(),
                        Handshake.newBuilder()
                                .setProgressQuery(ProgressQuery.newBuilder()
                                        .setRunId(getRunId())
                                        .setMemberId(topology.getMemberId())));
            } else {
                askPeersForRun(frame);
            }
        } else if (report.getRecord().getMemberId() == nodeRecord.getMemberId()) {
            answerReport(frame, report);
        }
    }

    /**
     * Two nodes that have each seen past the other's disk admit neither's run. A third one tells such a peer from a cluster's copy.
     * Only the higher member id gives way, so that the other can rebuild it.
     */
    private void askPeersForRun(Frame frame) {
        int memberId = frame.getSenderMemberId();
        if (topology.findPeer(memberId) == null
                || memberId > topology.getMemberId()
                || frame.getSenderRunId() == 0
                || !Runs.comparesBeforeDiscard(runtime)
                || runtime.getNowNanos() < nextRunQueryNanos) {
            return;
        }
        nextRunQueryNanos = runtime.getNowNanos() + runtime.intervals().leaseNanos();
        queriedMemberId = memberId;
        for (Peer peer : topology.getPeers()) {
            if (peer.getMemberId() != memberId) {
                sendHandshake(
                        peer.getMemberId(),
                        Handshake.newBuilder()
                                .setProgressQuery(ProgressQuery.newBuilder().setMemberId(memberId)));
            }
        }
    }

    /** An answer has no run id in its frame. */
    private void recordAdmittedRun(Frame frame, ProgressReport report) {
        if (report.getQuery().getMemberId() == queriedMemberId
                && report.getRecord().getMemberId() == queriedMemberId
                && report.getSenderRunId() != 0
                && report.getSenderRunId() == peerRecords.getRunId(frame.getSenderMemberId())) {
            admittedRunIds.put(frame.getSenderMemberId(), report.getRecord().getRunId());
        }
    }

    private boolean isFromRunThatAPeerHasAdmitted(Frame frame) {
        return frame.getSenderRunId() != 0 && admittedRunIds.containsValue(frame.getSenderRunId());
    }

    /** Returns whether the member joins a shard in which this node holds the site's votes. */
    private boolean isSuccessor(int memberId) {
        int site = topology.getSite();
        return topology.getShardMap().getShardsList().stream()
                .anyMatch(shard -> shard.getMemberIds(site) == memberId
                        && ShardRecords.getSourceId(shard, site) == topology.getMemberId());
    }

    /** A skipped member's resync takes no frame of this node, and the map that would give up either side may need its vote. */
    private boolean isResyncBlocked(int memberId, ProgressReport report) {
        if (report.getIsDiskVerified()) {
            blockedNanosByMemberId.remove(memberId);
            return false;
        }
        long blockedNanos = blockedNanosByMemberId.computeIfAbsent(memberId, _ -> runtime.getNowNanos());
        return runtime.getNowNanos() - blockedNanos
                >= BLOCKED_RESYNC_TIMEOUT_LEASES * runtime.intervals().leaseNanos();
    }

    private void answerReport(Frame frame, ProgressReport report) {
        if (topology.findMember(frame.getSenderMemberId()) != null) {
            confirmProgress(frame.getSenderMemberId(), report);
        } else {
            // A removed member must admit this node before it takes the map that says so.
            messenger.sendToAddress(
                    frame.getSenderAddress(),
                    NodeMessage.newBuilder()
                            .setHandshake(Handshake.newBuilder().setConfirmedProgress(report))
                            .build());
        }
    }

    /** A resync makes up for lost votes, but a node with a sync watermark has voted without one. */
    private void reportLoss(String loss) {
        String risk = ". This node may have voted since, so acknowledged commits may be lost";
        onLoss.accept(nodeRecord.hasResyncBaseline() ? loss : loss + risk);
    }

    private boolean isFromAdmittedRun(Frame frame) {
        return frame.getSenderRunId() != 0 && frame.getSenderRunId() == peerRecords.getRunId(frame.getSenderMemberId());
    }

    private boolean answersOwnQuery(ProgressReport report) {
        return report.getQuery().getRunId() == getRunId();
    }

    private long getRunId() {
        return nodeRecord.getRunsList().getLast().getRunId();
    }

    /** Returns whether the newer map in {@code frame} counts. If not, asks the sender for a confirmation. */
    public boolean admitShardMap(Frame frame) {
        if (frame.getSenderRunId() == 0) {
            return frame.getNodeMessagesList().stream()
                    .anyMatch(message -> answersOwnQuery(message.getHandshake().getProgressReport()));
        }
        if (isFromAdmittedRun(frame) || peerRecords.getRunId(frame.getSenderMemberId()) == 0) {
            return true;
        }
        requestConfirmation(frame.getSenderMemberId());
        return false;
    }

    private void handleConfirmation(Frame frame, ProgressReport confirmed) {
        Challenge challenge = challengesByMemberId.get(frame.getSenderMemberId());
        PeerRecord record = peerRecords.getRecord(frame.getSenderMemberId());
        if (challenge == null && record.hasPreResyncRecord() && record.getRunId() != frame.getSenderRunId()) {
            // Several runs can confirm that record, so a delayed confirmation must not replace a later one.
            challengeMember(frame.getSenderMemberId());
        } else if (challenge == null || challenge.nonce() == confirmed.getNonce()) {
            challengesByMemberId.remove(frame.getSenderMemberId());
            peerRecords.recordConfirmedRestart(frame, confirmed.getRecord());
        }
    }

    /** Records the progress of a peer, and returns whether its frame counts. If not, asks it for a confirmation. */
    public boolean admitFrame(Frame frame) {
        int memberId = frame.getSenderMemberId();
        if (frame.getReceiverRunId() == getRunId()) {
            long pacedSequence = messenger.getPacedSequence(memberId);
            if (frame.getReceiverSyncedSequence() > batches.getSyncedSequence()
                    || frame.getReceiverPacedSequence() > pacedSequence) {
                // Only a snapshot that includes this process's memory takes one incarnation back.
                reportLoss("The node at %s has seen this process sync WAL batch %d, in a history that it has lost"
                        .formatted(frame.getSenderAddress(), frame.getReceiverSyncedSequence()));
                return false;
            }
            if (frame.getReceiverPacedSequence() == pacedSequence) {
                messenger.advancePacedSequence(memberId);
            }
        }
        if (!challengesByMemberId.containsKey(memberId) && peerRecords.tryNoteProgress(frame)) {
            return true;
        }
        requestConfirmation(memberId);
        return false;
    }

    private void requestConfirmation(int memberId) {
        sendHandshake(memberId, Handshake.newBuilder().setProgressReport(createReport(memberId)));
    }

    private ProgressReport.Builder createReport(int memberId) {
        Challenge challenge = challengesByMemberId.get(memberId);
        return Runs.createReport(peerRecords.getRecord(memberId))
                .setNonce(challenge == null ? 0 : challenge.nonce())
                .setSenderRunId(getRunId())
                .setHasOldDisk(hasOverruledLoss && !topology.isDiskVerified())
                .setIsDiskVerified(topology.isDiskVerified());
    }

    private void sendHandshake(int memberId, Handshake.Builder handshake) {
        messenger.sendToMember(
                memberId,
                Lane.CONTROL,
                NodeMessage.newBuilder().setHandshake(handshake).build());
    }
}
