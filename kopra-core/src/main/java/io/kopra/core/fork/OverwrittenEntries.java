package io.kopra.core.fork;

import io.kopra.api.proto.SavedCopy;
import io.kopra.core.cluster.Topology;
import io.kopra.core.coordinator.PeerRecords;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.HistoryPoints;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.SavedCopyRecord;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.Accepted;
import io.kopra.core.wire.Applied;
import io.kopra.core.wire.Committed;
import io.kopra.core.wire.ControlMessage;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.core.wire.StableNotice;
import java.time.Duration;

/**
 * Saves the uncommitted entries that another ballot overwrites. Normally no majority has accepted them. But if a voter was rolled back,
 * their leader may have acknowledged them, and this tail may be the last copy. Such a copy is a {@code DISCARDED_TAIL}, unless this
 * node has lately restarted or regained a majority.
 *
 * <p>It also saves the rows and committed entries that give way to a longer log whose history id at their position is unknown, while
 * a site that may have voted for them is silent or was just rebuilt.
 *
 * <p>The suspicion ends once {@link RollbackSuspects} has verified the shard. If a voter is rebuilt first, the copy is reported if this node
 * or a peer has lately recorded a proven rollback. Otherwise it is only retained for some days.
 */
public final class OverwrittenEntries {
    /** How long after a peer's rollback a new copy is attributed to it. */
    private static final Duration ROLLBACK_WINDOW = Duration.ofDays(1);

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final Topology topology;
    private final ReplicaSaver saver;
    private final SavedCopies copies;
    private final RollbackSuspects suspects;

    private final PeerRollbacks peerRollbacks;

    private long nextReviewNanos;

