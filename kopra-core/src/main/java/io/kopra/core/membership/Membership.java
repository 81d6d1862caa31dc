package io.kopra.core.membership;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.clock.ClusterClocks;
import io.kopra.core.cluster.FailureDetector;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.ChangeLog;
import io.kopra.core.environment.Lane;
import io.kopra.core.fork.ReplicaSaver;
import io.kopra.core.fork.SavedCopies;
import io.kopra.core.membership.copy.CopyContext;
import io.kopra.core.membership.copy.CopySource;
import io.kopra.core.membership.copy.HeaderCheckpoints;
import io.kopra.core.membership.copy.Resync;
import io.kopra.core.membership.copy.ShardCleaner;
import io.kopra.core.membership.copy.ShardCopier;
import io.kopra.core.membership.startup.LostRowsPolicy;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.AdmissionRequest;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.CopyReply;
import io.kopra.core.proto.CopyRequest;
import io.kopra.core.proto.EpochRequest;
import io.kopra.core.proto.FallbackState;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.JumpRequest;
import io.kopra.core.proto.MapNotice;
import io.kopra.core.proto.MemberProbe;
import io.kopra.core.proto.MemberReport;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.ProgressReport;
import io.kopra.core.proto.ResyncSummary;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.RecoveredState;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transfer.InboundStreams;
import io.kopra.core.transfer.RowFetcher;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The membership roles of a running node, and the dispatch of messages, maps and ticks to them. */
public final class Membership {
    /** What these roles need from the running node. */
    public interface Host {
        void submitCall(Call call, Consumer<Response> onResponse);

        void raiseClusterVersion(int version);

        /** Switches to a newer map. Never called in the middle of other protocol work. */
        void adoptShardMap(ShardMap shardMap);
    }

    private static final int JOINER_TIMEOUT_LEASES = 3;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final Messenger messenger;
    private final BatchWriter batches;
    private final ShardTerms terms;
    private final Controller controller;
    private final BranchFence branchFence;
    private final ProbeRelay probeRelay;
    private final ShardCopier copier;
    private final InboundStreams streams;
    private final CopySource source;
    private final ShardCleaner cleaner;
    private final RemovalPreparation removalPreparation;
    private final ReconfigurationAcceptor reconfigurationAcceptor;
    private final ReconfigurationProposer reconfigurationProposer;

    /** Null unless this node has yet to verify its disk. */
    private @Nullable Resync resync;

    /** When this node last had a probe from a controller, or sent a notice for lack of one. */
    private long lastContactNanos;

    private long nextFormerVoterNoticeNanos;

    /** {@code maxLeaseNanos} returns the longest duration of a lease that may still be in use. */
    public Membership(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            FailureDetector detector,
            Messenger messenger,
            BatchWriter batches,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            ShardTerms terms,
            ClusterClocks clocks,
            Host host,
            ChangeLog changeLog,
            RowFetcher rowFetcher,
            ReplicaSaver saver,
            SavedCopies savedCopies,
            Runnable releasePins,
            RecoveredState recovered,
            LongSupplier maxLeaseNanos) {
        this.runtime = runtime;
        this.topology = topology;
        this.messenger = messenger;
        this.batches = batches;
        this.terms = terms;
        nextFormerVoterNoticeNanos = runtime.getNowNanos();
        lastContactNanos = runtime.getNowNanos();
        MapStore store = new MapStore(runtime, topology, messenger, batches, host);
        controller = new Controller(runtime, topology, localVoter, detector, store, this::sendMessage);
        replicaLog.addCommitListener((replica, _) -> {
            if (ShardRecords.isSystemGroup(replica.getGroupId())) {
                controller.scheduleRead();
            }
        });
        probeRelay = new ProbeRelay(runtime, this::sendMessage);
        branchFence = new BranchFence(runtime, topology, this::sendMapNotice);
        CopyContext context = new CopyContext(
                runtime, localVoter, batches, replicas, replicaLog, changeLog, rowFetcher, saver, this::sendMessage);
        HeaderCheckpoints checkpoints = new HeaderCheckpoints(topology, replicas);
        cleaner = new ShardCleaner(context, checkpoints, saver, recovered);
        removalPreparation = new RemovalPreparation(runtime, topology, batches, cleaner, savedCopies, releasePins);
        copier = new ShardCopier(context, clocks, cleaner, recovered.copiedJoinEpochs());
        streams = rowFetcher.getStreams();
        reconfigurationAcceptor =
                new ReconfigurationAcceptor(runtime, topology, batches, replicas, this::sendMessage, store);
        reconfigurationProposer = new ReconfigurationProposer(
                runtime, topology, localVoter, this::sendMessage, reconfigurationAcceptor, copier, store);
        source = new CopySource(
                context,
                cleaner,
                checkpoints,
                messenger.getReplyQueues().background(),
                maxLeaseNanos,
                reconfigurationAcceptor::getState);
    }

