package io.kopra.core.node;

import io.kopra.api.KopraException;
import io.kopra.api.Procedure;
import io.kopra.api.RequestValidator;
import io.kopra.api.proto.AcknowledgeForksRequest;
import io.kopra.api.proto.DescribeReplicaRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListGroupsResponse;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.PrepareErasureRequest;
import io.kopra.api.proto.Redirect;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.environment.Environment;
import io.kopra.core.environment.Network;
import io.kopra.core.erasure.ErasureBarrier;
import io.kopra.core.fork.SavedCopies;
import io.kopra.core.membership.BranchMonitor;
import io.kopra.core.membership.copy.DiskDiscard;
import io.kopra.core.membership.startup.JoinRequester;
import io.kopra.core.membership.startup.Runs;
import io.kopra.core.membership.startup.StartupCheck;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.MapConflicts;
import io.kopra.core.model.MapTransitions;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.model.ProvisionalMaps;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SupportedVersions;
import io.kopra.core.model.UnsupportedVersionException;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.PendingDiscard;
import io.kopra.core.read.ConnectionPins;
import io.kopra.core.read.SimpleRead;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.RecoveredState;
import io.kopra.core.replica.Recovery;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transaction.ActiveProcedures;
import io.kopra.core.transaction.Authorities;
import io.kopra.core.transaction.ProcedureSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The protocol of one node. One thread, the event loop, calls every method; after each run of events it calls {@link
 * #finishIteration}.
 */
public final class Node implements CallHandler {

    private final NodeRuntime runtime;
    private final ActiveProcedures procedures;
    private final BatchWriter batches;
    private final ConnectionPins connectionPins;
    /** Null once the node runs. */
    private @Nullable RecoveredState recovered;

    private final JoinRequester joinRequester;
    private final BranchMonitor branchMonitor;

    /** Null while the node is empty, and once its disk is verified. */
    private @Nullable StartupCheck startupCheck;

    private @Nullable RunningNode running;

    /** Present once the member has ended. The node then has no member id and no shard map, although it is not yet empty. */
    private @Nullable DiskDiscard diskDiscard;

    /** Creates a node that runs {@code procedures} whatever is deployed. */
    public Node(NodeSettings settings, Environment environment, Map<String, Procedure> procedures) {
        this(settings, environment, _ -> procedures);
    }

    /**
     * Recovers from storage, and blocks until that is done.
     *
     * @throws IllegalStateException if the storage belongs to another node, or this build lacks its cluster version
     */
    public Node(NodeSettings settings, Environment environment, ProcedureSource procedureSource) {
        runtime = new NodeRuntime(settings, environment);
        connectionPins = new ConnectionPins(
                runtime.timers(),
                (call, onResponse) -> getRunningNode().getRoles().submitCall(call, onResponse),
                (memberId, connectionIds) ->
                        Objects.requireNonNull(running).announceConnections(memberId, connectionIds));
        RecoveredState state = Recovery.recoverState(environment.storage(), settings.capacity());
        recovered = state;
        procedures = new ActiveProcedures(
                procedureSource,
                Objects.requireNonNullElse(state.shardMap(), ShardMap.getDefaultInstance())
                        .getProcedures());
        batches = new BatchWriter(runtime, state.lastSequence(), state.redoSequence());
        branchMonitor = new BranchMonitor(runtime);
        joinRequester = new JoinRequester(runtime, (shardMap, member) -> becomeMember(shardMap, member, true));
        NodeRecord nodeRecord = state.nodeRecord();
        if (nodeRecord != null) {
            if (!nodeRecord.getNodeName().equals(settings.nodeName())) {
                throw new IllegalStateException("The data directory belongs to node %s of cluster %s, not to node %s"
                        .formatted(nodeRecord.getNodeName(), nodeRecord.getClusterId(), settings.nodeName()));
            }
            ShardMap shardMap = Objects.requireNonNull(state.shardMap());
            runtime.clusterVersion()
                    .raiseVersion(
                            Math.max(environment.storage().getClusterVersion(), ClusterVersions.getVersion(shardMap)),
                            "The data");
            if (nodeRecord.hasPendingDiscard()) {
                discardDisk(nodeRecord, nodeRecord.getPendingDiscard());
            } else {
                startCheck(nodeRecord, shardMap, false);
            }
        }
    }

    /**
     * Gives an empty node its first shard map, and runs {@code onDurable} when it is saved.
     *
     * @throws IllegalStateException if the node is not empty, or the map does not name it
     */
    public void initializeNode(ShardMap shardMap, Runnable onDurable) {
        String nodeName = runtime.settings().nodeName();
        ShardMap current = diskDiscard == null ? getShardMap() : diskDiscard.getShardMap();
        if (current != null) {
            throw new IllegalStateException(
                    "Node %s already belongs to cluster %s".formatted(nodeName, current.getClusterId()));
        }
        Member member = ShardRecords.findMemberByName(shardMap, nodeName);
        if (member == null || shardMap.getVersion() != 1) {
            throw new IllegalStateException("The shard map must have version 1 and a node named " + nodeName);
        }
        // A wiped node may be given the first map a second time, so its member id may have voted.
        becomeMember(shardMap, member, false);
        batches.runAfterSync(onDurable);
    }

    private void becomeMember(ShardMap shardMap, Member member, boolean isNewMember) {
        runtime.clusterVersion().raiseVersion(ClusterVersions.getVersion(shardMap), "The cluster");
        NodeRecord nodeRecord = NodeRecord.newBuilder()
                .setClusterId(shardMap.getClusterId())
                .setNodeName(member.getNodeName())
                .setMemberId(member.getMemberId())
                .setSite(member.getSite())
                .setHasUndecidedIndex(true)
                .setShardCount(shardMap.getShardsCount())
                .build();
        batches.saveShardMap(shardMap);
        batches.saveNodeRecord(nodeRecord);
        startCheck(nodeRecord, shardMap, isNewMember);
    }

    private void startCheck(NodeRecord nodeRecord, ShardMap shardMap, boolean isNewMember) {
        startupCheck = new StartupCheck(
                runtime,
                nodeRecord,
                shardMap,
                Objects.requireNonNull(recovered),
                isNewMember,
                this::startIncarnation,
                discard -> runtime.timers().scheduleAfter(0, () -> discardDisk(nodeRecord, discard)));
    }

    private void discardDisk(NodeRecord nodeRecord, PendingDiscard discard) {
        runtime.clusterVersion().raiseVersion(ClusterVersions.getVersion(discard.getShardMap()), "The cluster");
        // A member that has never run has no replicas.
        if (nodeRecord.getIncarnation() == 0 || !Runs.comparesBeforeDiscard(runtime)) {
            Runs.discardData(runtime, discard);
            return;
        }
        startupCheck = null;
        diskDiscard = new DiskDiscard(runtime, batches, Objects.requireNonNull(recovered), discard, joinRequester);
    }

    /** Makes the next incarnation durable, and only then takes part in the protocol. */
    private void startIncarnation() {
        StartupCheck check = Objects.requireNonNull(startupCheck);
        RecoveredState state = Objects.requireNonNull(recovered);
        runtime.clusterVersion().raiseVersion(ClusterVersions.getVersion(check.getShardMap()), "The cluster");
        NodeRecord nodeRecord = check.createNextRecord();
        if (!Objects.equals(check.getShardMap(), state.shardMap())) {
            batches.saveShardMap(check.getShardMap());
        }
        batches.saveNodeRecord(nodeRecord);
        batches.runAfterSync(() -> {
            running = new RunningNode(runtime, batches, nodeRecord, check, state, procedures);
            recovered = null;
        });
    }

    /** Throws {@link UnsupportedVersionException}, before any change, if this build lacks the cluster's version. */
    public void receiveFrame(Frame frame) {
        if (frame.getFormatVersion() != Network.PROTOCOL_VERSION
                || (frame.getClusterVersion() != runtime.clusterVersion().getVersion() && !tryAdmitVersion(frame))) {
            return;
        }
        if (running != null) {
            running.receiveFrame(frame);
            running.getMembership().checkForConflict(frame);
            if (startupCheck != null) {
                startupCheck.observeFrame(frame, running.getShardMap());
            }
        } else if (startupCheck != null) {
            startupCheck.receiveFrame(frame);
        } else if (diskDiscard != null) {
            diskDiscard.receiveFrame(frame);
        } else {
            joinRequester.receiveFrame(frame);
        }
        ShardMap shardMap = getShardMap();
        if (shardMap != null) {
            branchMonitor.recordFrame(frame, shardMap);
        }
    }

    /** Returns whether to handle a frame with another cluster version. A sender that is behind learns of that from this node's frames. */
    private boolean tryAdmitVersion(Frame frame) {
        int version = frame.getClusterVersion();
        if (version == 0) {
            return true;
        }
        SupportedVersions supported = runtime.settings().supportedVersions();
        ShardMap shardMap = diskDiscard == null ? getShardMap() : diskDiscard.getShardMap();
        if (shardMap == null) {
            supported.requireVersion(version, "The cluster");
        } else if (!frame.getClusterId().equals(shardMap.getClusterId())) {
            return false;
        } else if (running != null) {
            running.raiseClusterVersion(version);
        } else {
            runtime.clusterVersion().raiseVersion(version, "The cluster");
        }
        return version >= supported.getLowest();
    }

    @Override
    public void submitCall(Call call, Consumer<Response> onResponse) {
        Request request = call.getRequest();
        try {
            RequestValidator.validateRequest(request);
            Authorities.checkAccess(Authorities.getAuthority(call), request.getGroupId());
            if (request.hasCommit()) {
                Authorities.checkWritable(request.getGroupId());
            }
        } catch (KopraException e) {
            onResponse.accept(createRefusal(request, e.getError()));
            return;
        }
        if (getState() != NodeState.RUNNING) {
            // Every client retries here while the node starts, so an exception for each would delay the start.
            onResponse.accept(createRefusal(request, createNotRunningError()));
            return;
        }
        connectionPins.submitCall(call, onResponse);
    }

    @Override
    public void prefetchCalls(List<Call> calls) {
        if (running != null) {
            running.getRoles().router.prefetchCalls(calls);
        }
    }

    @Override
    public void serveSimpleReads(Call caller, List<SimpleRead> reads, SimpleRead.Receiver receiver) {
        if (running == null) {
            receiver.declineReads(reads);
        } else {
            running.getRoles().router.serveSimpleReads(caller, reads, receiver);
        }
    }

    private static Response createRefusal(Request request, RequestError error) {
        return Response.newBuilder()
                .setRequestId(request.getRequestId())
                .setError(error)
                .build();
    }

    /** Releases what the calls with this {@link Call#getConnectionId} hold. Called after the last of them is submitted. */
    public void closeConnection(long connectionId) {
        connectionPins.closeConnection(connectionId);
    }

    /**
     * Prepares a planned stop: other sites take over this node's groups, while it still confirms their entries. Runs
     * {@code onFinished} when its leases have ended, so that no commit waits for them, or when no majority would remain.
     */
    public void resignLeadership(Runnable onFinished) {
        if (running == null || !running.isDiskVerified()) {
            onFinished.run();
        } else {
            running.resignLeadership(onFinished);
        }
    }

    /** Fires due timers and flushes frames and the WAL batch. Returns the monotonic time of the next due work. */
    public long finishIteration() {
        runtime.timers().fireDueTimers();
        long dueNanos = Long.MAX_VALUE;
        if (running != null) {
            dueNanos = running.finishIteration();
            if (startupCheck != null && running.isDiskVerified()) {
                startupCheck.stopQueries();
                startupCheck = null;
            }
        } else if (diskDiscard != null) {
            dueNanos = diskDiscard.finishIteration();
        } else if (batches.getDueNanos() != Long.MAX_VALUE) {
            batches.submitBatch(0);
        }
        return Math.min(dueNanos, runtime.timers().getNextDeadlineNanos());
    }

    /** Returns whether a remote leader waits for a running WAL sync. The host should then end an iteration as soon as that has finished. */
    public boolean hasUrgentSync() {
        return batches.hasUrgentSync();
    }

    /** Returns the cached shard map, or null if the node is empty. */
    public @Nullable ShardMap getShardMap() {
        return running != null ? running.getShardMap() : startupCheck == null ? null : startupCheck.getShardMap();
    }

    /** Returns the map that peers have sent to this node while it has none of its own. Otherwise, the result has version 0. */
    public ShardMap getPeerShardMap() {
        return getShardMap() == null ? joinRequester.getShardMap() : ShardMap.getDefaultInstance();
    }

    /** Returns which sites serve this node's shards in another's place. */
    public Redirect getRedirect() {
        if (running != null) {
            return running.getRoles().takeovers.getRedirect();
        }
        ShardMap diskShardMap = Objects.requireNonNull(recovered).shardMap();
        return diskShardMap == null || diskDiscard != null
                ? Redirect.getDefaultInstance()
                : Redirect.newBuilder().setIsStarting(true).build();
    }

    @Override
    public void recordRequestDelay(long delayNanos) {
        if (running != null) {
            running.getRoles().loadMonitor.recordRequestDelay(delayNanos);
        }
    }

    /** Returns the log lines of the calls that were slow since the previous call of this method. */
    public List<String> drainSlowRequests() {
        return running == null
                ? List.of()
                : running.getRoles().calls.getSlowRequests().drainDescriptions();
    }

    /** Returns whether this node has removed the deleted data that release 0.2.0 may have kept in live rows. */
    public boolean hasCollectedLeftovers() {
        return running != null && running.hasCollectedLeftovers();
    }

    /** See {@link ErasureBarrier#requestPass}. Throws {@link KopraException} if the node is not running. */
    public void prepareErasure(PrepareErasureRequest request, Consumer<@Nullable String> onFinished) {
        getRunningNode().prepareErasure(request, onFinished);
    }

    /** Throws {@link KopraException} if the node is not running. */
    public SavedCopies getSavedCopies() {
        return getRunningNode().getRoles().savedCopies;
    }

    /** Throws {@link KopraException} if the node is not running. */
    public void acknowledgeForks(AcknowledgeForksRequest request, Runnable onDurable) {
        getSavedCopies().deleteCopies(request.getCopyIdsList());
        getRunningNode().getRoles().scrubber.acknowledgeDivergences(request.getGroupId());
        batches.runAfterSync(onDurable);
    }

    /** Returns the status, without the CPU time. */
    public NodeStatus getStatus() {
        NodeStatus.Builder status = NodeStatus.newBuilder()
                .setNodeName(runtime.settings().nodeName())
                .setAddress(runtime.settings().address())
                .setPeerProtocolVersion(Network.PROTOCOL_VERSION)
                .setClusterVersion(runtime.clusterVersion().getVersion())
                .setHighestClusterVersion(runtime.settings().supportedVersions().highest())
                .setState(getState())
                .addAllProcedureNames(procedures.listNames())
                .setIsDiskFull(runtime.environment().storage().isDiskFull())
                .putAllCounters(runtime.events().getCountsByName());
        ShardMap shardMap = getShardMap();
        if (shardMap != null) {
            status.setClusterId(shardMap.getClusterId())
                    .setShardMapVersion(shardMap.getVersion())
                    .setProcedureVersion(shardMap.getProcedures().getActiveNumber())
                    .addAllConflictingMapAddresses(branchMonitor.listConflictingAddresses(shardMap));
        }
        if (running != null && running.isDiskVerified()) {
            running.createInspector().fillStatus(status);
            status.addAllNamesWithoutSpace(running.getMembership().getNamesWithoutSpace());
        } else if (startupCheck != null) {
            status.setMemberId(startupCheck.getMemberId())
                    .setWaitingReason(running == null ? startupCheck.describeWait() : running.describeWait());
        } else if (diskDiscard != null) {
            status.setClusterId(diskDiscard.getShardMap().getClusterId()).setWaitingReason(diskDiscard.describeWait());
        } else {
            status.setWaitingReason(joinRequester.describeWait());
        }
        return status.build();
    }

    private NodeState getState() {
        if (running != null && running.isDiskVerified()) {
            return NodeState.RUNNING;
        }
        return startupCheck == null && diskDiscard == null ? NodeState.EMPTY : NodeState.STARTING;
    }

    /** Moves the state of every group from the WAL to the store, if the node is running, and then runs {@code onStored}. */
    public void storeAllGroups(Runnable onStored) {
        if (getState() == NodeState.RUNNING) {
            getRunningNode().storeAllReplicas(onStored);
        } else {
            onStored.run();
        }
    }

    /** Describes the local replica. Throws {@link KopraException} if the node is not running or the id is invalid. */
    public void describeReplica(String groupId, boolean includesChecksum, Consumer<ReplicaStatus> onStatus) {
        describeReplica(
                DescribeReplicaRequest.newBuilder()
                        .setGroupId(groupId)
                        .setIncludesChecksum(includesChecksum)
                        .build(),
                onStatus);
    }

    public void describeReplica(DescribeReplicaRequest request, Consumer<ReplicaStatus> onStatus) {
        RequestValidator.validateGroupId(request.getGroupId());
        getRunningNode().createInspector().describeReplica(request, onStatus);
    }

    /** Opens the local replica for a backup, if it has the cut and the rows at {@code minClientPosition} or later. */
    public void openExport(
            String groupId, long cutEpoch, long minClientPosition, Consumer<Optional<ReplicaExport>> onOpened) {
        if (getState() == NodeState.RUNNING) {
            getRunningNode().openExport(groupId, cutEpoch, minClientPosition, onOpened);
        } else {
            onOpened.accept(Optional.empty());
        }
    }

    /** Runs {@code onGranted} when live traffic leaves capacity for {@code byteCount} bytes of a backup or restore. */
    public void acquireBulkBytes(long byteCount, Runnable onGranted) {
        if (running == null) {
            onGranted.run();
        } else {
            running.getRoles().bulkPacer.acquireBytes(byteCount, onGranted);
        }
    }

    /** Lists one page of the local groups. Throws {@link KopraException} if the node is not running. */
    public void listGroups(ListGroupsRequest request, Consumer<ListGroupsResponse> onPage) {
        getRunningNode().createGroupListing().listGroups(request, onPage);
    }

    /**
     * Commits an operator's change, and passes null or the reason for a failure to {@code onFinished}. Throws {@link
     * KopraException} if the node is not running.
     */
    public void changeMembership(MembershipChange change, Consumer<@Nullable RequestError> onFinished) {
        int highestVersion = runtime.settings().supportedVersions().highest();
        int requestedVersion = Math.max(
                change.getFinalizeUpgrade().getClusterVersion(),
                change.getSelectMap().getClusterVersion());
        if (requestedVersion > highestVersion) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    "The build of %s supports cluster versions up to %d, not %d"
                            .formatted(runtime.settings().nodeName(), highestVersion, requestedVersion));
        }
        if (change.hasSelectMap()) {
            selectMap(change.getSelectMap());
            batches.runAfterSync(() -> onFinished.accept(null));
            return;
        }
        if (startupCheck != null && change.hasDeclareLost()) {
            startupCheck.skipLostMembers(change.getDeclareLost().getMemberIdsList());
        }
        if (change.getDeclareLost().getIsNotification()) {
            onFinished.accept(null);
            return;
        }
        if (!change.getForceStart()) {
            getRunningNode().getMembership().changeMembership(change, onFinished);
            return;
        }
        if (startupCheck != null) {
            startupCheck.forceStart(running == null ? List.of() : running.listAwaitedMemberIds());
        }
        onFinished.accept(
                startupCheck == null && running == null
                        ? KopraException.createError(
                                ErrorCode.INVALID_REQUEST,
                                "Node %s is empty".formatted(runtime.settings().nodeName()))
                        : null);
    }

    private void selectMap(ShardMap selected) {
        ShardMap own = getShardMap();
        if (own == null) {
            return;
        }
        MapTransitions.checkSelectedMap(own, selected);
        // Clients may have read commits of the discarded branch, in any shard.
        if (running != null) {
            running.requireResetTokens();
        } else if (!Objects.requireNonNull(startupCheck).tryRequireResetTokens()) {
            throw new KopraException(createNotRunningError());
        }
        // A node of the other side may become empty, and then sends no frame that would end the report.
        branchMonitor.clearObservations();
        if (MapConflicts.haveConflict(own, selected)) {
            ShardMap next = ProvisionalMaps.supersedeMap(selected, own);

            if (running != null) {
                running.adoptShardMap(next);
            } else if (!Objects.requireNonNull(startupCheck).tryAdoptShardMap(next)) {
                throw new KopraException(createNotRunningError());
            }
        }
    }

    private RunningNode getRunningNode() {
        if (running == null || !running.isDiskVerified()) {
            throw new KopraException(createNotRunningError());
        }
        return running;
    }

    private RequestError createNotRunningError() {
        return KopraException.createError(
                startupCheck != null && startupCheck.lacksMajority() ? ErrorCode.NO_MAJORITY : ErrorCode.UNAVAILABLE,
                "Node " + runtime.settings().nodeName() + " is in state " + getState());
    }
}
