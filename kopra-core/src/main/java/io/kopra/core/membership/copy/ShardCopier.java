package io.kopra.core.membership.copy;

import com.google.common.collect.Maps;
import io.kopra.api.proto.Backfill;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.core.clock.ClusterClocks;
import io.kopra.core.clock.ConfirmedCountdown;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.CopyReply;
import io.kopra.core.proto.MemberReport;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the shards that this node is learning or joining, a bounded number at a time, and records each copy that is complete. During
 * a {@link Resync} it copies the shards of that instead.
 */
public final class ShardCopier {
    private static final int MAX_COPIES = 128;

    /** The node does not vote meanwhile, and most copies of a resync are one small listing, so round trips dominate. */
    private static final int MAX_RESYNC_COPIES = 512;

    private static final int MAX_PAGE_GROUPS = 512;

    /**
     * A shard whose data is here, and that waits for its change lists to be stored and for older leases to end.
     *
     * @param leaseWait null once the copy is being saved
     */
    private record FinishedCopy(
            long joinEpoch, long listedSequence, @Nullable ConfirmedCountdown leaseWait) {}

    private final NodeRuntime runtime;
    private final Topology topology;
    private final BatchWriter batches;
    private final ShardTerms terms;
    private final CopyContext context;
    private final ClusterClocks clocks;
    private final ShardCleaner cleaner;
    /** A learner is kept until the copy of its cutover has ended. */
    private final Map<Integer, ShardLearner> learners = new TreeMap<>();

    private final ArrayDeque<ShardCopy> waitingCopies = new ArrayDeque<>();
    private final Map<Integer, ShardCopy> copies = new TreeMap<>();
    private final Map<Integer, FinishedCopy> finishedCopies = new TreeMap<>();

    /** Durable. A copy that was reported is never repeated, because the node may become a voter at any time. */
    private final Map<Integer, Long> copiedJoinEpochs = new TreeMap<>();

    private final Set<String> forkedGroupIds = new LinkedHashSet<>();
    private final Set<Integer> silentSourceIds = new HashSet<>();

    public ShardCopier(
            CopyContext context, ClusterClocks clocks, ShardCleaner cleaner, Map<Integer, Long> recoveredJoinEpochs) {
        this.context = context;
        this.clocks = clocks;
        this.cleaner = cleaner;
        runtime = context.runtime();
        topology = context.topology();
        batches = context.batches();
        terms = context.localVoter().terms();
        copiedJoinEpochs.putAll(recoveredJoinEpochs);
        EmptiedGroups.loadCount(runtime);
    }

    /** Returns, by shard, the join epochs for which this node may be made a voter. */
    public Map<Integer, Long> getCopiedJoinEpochs() {
        return copiedJoinEpochs;
    }

    /** Adds the steps of moves and rebuilds that this node has completed. */
    public void fillReport(MemberReport.Builder report) {
        if (learners.values().stream().anyMatch(ShardLearner::lacksDiskSpace)) {
            // The controller cancels the moves, before a full disk costs this node's other shards their votes.
            report.setIsDiskFull(true);
        }
        report.putAllCopiedJoinEpochs(copiedJoinEpochs)
                .addAllLearnedShards(
                        Maps.filterValues(learners, ShardLearner::isReady).keySet())
                .putAllBackfilledJoinEpochs(collectBackfilledJoinEpochs());
    }

    /** Returns, by shard, the epoch of each join for which this node has all rows. */
    public Map<Integer, Long> collectBackfilledJoinEpochs() {
        Map<Integer, Long> joinEpochs = new TreeMap<>();
        for (int shard = 0; shard < topology.getShardMap().getShardsCount(); shard++) {
            Shard record = context.getRecord(shard);
            Backfill backfill = ShardRecords.findBackfill(record, topology.getSite());
            long joinEpoch =
                    backfill != null && ShardRecords.getVoterId(record, topology.getSite()) == topology.getMemberId()
                            ? backfill.getJoinEpoch()
                            : copiedJoinEpochs.getOrDefault(shard, 0L);
            if (joinEpoch != 0 && context.replicaLog().getBackfills().isComplete(shard)) {
                joinEpochs.put(shard, joinEpoch);
            }
        }
        return joinEpochs;
    }

    private void reviewLearner(int shard) {
        Shard record = context.getRecord(shard);
        boolean isLearning = ShardRecords.isLearner(record, topology.getMemberId()) && cleaner.isUsable(shard);
        ShardLearner learner = learners.get(shard);
        if (!cleaner.isUsable(shard)
                || (learner != null
                        && (!learner.hasCurrentGeneration() || (!isLearning && getJoinEpoch(shard) == 0)))) {
            removeLearner(shard);
            removeCopy(shard);
        }
        if (isLearning) {
            learners.computeIfAbsent(
                    shard,
                    _ -> new ShardLearner(context, shard, () -> {
                        ShardCopy copy = copies.get(shard);
                        return copy != null && copy.isPulling();
                    }));
        }
        context.rowFetcher().setLearning(shard, isLearning);
    }

