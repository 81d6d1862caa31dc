package io.kopra.core.transfer;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Member;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.model.HistoryPoints;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import io.kopra.core.paxos.Learner;
import io.kopra.core.paxos.Retention;
import io.kopra.core.proto.CopyChunk;
import io.kopra.core.proto.CopyRequest;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.HistoryPoint;
import io.kopra.core.proto.PulledGroup;
import io.kopra.core.proto.RowRange;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.TransferChunk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Builds the rows of the full replicas that have none, while they go on voting or learning entries (journal/moves.md). One
 * stream carries many groups of a shard. A replica trims no entry meanwhile, so a {@link RowReplay} can raise the rows.
 */
public final class RowFetcher {
    private static final int MAX_GROUPS_PER_STREAM = 64;
    /** Enough to fill the links of several sources. */
    private static final int MAX_BULK_STREAMS = 32;
    /** An urgent stream often has one small group, so round trips dominate. */
    private static final int MAX_STREAMS = 256;
    /** Stored ranges are kept at least this long without progress, which limits how often a transfer is repeated. */
    private static final int MIN_PAUSE_LEASES = 16;

    private static final int ENTRY_TIMEOUT_LEASES = 2;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final ReplicaLog replicaLog;
    private final Learner learner;
    private final Retention retention;
    private final InboundStreams streams;
    private final RowSources sources;
    private final RowReplay.Resources replayResources;
    private final ActiveGroups<RowTransfer> transfers = new ActiveGroups<>();
    private final LinkedHashMap<Integer, List<RowTransfer>> urgentQueuesByShard = new LinkedHashMap<>();
    private final LinkedHashMap<Integer, List<RowTransfer>> bulkQueuesByShard = new LinkedHashMap<>();
    private final Set<RowStream> openStreams = new LinkedHashSet<>();
    private final BitSet learnedShards = new BitSet();
    private boolean isStartScheduled;

    public RowFetcher(
            NodeRuntime runtime,
            Topology topology,
            BatchWriter batches,
            ReplicaLog replicaLog,
            Learner learner,
            Retention retention,
            InboundStreams streams) {
        this.runtime = runtime;
        this.topology = topology;
        this.replicaLog = replicaLog;
        this.learner = learner;
        this.retention = retention;
        this.streams = streams;
        sources = new RowSources(runtime, topology, streams);
        replayResources = new RowReplay.Resources(runtime, batches, replicaLog, streams.getDecodedBudget());
    }

    public RowReplay.Resources getReplayResources() {
        return replayResources;
    }

    public InboundStreams getStreams() {
        return streams;
    }

    /** Has this node fetch the rows of {@code shard} as its learner, or ends that. */
    public void setLearning(int shard, boolean isLearning) {
        learnedShards.set(shard, isLearning);
    }

    public int countLearnedShards() {
        return learnedShards.cardinality();
    }

    public long getBackfillGroupCount() {
        return replicaLog.getBackfills().getGroupCount();
    }

    public boolean canFetchShard(int shard) {
        return learnedShards.get(shard) || topology.findVotersIfVoting(shard) != null;
    }

    /** Each transfer pins its replica. */
    private int getMaxTransferCount() {
        return Math.clamp(runtime.settings().capacity().maxCachedGroups() / 4, 512, 8192);
    }

    public boolean hasCapacity() {
        return transfers.getGroupCount() < getMaxTransferCount();
    }

    /** Returns how many calls of {@link #startBulkTransfer} may follow. The other half of the capacity is for urgent transfers. */
    public int countFreeBulkTransfers() {
        return getMaxTransferCount() / 2 - transfers.getGroupCount();
    }

    /** Starts the replica's transfer ahead of the bulk ones, if it needs rows. */
    public void startTransfer(Replica replica) {
        addTransfer(replica, true);
    }

    public void startBulkTransfer(Replica replica) {
        addTransfer(replica, false);
    }

    private void addTransfer(Replica replica, boolean isUrgent) {
        if (findTransfer(replica) == null && canFetchRows(replica) && !runtime.isDiskFull()) {
            RowTransfer transfer =
                    new RowTransfer(replica, getGeneration(replica.getShard()), isUrgent, runtime.getNowNanos());
            transfers.putState(replica, transfer);
            queueTransfer(transfer);
        }
    }

    private boolean canFetchRows(Replica replica) {
        return replica.needsRows()
                && canChangeRows(replica)
                && !topology.getGenerationGate().blocksGroup(replica.getGroupId());
    }