    /**
     * Starts to resync from the baseline in {@code nodeRecord}. The node must not vote until that is finished.
     *
     * @param reports the answers to the start-up check
     */
    public Resync startResync(
            NodeRecord nodeRecord,
            Collection<ProgressReport> reports,
            IntPredicate isExempt,
            Supplier<LostRowsPolicy> lostRowsPolicy) {
        reports.forEach(report -> reconfigurationAcceptor.mergeState(report.getFallbackState()));
        Set<Integer> verifiedIds = reports.stream()
                .filter(ProgressReport::getIsDiskVerified)
                .map(report -> report.getQuery().getReceiverMemberId())
                .collect(Collectors.toSet());
        Resync started = new Resync(
                topology, terms, this::sendMessage, copier, nodeRecord, isExempt, verifiedIds, lostRowsPolicy);
        runtime.timers()
                .scheduleAfter(JOINER_TIMEOUT_LEASES * runtime.intervals().leaseNanos(), started::stopAwaitingJoiners);
        resync = started;
        return started;
    }

    /** Starts the work that needs a verified disk. */
    public void startVoting() {
        resync = null;
        copier.reviewJoins();
    }

    /** See {@link ShardCleaner#hasUncheckedShards}. */
    public boolean hasUncheckedShards() {
        return cleaner.hasUncheckedShards();
    }

    /** See {@link CopySource#readHeaders}. */
    public void readHeaders(CopyRequest request, Consumer<CopyReply.Builder> onReply) {
        source.readHeaders(request, onReply);
    }

    /** Returns the members for whose disk space a move waits, if this node is the controller. */
    public Set<String> getNamesWithoutSpace() {
        return controller.getNamesWithoutSpace();
    }

    public FallbackState getFallbackState() {
        return reconfigurationAcceptor.getState();
    }

    /** A resync may still find groups without rows. */
    public Map<Integer, Long> collectBackfilledJoinEpochs() {
        return resync == null ? copier.collectBackfilledJoinEpochs() : Map.of();
    }

    public Map<Integer, Long> getCopiedJoinEpochs() {
        return copier.getCopiedJoinEpochs();
    }

    public void runTick() {
        if (resync != null) {
            resync.requestSummaries();
        } else {
            controller.runTick();
            reconfigurationProposer.runTick();
            cleaner.dropReleasedShards();
            if (cleaner.pollUsableShardsChanged()) {
                copier.reviewJoins();
            }
            sendNoticeIfUnprobed();
        }
        notifyFormerVoters();
        branchFence.runTick();
        streams.retryStreams();
        copier.advanceCopies();
        source.expireStreams();
    }

    /** After a rollback of the system shard, its voters may have a map that names none of the nodes with the later one. */
    private void sendNoticeIfUnprobed() {
        if (runtime.getNowNanos() - lastContactNanos >= getProbeTimeoutNanos()) {
            lastContactNanos = runtime.getNowNanos();
            sendToSystemMembers(MembershipMessage.newBuilder().setMapNotice(MapNotice.getDefaultInstance()));
        }
    }

    /**
     * Nodes that were replaced while they were down know nothing of this one. An operator could recover from their rows, and
     * enough of them form a majority under their old map.
     */
    private void notifyFormerVoters() {
        if (runtime.getNowNanos() < nextFormerVoterNoticeNanos) {
            return;
        }
        nextFormerVoterNoticeNanos = runtime.getNowNanos() + runtime.intervals().getRetryNanos();
        ShardMap shardMap = topology.getShardMap();
        if (!topology.listVoterSets().stream().allMatch(VoterSet::hasLiveMajority)) {
            ShardRecords.listFormerVoterAddresses(shardMap, topology.getMemberId())
                    .forEach(this::sendMapNotice);
        } else if (controller.isController() && shardMap.getRemovedAddressesCount() >= topology.getMajority()) {
            shardMap.getRemovedAddressesList().forEach(this::sendMapNotice);
        }
    }

    private void sendMapNotice(String address) {
        messenger.sendToAddress(address, MapStore.createNotice(List.of()));
    }

    /** Called for each frame, after this node has adopted its map if it can. */
    public void checkForConflict(Frame frame) {
        branchFence.recordFrame(frame);
    }

    private long getProbeTimeoutNanos() {
        return (MemberMonitor.IDLE_PROBE_LEASES + 1) * runtime.intervals().leaseNanos();
    }

    /** Called after the node has switched to a new map. {@code previousPeers} may wait for its leases to end. */
    public void handleNewMap(List<Peer> previousPeers) {
        cleaner.reviewShards();
        if (resync != null) {
            resync.reviewShards();
        } else {
            copier.reviewJoins();
        }
        for (Peer peer : previousPeers) {
            sendMessage(
                    peer.getMemberId(),
                    Lane.CONTROL,
                    MembershipMessage.newBuilder().setMapNotice(MapNotice.getDefaultInstance()));
        }
    }