    private void removeLearner(int shard) {
        ShardLearner learner = learners.remove(shard);
        if (learner != null) {
            learner.getFollower().closeFollower();
        }
    }

    @Nullable
    ShardLearner findLearner(int shard) {
        return learners.get(shard);
    }

    void finishPass(int shard) {
        Objects.requireNonNull(learners.get(shard)).finishPass();
        copies.remove(shard);
    }

    /** Cancels the copies that the current map does not call for, and queues the new ones. */
    public void reviewJoins() {
        waitingCopies.clear();
        IntStream.range(0, topology.getShardMap().getShardsCount()).forEach(this::reviewLearner);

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
        for (int shard = 0; shard < topology.getShardMap().getShardsCount(); shard++) {
            if (getJoinEpoch(shard) != 0
                    && !copies.containsKey(shard)
                    && !finishedCopies.containsKey(shard)
                    && !copiedJoinEpochs.containsKey(shard)
                    && cleaner.isUsable(shard)) {
                waitingCopies.add(new ShardCopy(context, this, shard, getJoinEpoch(shard), null));
            }
        }
        startCopies();
    }

    void queueResync(int shard, Resync resync) {
        waitingCopies.add(new ShardCopy(context, this, shard, 0, resync));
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

    /** Called when {@code memberId} has restarted, before its resync can list this node. */
    public void discardListings(int memberId) {
        copies.values().forEach(copy -> copy.discardListing(memberId));
    }

    /** Called once per tick. */
    public void advanceCopies() {
        reportForks();
        List.copyOf(copies.values()).forEach(ShardCopy::retryStep);
        startCopies();
        new TreeMap<>(learners).forEach((shard, learner) -> {
            if (getJoinEpoch(shard) == 0
                    && copies.size() < MAX_COPIES
                    && !copies.containsKey(shard)
                    && learner.tryStartPass()) {
                waitingCopies.add(new ShardCopy(context, this, shard, 0, null));
                startCopies();
            }
            learner.getFollower().runTick();
        });
        finishedCopies.forEach((shard, copy) -> {
            if (copy.leaseWait() != null
                    && copy.leaseWait().measureLeftNanos() == 0
                    && context.changeLog().isSettledThrough(copy.listedSequence())) {
                saveCopiedShard(shard, copy.joinEpoch());
            }
        });
    }

    /** Two sides of equal length leave no mark, so only a request or the scrubber would find their fork again. */
    void recordForks(Set<String> groupIds) {
        forkedGroupIds.addAll(groupIds);
    }

    /** Waits until every member that may hold the other side votes, and handles the probe. */
    private void reportForks() {
        for (String groupId : List.copyOf(forkedGroupIds)) {
            Shard record = context.getRecord(topology.computeShard(groupId));
            if (topology.isHistoryVerified()
                    && !topology.getGenerationGate().blocksGroup(groupId)
                    && ShardRecords.streamJoinerIds(record).findAny().isEmpty()) {
                forkedGroupIds.remove(groupId);
                context.replicas().withReplica(groupId, replica -> {
                    if (context.localVoter().findVoters(replica) != null) {
                        context.replicaLog().reportForkSuspicion(replica);
                    }
                });
            }
        }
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
        ShardLearner learner = learners.get(reply.getShard());
        // A learner is no peer of the voters, so their start-up checks have not compared their disks with its copy.
        if (reply.getHeaderPage().getAwaitsGeneration()
                && getJoinEpoch(reply.getShard()) != 0
                && cleaner.tryDiscardLearnedCopy(reply.getShard())) {
            reviewLearner(reply.getShard());
        } else if (reply.hasHeaderPage() && copy != null) {
            copy.handleReply(source, reply);
        } else if (reply.hasCommitPage() && learner != null) {
            learner.getFollower().handlePage(reply.getRequestId(), reply.getCommitPage());
        } else {
            context.rowFetcher().getStreams().handleReply(reply);
        }
    }

    /**
     * A reader that has not heard of the join holds grants from a majority, and thus from a source. That source grants
     * nothing more in the old epoch, so after {@code maxLeaseNanos} no read depends on the former member's grants.
     */
    void finishCopy(int shard, long joinEpoch, long maxLeaseNanos) {
        copies.remove(shard);
        removeLearner(shard);
        cleaner.keepLearnedCopy(shard);
        terms.renewJoinedTerms(shard);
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

    /** The large tails that all pages pin take about half of the size from which further loads wait. */
    long getPageTailBytes() {
        return Math.max(1, runtime.getAccount(MemoryUse.OTHER_TAILS).getLimitBytes() / (3L * copies.size()));
    }

    /** Pages stop waiting for a source that has let a listing time out, until it answers again. */
    void recordSilentSource(int memberId) {
        silentSourceIds.add(memberId);
    }

    boolean isSilentSource(int memberId) {
        return silentSourceIds.contains(memberId);
    }
}
