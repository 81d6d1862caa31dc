package io.kopra.core.membership.copy;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.cluster.DirectSender;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.RestartException;
import io.kopra.core.fork.ReplicaSaver;
import io.kopra.core.fork.SavedCopies;
import io.kopra.core.fork.SavedCopyTransfers;
import io.kopra.core.membership.startup.JoinRequester;
import io.kopra.core.membership.startup.Runs;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.EpochRequest;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.Handshake;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.PendingDiscard;
import io.kopra.core.proto.ProgressQuery;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.RecoveredState;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.runtime.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Has the host discard the disk of a member that has ended. Each shard first passes a {@link ReleaseCheck}, and each saved copy goes to
 * a member (journal/bugs/detected_rollback_makes_no_saved_copy.md). Meanwhile the node answers as an empty one, so no peer waits for it.
 */
public final class DiskDiscard {
    private final NodeRuntime runtime;
    private final BatchWriter batches;
    private final PendingDiscard discard;
    private final JoinRequester joinRequester;
    private final ShardMap diskShardMap;
    private final NodeRecord nodeRecord;
    private final ReplicaCache replicas;
    private final DirectSender sender;
    private final SavedCopyTransfers transfers;
    private final ReleaseCheck.Context checkContext;
    private final Map<Integer, ReleaseCheck> checksByShard = new TreeMap<>();
    private final long runId;

    /** The member was forced to start, so a map that gives up the other side may be chosen and still unknown. */
    private boolean awaitsNextMap;

    private int nextShard;
    private int polledMemberCount;
    private boolean isStored;
    private boolean isFinished;

    public DiskDiscard(
            NodeRuntime runtime,
            BatchWriter batches,
            RecoveredState recovered,
            PendingDiscard discard,
            JoinRequester joinRequester) {
        this.runtime = runtime;
        this.batches = batches;
        this.discard = discard;
        this.joinRequester = joinRequester;
        diskShardMap = Objects.requireNonNull(recovered.shardMap());
        joinRequester.holdAdmission(discard.getShardMap());
        sender = new DirectSender(runtime, ShardRecords.NO_MEMBER);

        // A new run ends the previous one, so that these batches stand in for none that the disk has lost.
        runId = Runs.drawToken(runtime);
        nodeRecord = Runs.startRun(Objects.requireNonNull(recovered.nodeRecord()), recovered.lastSequence(), runId)
                .clearProvenLoss()
                .clearPendingDiscard()
                .build();
        batches.saveNodeRecord(nodeRecord.toBuilder().setPendingDiscard(discard).build());
        // A discard that a map has caused leaves no doubt about that map.
        awaitsNextMap = nodeRecord.getNeedsResetToken()
                && Runs.findLossInMap(nodeRecord, diskShardMap, discard.getShardMap(), recovered.copiedJoinEpochs())
                        == null;

        Topology topology = new Topology(
                diskShardMap, nodeRecord.getMemberId(), nodeRecord.getSite(), List.of(), runtime.getNowNanos());
        replicas = new ReplicaCache(runtime, topology, batches, recovered, nodeRecord.getIncarnation());
        LocalVoter localVoter = new LocalVoter(
                topology, new ShardTerms(topology, batches, recovered.terms()), nodeRecord.getIncarnation(), runId);
        SavedCopies copies = new SavedCopies(runtime, localVoter, batches, replicas);
        copies.requireReplication();
        if (discard.getIsRedundant()) {
            // No set-aside/ will have the retained copies.
            copies.handOverUnreportedCopies();
        }
        transfers = new SavedCopyTransfers(runtime, batches, copies, this::getShardMap, ShardRecords.NO_MEMBER);
        checkContext = new ReleaseCheck.Context(
                runtime,
                replicas,
                new ReplicaSaver(runtime, localVoter, batches, replicas, copies, transfers),
                this::getShardMap,
                _ -> true,
                (source, request) -> sender.sendBulkHandshake(
                        source.getAddress(),
                        getShardMap(),
                        Handshake.newBuilder().setHeaderRequest(request)),
                this::finishCheck,
                /* retainsAllTails= */ true);
        replicas.storeAllReplicas(() -> {
            isStored = true;
            startChecks();
        });
        runtime.timers().scheduleRepeating(runtime.intervals().getTickNanos(), this::runTick);
    }

    /** Returns the newest map of the cluster that this node knows. */
    public ShardMap getShardMap() {
        return joinRequester.getShardMap();
    }

