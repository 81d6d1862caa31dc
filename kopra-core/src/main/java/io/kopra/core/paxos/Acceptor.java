package io.kopra.core.paxos;

import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.RecipientSites;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.LogId;
import io.kopra.core.proto.Prepare;
import io.kopra.core.proto.Promise;
import io.kopra.core.proto.Skip;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.HeapTails;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.Committed;
import java.util.List;

/** The voter's side of the protocol: promises, accepts and commit notices. Every vote is sent after its sync. */
public final class Acceptor {
    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final GroupMessenger groupMessenger;
    private final BatchWriter batches;
    private final ReplicaLog replicaLog;
    private final ShardTerms terms;
    private final VoteSender votes;
    private final BatchFollower batchFollower;
    private final Retention retention;
    private final Learner learner;
    private long nextForcedAcceptNanos;

    public Acceptor(
            NodeRuntime runtime,
            LocalVoter localVoter,
            GroupMessenger groupMessenger,
            BatchWriter batches,
            ReplicaLog replicaLog,
            ShardTerms terms,
            VoteSender votes,
            BatchFollower batchFollower,
            Retention retention,
            Learner learner) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.groupMessenger = groupMessenger;
        this.batches = batches;
        this.replicaLog = replicaLog;
        this.terms = terms;
        this.votes = votes;
        this.batchFollower = batchFollower;
        this.retention = retention;
        this.learner = learner;
    }

    public void handlePrepare(Replica replica, Prepare prepare) {
        Ballot ballot = prepare.getBallot();
        if (rejectIfSuperseded(replica, ballot)) {
            return;
        }
        replicaLog.logPromiseIfHigher(replica, ballot);
        if (replica.getCommitPosition() > prepare.getCommitPosition() && ballot.getSite() != localVoter.getSite()) {
            learner.sendCommittedEntries(replica, ballot.getSite(), prepare.getCommitPosition(), false, _ -> {});
        }
        Promise.Builder promise = Promise.newBuilder()
                .setBallot(ballot)
                .setAcceptedBallot(replica.getAcceptedBallot())
                .setCommitPosition(replica.getCommitPosition())
                .addAllTail(replica.copyEntriesFrom(replica.getCommitPosition() + 1));
        GroupMessage message = replica.createMessage().setPromise(promise).build();
        batches.runAfterSync(() -> groupMessenger.sendMessage(replica, ballot.getSite(), message));
    }

    public void handleAccept(Replica replica, Accept accept) {
        Ballot ballot = accept.ballot();
        if (rejectIfSuperseded(replica, ballot) || batches.isBacklogged()) {
            return;
        }
        if (isFromOtherHistory(replica, accept)) {
            // The leader's next election exchanges the committed histories, which decides the fork.
            replicaLog.logPromiseIfHigher(replica, localVoter.createBallot(ballot.getRound() + 1, 0));
            var _ = rejectIfSuperseded(replica, ballot);
            return;
        }
        skipStableEntries(replica, accept);
        // Within a ballot the log only grows. A new ballot replaces everything that is not committed.
        boolean isSameBallot = Ballots.isSame(ballot, replica.getAcceptedBallot());
        if (isSameBallot
                && replica.hasTail()
                && accept.firstPosition() + accept.entries().size() <= replica.getLastPosition()) {
            // A later Accept has overtaken this one, whose readers and successors may not be those of the whole tail.
            return;
        }
        long nextPosition = (isSameBallot ? replica.getLastPosition() : replica.getCommitPosition()) + 1;
        boolean lacksSpace = runtime.isDiskFull() && !accept.usesDiskReserve();
        boolean isDelete = lacksSpace && !accept.entries().isEmpty() && learner.areDeleteOnly(accept.entries());
        if (accept.firstPosition() > nextPosition || (lacksSpace && !isDelete)) {
            markMissedEntries(replica, accept);
            if (isDelete) {
                learner.scheduleDeleteFetch(replica, ballot.getSite());
            }
            if (!lacksSpace && (isVoteNeeded(replica, accept) || learner.tryAdmitOptionalFetch(replica))) {
                learner.fetchEntries(replica, ballot.getSite());
            }
            return;
        }
        if (!tryAdmitEntries(replica, accept, isSameBallot)) {
            markMissedEntries(replica, accept);
            return;
        }
        int knownCount = (int)
                Math.min(nextPosition - accept.firstPosition(), accept.entries().size());
        boolean hasNewEntries = knownCount < accept.entries().size();
        if (accept.firstPosition() == nextPosition) {
            replicaLog.logAccept(replica, accept);
        } else {
            replicaLog.logAccept(
                    replica,
                    ballot,
                    nextPosition,
                    accept.entries().subList(knownCount, accept.entries().size()));
        }
        RecipientSites recipients =
                new RecipientSites(accept.readerSites(), accept.successorSites(), accept.skippedSites());
        if (accept.batchId() == Accept.NO_BATCH
                || !hasNewEntries
                || !batchFollower.tryAddProposal(replica, accept, recipients)) {
            votes.sendVoteAfterSync(replica, hasNewEntries, recipients);
        }
        if (retention.logProgress(replica, accept.commitPosition(), accept.stablePosition())) {
            retention.reportApplied(replica, ballot.getSite());
        }
    }

    /** Unless a voter has lost votes, a ballot that is not superseded extends the committed entries, and its own earlier ones. */
    private static boolean isFromOtherHistory(Replica replica, Accept accept) {
        boolean extendsTail = replica.hasTail()
                && accept.firstPosition() == replica.getLastPosition() + 1
                && !accept.entries().isEmpty()
                && Ballots.isSame(accept.ballot(), replica.getAcceptedBallot());
        return extendsTail
                ? !replica.followsPosition(accept.entries().getFirst(), replica.getLastPosition())
                : replica.conflictsWithEntries(accept.firstPosition(), accept.entries());
    }

    /**
     * Returns whether the heap has space for the entries of {@code accept}, however many leaders send some. The leader repeats a refused one.
     * The tails on the heap may wait for votes that other nodes refuse, so one accept in each settle interval may exceed the limit.
     */
    private boolean tryAdmitEntries(Replica replica, Accept accept, boolean isSameBallot) {
        boolean replacesLargeTail = !isSameBallot && HeapTails.hasLargeTail(replica);
        if (accept.getPayloadBytes() < HeapTails.LARGE_TAIL_BYTES || replacesLargeTail) {
            return true;
        }
        if (!batchFollower.getTails().canAcceptLargeEntries(replica) && runtime.getNowNanos() < nextForcedAcceptNanos) {
            return false;
        }
        nextForcedAcceptNanos = runtime.getNowNanos() + runtime.intervals().getAcceptTimeoutNanos();
        return true;
    }

    /** Returns whether the other recipients are too few for a majority, or the leader repeats its request for a vote. */
    private boolean isVoteNeeded(Replica replica, Accept accept) {
        VoterSet voters = localVoter.getVoters(replica);
        boolean isChosenWitness = accept.skippedSites() != 0 && !replica.hasRows();
        return accept.entries().size() == 0
                || isChosenWitness
                || SiteSets.countSites(voters.getLiveSites()) <= voters.getMajority();
    }

    /** Lets a witness that was left out of earlier entries accept this one without fetching first. */
    private void skipStableEntries(Replica replica, Accept accept) {
        long position = accept.firstPosition() - 1;
        GroupState stableState = accept.stableState();
        if (stableState != null
                && !replica.hasRows()
                && position > replica.getLastPosition()
                && replica.findRowSourceSite(localVoter.getVoters(replica).getWritableSites(false)) < 0
                && replicaLog.admitSkip(replica, GroupRecord.newBuilder().setSkip(Skip.newBuilder().setPosition(position).setState(stableState)).build())) {
            runtime.countEvent(EventCounts.Event.SKIPS);
            replicaLog.logRecord(
                    replica,
                    GroupRecord.newBuilder()
                            .setPromisedBallot(accept.ballot())
                            .setSkip(Skip.newBuilder().setPosition(position).setState(stableState)));
        }
    }

    /**
     * Replaces the log from {@code firstPosition} on, and acknowledges it to the ballot's leader, which may be this node.
     * A repeated accept is logged and listed again, so that each acknowledgement follows a listing to the current peers.
     */
    void acceptEntries(
            Replica replica, Ballot ballot, long firstPosition, List<Entry> entries, RecipientSites recipients) {
        replicaLog.logAccept(replica, ballot, firstPosition, entries);
        votes.sendVoteAfterSync(replica, !entries.isEmpty(), recipients);
    }

    private void markMissedEntries(Replica replica, Accept accept) {
        LogId missed = Ballots.createMark(
                accept.ballot(), accept.firstPosition() + accept.entries().size() - 1);
        replicaLog.logMarkIfBehind(replica, missed);
        if (SiteSets.contains(accept.readerSites() | accept.successorSites(), localVoter.getSite())) {
            votes.sendReceiptAfterSync(replica, missed);
        }
    }

    public void handleCommitted(Replica replica, Committed committed) {
        if (Ballots.isSame(committed.ballot(), replica.getAcceptedBallot())) {
            retention.logProgress(replica, committed.position(), 0);
            retention.reportApplied(replica, committed.ballot().getSite());
        }
    }

    private boolean rejectIfSuperseded(Replica replica, Ballot ballot) {
        boolean isSuperseded = Ballots.isHigher(replica.getPromisedBallot(), ballot);
        if (isSuperseded) {
            groupMessenger.sendMessage(
                    replica,
                    ballot.getSite(),
                    replica.createMessage()
                            .setRejected(replica.getPromisedBallot())
                            .build());
        }
        // The owner of a fenced ballot learns of the term from its next lease request or reply.
        return isSuperseded || terms.isFenced(replica.getShard(), ballot);
    }
}
