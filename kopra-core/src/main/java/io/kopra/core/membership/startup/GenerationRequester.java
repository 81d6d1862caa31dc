package io.kopra.core.membership.startup;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.coordinator.PeerRecords;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.RestartException;
import io.kopra.core.model.MapBranches;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.JumpRequest;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.replica.BatchWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Asks for a new shard generation in this node's shards while one is required. Only a map with this process's token answers
 * that: any other generation may itself be part of the lost history.
 *
 * <p>After a forced start it first asks for a map that gives up the skipped members, so that this node serves no group while
 * they could return with another history. The node then restarts, because its resync has missed what they have sent to
 * the other voters since (journal/lost-histories.md).
 */
public final class GenerationRequester {
    private final Topology topology;
    private final Messenger messenger;
    private final BatchWriter batches;
    private final PeerRecords peerRecords;
    private final StartupCheck check;
    private final boolean acceptsLostRows;
    private final Set<Integer> givenUpIds = new HashSet<>();
    private final Set<Integer> emptyIds = new HashSet<>();
    private final Consumer<JumpRequest> ownController;

    /** Odd, and so never 0. */
    private long token;

    private boolean needsRepeatedResync;
    private boolean isRestarting;

    public GenerationRequester(
            Topology topology,
            Messenger messenger,
            BatchWriter batches,
            PeerRecords peerRecords,
            long runId,
            StartupCheck check,
            Consumer<JumpRequest> ownController) {
        this.topology = topology;
        this.messenger = messenger;
        this.peerRecords = peerRecords;
        this.check = check;
        this.batches = batches;
        this.ownController = ownController;
        token = runId;
        acceptsLostRows = peerRecords.acceptsLostRows();
    }

    /** Requires a new generation if {@code next} undoes one. Must precede the saving of that map, so that a restart finds the need. */
    public void checkNextMap(ShardMap next) {
        if (undoesField(next, Shard::getGeneration)) {
            // The other branch of the map may already have the present token.
            token += 2;
            requireGeneration(undoesField(next, Shard::getResetToken));
        }
    }

    /** Requires a new generation and a new reset token in each shard of this node. */
    public void requireResetTokens() {
        token += 2;
        requireGeneration(true);
    }

    /** A forced start can be withdrawn until a map has committed it, so only the resync after that gives up rows. */
    public LostRowsPolicy getLostRowsPolicy() {
        if (acceptsLostRows && check.getAbandonedIds().isEmpty()) {
            return LostRowsPolicy.GIVE_UP;
        }
        return check.isForced() ? LostRowsPolicy.POSTPONE : LostRowsPolicy.WAIT;
    }

    /** Blocks this node's shards, and restarts it once a map has given them new reset tokens. */
    public void requireRepeatedResync() {
        needsRepeatedResync = true;
        requireResetTokens();
    }

    private boolean undoesField(ShardMap next, ToLongFunction<Shard> getField) {
        return MapBranches.undoesField(
                topology.getShardMap(), next, topology.getSite(), topology.getMemberId(), getField);
    }

    private void requireGeneration(boolean needsResetToken) {
        peerRecords.saveGenerationNeed(true, needsResetToken || peerRecords.needsResetToken());
        topology.getGenerationGate().setGenerationRequired(true);
    }

    /** Called once per tick, and after each new map. */
    public void advanceRequest() {
        topology.getGenerationGate()
                .setEarlierGrantsEndNanos(check.computeEarlierGrantsEndNanos(topology.getShardMap()));
        topology.setHasSkippedPeers(!check.getAbandonedIds().isEmpty());
        int ownId = topology.getMemberId();
        Member member = topology.findMember(ownId);
        List<Integer> skippedIds = member == null ? List.of() : updateSkippedIds(member);
        if (!skippedIds.isEmpty()) {
            if (lacksMajorityWithout(skippedIds)) {
                throw new RestartException(
                        "The forced start is withdrawn: members %s are empty, so no majority can give up members %s"
                                .formatted(emptyIds, skippedIds));
            }
            if (skippedIds.stream().allMatch(this::hasReturned) && lacksIntactMajorityWithout(List.of(ownId))) {
                throw new RestartException(
                        "The forced start is withdrawn: members %s have returned, and no map can give up this member during a backfill"
                                .formatted(skippedIds));
            }
            // The skipped members may have used any generation that was drawn before a map gives them up.
            token += 2;
            requireGeneration(true);
            handleRequest(
                    ownId,
                    JumpRequest.newBuilder()
                            .setMemberId(ownId)
                            .addAllSkippedMemberIds(skippedIds)
                            .build());
        } else if (!givenUpIds.isEmpty()
                || (needsRepeatedResync && member != null && member.getGenerationToken() == token)) {
            repeatResync();
        } else if (member != null && member.getGenerationToken() == token) {
            // A restart repeats an unfinished resync, which must again list the joining members, and may give up more
            // rows.
            peerRecords.saveGenerationNeed(false, peerRecords.needsResetToken() && !topology.isDiskVerified());
            topology.getGenerationGate().setGenerationRequired(false);
        } else if (topology.getGenerationGate().isGenerationRequired()) {
            handleRequest(
                    ownId,
                    JumpRequest.newBuilder()
                            .setMemberId(ownId)
                            .setToken(token)
                            .setIsForced(check.isForced() || peerRecords.needsResetToken())
                            .build());
        }
    }

