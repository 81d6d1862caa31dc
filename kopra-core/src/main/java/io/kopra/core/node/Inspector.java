package io.kopra.core.node;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.DescribeReplicaRequest;
import io.kopra.api.proto.GroupSize;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.ClientPositions;
import io.kopra.core.model.Placements;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.LogId;
import io.kopra.core.proto.Placement;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.RowView;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transaction.RowSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** Describes a running node and its replicas to an operator. */
final class Inspector {
    /** Against the limit of a measurement, a smaller row counts as this size. */
    private static final int MIN_ROW_COST_BYTES = 256;

    private final Roles roles;
    private final NodeRuntime runtime;
    private final Topology topology;
    private final LocalVoter localVoter;
    private final BatchWriter batches;
    private final ReplicaCache replicas;

    Inspector(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            BatchWriter batches,
            ReplicaCache replicas,
            Roles roles) {
        this.roles = roles;
        this.runtime = runtime;
        this.topology = topology;
        this.localVoter = localVoter;
        this.batches = batches;
        this.replicas = replicas;
    }

    void fillStatus(NodeStatus.Builder status) {
        long wallMillis = runtime.environment().clock().getWallMillis();
        status.setSiteName(topology.getSiteName(topology.getSite()))
                .setMemberId(topology.getMemberId())
                .setIncarnation(localVoter.incarnation())
                .setLaggingGroupCount(roles.backgroundRepair.getLaggingGroupCount())
                .setUnreadChangeCount(roles.backgroundRepair.estimateOverdueChanges())
                .setLearningShardCount(roles.rowFetcher.countLearnedShards())
                .setBackfillGroupCount(roles.rowFetcher.getBackfillGroupCount())
                .addAllLostRowsGroupIds(roles.learner.getLostRowsDetector().listGroupIds())
                .setStandbyShardCount(roles.standby.getShardCount())
                .setShedShardCount(roles.shedding.countShedShards())
                .addAllSuccessions(roles.takeovers.listOwnSuccessions())
                .setOutboxGroupCount(roles.outboxes.getSenderCount() + roles.waitingOutboxes.getGroupCount())
                .setOldestDueTimerAgeMillis(roles.timerScheduler.computeOverdueMillis())
                .setOldestMessageAgeMillis(Math.max(
                        roles.outboxes.computeOldestMessageAgeMillis(wallMillis),
                        roles.waitingOutboxes.computeOldestMessageAgeMillis(wallMillis)))
                .addAllDivergences(roles.scrubber.getDivergences())
                .addAllUnscrubbedGroupIds(roles.scrubber.listSkippedGroupIds())
                .setIsWalStalled(batches.isWalStalled())
                .setStoreStall(batches.getStoreStall())
                .setIsRestoring(topology.getShardMap().getBackup().getIsRestoring())
                .addAllHottestGroups(roles.router.getLoadSampler().listHottestGroups());
        status.addAllStageDelays(runtime.stages().createSnapshots());
        roles.deadLetters.fillStatus(status);
        roles.savedCopies.fillStatus(status);
        if (topology.getGenerationGate().isGenerationRequired()) {
            status.setWaitingReason(
                    "It waits for a new shard generation, which needs a majority of the system shard. After"
                            + " `kopra node force-start`, each of its shards also needs a running majority without the skipped peers."
                            + " If another forced node needs one of them, start that peer. Naming it in `kopra node recover` can lose commits");
        }
        for (int shard = 0; shard < topology.getShardMap().getShardsCount(); shard++) {
            VoterSet voters = topology.findVoters(shard);
            if (voters != null) {
                status.setShardCount(status.getShardCount() + 1);
                long joinEpoch =
                        ShardRecords.getJoinEpoch(voters.getRecord(), topology.getSite(), topology.getMemberId());
                status.setJoiningShardCount(status.getJoiningShardCount() + (joinEpoch == 0 ? 0 : 1));
            }
        }
        for (Peer peer : topology.getPeers()) {
            status.addPeersBuilder()
                    .setNodeName(peer.getMember().getNodeName())
                    .setSiteName(topology.getSiteName(peer.getSite()))
                    .setIsSuspected(peer.isSuspected())
                    .setIsSilent(peer.isSilent())
                    .setReplyAgeMillis(TimeUnit.NANOSECONDS.toMillis(
                            Math.max(0, runtime.getNowNanos() - peer.getLastReplyNanos())))
                    .setIsRelayed(!peer.isLinked() && !peer.isSuspected())
                    .setRoundTripMicros(peer.getRoundTripMicros())
                    .setHasGrant(roles.leases.hasGrant(peer))
                    .setHasChangeBacklog(roles.grantor.hasChangeBacklog(peer));
        }
    }

    void describeReplica(DescribeReplicaRequest request, Consumer<ReplicaStatus> onStatus) {
        replicas.withReplica(request.getGroupId(), replica -> {
            ReplicaStatus.Builder status = describeReplica(replica);
            RowSpace userSpace = RowSpace.getUserSpace(replica.getState());
            if (replica.hasRows() && (request.getIncludesChecksum() || request.getMaxMeasuredBytes() > 0)) {
                replicas.queryRows(replica, rows -> describeRows(request, userSpace, rows, status), onStatus);
            } else {
                onStatus.accept(status.build());
            }
        });
    }