    public String describeWait() {
        if (awaitsNextMap) {
            return discard.getReason()
                    + ". It keeps its data until a shard map shows whether its forced start was committed."
                    + " That needs a running majority of the system shard, or `kopra node recover`";
        }
        return ("%s. It keeps its data until it has compared %d more shards with their voters, and has sent them %d saved"
                        + " copies. That needs a running majority of each shard or `kopra node recover`, and free disk space")
                .formatted(
                        discard.getReason(),
                        diskShardMap.getShardsCount() - nextShard + checksByShard.size(),
                        transfers.countPendingCopies());
    }

    public void receiveFrame(Frame frame) {
        if (!frame.getClusterId().equals(diskShardMap.getClusterId())) {
            return;
        }
        joinRequester.receiveFrame(frame);
        for (NodeMessage message : frame.getNodeMessagesList()) {
            Handshake handshake = message.getHandshake();
            ReleaseCheck check = checksByShard.get(handshake.getHeaderReply().getShard());
            if (handshake.hasHeaderReply() && check != null) {
                check.handleReply(frame.getSenderMemberId(), handshake.getHeaderReply());
            } else if (handshake.hasSavedCopyReceipt()) {
                transfers.handleHandshake(frame, handshake);
            }
        }
    }

    /** Returns when the next batch is due. */
    public long finishIteration() {
        while (replicas.pollChangedReplica() != null) {
            // No role acts on a replica here.
        }
        if (!isFinished
                && nextShard == diskShardMap.getShardsCount()
                && checksByShard.isEmpty()
                && transfers.countPendingCopies() == 0) {
            isFinished = true;
            // An operator may put the data back, and its start is then checked like any other.
            batches.saveNodeRecord(nodeRecord);
            batches.runAfterSync(() -> batches.runAfterWrite(() -> Runs.discardData(runtime, discard)));
        }
        replicas.finishBatch(0);
        return batches.getDueNanos();
    }

    private void runTick() {
        List.copyOf(checksByShard.values()).forEach(ReleaseCheck::advanceCheck);
        transfers.runTick();
        if (awaitsNextMap && !isFinished) {
            awaitNextMap();
        }
        // No member contacts a removed node. The answer carries any newer map.
        Member polled =
                getShardMap().getMembers(polledMemberCount++ % getShardMap().getMembersCount());
        if (!polled.getAddress().equals(runtime.settings().address())) {
            sender.sendHandshake(
                    polled.getAddress(),
                    getShardMap(),
                    Handshake.newBuilder().setProgressQuery(ProgressQuery.getDefaultInstance()));
        }
    }

    /** The map that answers an epoch request follows every map that was chosen before. */
    private void awaitNextMap() {
        int memberId = nodeRecord.getMemberId();
        Member member = ShardRecords.findMemberById(getShardMap(), memberId);
        if (member != null && isMajorityLostWithout(memberId)) {
            isFinished = true;
            batches.saveNodeRecord(nodeRecord);
            batches.runAfterSync(() -> {
                throw new RestartException(
                        "Shard map version %d has given up the other side of the forced start, so this disk is kept"
                                .formatted(getShardMap().getVersion()));
            });
        } else if (member == null || member.getEpochToken() == runId) {
            awaitsNextMap = false;
            startChecks();
        } else {
            sender.sendToControllers(
                    getShardMap(),
                    memberId,
                    Handshake.newBuilder()
                            .setEpochRequest(EpochRequest.newBuilder()
                                    .setMemberId(memberId)
                                    .setToken(runId)));
        }
    }

    /** The start-up check has found a majority without the member in the map of {@code discard}. */
    private boolean isMajorityLostWithout(int memberId) {
        return getShardMap().getShardsList().stream()
                .anyMatch(shard -> ShardRecords.getSourceId(shard, nodeRecord.getSite()) == memberId
                        && ShardRecords.countSources(shard, id -> id != memberId) < ShardRecords.getMajority(shard));
    }

    private void finishCheck(int shard) {
        checksByShard.remove(shard);
        startChecks();
    }

    private void startChecks() {
        while (isStored
                && !awaitsNextMap
                && nextShard < diskShardMap.getShardsCount()
                && checksByShard.size() < ReleaseCheck.MAX_CHECKS) {
            int shard = nextShard++;
            ReleaseCheck check = new ReleaseCheck(checkContext, shard, mayHaveLostAnyGroup(shard));
            checksByShard.put(shard, check);
            check.advanceCheck();
        }
    }

    private boolean mayHaveLostAnyGroup(int shard) {
        Shard own = diskShardMap.getShards(shard);
        // The peers that have proved a rollback may have been restored too, with no new generation yet.
        return !discard.getIsRedundant()
                || ShardRecords.getSourceId(own, nodeRecord.getSite()) != nodeRecord.getMemberId()
                || ShardRecords.getGeneration(own)
                        != ShardRecords.getGeneration(getShardMap().getShards(shard));
    }
}
