package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.HistoryPoints;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.LogId;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.RecordCodec;
import io.kopra.core.wire.TransferChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/** Changes the durable state of replicas: applies each record, and appends it and its effects to the open batch. */
public final class ReplicaLog {
    private static final int MAX_TIMED_BEHIND_GROUPS = 1024;

    /** Learns of each committed entry as it is applied, in order. It must not change the replica's durable state. */
    public interface CommitListener {
        void handleCommit(Replica replica, Entry entry);
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final BatchWriter batches;
    private final ReplicaCache cache;
    private final List<CommitListener> commitListeners = new ArrayList<>();
    private final Replica.Effector effector = new LiveEffector();
    private final long[] behindCounts;
    private final BackfillCounts backfills;
    private ObjLongConsumer<Replica> overwriteListener = (_, _) -> {};
    private BiConsumer<Replica, GroupState> skipListener = (_, _) -> {};
    private ObjLongConsumer<Replica> recoveryListener = (_, _) -> {};
    private Consumer<Replica> forkSuspicionListener = _ -> {};

    /** By group id, when the group fell behind, for a bounded number of those that are behind. */
    private final Map<String, Long> behindSinceNanos = new HashMap<>();

    public ReplicaLog(
            NodeRuntime runtime, Topology topology, BatchWriter batches, ReplicaCache cache, RecoveredState recovered) {
        this.runtime = runtime;
        this.topology = topology;
        this.batches = batches;
        this.cache = cache;
        behindCounts = new long[topology.getShardMap().getShardsCount()];
        recovered.behindCounts().forEach((shard, count) -> behindCounts[shard] = count);
        backfills = new BackfillCounts(batches, behindCounts.length, recovered.backfillCounts());
    }

    public BackfillCounts getBackfills() {
        return backfills;
    }

    /** Deletes the replicas of those of {@code shards} in which no group is in use, and returns these shards. */
    public BitSet dropIdleShards(BitSet shards) {
        BitSet idleShards = cache.removeIdleShards(shards);
        idleShards.stream().forEach(shard -> {
            behindCounts[shard] = 0;
            backfills.clearShard(shard);
            batches.saveDroppedShard(shard);
        });
        return idleShards;
    }

    /** {@code listener} gets the first position of the tail that a record is about to replace by another entry, or to truncate. */
    public void setOverwriteListener(ObjLongConsumer<Replica> listener) {
        overwriteListener = listener;
    }

    /** {@code listener} gets the state of each skip that {@link Replica#skipsWithoutProof}, before the skip is applied. */
    public void setSkipListener(BiConsumer<Replica, GroupState> listener) {
        skipListener = listener;
    }

    /** {@code listener} gets the position of the rows from which a group has gone on, before a skip discards later writes. */
    public void setRecoveryListener(ObjLongConsumer<Replica> listener) {
        recoveryListener = listener;
    }

    public void setForkSuspicionListener(Consumer<Replica> listener) {
        forkSuspicionListener = listener;
    }

    /** Has the replica's history compared with those of the other voters. */
    public void reportForkSuspicion(Replica replica) {
        forkSuspicionListener.accept(replica);
    }

    /** A tail that does not follow the committed entries was reported when its predecessor was replaced. */
    private void reportOverwrite(Replica replica, long position) {

        if (position > 0 && !replica.hasConflictingTail()) {
            overwriteListener.accept(replica, position);
        }
    }

    private java.util.function.BiPredicate<Replica, GroupState> skipGuard = (_, _) -> true;

    public void setSkipGuard(java.util.function.BiPredicate<Replica, GroupState> guard) {
        skipGuard = guard;
    }

    /** Returns false if {@code record} discards data whose copy is not yet durable. */
    public boolean admitSkip(Replica replica, GroupRecord record) {
        GroupState laterState = record.getSkip().getState();
        return !replica.skipsWithoutProof(record)
                || HistoryPoints.hasLaterRecovery(laterState, replica.getState())
                || skipGuard.test(replica, laterState);
    }

