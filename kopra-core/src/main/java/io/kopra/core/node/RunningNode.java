package io.kopra.core.node;

import com.google.common.collect.Lists;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.PrepareErasureRequest;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.clock.ClusterClocks;
import io.kopra.core.cluster.DirectSender;
import io.kopra.core.cluster.FailureDetector;
import io.kopra.core.cluster.MessageSender;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.PeerRecords;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.Network;
import io.kopra.core.environment.RestartException;
import io.kopra.core.erasure.ValueIndexBarrier;
import io.kopra.core.membership.Membership;
import io.kopra.core.membership.copy.HeaderCheckpoints;
import io.kopra.core.membership.copy.Resync;
import io.kopra.core.membership.startup.GenerationRequester;
import io.kopra.core.membership.startup.RollbackGuard;
import io.kopra.core.membership.startup.Runs;
import io.kopra.core.membership.startup.StartupCheck;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.KeyIds;
import io.kopra.core.model.MapConflicts;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.Handshake;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.OpenConnections;
import io.kopra.core.proto.PendingDiscard;
import io.kopra.core.proto.ProgressQuery;
import io.kopra.core.proto.Route;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.RecoveredState;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transaction.ActiveProcedures;
import io.kopra.core.transaction.Evaluator;
import io.kopra.core.wire.AttachedMaps;
import io.kopra.core.wire.BatchNotice;
import io.kopra.core.wire.ReplicaMessage;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A node that is a member of a cluster and takes part in the protocol: frames in, frames and WAL batches out. */
final class RunningNode implements Membership.Host {
    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final FailureDetector detector;
    private final Messenger messenger;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final Topology topology;
    private final ActiveProcedures procedures;
    private final ClusterClocks clocks;
    private final PeerRecords peerRecords;
    private final Roles roles;
    private final RollbackGuard rollbackGuard;
    private final Membership membership;
    private final GenerationRequester generationRequester;
    private final HeaderCheckpoints listingCheckpoints;
    private final NodeRecord nodeRecord;
    private final long runId;
    private final Set<Integer> abandonedIds;

    /** The node is about to restart, and treats every further frame and map as delayed until then. */
    private boolean isRestarting;

    /** Null once the disk is verified. Until then this node exchanges only handshakes, heartbeats and copies. */
    private @Nullable Resync resync;

