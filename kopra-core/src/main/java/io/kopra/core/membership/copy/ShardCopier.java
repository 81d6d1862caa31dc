package io.kopra.core.membership.copy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.kopra.api.proto.Member;
import io.kopra.core.catchup.BulkPacer;
import io.kopra.core.clock.ClusterClocks;
import io.kopra.core.clock.ConfirmedCountdown;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.coordinator.ChangeLog;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.CopyReply;
import io.kopra.core.proto.CopyRequest;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.proto.PullGroups;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.ByteBudget;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies the shards that this node is joining, a bounded number at a time, and records each copy that is complete. During
 * a {@link Resync} it copies the shards of that instead.
 */
public final class ShardCopier {
    private static final int MAX_COPIES = 128;

    /** The node does not vote meanwhile, and most copies of a resync are one small listing, so round trips dominate. */
    private static final int MAX_RESYNC_COPIES = 512;

    private static final int MAX_PAGE_GROUPS = 512;
    private static final int MIN_CHUNK_BYTES = 128;
    static final int MAX_CHUNK_BYTES = 256 << 10;

    /** A link drops frames when 16 MiB are queued, and large live entries share the bulk lane. */
    private static final long MAX_BYTES_PER_SOURCE = 12 << 20;

    /**
     * A shard whose data is here, and that waits for its change lists to be stored and for older leases to end.
     *
     * @param leaseWait null once the copy is being saved
     */
    private record FinishedCopy(
            long joinEpoch, long listedSequence, @Nullable ConfirmedCountdown leaseWait) {}

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LocalVoter localVoter;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final ReplicaLog replicaLog;
    private final ShardTerms terms;
    private final ClusterClocks clocks;
    private final MembershipSender sender;
    private final ChangeLog changeLog;
    private final BulkPacer pacer;
    private final ChunkReceiver.Budgets chunkBudgets;
    private final ArrayDeque<ShardCopy> waitingCopies = new ArrayDeque<>();
    private final Map<Integer, ShardCopy> copies = new TreeMap<>();
    private final Map<Integer, FinishedCopy> finishedCopies = new TreeMap<>();

    /** Durable. A copy that was reported is never repeated, because the node may become a voter at any time. */
    private final Map<Integer, Long> copiedJoinEpochs = new TreeMap<>();

    private final Set<Integer> silentSourceIds = new HashSet<>();
    private final Multiset<Integer> streamSourceIds = HashMultiset.create();

    public ShardCopier(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            BatchWriter batches,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            ShardTerms terms,
            ClusterClocks clocks,
            MembershipSender sender,
            ChangeLog changeLog,
            BulkPacer pacer,
            Map<Integer, Long> recoveredJoinEpochs) {
        this.runtime = runtime;
        this.topology = topology;
        this.localVoter = localVoter;
        this.batches = batches;
        this.replicas = replicas;
        this.replicaLog = replicaLog;
        this.terms = terms;
        this.clocks = clocks;
        this.sender = sender;
        this.changeLog = changeLog;
        this.pacer = pacer;
        long transferBytes = runtime.settings().capacity().getTransferBytes();
        chunkBudgets = new ChunkReceiver.Budgets(new ByteBudget(transferBytes), new ByteBudget(transferBytes / 2));
        copiedJoinEpochs.putAll(recoveredJoinEpochs);
    }

    /** Returns, by shard, the join epochs for which this node may be made a voter. */
    public Map<Integer, Long> getCopiedJoinEpochs() {
        return copiedJoinEpochs;
    }

    /** Cancels the copies that the current map does not call for, and queues the new ones. */
    public void reviewJoins() {

        copies.entrySet().removeIf(copy -> {
            boolean isObsolete = copy.getValue().getJoinEpoch() != getJoinEpoch(copy.getKey());
            if (isObsolete) {
                copy.getValue().releasePage();
            }
            return isObsolete;
        });
        copies.values().forEach(ShardCopy::reviewEpoch);
        finishedCopies.entrySet().removeIf(copy -> copy.getValue().joinEpoch() != getJoinEpoch(copy.getKey()));
        copiedJoinEpochs.entrySet().removeIf(copy -> copy.getValue() != getJoinEpoch(copy.getKey()));
        waitingCopies.clear();
        for (int shard = 0; shard < topology.getShardMap().getShardsCount(); shard++) {
            if (getJoinEpoch(shard) != 0
                    && !copies.containsKey(shard)
                    && !finishedCopies.containsKey(shard)
                    && !copiedJoinEpochs.containsKey(shard)) {
                waitingCopies.add(new ShardCopy(
                        runtime,
                        topology,
                        localVoter,
                        batches,
                        replicas,
                        replicaLog,
                        terms,
                        this,
                        shard,
                        getJoinEpoch(shard),
                        null));
            }
        }
    }

    void queueResync(int shard, Resync resync) {
        waitingCopies.add(new ShardCopy(
                runtime, topology, localVoter, batches, replicas, replicaLog, terms, this, shard, 0, resync));
        startCopies();
    }

    /** Ends the shard's copy, whatever its state. */
    void removeCopy(int shard) {
        ShardCopy copy = copies.remove(shard);
        if (copy == null) {
            waitingCopies.removeIf(waiting -> waiting.getShard() == shard);
        } else {
            copy.releasePage();
        }
        startCopies();
    }