    /** Every skip passes here, so this decides whether the rows and entries that it discards may be the last copy. */
    private void applyRecord(Replica replica, GroupRecord record) {
        GroupState laterState = record.getSkip().getState();
        if (record.hasSkip() && HistoryPoints.hasLaterRecovery(laterState, replica.getState())) {
            recoveryListener.accept(replica, laterState.getLastRecovery().getRowsPosition());
        } else {
            if (replica.hasTail()) {
                reportOverwrite(replica, replica.findOverwrittenPosition(record));
            }
            if (replica.skipsWithoutProof(record)) {
                skipListener.accept(replica, laterState);
            }
        }
        replica.applyRecord(record, effector);
    }

    public void addCommitListener(CommitListener listener) {
        commitListeners.add(listener);
    }

    /**
     * Returns the number of groups in this node's shards, cached or not, that have been {@link WorkKind#BEHIND} for the retry
     * interval. Under load some group is always marked briefly, because a change list has overtaken its entry.
     */
    public long countLaggingGroups() {
        long cutoffNanos = runtime.getNowNanos() - runtime.intervals().getRetryNanos();
        behindSinceNanos.values().removeIf(sinceNanos -> sinceNanos <= cutoffNanos);
        long behindCount = IntStream.range(0, behindCounts.length)
                .mapToLong(shard -> topology.findVoters(shard) == null ? 0 : behindCounts[shard])
                .sum();
        return Math.max(0, behindCount - behindSinceNanos.size());
    }

    /** Applies {@code record} to the replica, and appends it to the open batch. */
    public void logRecord(Replica replica, GroupRecord.Builder record) {
        if (contradictsOwnLeadership(replica, record)) {
            Ballot ballot = replica.getPromisedBallot();
            record.setPromisedBallot(ballot.toBuilder().setRound(ballot.getRound() + 1));
        }
        long supersededPosition = replica.findSupersededPosition(record);
        if (supersededPosition > 0) {
            // An empty copied tail ends the log before that position, and is no vote.
            record.getCopiedTailBuilder().setBallot(replica.getAcceptedBallot()).setFirstPosition(supersededPosition);
        }
        GroupRecord built = record.setGroupId(replica.getGroupId()).build();
        int previousKinds = replica.getWorkKinds();
        applyRecord(replica, built);
        batches.countEntries(replica, Replica.countEntries(built));
        RecordCodec.writeRecord(batches.startRecord(), built);
        finishRecord(replica, previousKinds);
    }

    /**
     * Returns whether a leader learns entries that its log lacks, and no higher ballot. Its election has then missed them because
     * a voter had lost them. It must stop leading, or it would acknowledge its own writes for their positions.
     */
    private boolean contradictsOwnLeadership(Replica replica, GroupRecord.Builder record) {
        return record.getLearnedEntriesCount() > 0
                && replica.getPromisedBallot().getMemberId() == topology.getMemberId()
                && Ballots.isSame(replica.getPromisedBallot(), replica.getAcceptedBallot())
                && !Ballots.isHigher(record.getPromisedBallot(), replica.getPromisedBallot())
                && (replica.getCommitPosition() + record.getLearnedEntriesCount() > replica.getLastPosition()
                        || replica.findOverwrittenPosition(record.build()) > 0);
    }

    /** Like {@link #logRecord} for each record of {@code chunk}. The WAL gets the compressed frame. */
    public void logTransfer(TransferChunk chunk, Function<String, Replica> replicaFinder) {
        RecordCodec.writeTransfer(batches.startRecord(), chunk.frame());
        batches.countExpandedBytes(Math.max(0, chunk.sizeBytes() - chunk.frame().size()));
        for (GroupRecord record : chunk.records()) {
            Replica replica = replicaFinder.apply(record.getGroupId());
            int previousKinds = replica.getWorkKinds();
            applyRecord(replica, record);
            batches.countEntries(replica, Replica.countEntries(record));
            finishRecord(replica, previousKinds);
        }
    }

    /** Like {@link #logRecord}, for a vote that replaces the log from {@code firstPosition} on. */
    public void logAccept(Replica replica, Ballot ballot, long firstPosition, List<Entry> entries) {
        int previousKinds = replica.getWorkKinds();
        reportOverwrite(replica, replica.findOverwrittenPosition(firstPosition, entries, true));
        replica.applyAccept(ballot, firstPosition, entries);
        batches.countEntries(replica, entries.size());
        RecordCodec.writeAccept(batches.startRecord(), replica.getGroupId(), ballot, firstPosition, entries);
        finishRecord(replica, previousKinds);
    }