    private static ReplicaStatus describeRows(
            DescribeReplicaRequest request, RowSpace userSpace, RowView rows, ReplicaStatus.Builder status) {
        if (request.getIncludesChecksum()) {
            status.setChecksum(rows.computeChecksum());
        }
        if (request.getMaxMeasuredBytes() > 0) {
            status.setSize(measureRows(userSpace, rows, request.getMaxMeasuredBytes()));
        }
        return status.build();
    }

    private static GroupSize measureRows(RowSpace space, RowView rows, long maxBytes) {
        GroupSize.Builder size = GroupSize.newBuilder();
        rows.visitRows(space.encodeKey(ByteString.EMPTY), row -> {
            if (!space.containsKey(row.getKey())) {
                return false;
            }
            size.setRowCount(size.getRowCount() + 1)
                    .setByteCount(size.getByteCount()
                            + RowSpace.decodeKey(row.getKey()).size()
                            + row.getValue().size())
                    .setIsLowerBound(
                            Math.max(size.getByteCount(), size.getRowCount() * MIN_ROW_COST_BYTES) >= maxBytes);
            return !size.getIsLowerBound();
        });
        return size.build();
    }

    private ReplicaStatus.Builder describeReplica(Replica replica) {
        Placement placement = replica.getPlacement();
        LogId mark = replica.getMark();
        LongUnaryOperator toClientPosition = position ->
                ClientPositions.computePosition(position, localVoter.getShardOffset(replica), replica.getState());
        ReplicaStatus.Builder status = ReplicaStatus.newBuilder()
                .addAllFullSites(topology.listSiteNames(Placements.getRowSites(placement)))
                .addAllReaderSites(topology.listSiteNames(placement.getReaderSites()))
                .setIsLeader(localVoter.isLeading(replica))
                .setHasRows(replica.hasRows())
                .setLastPosition(toClientPosition.applyAsLong(replica.getLastPosition()))
                .setCommitPosition(localVoter.getClientPosition(replica))
                .setStablePosition(toClientPosition.applyAsLong(replica.getStablePosition()))
                .setMarkedPosition(mark == null ? 0 : toClientPosition.applyAsLong(mark.getPosition()))
                .setWaitingRequestCount(roles.writes.countWaitingWrites(replica))
                .setOutboxMessageCount(replica.getState().getOutboxMessageCount())
                .setIsDeleted(replica.getState().getIsDeleted())
                .setDeadLetterCount(replica.getState().getDeadLetterCount())
                .setRequestsPerSecond(roles.router.getLoadSampler().computeRate(replica.getGroupId()))
                .setConflictsPerSecond(roles.writes.getConflictSampler().computeRate(replica.getGroupId()))
                .addAllProblems(listProblems(replica));
        if (Placements.isAssigned(placement)) {
            status.setHomeSite(topology.getSiteName(placement.getHomeSite()));
        }
        if (replica.getPromisedBallot().getRound() > 0) {
            status.setLeaderSite(
                    topology.getSiteName(replica.getPromisedBallot().getSite()));
        }
        return status;
    }

    private List<String> listProblems(Replica replica) {
        VoterSet voters = localVoter.findVoters(replica);
        if (voters == null) {
            return List.of("This node does not vote in the group's shard");
        }
        List<String> problems = new ArrayList<>();
        Placement placement = replica.getPlacement();
        int liveSites = voters.getLiveSites();
        if (!voters.hasLiveMajority()) {
            problems.add(
                    voters.hasReadableMajority()
                            ? "Writes are refused: the storage of too many voters is stalled"
                            : "Writes and current reads are refused: only sites %s are reachable"
                                    .formatted(topology.listSiteNames(
                                            voters.getReadableSites() | voters.getResponsiveSites())));
        } else if (!roles.leases.hasMajorityGrant(voters)) {
            problems.add("Current reads need a round trip: this node lacks leases from a majority");
        } else if (voters.hasExhaustedMajority(runtime.environment().storage().getWalCapacityBytes(), 0)) {
            problems.add("Writes and deletes are refused: too few voters have disk space for their WAL");
        } else if (!voters.hasWritableMajority(runtime.isDiskFull())) {
            problems.add("Only deletes are accepted: too few voters have free disk space");
        }
        if ((placement.getReaderSites() & ~liveSites) != 0) {
            problems.add("The next write may wait for the leases of unreachable readers "
                    + topology.listSiteNames(placement.getReaderSites() & ~liveSites));
        }
        if (localVoter.isLeading(replica)
                && placement.getHomeSite() != topology.getSite()
                && Placements.isAssigned(placement)) {
            problems.add("The group is led away from its home, " + topology.getSiteName(placement.getHomeSite()));
        }
        if (roles.writes.getConflictSampler().computeRate(replica.getGroupId()) > 0) {
            problems.add("Optimistic transactions conflict and run again; procedures and conditional writes would not");
        }
        if (replica.getMark() != null) {
            problems.add("This replica is catching up");
        }
        if (replica.getState().getDeadLetterCount() > 0) {
            problems.add(
                    "The group has %d dead letters".formatted(replica.getState().getDeadLetterCount()));
        }
        if (replica.needsRows()) {
            problems.add("This replica is copying the rows from another site");
        }
        if (batches.isStalled() || batches.isBacklogged()) {
            problems.add("This node's disk is not keeping up");
        }
        return problems;
    }
}