    /** Otherwise a recovery or a resync may be storing rows, or the scrubber saving them. */
    private boolean canChangeRows(Replica replica) {
        return !replica.hasRows() && !replica.hasRejectedRows() && canFetchShard(replica.getShard());
    }

    private long getGeneration(int shard) {
        return ShardRecords.getGeneration(topology.getShardMap().getShards(shard));
    }

    /** Returns the group's transfer, after ending it if it cannot finish. */
    private @Nullable RowTransfer findTransfer(Replica replica) {
        RowTransfer transfer = transfers.findState(replica);
        if (transfer == null
                || (canFetchRows(replica)
                        && transfer.isIntact()
                        && transfer.shardGeneration == getGeneration(replica.getShard()))) {
            return transfer;
        }
        endTransfer(transfer);
        return null;
    }

    private boolean isCurrent(RowTransfer transfer) {
        return transfer.equals(findTransfer(transfer.replica));
    }

    private void endTransfer(RowTransfer transfer) {
        Replica replica = transfer.replica;
        transfers.removeState(replica);
        long stablePosition = replica.finishFetchingRows();
        if (transfer.hasStoredRange() && canChangeRows(replica)) {
            replicaLog.logRecord(replica, GroupRecord.newBuilder().setDropsRows(true));
        }
        // The sources may have lost stablePosition, so a learner without rows keeps its entries, as after a restart.
        if (replica.hasRows() || topology.findVotersIfVoting(replica.getShard()) != null) {
            retention.logProgress(replica, 0, stablePosition);
        }
    }

    /** The delay lets the groups of a shard share a stream. */
    private void queueTransfer(RowTransfer transfer) {
        transfer.phase = RowTransfer.Phase.QUEUED;
        (transfer.isUrgent ? urgentQueuesByShard : bulkQueuesByShard)
                .computeIfAbsent(transfer.replica.getShard(), _ -> new ArrayList<>())
                .add(transfer);
        if (!isStartScheduled) {
            isStartScheduled = true;
            runtime.timers().scheduleAfter(runtime.intervals().getStepNanos(), () -> {
                isStartScheduled = false;
                startStreams();
            });
        }
    }

    private void startStreams() {
        startStreams(urgentQueuesByShard, MAX_STREAMS);
        startStreams(
                bulkQueuesByShard,
                MAX_BULK_STREAMS
                        + (int) openStreams.stream()
                                .filter(stream -> stream.isUrgent)
                                .count());
    }

    private void startStreams(SequencedMap<Integer, List<RowTransfer>> queuesByShard, int maxStreamCount) {
        while (!queuesByShard.isEmpty() && openStreams.size() < maxStreamCount && !streams.isBacklogged()) {
            Map.Entry<Integer, List<RowTransfer>> queue = queuesByShard.pollFirstEntry();
            List<RowTransfer> remaining = startStream(queue.getKey(), queue.getValue());
            if (!remaining.isEmpty()) {
                queuesByShard.put(queue.getKey(), remaining);
            }
        }
    }

    /** Opens a stream from the best source of the first transfer in {@code queue}, and returns those that it does not carry. */
    private List<RowTransfer> startStream(int shard, List<RowTransfer> queue) {
        List<Member> candidates = sources.listCandidates(shard);
        List<RowTransfer> carried = new ArrayList<>();
        List<RowTransfer> remaining = new ArrayList<>();
        Member source = null;
        for (RowTransfer transfer : queue) {
            if (carried.size() == MAX_GROUPS_PER_STREAM) {
                remaining.add(transfer);
            } else if (isCurrent(transfer)) {
                List<Member> bestSources = sources.selectSources(transfer, candidates);
                if (bestSources.isEmpty()) {
                    stallTransfer(transfer);
                } else {
                    source = source == null ? bestSources.getFirst() : source;
                    (bestSources.contains(source) ? carried : remaining).add(transfer);
                }
            }
        }
        if (source != null) {
            openStreams.add(new RowStream(shard, source.getMemberId(), carried));
        }
        return remaining;
    }

    /** The work index repeats a transfer that has ended. */
    private void stallTransfer(RowTransfer transfer) {
        transfer.phase = RowTransfer.Phase.STALLED;
        Replica replica = transfer.replica;
        VoterSet voters = topology.findVotersIfVoting(replica.getShard());
        if (voters != null && SiteSets.countSites(voters.getLiveSites()) == voters.getSiteCount()) {
            learner.getLostRowsDetector().recordFailure(replica, replica.getStablePosition());
        }
        if (!transfer.hasStoredRange()) {
            endTransfer(transfer);
        }
    }