    /** Called once per tick. */
    public void advanceCopies() {
        List.copyOf(copies.values()).forEach(ShardCopy::retryStep);
        startCopies();
        finishedCopies.forEach((shard, copy) -> {
            if (copy.leaseWait() != null
                    && copy.leaseWait().measureLeftNanos() == 0
                    && changeLog.isSettledThrough(copy.listedSequence())) {
                saveCopiedShard(shard, copy.joinEpoch());
            }
        });
    }

    private void startCopies() {
        int maxCopyCount = topology.isDiskVerified() ? MAX_COPIES : MAX_RESYNC_COPIES;
        while (copies.size() < maxCopyCount && !waitingCopies.isEmpty()) {
            ShardCopy copy = waitingCopies.remove();
            int shard = copy.getShard();
            copies.put(shard, copy);
            runtime.timers().scheduleAfter(0, () -> {
                if (copy.equals(copies.get(shard))) {
                    copy.startPage();
                }
            });
        }
    }

    public void handleReply(Member source, CopyReply reply) {
        silentSourceIds.remove(source.getMemberId());
        ShardCopy copy = copies.get(reply.getShard());
        if (copy != null) {
            copy.handleReply(source, reply);
        }
    }

    /**
     * A reader that has not heard of the join holds grants from a majority, and thus from a source. That source grants
     * nothing more in the old epoch, so after {@code maxLeaseNanos} no read depends on the former member's grants.
     */
    void finishCopy(int shard, long joinEpoch, long maxLeaseNanos) {
        copies.remove(shard);
        terms.renewHeldTerms(shard);
        // A member whose shard returns has forgotten its ballots of term 0, and could repeat one. In that term it would
        // also continue only its own rounds, so each group of the former member would need an election.
        if (terms.getTerm(shard, topology.getSite()) == 0) {
            terms.startTerm(shard, topology.getSite());
        }
        terms.saveTerms();
        ConfirmedCountdown leaseWait = clocks.createCountdown();
        leaseWait.restartCountdown(maxLeaseNanos);
        finishedCopies.put(shard, new FinishedCopy(joinEpoch, batches.getOpenSequence(), leaseWait));
        batches.runAfterLazySync(() -> {});
        startCopies();
    }

    private void saveCopiedShard(int shard, long joinEpoch) {
        finishedCopies.put(shard, new FinishedCopy(joinEpoch, 0, null));
        batches.saveMetadata(
                StoreKeys.createShardValueKey(StoreKeys.COPIED_JOIN_EPOCHS, shard), StoreKeys.encodeLong(joinEpoch));
        batches.runAfterLazySync(() -> {
            if (getJoinEpoch(shard) == joinEpoch) {
                runtime.countEvent(EventCounts.Event.COPIED_SHARDS);
                finishedCopies.remove(shard);
                copiedJoinEpochs.put(shard, joinEpoch);
            }
        });
    }

    private long getJoinEpoch(int shard) {
        return ShardRecords.getJoinEpoch(
                topology.getShardMap().getShards(shard), topology.getSite(), topology.getMemberId());
    }

    /** The replicas of all pages in flight are pinned, and take at most half of the cache. */
    int getPageGroupCount() {
        return Math.clamp(runtime.settings().capacity().maxCachedGroups() / (2 * copies.size()), 2, MAX_PAGE_GROUPS);
    }

    /** Gives {@code request} one copy's share of the bytes in flight, in at least two chunks. */
    PullGroups.Builder limitRequest(int sourceId, PullGroups.Builder request) {
        long totalBytes = Math.min(
                MAX_BYTES_PER_SOURCE * streamSourceIds.elementSet().size(),
                runtime.settings().capacity().maxBufferedBytes() / 8);
        long budgetBytes = Math.min(totalBytes / copies.size(), MAX_BYTES_PER_SOURCE / streamSourceIds.count(sourceId));
        int chunkBytes = Math.clamp(budgetBytes / 2, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
        return request.setMaxBytes(chunkBytes).setWindow((int) Math.max(2, budgetBytes / chunkBytes));
    }

    /** Returns the source of each open stream. The copies maintain it. */
    Multiset<Integer> getStreamSourceIds() {
        return streamSourceIds;
    }

    ChunkReceiver.Budgets getChunkBudgets() {
        return chunkBudgets;
    }

    BulkPacer getPacer() {
        return pacer;
    }

    /** Pages stop waiting for a source that has let a listing time out, until it answers again. */
    void recordSilentSource(int memberId) {
        silentSourceIds.add(memberId);
    }

    boolean isSilentSource(int memberId) {
        return silentSourceIds.contains(memberId);
    }

    boolean isUnreachable(int memberId) {
        Peer peer = topology.findPeer(memberId);
        return topology.findMember(memberId) == null || (peer != null && peer.isSilent());
    }

    long createRequestId() {
        return runtime.requestIds().allocateId();
    }

    ChangeLog getChangeLog() {
        return changeLog;
    }

    void sendRequest(int memberId, CopyRequest.Builder request) {
        sender.sendMessage(memberId, Lane.BULK, MembershipMessage.newBuilder().setCopyRequest(request));
    }
}