    /** Like {@link #logRecord}, for a vote for all entries of {@code accept}. */
    public void logAccept(Replica replica, Accept accept) {
        int previousKinds = replica.getWorkKinds();
        reportOverwrite(replica, replica.findOverwrittenPosition(accept.firstPosition(), accept.entries(), true));
        replica.applyAccept(accept.ballot(), accept.firstPosition(), accept.entries());
        batches.countEntries(replica, accept.entries().size());
        batches.startRecord().appendFields(accept.walRecord());
        finishRecord(replica, previousKinds);
    }

    /** Like {@link #logRecord}, for the commit and stable positions. */
    public void logProgress(Replica replica, long commitPosition, long stablePosition) {
        int previousKinds = replica.getWorkKinds();
        replica.applyProgress(commitPosition, stablePosition, effector);
        RecordCodec.writeProgress(batches.startRecord(), replica.getGroupId(), commitPosition, stablePosition);
        finishRecord(replica, previousKinds);
    }

    private void finishRecord(Replica replica, int previousKinds) {
        if (WorkKind.BEHIND.isIn(previousKinds ^ replica.getWorkKinds())) {
            behindCounts[replica.getShard()] += WorkKind.BEHIND.isIn(previousKinds) ? -1 : 1;
            if (WorkKind.BEHIND.isIn(previousKinds)) {
                behindSinceNanos.remove(replica.getGroupId());
            } else if (behindSinceNanos.size() < MAX_TIMED_BEHIND_GROUPS) {
                behindSinceNanos.put(replica.getGroupId(), runtime.getNowNanos());
            }
        }
        if (WorkKind.BACKFILL.isIn(previousKinds ^ replica.getWorkKinds())) {
            backfills.addGroups(replica.getShard(), replica.isBackfilling() ? 1 : -1);
        }
        cache.markDirty(replica);
    }

    /** Handles an accept from a peer's change list. It may be from a fork if its leader has also missed this replica's last entry. */
    public void logListedAccept(Replica replica, LogId accept) {
        logMarkIfBehind(replica, accept);
        if (SiteSets.contains(
                replica.getState().getAbsentSites(), accept.getBallot().getSite())) {
            reportForkSuspicion(replica);
        }
    }

    /** Marks the replica if it cannot account for {@code accept}. */
    public void logMarkIfBehind(Replica replica, LogId accept) {
        LogId mark = replica.getMark();
        if (!replica.accountsFor(accept.getBallot(), accept.getPosition())
                && (mark == null || !Ballots.selectHigherMark(mark, accept).equals(mark))) {
            runtime.events().countEvents(EventCounts.Event.MARKED_GROUPS, mark == null ? 1 : 0);
            logRecord(replica, GroupRecord.newBuilder().setMark(accept));
        }
    }

    /** Raises the replica's promise to {@code ballot} if it is lower. */
    public void logPromiseIfHigher(Replica replica, Ballot ballot) {
        if (Ballots.isHigher(ballot, replica.getPromisedBallot())) {
            logRecord(replica, GroupRecord.newBuilder().setPromisedBallot(ballot));
        }
    }

    /** Returns whether every change to the replica is in the synced WAL. */
    public boolean isDurable(Replica replica) {
        return replica.lastSequence <= batches.getSyncedSequence();
    }

    private final class LiveEffector implements Replica.Effector {
        @Override
        public void applyEffects(Replica replica, ByteString effects) {
            batches.addWrite(new StoreWrite.ApplyEffects(replica.getGroupKey(), effects));
            if (replica.unwrittenEffects == null) {
                replica.unwrittenEffects = new ArrayDeque<>(1);
                batches.countUnwrittenReplica();
            }
            if (replica.hasRows()) {
                batches.countOverlayBytes(RowOverlay.estimateOverheadBytes(effects) + effects.size());
            }
            ArrayDeque<ByteString> unwritten = replica.unwrittenEffects;
            unwritten.add(effects);
            replica.appliedEffectsCount++;
            batches.runAfterWrite(() -> {
                unwritten.removeFirst();
                if (unwritten.isEmpty()) {
                    replica.unwrittenEffects = null;
                }
            });
        }

        @Override
        public void handleCommit(Replica replica, Entry entry) {
            for (CommitListener listener : commitListeners) {
                listener.handleCommit(replica, entry);
            }
        }
    }
}