    /** {@code nodeRecord} is durable, and has the incarnation of this process. */
    RunningNode(
            NodeRuntime runtime,
            BatchWriter batches,
            NodeRecord nodeRecord,
            StartupCheck check,
            RecoveredState recovered,
            ActiveProcedures procedures) {
        this.procedures = procedures;
        procedures.selectVersion(check.getShardMap().getProcedures());
        this.runtime = runtime;
        this.batches = batches;
        this.nodeRecord = nodeRecord;
        abandonedIds = check.getAbandonedIds();
        topology = new Topology(
                check.getShardMap(),
                nodeRecord.getMemberId(),
                nodeRecord.getSite(),
                procedures.listNames(),
                runtime.getNowNanos());
        int incarnation = nodeRecord.getIncarnation();
        peerRecords = new PeerRecords(batches, topology, nodeRecord);
        messenger = new Messenger(
                runtime, topology, this::createFrame, batches::getSyncedVoteSequence, peerRecords::getRecordView);
        detector = new FailureDetector(runtime, topology, messenger, batches::getStorageStall, incarnation);
        replicas = new ReplicaCache(runtime, topology, batches, recovered, nodeRecord.getIncarnation());
        ShardTerms terms = new ShardTerms(topology, batches, recovered.terms());
        ReplicaLog replicaLog = new ReplicaLog(runtime, topology, batches, replicas, recovered);
        runId = nodeRecord.getRunsList().getLast().getRunId();
        localVoter = new LocalVoter(topology, terms, incarnation, runId);
        GroupMessenger groupMessenger = new GroupMessenger(localVoter, messenger);
        clocks = new ClusterClocks(runtime, topology, messenger, incarnation);
        // The first incarnation of a member has granted nothing, unless its disk has lost an earlier one.
        boolean isFirstRun = incarnation == 1 && !nodeRecord.hasResyncBaseline();
        roles = new Roles(
                runtime,
                topology,
                localVoter,
                detector,
                messenger,
                groupMessenger,
                batches,
                replicas,
                replicaLog,
                terms,
                clocks,
                recovered,
                peerRecords,
                isFirstRun ? 0 : nodeRecord.getMaxLeaseNanos(),
                new Evaluator(
                        runtime.settings().timing(),
                        runtime.settings().capacity().minIdsPerFloorRise(),
                        procedures,
                        runtime.clusterVersion()::isAtLeast,
                        authority -> KeyIds.isRevoked(topology.getShardMap(), authority)));
        listingCheckpoints = new HeaderCheckpoints(topology, replicas);
        membership = new Membership(
                runtime,
                topology,
                localVoter,
                detector,
                messenger,
                batches,
                replicas,
                replicaLog,
                terms,
                clocks,
                this,
                roles.changeLog,
                roles.rowFetcher,
                roles.saver,
                roles.savedCopies,
                roles.reads::releaseAllPins,
                recovered,
                peerRecords::getMaxLeaseNanos);
        rollbackGuard = new RollbackGuard(
                runtime,
                topology,
                messenger,
                batches,
                nodeRecord,
                peerRecords,
                check,
                membership::handleRestart,
                this::handleProvenLoss,
                membership::getFallbackState);
        generationRequester = new GenerationRequester(
                topology, messenger, batches, peerRecords, runId, check, membership::handleGenerationRequest);
        topology.getGenerationGate()
                .setGenerationRequired(check.requiresGeneration()
                        || nodeRecord.getNeedsGeneration()
                        || nodeRecord.getNeedsResetToken());

        if (peerRecords.acceptsLostRows() && nodeRecord.getNeedsResetToken()) {
            topology.getGenerationGate().blockSnapshotReads();
        }
        topology.setDiskVerified(!nodeRecord.hasResyncBaseline());
        check.getConfirmedReports().forEach(rollbackGuard::confirmProgress);
        runtime.timers().scheduleRepeating(runtime.intervals().getTickNanos(), this::runTick);
        runtime.timers().scheduleRepeating(runtime.intervals().getTickNanos(), this::updateProcedures);
        if (nodeRecord.hasResyncBaseline()) {
            // This node votes before it has a new watermark. The disk that the old one attests lacks those votes.
            runtime.environment().syncWatermark().eraseWatermark();

            resync = membership.startResync(
                    nodeRecord,
                    check.getConfirmedReports().values(),
                    check::isExempt,
                    generationRequester::getLostRowsPolicy);
            runtime.timers().scheduleAfter(0, this::runTick);
        } else if (check.requiresGeneration()) {
            runtime.environment().syncWatermark().eraseWatermark();
            membership.startVoting();
            startWatermarkOnceListed(0);
        } else {
            batches.startSyncWatermark(runId);
            membership.startVoting();
        }
    }

    void storeAllReplicas(Runnable onStored) {
        replicas.storeAllReplicas(onStored);
    }

    Inspector createInspector() {
        return new Inspector(runtime, topology, localVoter, batches, replicas, roles);
    }

    GroupListing createGroupListing() {
        return new GroupListing(runtime, topology, replicas, listingCheckpoints);
    }

    void openExport(String groupId, long cutEpoch, long minClientPosition, Consumer<Optional<ReplicaExport>> onOpened) {
        ReplicaExport.openExport(localVoter, replicas, groupId, cutEpoch, minClientPosition, onOpened);
    }

    private void updateProcedures() {
        procedures.selectVersion(topology.getShardMap().getProcedures());
        topology.setProcedureNames(procedures.listNames());
        topology.setQuarantinedProcedureNames(procedures.listQuarantinedNames());
    }

