package io.kopra.core.fork;

import io.kopra.core.cluster.Topology;
import io.kopra.core.model.Ballots;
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

/**
 * Saves the uncommitted entries that another ballot overwrites after this node has restarted or regained a majority. Normally no majority
 * has accepted them. But if a voter was rolled back meanwhile, their leader may have acknowledged them, and this tail may be the last copy.
 *
 * <p>It also saves the rows and committed entries that give way to a longer log whose history id at their position is unknown, while
 * a site that may have voted for them is silent or was just rebuilt.
 *
 * <p>A copy is deleted once {@link RollbackSuspects} has verified its shard, and reported if a voter is rebuilt first.
 */
public final class OverwrittenEntries {
    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final Topology topology;
    private final ReplicaSaver saver;
    private final SavedCopies copies;
    private final RollbackSuspects suspects;

    private long nextReviewNanos;

    public OverwrittenEntries(
            NodeRuntime runtime, LocalVoter localVoter, ReplicaLog replicaLog, ReplicaSaver saver, SavedCopies copies) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.topology = localVoter.topology();
        this.saver = saver;
        this.copies = copies;
        nextReviewNanos = runtime.getNowNanos();
        suspects = new RollbackSuspects(runtime, localVoter);
        replicaLog.setOverwriteListener(this::saveEntries);
        replicaLog.setSkipListener(this::saveBeforeSkip);
    }

    private void saveEntries(Replica replica, long firstPosition) {
        // This process has acknowledged nothing that it has not committed.
        if (suspects.mayBeForked(replica.getShard()) && !localVoter.isOwnBallot(replica.getAcceptedBallot())) {
            saver.saveTail(replica, firstPosition);
        }
    }

    /** If an outage began with the next entry, {@link HistoryPoints} has compared that entry's base. That is the usual case. */
    private void saveBeforeSkip(Replica replica, GroupState laterState) {
        if (!laterState.getOutagePositionsList().contains(replica.getCommitPosition() + 1)) {
            saveIfVoterIsSuspect(replica);
        }
    }

    /** Called before {@code message} is handled. Its sender has compared the ids only if it is at the same position. */
    public void saveBeforeTrim(Replica replica, ReplicaMessage message) {
        if (replica.hasRows() || replica.getStablePosition() == replica.getCommitPosition()) {
            return;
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
        if (unverifiedPosition > replica.getStablePosition() && replica.checksForks()) {
            saveIfVoterIsSuspect(replica);
        }
    }

    private void saveIfVoterIsSuspect(Replica replica) {
        // A recovery or a forced start discards entries by design.
        long generation = ShardRecords.getGeneration(topology.getShardMap().getShards(replica.getShard()));
        if ((suspects.findSuspectSites(replica.getShard()) & ~replica.getState().getAbsentSites()) != 0
                && replica.getState().getShardGeneration() == generation) {
            saver.saveInBackground(replica);
        }
    }

    public void runTick() {
        suspects.runTick();
        if (runtime.getNowNanos() >= nextReviewNanos) {
            nextReviewNanos = runtime.getNowNanos() + runtime.intervals().leaseNanos();
            reviewCopies();
        }
    }

    private void reviewCopies() {
        for (SavedCopyRecord record : copies.listRecords(SavedCopyRecord.Stage.UNCONFIRMED)) {
            int shard = topology.computeShard(record.getCopy().getGroupId());
            if (suspects.findRebuiltSites(shard) != 0) {
                copies.saveRecord(record.toBuilder()
                        .setStage(SavedCopyRecord.Stage.REPORTED)
                        .build());
            } else if (suspects.isVerified(shard)) {
                copies.deleteCopy(record);
            }
        }
    }
}