    private final class RowStream implements InboundStreams.Listener {
        final boolean isUrgent;
        private final int sourceId;
        private final Map<String, RowTransfer> unfinishedTransfers = new LinkedHashMap<>();
        private final InboundStreams.Stream stream;

        RowStream(int shard, int sourceId, List<RowTransfer> carried) {
            this.sourceId = sourceId;
            isUrgent = carried.getFirst().isUrgent;
            List<PulledGroup> groups = new ArrayList<>();
            for (RowTransfer transfer : carried) {
                transfer.phase = RowTransfer.Phase.STREAMING;
                transfer.sourceId = sourceId;
                transfer.replica.startFetchingRows(sources.findVoterSite(transfer.replica, sourceId));
                unfinishedTransfers.put(transfer.replica.getGroupId(), transfer);
                groups.add(PulledGroup.newBuilder()
                        .setGroupId(transfer.replica.getGroupId())
                        .setMinRowsPosition(transfer.getMinPosition())
                        .setStartKey(transfer.nextKey)
                        .build());
            }
            stream = streams.openStream(
                    sourceId,
                    CopyRequest.newBuilder().setShard(shard).setRowsGeneration(getGeneration(shard)),
                    groups,
                    this);
        }

        @Override
        public void applyChunk(CopyChunk chunk, TransferChunk decoded) {
            Map<Integer, RowTransfer> admittedByIndex = new LinkedHashMap<>();
            for (int index = 0; index < decoded.records().size(); index++) {
                String groupId = decoded.records().get(index).getGroupId();
                RowTransfer transfer = unfinishedTransfers.get(groupId);
                if (transfer != null && isCurrent(transfer) && admitRange(transfer, chunk.getRowRanges(index))) {
                    admittedByIndex.put(index, transfer);
                } else if (transfer != null) {
                    unfinishedTransfers.remove(groupId);
                    retryElsewhere(transfer);
                }
            }
            if (admittedByIndex.size() < decoded.records().size()) {
                admittedByIndex.forEach((index, transfer) ->
                        replicaLog.logRecord(transfer.replica, decoded.records().get(index).toBuilder()));
            } else if (!admittedByIndex.isEmpty()) {
                replicaLog.logTransfer(
                        decoded, groupId -> Objects.requireNonNull(unfinishedTransfers.get(groupId)).replica);
            }
            admittedByIndex.forEach((index, transfer) -> {
                learner.getLostRowsDetector().clearFailures(transfer.replica);
                transfer.recordRange(chunk.getRowRanges(index), runtime.getNowNanos());
                if (transfer.phase != RowTransfer.Phase.STREAMING) {
                    unfinishedTransfers.remove(transfer.replica.getGroupId());
                    advanceTransfer(transfer.replica);
                }
            });
        }

        @Override
        public void finishStream(boolean isComplete) {
            if (!isComplete) {
                sources.recordTimeout(sourceId);
            }
            openStreams.remove(this);
            unfinishedTransfers.values().forEach(this::retryElsewhere);
            startStreams();
        }

        private void retryElsewhere(RowTransfer transfer) {
            transfer.failedSourceIds.add(sourceId);
            queueTransfer(transfer);
        }

        void closeIfUnneeded() {
            if (runtime.isDiskFull() || unfinishedTransfers.values().stream().noneMatch(RowFetcher.this::isCurrent)) {
                stream.closeStream();
                finishStream(true);
            }
        }
    }

    private boolean admitRange(RowTransfer transfer, RowRange range) {
        Replica replica = transfer.replica;
        HistoryPoint point = HistoryPoints.createPoint(range.getState(), true, 0, range.getPosition());
        if (HistoryPoints.areInConflict(point, replica.createHistoryPoint())) {
            replicaLog.reportForkSuspicion(replica);
            return false;
        }
        // After a skip, no entry can confirm the history of the commit position. A former voter may have missed a
        // fork's end.
        boolean isUnconfirmed = range.getPosition() == replica.getCommitPosition()
                && !range.getState().equals(replica.getState())
                && sources.findVoterSite(replica, transfer.sourceId) < 0;
        return range.getStartKey().equals(transfer.nextKey)
                && range.getPosition() >= transfer.getMinPosition()
                && !isUnconfirmed
                && transfer.copiedStates
                        .getOrDefault(range.getPosition(), range.getState())
                        .equals(range.getState());
    }