    private void runTick() {
        if (topology.isDiskVerified()) {
            roles.runTick();
            roles.copyTransfers.runTick();
        } else {
            detector.runTick();
            roles.changeLog.persistOverdueAccepts();
            // A resynced replica's tail cannot be evicted before its check.
            roles.overdueCheck.runDueChecks();
        }
        generationRequester.advanceRequest();
        membership.runTick();
        peerRecords.saveChanges();
    }

    /** Tells {@code memberId} which of this node's client connections still use its pins. */
    void announceConnections(int memberId, Collection<Long> connectionIds) {
        if (memberId == topology.getMemberId()) {
            roles.reads.recordOpenConnections(connectionIds);
        } else if (runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)
                && topology.findMember(memberId) != null) {
            messenger.sendToMember(
                    memberId,
                    Lane.CONTROL,
                    NodeMessage.newBuilder()
                            .setOpenConnections(OpenConnections.newBuilder().addAllConnectionIds(connectionIds))
                            .build());
        }
    }

    boolean hasCollectedLeftovers() {
        return peerRecords.hasCollectedLeftovers();
    }

    boolean isDiskVerified() {
        return topology.isDiskVerified();
    }

    /** Returns the members whose silence holds up the resync. */
    List<Integer> listAwaitedMemberIds() {
        return resync == null ? List.of() : resync.listSilentSourceIds();
    }

    String describeWait() {
        if (resync != null && resync.getLostRowsShardCount() > 0) {
            return ("Its disk is behind, and no peer has the current rows of some groups in %d shards. Put the latest data"
                            + " of this node or of an empty peer back, or run `kopra node force-start` to go on from the older rows")
                    .formatted(resync.getLostRowsShardCount());
        }
        List<String> silentNames = listAwaitedMemberIds().stream()
                .map(memberId ->
                        Objects.requireNonNull(topology.findMember(memberId)).getNodeName())
                .toList();
        return "It has no proof that its disk is current, and fetches its peers' votes in %d shards%s"
                .formatted(
                        resync == null ? 0 : resync.getUnfinishedShardCount(),
                        silentNames.isEmpty() ? "" : ". It has no answer from " + silentNames);
    }

    /** Starts to vote once what the resync has fetched is durable, and is listed to the readers that may lack it. */
    private void finishResyncIfComplete() {
        if (resync == null || !resync.isFinished()) {
            return;
        }
        if (resync.needsRepeat()) {
            generationRequester.requireRepeatedResync();
        }
        resync = null;
        batches.runAfterSync(() -> runtime.timers().scheduleAfter(0, () -> {
            // An open frame has `is_sender_resyncing`, so it must get no vote.
            messenger.flushFrames(Long.MAX_VALUE);
            topology.setDiskVerified(true);
            membership.startVoting();
            startWatermarkOnceListed(batches.getSyncedSequence());
            runTick();
        }));
    }

    /**
     * A restart loses the change lists of copied groups until they are stored, and must then repeat the resync. It also
     * loses the need for a new shard generation, which only a start without a watermark finds again.
     */
    private void startWatermarkOnceListed(long listedSequence) {
        if (roles.changeLog.isSettledThrough(listedSequence) && topology.isHistoryVerified()) {
            peerRecords.deleteResyncBaseline();
            batches.runAfterSync(() -> batches.startSyncWatermark(runId));
        } else {
            if (listedSequence > 0
                    && roles.changeLog.isSettledThrough(listedSequence)
                    && runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)) {
                generationRequester.withdrawIfSkippedMembersAnswer(runId, rollbackGuard::hasReportedLoss);
            }
            runtime.timers()
                    .scheduleAfter(runtime.intervals().getTickNanos(), () -> startWatermarkOnceListed(listedSequence));
        }
    }

    /** Blocks this node's shards until a map has given them new reset tokens. */
    void requireResetTokens() {
        generationRequester.requireResetTokens();
    }

    Roles getRoles() {
        return roles;
    }

    Membership getMembership() {
        return membership;
    }

    @Override
    public void submitCall(Call call, Consumer<Response> onResponse) {
        roles.submitCall(call, onResponse);
    }

    ShardMap getShardMap() {
        return topology.getShardMap();
    }

    /** See {@link Node#resignLeadership}. */
    void resignLeadership(Runnable onFinished) {
        detector.startResignation();
        awaitLeaseEnd(runtime.getNowNanos() + runtime.intervals().leaseNanos(), onFinished);
    }

    private void awaitLeaseEnd(long leaseEndNanos, Runnable onFinished) {
        runtime.timers().scheduleAfter(runtime.intervals().getLingerNanos(), () -> {
            if (runtime.getNowNanos() < leaseEndNanos && detector.hasMajorityOfPeers()) {
                awaitLeaseEnd(leaseEndNanos, onFinished);
            } else {
                onFinished.run();
            }
        });
    }

    private Frame.Builder createFrame() {
        boolean hasStartFields = runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7);
        return Frame.newBuilder()
                .setIsSenderResyncing(hasStartFields && !topology.isDiskVerified())
                .setHasSenderSkippedPeers(hasStartFields && !abandonedIds.isEmpty())
                .setFormatVersion(Network.PROTOCOL_VERSION)
                .setClusterVersion(runtime.clusterVersion().getVersion())
                .setClusterId(getShardMap().getClusterId())
                .setSenderMemberId(topology.getMemberId())
                .setSenderIncarnation(localVoter.incarnation())
                .setSenderRunId(runId)
                .setSenderAddress(runtime.settings().address())
                .setSyncedSequence(batches.getSyncedVoteSequence())
                .setShardMapVersion(getShardMap().getVersion())
                .setShardMapBranchId(getShardMap().getBranchId());
    }

    void receiveFrame(Frame frame) {
        if (isRestarting || !frame.getClusterId().equals(getShardMap().getClusterId())) {
            return;
        }
        if (frame.getRoute() == Route.TO_RELAY) {
            messenger.relayFrame(frame);
            return;
        }
        ShardMap received = AttachedMaps.findUnknownMap(frame, getShardMap());
        if (received != null && rollbackGuard.admitShardMap(frame)) {
            ShardMap selected = frame.getIsMapActive()
                            && (!topology.isMapActive(runtime.getNowNanos())
                                    || MapConflicts.isEvictedBy(
                                            getShardMap(), received, topology.getMemberId(), frame.getSenderMemberId()))
                    ? MapConflicts.selectActiveMap(getShardMap(), received, nodeRecord)
                    : MapConflicts.selectMap(getShardMap(), received);
            if (selected.getVersion() > getShardMap().getVersion()) {
                adoptShardMap(selected);
            }
        }
        if (frame.getShardMapVersion() != getShardMap().getVersion()
                || frame.getShardMapBranchId() != getShardMap().getBranchId()) {
            messenger.exchangeShardMaps(frame);
        }
        for (NodeMessage message : frame.getNodeMessagesList()) {
            if (message.hasHandshake() && !isRestarting) {
                receiveHandshake(frame, message.getHandshake());
            }
        }
        Member sender = topology.findMember(frame.getSenderMemberId());
        if (sender == null
                || isRestarting
                || frame.getReceiverMemberId() != topology.getMemberId()
                || !AttachedMaps.isFromAncestor(frame, getShardMap())) {
            return;
        }
        Peer peer = topology.findPeer(sender.getMemberId());
        roles.grantor.recordAdoptedMap(sender.getMemberId(), frame.getShardMapVersion());
        // A join counts the former voter in its majority, so it must be able to reveal that member's rollback too.
        boolean tracksSender = peer != null || topology.isFormerVoter(sender.getMemberId());
        if ((tracksSender && !rollbackGuard.admitFrame(frame)) || !isForOwnRun(frame)) {
            return;
        }
        if (peer != null) {
            detector.recordFrame(peer, frame);
            roles.loadMonitor.recordFrame(peer, frame);
        }
        clocks.recordFrame(frame);
        receiveGroupMessages(
                new MessageSender(sender.getSite(), sender.getMemberId(), frame.getShardMapVersion()), frame);
        for (NodeMessage message : frame.getNodeMessagesList()) {
            if (topology.isDiskVerified()
                    || message.hasMembership()
                    || message.hasHeartbeat()
                    || message.hasHeartbeatReply()) {
                receiveNodeMessage(frame, sender, peer, message);
            }
        }
        submitBatchIfFull();
    }

    /**
     * Ballots, lease replies and probes name an incarnation, which is unique only among the runs on this disk. A sender that has
     * seen more of an earlier run than the disk holds relies on lost votes, and is about to report that.
     */
    private boolean isForOwnRun(Frame frame) {
        long receiverRunId = frame.getReceiverRunId();
        return receiverRunId == runId
                || receiverRunId == 0
                || IntStream.range(1, nodeRecord.getRunsCount())
                        .anyMatch(index -> nodeRecord.getRuns(index - 1).getRunId() == receiverRunId
                                && frame.getReceiverSyncedSequence()
                                        <= nodeRecord.getRuns(index).getPreviousSequence());
    }

    private void receiveHandshake(Frame frame, Handshake handshake) {
        if (frame.getSenderMemberId() == ShardRecords.NO_MEMBER && handshake.hasProgressQuery()) {
            generationRequester.recordEmptyMember(handshake.getProgressQuery().getMemberId());
        }
        ProgressQuery query = handshake.getProgressQuery();
        if (query.getIsRolledBack() && topology.findMember(query.getMemberId()) != null) {
            peerRecords.recordPeerRollback(runtime.environment().clock().getWallMillis());
        }
        if (query.getDiscardsRecord() && rollbackGuard.mayDiscardRecord(frame, query)) {
            discardPeerState(List.of(query.getMemberId()));
        }
        // Another branch may have given the member id to a different node.
        if (handshake.hasAdmissionRequest() && !AttachedMaps.isFromOtherBranch(frame, getShardMap())) {
            membership.handleAdmissionRequest(handshake.getAdmissionRequest());
        } else if (handshake.hasEpochRequest()) {
            membership.handleEpochRequest(handshake.getEpochRequest());
        } else if (handshake.hasHeaderRequest()) {
            DirectSender sender = new DirectSender(runtime, topology.getMemberId());
            membership.readHeaders(
                    handshake.getHeaderRequest(),
                    reply -> sender.sendBulkHandshake(
                            frame.getSenderAddress(),
                            getShardMap(),
                            Handshake.newBuilder().setHeaderReply(reply)));
        } else if (handshake.hasSavedCopyPart() || handshake.hasSavedCopyReceipt()) {
            if (topology.isDiskVerified()) {
                roles.copyTransfers.handleHandshake(frame, handshake);
            }
        } else {
            rollbackGuard.handleHandshake(frame, handshake);
        }
    }

    private void receiveGroupMessages(MessageSender sender, Frame frame) {
        for (BatchNotice notice : BatchNotice.decodeNotices(frame)) {
            roles.handleNotice(sender, notice, message -> receiveGroupMessage(sender, message));
        }
        List<ReplicaMessage> messages = ReplicaMessage.decodeMessages(frame);
        if (messages.size() > 1) {
            replicas.prefetchGroups(Lists.transform(messages, ReplicaMessage::groupId));
        }
        for (ReplicaMessage message : messages) {
            receiveGroupMessage(sender, message);
        }
    }

    private void receiveGroupMessage(MessageSender sender, ReplicaMessage message) {
        if (topology.getGenerationGate().blocksGroup(message.groupId())
                && sender.memberId() != topology.getMemberId()) {
            return;
        }
        Replica cached = replicas.findReplica(message.groupId());
        if (cached != null) {
            handleIfFromVoter(cached, sender, message);
        } else if (!replicas.isBacklogged() || ShardRecords.isSystemGroup(message.groupId())) {
            int incarnation = peerRecords.getIncarnation(sender.memberId());
            var _ = replicas.tryWithReplica(message.groupId(), message.getPayloadBytes(), replica -> {
                // A sender that restarted during the load may already hold a grant that excludes its earlier messages.
                if (peerRecords.getIncarnation(sender.memberId()) == incarnation) {
                    handleIfFromVoter(replica, sender, message);
                }
            });
        }
    }

    /** Handles {@code message} if both ends vote in the group's shard, in the same epoch. */
    private void handleIfFromVoter(Replica replica, MessageSender sender, ReplicaMessage message) {
        VoterSet voters = localVoter.findVoters(replica);
        if (voters != null && sender.isVoterIn(voters)) {
            roles.handleGroupMessage(replica, voters, sender.site(), message);
        }
    }

    private void receiveNodeMessage(Frame frame, Member sender, @Nullable Peer peer, NodeMessage message) {
        if (message.hasForwardedCall()) {
            roles.forwarder.handleCall(frame.getSenderMemberId(), message.getForwardedCall(), roles.calls);
        } else if (message.hasForwardedResponse()) {
            roles.forwarder.handleResponse(message.getForwardedResponse());
        } else if (message.hasOpenConnections()) {
            roles.reads.recordOpenConnections(message.getOpenConnections().getConnectionIdsList());
        } else if (message.hasMembership()) {
            membership.handleMessage(sender, message.getMembership());
        } else if (message.hasGenerationRequest()) {
            generationRequester.handleRequest(sender.getMemberId(), message.getGenerationRequest());
        } else if (message.hasFindingTransfer()) {
            roles.scrubber.handleFindingTransfer(sender.getMemberId(), message.getFindingTransfer());
        } else if (peer != null) {
            switch (message.getKindCase()) {
                case HEARTBEAT -> detector.handleHeartbeat(peer, message.getHeartbeat(), frame);
                case HEARTBEAT_REPLY -> detector.handleHeartbeatReply(peer, message.getHeartbeatReply());
                case LOAD_REPORT -> roles.loadMonitor.handleReport(peer, message.getLoadReport());
                case LEASE_REQUEST -> {
                    // Under an older map, an abandoned member's cursors may be in a history that this disk lacks.
                    if (!sender.getIsAbandoned()
                            || frame.getShardMapVersion() == getShardMap().getVersion()) {
                        roles.grantor.handleRequest(peer, frame.getSenderIncarnation(), message.getLeaseRequest());
                    }
                }
                case LEASE_REPLY -> roles.leases.handleReply(peer, message.getLeaseReply(), frame);
                case CLOCK_PROBE -> clocks.handleProbe(peer, message.getClockProbe());
                case CLOCK_PROBE_REPLY -> clocks.handleProbeReply(frame, message.getClockProbeReply());
                case CATCH_UP -> roles.handleCatchUpMessage(peer, frame.getShardMapVersion(), message.getCatchUp());
                case BACKLOG_REQUEST -> roles.grantor.handleBacklogRequest(peer, message.getBacklogRequest());
                case BACKLOG_PAGE -> roles.backlog.handlePage(peer, message.getBacklogPage());
                case FORWARDED_CALL,
                        FORWARDED_RESPONSE,
                        HANDSHAKE,
                        MEMBERSHIP,
                        GENERATION_REQUEST,
                        FINDING_TRANSFER,
                        OPEN_CONNECTIONS,
                        KIND_NOT_SET -> {}
            }
        }
    }

    /** An open frame has the previous version in its header, so it must get no further message. */
    void raiseClusterVersion(int version) {
        if (!runtime.clusterVersion().isAtLeast(version)) {
            runtime.clusterVersion().raiseVersion(version, "The cluster");
            messenger.flushFrames(Long.MAX_VALUE);
        }
    }

    /** Switches to a newer map. Messages made under the old one leave first, with its version. */
    @Override
    public void adoptShardMap(ShardMap shardMap) {
        if (isRestarting) {
            return;
        }
        raiseClusterVersion(ClusterVersions.getVersion(shardMap));
        String loss = Runs.findLossInMap(nodeRecord, getShardMap(), shardMap, membership.getCopiedJoinEpochs());
        if (loss != null) {
            PendingDiscard discard = Runs.createDiscard(runtime, nodeRecord, getShardMap(), shardMap, loss);
            boolean isDrained = discard.getIsRedundant()
                    && !membership.hasUncheckedShards()
                    && !roles.savedCopies.hasReportedCopies()
                    && !roles.savedCopies.hasUnreportedCopies();
            if (isDrained || !Runs.comparesBeforeDiscard(runtime)) {
                Runs.discardData(runtime, discard);
            } else {
                restartNode(loss, record -> record.setPendingDiscard(discard));
            }
            return;
        }
        runLocalWork();
        messenger.flushFrames(Long.MAX_VALUE);
        ShardMap previous = getShardMap();
        List<Peer> previousPeers = List.copyOf(topology.getPeers());
        generationRequester.checkNextMap(shardMap);
        topology.adoptShardMap(shardMap, runtime.getNowNanos());
        updateProcedures();
        batches.saveShardMap(shardMap);
        discardPeerState(ShardRecords.listUnrelatedMemberIds(previous, shardMap, nodeRecord));
        roles.grantor.handleNewMap(previous);
        clocks.removeFormerMembers();
        membership.handleNewMap(previousPeers);
        generationRequester.advanceRequest();
    }

    /** The next start-up check keeps the data until the other voters can rebuild it, or an operator decides. */
    private void handleProvenLoss(String loss) {
        if (Runs.comparesBeforeDiscard(runtime)) {
            restartNode(loss, record -> record.setProvenLoss(loss));
        } else {
            runtime.environment().dataLossHandler().accept(loss);
        }
    }

    private void restartNode(String reason, UnaryOperator<NodeRecord.Builder> updateRecord) {
        isRestarting = true;
        peerRecords.updateRecord(updateRecord);
        batches.runAfterSync(() -> {
            throw new RestartException(reason);
        });
    }

    /** The records are saved in the batch of the map that invalidates them. */
    private void discardPeerState(List<Integer> memberIds) {
        for (int memberId : memberIds) {
            peerRecords.discardRecord(memberId);
            rollbackGuard.challengeMember(memberId);
            roles.leases.discardGrantor(memberId);
            clocks.discardClock(memberId);
        }
        peerRecords.saveChanges();
    }

    /** Returns when the next frame or batch is due. */
    long finishIteration() {
        finishResyncIfComplete();
        runLocalWork();
        submitBatchIfDue();
        return Math.min(messenger.flushFrames(runtime.getNowNanos()), batches.getDueNanos());
    }

    /** Delivers this node's messages to itself, and lets the roles act on changed replicas, until neither is left. */
    private void runLocalWork() {
        while (true) {
            ReplicaMessage message = messenger.pollLocalMessage();
            if (message != null) {
                receiveGroupMessage(
                        new MessageSender(
                                topology.getSite(),
                                topology.getMemberId(),
                                getShardMap().getVersion()),
                        message);
                continue;
            }
            Replica replica = replicas.pollChangedReplica();
            if (replica == null) {
                return;
            }
            roles.handleChangedReplica(replica);
            submitBatchIfFull();
        }
    }

    private void submitBatchIfFull() {
        if (batches.isOpenBatchFull()) {
            submitBatchIfDue();
        }
    }

    private void submitBatchIfDue() {
        replicas.finishBatch(roles.changeLog.getNeededSequence());
    }

    void prepareErasure(PrepareErasureRequest request, Consumer<@Nullable String> onFinished) {
        roles.savedCopies.deleteRetainedCopies();
        if (request.getErasesResults()) {
            getRoles().erasureSweeper.eraseResults(onFinished);
            return;
        }
        if (request.getChecksDeadLetters()) {
            getRoles().erasureSweeper.checkDeadLetters(onFinished);
            return;
        }
        Consumer<@Nullable String> requestPass = indexFailure -> getRoles()
                .erasureBarrier
                .requestPass(failure -> onFinished.accept(failure == null ? indexFailure : failure));
        new ValueIndexBarrier(runtime, replicas, getRoles()::submitCall).startPass(requestPass);
    }
}