    public OverwrittenEntries(
            NodeRuntime runtime,
            io.kopra.core.replica.BatchWriter batches,
            LocalVoter localVoter,
            ReplicaLog replicaLog,
            ReplicaSaver saver,
            SavedCopies copies,
            PeerRecords peerRecords) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.topology = localVoter.topology();
        this.saver = saver;
        this.copies = copies;
        nextReviewNanos = runtime.getNowNanos();
        suspects = new RollbackSuspects(runtime, batches, localVoter, () -> replicaLog.countLaggingGroups() > 0);
        peerRollbacks = new PeerRollbacks(runtime, topology, peerRecords);
        replicaLog.setOverwriteListener(this::saveEntries);
        replicaLog.setSkipListener(this::admitSkip);
        replicaLog.setSkipGuard(this::admitSkip);
        replicaLog.setRecoveryListener((replica, rowsPosition) -> {
            if (hasUserData(replica)) {
                saver.saveGivenUpWrites(replica, rowsPosition);
            }
        });
    }

    /** The system group only repeats the shard maps that the members have saved. */
    private static boolean hasUserData(Replica replica) {
        return !ShardRecords.isSystemGroup(replica.getGroupId());
    }

    private void saveEntries(Replica replica, long firstPosition) {
        if (!hasUserData(replica)) {
            return;
        }
        // This process has acknowledged nothing that it has not committed, but it may have adopted the entries of one
        // that has.
        if (suspects.mayBeForked(replica.getShard()) && !localVoter.isOwnBallot(replica.getAcceptedBallot())) {
            saver.saveTail(replica, firstPosition);
        } else {
            saver.retainTail(replica, firstPosition);
        }
    }

    /** If an outage began with the next entry, {@link HistoryPoints} has compared that entry's base. That is the usual case. */
    private boolean admitSkip(Replica replica, GroupState laterState) {
        return laterState.getOutagePositionsList().contains(replica.getCommitPosition() + 1) || admitDiscard(replica);
    }

    /** Called before {@code message} is handled. Its sender has compared the ids only if it is at the same position. */
    public boolean admitTrim(Replica replica, ReplicaMessage message) {
        if (replica.hasRows() || replica.getStablePosition() == replica.getCommitPosition()) {
            return true;
        }
        long commitPosition = replica.getCommitPosition();
        long unverifiedPosition = switch (message) {
            case Applied applied -> applied.position() == commitPosition ? 0 : applied.stablePosition();
            case StableNotice notice ->
                notice.stablePosition() == commitPosition
                                || (notice.held() != null
                                        && Ballots.isSame(notice.held().getBallot(), replica.getAcceptedBallot()))
                        ? 0
                        : notice.stablePosition();
            case Accept accept ->
                accept.entries().isEmpty()
                                && accept.firstPosition() <= commitPosition
                                && !Ballots.isSame(accept.ballot(), replica.getAcceptedBallot())
                        ? accept.stablePosition()
                        : 0;
            case Accepted _, Committed _, ControlMessage _ -> 0;
        };
        return unverifiedPosition <= replica.getStablePosition() || admitDiscard(replica);
    }

    private record SaveKey(String groupId, long commitPosition, long historyId) {}

    private final java.util.Map<SaveKey, Boolean> isFinishedByKey = new java.util.HashMap<>();

    private boolean admitDiscard(Replica replica) {
        if ((suspects.findSuspectSites(replica.getShard()) & ~replica.getState().getAbsentSites()) != 0
                && hasUserData(replica)) {
            SaveKey key = new SaveKey(replica.getGroupId(), replica.getCommitPosition(), replica.getState().getHistoryId());
            if (!isFinishedByKey.containsKey(key) && saver.trySaveInBackground(replica, SavedCopy.Cause.UNVERIFIED_HISTORY, SavedCopyRecord.Stage.UNCONFIRMED, () -> {
                isFinishedByKey.put(key, true);
                runtime.timers().scheduleAfter(30 * runtime.intervals().leaseNanos(), () -> isFinishedByKey.remove(key));
            })) {
                isFinishedByKey.put(key, false);
            }
            return isFinishedByKey.getOrDefault(key, false);
        }
        return true;
    }

    public void runTick() {
        suspects.runTick();
        peerRollbacks.publishRollback();
        if (peerRollbacks.tryAdoptRollback()) {
            suspects.suspectUnverifiedShards();
        }
        if (runtime.getNowNanos() >= nextReviewNanos) {
            nextReviewNanos = runtime.getNowNanos() + runtime.intervals().leaseNanos();
            reviewCopies();
        }
    }

    private void reviewCopies() {
        for (SavedCopyRecord record : copies.listRecords(SavedCopyRecord.Stage.UNCONFIRMED)) {
            int shard = topology.computeShard(record.getCopy().getGroupId());
            if (suspects.findRebuiltSites(shard) != 0) {
                // Earlier releases announce no rollback.
                boolean isRetained = runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7);
                copies.saveRecord(record.toBuilder()
                        .setStage(isRetained ? SavedCopyRecord.Stage.RETAINED : SavedCopyRecord.Stage.REPORTED)
                        .build());
            } else if (suspects.isVerified(shard)) {
                if (record.getCopy().getCause() == SavedCopy.Cause.OVERWRITTEN_ENTRIES && copies.canRetainTails()) {
                    copies.saveRecord(record.toBuilder()
                            .setStage(SavedCopyRecord.Stage.DISCARDED_TAIL)
                            .build());
                } else {
                    copies.deleteCopy(record);
                }
            }
        }
        long wallMillis = runtime.environment().clock().getWallMillis();
        for (SavedCopyRecord record : copies.listRecords(SavedCopyRecord.Stage.RETAINED)) {
            long savedMillis = record.getCopy().getSavedMillis();
            // The rollback may be proved long after the save, and its rebuild may start long after the proof.
            if (topology.getPeerRollbackMillis() > savedMillis - ROLLBACK_WINDOW.toMillis()) {
                copies.saveRecord(record.toBuilder()
                        .setStage(SavedCopyRecord.Stage.REPORTED)
                        .build());
            } else if (wallMillis - savedMillis >= SavedCopies.RETENTION_AFTER_DELETION.toMillis()) {
                copies.deleteCopy(record);
            }
        }
    }
}