    public void handleMessage(Member sender, MembershipMessage message) {
        switch (message.getKindCase()) {
            case MAP_NOTICE ->
                message.getMapNotice()
                        .getSubtreeMemberIdsList()
                        .forEach(memberId ->
                                messenger.sendToMember(memberId, Lane.CONTROL, MapStore.createNotice(List.of())));
            case MEMBER_PROBE -> answerProbe(sender.getMemberId(), message.getMemberProbe());
            case INDIRECT_PROBE ->
                probeRelay.relayProbe(
                        sender.getMemberId(), message.getIndirectProbe().getMemberIdsList());
            case MEMBER_REPORT -> handleReport(sender.getMemberId(), message.getMemberReport());
            case RELAYED_REPORTS ->
                message.getRelayedReports()
                        .getReportsMap()
                        .forEach((memberId, report) -> controller.handleReport(memberId, report, false));
            case COPY_REQUEST -> source.handleRequest(sender, message.getCopyRequest());
            case COPY_REPLY -> handleCopyReply(sender, message.getCopyReply());
            case SUMMARY_REQUEST -> source.handleSummaryRequest(sender.getMemberId(), message.getSummaryRequest());
            case RESYNC_SUMMARY -> handleSummary(sender.getMemberId(), message.getResyncSummary());
            case FALLBACK_REQUEST ->
                reconfigurationAcceptor.handleRequest(sender.getMemberId(), message.getFallbackRequest());
            case FALLBACK_REPLY ->
                reconfigurationProposer.handleReply(sender.getMemberId(), message.getFallbackReply());
            case EPOCH_REQUEST -> controller.handleEpochRequest(message.getEpochRequest());
            case ADMISSION_REQUEST -> controller.handleAdmissionRequest(message.getAdmissionRequest());
            case KIND_NOT_SET -> {}
        }
    }

    private void handleCopyReply(Member sender, CopyReply reply) {
        if (reply.getHeaderPage().hasFallbackState()) {
            reconfigurationAcceptor.mergeState(reply.getHeaderPage().getFallbackState());
        }
        cleaner.handleReply(sender, reply);
        copier.handleReply(sender, reply);
    }

    private void handleSummary(int memberId, ResyncSummary summary) {
        if (resync != null) {
            reconfigurationAcceptor.mergeState(summary.getFallbackState());
            resync.handleSummary(memberId, summary);
        }
    }

    /** Called when a member's next incarnation first asks this node for its progress. */
    public void handleRestart(int memberId) {
        reconfigurationProposer.discardVote(memberId);
        source.closeStreams(memberId);
        copier.discardListings(memberId);
    }

    /** An empty node uses no relay, so its link to the controller may be down. */
    public void handleAdmissionRequest(AdmissionRequest request) {
        sendToSystemMembers(MembershipMessage.newBuilder().setAdmissionRequest(request));
        controller.handleAdmissionRequest(request);
    }

    public void handleGenerationRequest(JumpRequest request) {
        controller.handleGenerationRequest(request);
    }

    /** A starting node uses no relay, so its link to the controller may be down. */
    public void handleEpochRequest(EpochRequest request) {
        sendToSystemMembers(MembershipMessage.newBuilder().setEpochRequest(request));
        controller.handleEpochRequest(request);
    }

    private void sendToSystemMembers(MembershipMessage.Builder message) {
        for (int memberId : ShardRecords.getSystemShard(topology.getShardMap()).getMemberIdsList()) {
            sendMessage(memberId, Lane.CONTROL, message);
        }
    }

    /** Commits {@code change}, and passes null or the reason why it was not committed to {@code onFinished}. */
    public void changeMembership(MembershipChange change, Consumer<@Nullable RequestError> onFinished) {
        controller.changeMembership(change, onFinished);
    }

    private void handleReport(int senderId, MemberReport report) {
        if (report.getControllerId() == ShardRecords.NO_MEMBER) {
            controller.handleReport(senderId, report, true);
        } else {
            probeRelay.relayReport(senderId, report);
        }
    }

    private void answerProbe(int senderId, MemberProbe probe) {
        lastContactNanos = runtime.getNowNanos();
        topology.setMapActiveUntil(lastContactNanos + getProbeTimeoutNanos());
        if (resync == null && !batches.isStalled()) {
            MemberReport.Builder report = MemberReport.newBuilder()
                    .setControllerId(probe.getControllerId())
                    .setHasUncheckedShards(cleaner.hasUncheckedShards())
                    .setIsDiskFull(runtime.isDiskFull())
                    .setStoredBytes(runtime.environment().storage().getStoredBytes())
                    .setFreeBytes(runtime.environment().storage().getFreeBytes())
                    .addAllProcedureNames(topology.getProcedureNames());
            copier.fillReport(report);
            removalPreparation.advancePreparation(report);
            sendMessage(senderId, Lane.CONTROL, MembershipMessage.newBuilder().setMemberReport(report));
        }
    }

    private void sendMessage(int memberId, Lane lane, MembershipMessage.Builder builder) {
        MembershipMessage message = builder.build();
        if (memberId == topology.getMemberId()) {
            Member self = Objects.requireNonNull(topology.findMember(memberId));
            runtime.timers().scheduleAfter(0, () -> handleMessage(self, message));
        } else {
            messenger.sendToMember(
                    memberId,
                    lane,
                    NodeMessage.newBuilder().setMembership(message).build());
        }
    }
}