    /**
     * Withdraws a forced start whose skipped members have all accepted this disk, while the majority that could give up either side is
     * down. The next resync fetches their votes, and needs no silent member again. Requires a finished, durable resync.
     */
    public void withdrawIfSkippedMembersAnswer(long runId, java.util.function.IntPredicate hasReportedLoss) {
        List<Integer> skippedIds = List.copyOf(check.getAbandonedIds());
        List<Integer> silentIds = topology.getPeers().stream()
                .filter(Peer::isSilent)
                .map(Peer::getMemberId)
                .toList();
        if (isRestarting
                || silentIds.isEmpty()
                || needsRepeatedResync
                || !givenUpIds.isEmpty()
                || !skippedIds.stream().allMatch(id -> hasAcceptedDisk(id) || hasReportedLoss.test(id))
                || streamSharedShards(skippedIds)
                        .noneMatch(shard -> ShardRecords.countSources(
                                        shard, id -> !skippedIds.contains(id) && !silentIds.contains(id))
                                < ShardRecords.getMajority(shard))) {
            return;
        }
        isRestarting = true;
        if (!skippedIds.stream().allMatch(this::hasAcceptedDisk)) {
            peerRecords.updateRecord(record -> record.setResyncBaseline(record.getResyncBaseline().toBuilder().setRepeatsForcedStart(true)));
            batches.runAfterSync(() -> {
                throw new RestartException("The forced start is repeated against members " + skippedIds);
            });
            return;
        }
        peerRecords.updateRecord(record -> record.setResyncBaseline(
                record.getResyncBaseline().toBuilder().clearResyncedMemberIds().addAllResyncedMemberIds(silentIds)));
        batches.runAfterSync(() -> {
            batches.startSyncWatermark(runId);
            throw new RestartException(
                    "The forced start is withdrawn: members %s have returned, and the votes of the silent members %s are fetched"
                            .formatted(skippedIds, silentIds));
        });
    }

    /** A peer that has seen a lost vote replies to no heartbeat. */
    private boolean hasAcceptedDisk(int memberId) {
        Peer peer = topology.findPeer(memberId);
        return peer != null && peer.isKnownResponsive() && peer.getRoundTripMicros() > 0;
    }

    /** Called when an empty node has the address of the member. */
    public void recordEmptyMember(int memberId) {
        emptyIds.add(memberId);
    }

    private boolean lacksMajorityWithout(List<Integer> skippedIds) {
        return streamSharedShards(skippedIds)
                .anyMatch(shard ->
                        ShardRecords.countSources(shard, id -> !skippedIds.contains(id) && !emptyIds.contains(id))
                                < ShardRecords.getMajority(shard));
    }

    /** The backfill may need this node's rows, which it serves to no peer until a map has given up one side. */
    private boolean lacksIntactMajorityWithout(List<Integer> memberIds) {
        return streamSharedShards(memberIds)
                .anyMatch(shard -> shard.getBackfillsCount() > 0
                        && ShardRecords.countIntactSources(shard, id -> !memberIds.contains(id))
                                < ShardRecords.getMajority(shard));
    }

    /** Returns this node's shards in which one of {@code memberIds} is a source, without those in a recovery. */
    private Stream<Shard> streamSharedShards(List<Integer> memberIds) {
        return topology.getShardMap().getShardsList().stream()
                .filter(shard -> !shard.getIsRecovering()
                        && ShardRecords.isStoredBy(shard, topology.getSite(), topology.getMemberId())
                        && ShardRecords.countSources(shard, memberIds::contains) > 0);
    }

    private boolean hasReturned(int memberId) {
        Peer peer = topology.findPeer(memberId);
        return peer != null && peer.isSendingHeartbeats();
    }

    private void repeatResync() {
        if (!isRestarting) {
            isRestarting = true;
            requireGeneration(true);
            peerRecords.saveAcceptanceOfLostRows();
            batches.runAfterSync(() -> {
                throw new RestartException(
                        "The shard map has committed the forced start, so the resync is repeated: givenUpMemberIds="
                                + givenUpIds);
            });
        }
    }

    /** Returns the skipped members that no map has given up yet. One of them may share a shard that moves here later. */
    private List<Integer> updateSkippedIds(Member ownMember) {
        List<Integer> skippedIds = new ArrayList<>();
        for (int memberId : check.getAbandonedIds()) {
            if (givenUpIds.contains(memberId)
                    || ShardRecords.isEvictedFromShards(topology.getShardMap(), memberId, ownMember)) {
                givenUpIds.add(memberId);
            } else {
                skippedIds.add(memberId);
            }
        }
        return skippedIds;
    }

    /** Each member that may be the controller passes a request on once, since the requester's link to it may be down. */
    public void handleRequest(int senderId, JumpRequest request) {
        ownController.accept(request);
        if (senderId == request.getMemberId()) {
            ShardMap shardMap = topology.getShardMap();
            NodeMessage message =
                    NodeMessage.newBuilder().setGenerationRequest(request).build();
            Stream.concat(
                            ShardRecords.getSystemShard(shardMap).getMemberIdsList().stream(),
                            Stream.of(shardMap.getRecoveryMemberId()))
                    .filter(memberId -> memberId != senderId
                            && memberId != topology.getMemberId()
                            && memberId != ShardRecords.NO_MEMBER)
                    .forEach(memberId -> messenger.sendToMember(memberId, Lane.CONTROL, message));
        }
    }
}