    /** Installs the rows once they are all stored, and the replica has committed their position. */
    public void advanceTransfer(Replica replica) {
        RowTransfer transfer = findTransfer(replica);
        if (transfer == null || transfer.phase != RowTransfer.Phase.AWAITING_ENTRIES) {
            return;
        }
        if (transfer.copiedStates.lastKey() <= replica.getCommitPosition()) {
            transfer.phase = RowTransfer.Phase.REPLAYING;
            new RowReplay(
                            replayResources,
                            replica,
                            transfer.copiedStates,
                            () -> isCurrent(transfer),
                            isForked -> finishReplay(transfer, isForked))
                    .replayEntries();
            return;
        }
        if (transfer.observedCommitPosition != replica.getCommitPosition()) {
            transfer.observedCommitPosition = replica.getCommitPosition();
            transfer.progressNanos = runtime.getNowNanos();
        }
        int sourceSite = sources.findVoterSite(replica, transfer.sourceId);
        if (sourceSite >= 0 && !learnedShards.get(replica.getShard())) {
            learner.fetchEntries(replica, sourceSite);
        }
    }

    private void finishReplay(RowTransfer transfer, boolean isForked) {
        Replica replica = transfer.replica;
        if (isForked) {
            replicaLog.reportForkSuspicion(replica);
        }
        if (transfer.equals(transfers.findState(replica))) {
            endTransfer(transfer);
            runtime.events().countEvents(EventCounts.Event.INSTALLED_SNAPSHOTS, replica.hasRows() ? 1 : 0);
            if (!learnedShards.get(replica.getShard())) {
                retention.queryApplied(replica);
            }
        }
    }

    /** Deletes what a transfer may have stored at a site that is no longer full, also before a restart. */
    public void dropPartialRows(Replica replica) {
        if (canChangeRows(replica) && !replica.needsRows() && findTransfer(replica) == null) {
            replicaLog.logRecord(replica, GroupRecord.newBuilder().setDropsRows(true));
        }
    }

    /** Called on a full disk, where no delete reaches partial rows. Drops those whose transfer a restart has ended. */
    public void dropOutdatedRows(Replica replica) {
        if (findTransfer(replica) == null && replica.needsRows() && replica.countUnwrittenEffects() == 0) {
            ByteString groupKey = replica.getGroupKey();
            replica.addPin();
            runtime.queryStore(snapshot -> hasStoredRow(snapshot, groupKey), hasRow -> {
                replica.removePin();
                if (hasRow && canChangeRows(replica) && findTransfer(replica) == null) {
                    replicaLog.logRecord(replica, GroupRecord.newBuilder().setDropsRows(true));
                }
            });
        }
    }

    private static boolean hasStoredRow(StoreSnapshot snapshot, ByteString groupKey) {
        List<ByteString> keys = new ArrayList<>();
        snapshot.scanRows(groupKey, ByteString.EMPTY, StoreKeys.GROUP_END, false, ReadMode.UNCACHED, (key, _) -> {
            keys.add(key);
            return false;
        });
        return !keys.isEmpty();
    }

    /** Called once per tick. */
    public void retryTransfers() {
        List.copyOf(openStreams).forEach(RowStream::closeIfUnneeded);
        transfers.visitStates((replica, transfer) -> {
            advanceTransfer(replica);
            if (!isCurrent(transfer)) {
                return;
            }
            if (isExpired(transfer)) {
                endTransfer(transfer);
            } else if (transfer.phase == RowTransfer.Phase.STALLED) {
                transfer.failedSourceIds.clear();
                queueTransfer(transfer);
            }
        });
        startStreams();
    }

    private boolean isExpired(RowTransfer transfer) {
        long idleNanos = runtime.getNowNanos() - transfer.progressNanos;
        long leaseNanos = runtime.intervals().leaseNanos();
        Replica replica = transfer.replica;
        // The ranges of an unchanged group hold no deleted value, and keep no entry from being trimmed.
        boolean isOutdated = (replica.getMark() != null
                        || replica.getCommitPosition() > transfer.observedCommitPosition)
                && idleNanos > Math.max(MIN_PAUSE_LEASES * leaseNanos, transfer.progressNanos - transfer.startNanos);
        return switch (transfer.phase) {
            case QUEUED -> runtime.isDiskFull() && (isOutdated || !transfer.hasStoredRange());
            case STALLED, AWAITING_ENTRIES ->
                idleNanos > Math.max(ENTRY_TIMEOUT_LEASES * leaseNanos, transfer.progressNanos - transfer.startNanos);
            case STREAMING, REPLAYING -> false;
        };
    }
}
