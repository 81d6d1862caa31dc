package io.kopra.core.paxos;

import io.kopra.core.NodeContext;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.ChangeLog;
import io.kopra.core.coordinator.LeaseGrantor;
import io.kopra.core.coordinator.RecipientSites;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.Accept;
import io.kopra.core.proto.Accepted;
import io.kopra.core.proto.AcceptedEntries;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.Mark;
import io.kopra.core.proto.Prepare;
import io.kopra.core.proto.Promise;
import io.kopra.core.proto.Settled;
import io.kopra.core.proto.Skip;
import io.kopra.core.replica.Activity;
import io.kopra.core.replica.Ballots;
import io.kopra.core.replica.Replica;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.SiteSets;
import java.util.Arrays;
import java.util.List;

/** The voter's side of the protocol: promises, accepts and commit notices. Every vote is sent after its sync. */
public final class Acceptor {
    private final NodeContext context;
    private final ChangeLog changeLog;
    private final LeaseGrantor grantor;
    private final Retention retention;
    private final Learner learner;

    public Acceptor(
            NodeContext context, ChangeLog changeLog, LeaseGrantor grantor, Retention retention, Learner learner) {
        this.context = context;
        this.changeLog = changeLog;
        this.grantor = grantor;
        this.retention = retention;
        this.learner = learner;
    }

    public void handlePrepare(Replica replica, Prepare prepare) {
        Ballot ballot = prepare.getBallot();
        if (rejectIfSuperseded(replica, ballot)) {
            return;
        }
        context.replicas().logPromiseIfHigher(replica, ballot);
        if (replica.getCommitPosition() > prepare.getCommitPosition() && ballot.getSite() != context.getSite()) {
            learner.sendCommittedEntries(replica, ballot.getSite(), prepare.getCommitPosition(), false, _ -> {});
        }
        Promise.Builder promise = Promise.newBuilder()
                .setBallot(ballot)
                .setAcceptedBallot(replica.getAcceptedBallot())
                .setCommitPosition(replica.getCommitPosition())
                .addAllTail(replica.copyEntriesFrom(replica.getCommitPosition() + 1));
        GroupMessage message =
                context.createMessage(replica).setPromise(promise).build();
        context.batches().runAfterSync(() -> context.sendMessage(replica, ballot.getSite(), message));
    }

    public void handleAccept(Replica replica, Accept accept) {
        Ballot ballot = accept.getBallot();
        if (rejectIfSuperseded(replica, ballot) || context.batches().isBacklogged()) {
            return;
        }
        skipStableEntries(replica, accept);
        // Within a ballot the log only grows. A new ballot replaces everything that is not committed.
        boolean isSameBallot = Ballots.isSame(ballot, replica.getAcceptedBallot());
        long nextPosition = (isSameBallot ? replica.getLastPosition() : replica.getCommitPosition()) + 1;
        boolean lacksSpace = context.isDiskFull() && !accept.getUsesDiskReserve();
        if (accept.getFirstPosition() > nextPosition || lacksSpace) {
            markMissedEntries(replica, accept);
            if (!lacksSpace && (isVoteNeeded(replica, accept) || learner.tryAdmitOptionalFetch(replica))) {
                learner.fetchEntries(replica, ballot.getSite());
            }
            return;
        }
        int knownCount = (int) Math.min(nextPosition - accept.getFirstPosition(), accept.getEntriesCount());
        List<Entry> newEntries = accept.getEntriesList().subList(knownCount, accept.getEntriesCount());
        acceptEntries(
                replica,
                ballot,
                nextPosition,
                newEntries,
                new RecipientSites(accept.getReaderSites(), accept.getSkippedSites()));
        if (retention.logProgress(replica, accept.getCommitPosition(), accept.getStablePosition())) {
            retention.reportApplied(replica, ballot.getSite());
        }
    }

    /** Returns whether the others are too few for a majority, or the leader repeats its request for a vote. */
    private boolean isVoteNeeded(Replica replica, Accept accept) {
        VoterSet voters = context.getVoters(replica);
        return accept.getEntriesCount() == 0 || SiteSets.countSites(voters.getLiveSites()) <= voters.getMajority();
    }

    /** Lets a witness that was left out of earlier entries accept this one without fetching first. */
    private void skipStableEntries(Replica replica, Accept accept) {
        long position = accept.getFirstPosition() - 1;
        if (accept.hasStableState() && !replica.hasRows() && position > replica.getLastPosition()) {
            context.countEvent(EventCounts.Event.SKIPS);
            context.replicas()
                    .logRecord(
                            replica,
                            GroupRecord.newBuilder()
                                    .setPromisedBallot(accept.getBallot())
                                    .setSkip(Skip.newBuilder()
                                            .setPosition(position)
                                            .setState(accept.getStableState())));
        }
    }

    /**
     * Replaces the log from {@code firstPosition} on, and acknowledges it to the ballot's leader, which may be this node.
     * A repeated accept is logged and listed again, so that each acknowledgement follows a listing to the current peers.
     */
    void acceptEntries(
            Replica replica, Ballot ballot, long firstPosition, List<Entry> entries, RecipientSites recipients) {
        AcceptedEntries.Builder accepted = AcceptedEntries.newBuilder()
                .setBallot(ballot)
                .setFirstPosition(firstPosition)
                .addAllEntries(entries);
        context.replicas().logRecord(replica, GroupRecord.newBuilder().setAccepted(accepted));
        Mark logEnd = replica.getLogEnd();
        boolean hasEntries = !entries.isEmpty();
        context.batches().runAfterSync(computeSyncDelayNanos(replica, ballot.getSite()), () -> {
            changeLog.addAccept(replica, logEnd, hasEntries, recipients);
            sendAccepted(replica, logEnd, false, recipients.readerSites());
        });
    }

    /**
     * Returns how long an accept may wait to share a later sync. The commit waits for the farthest voter of the leader's
     * nearest majority, so a nearer voter has slack, and spends a third of it.
     */
    private long computeSyncDelayNanos(Replica replica, int leaderSite) {
        VoterSet voters = context.getVoters(replica);
        long[] negatedMicros = new long[voters.getSiteCount()];
        Arrays.setAll(negatedMicros, site -> -voters.getRoundTripMicros(leaderSite, site));
        long majorityMicros = -Quorums.selectMajorityValue(negatedMicros);
        long slackMicros = majorityMicros == Integer.MAX_VALUE ? 0 : majorityMicros + negatedMicros[context.getSite()];
        return Math.clamp(slackMicros * 1000 / 3, 0, context.getIntervals().getLingerNanos() / 4);
    }

    private void markMissedEntries(Replica replica, Accept accept) {
        Mark missed = Ballots.createMark(accept.getBallot(), accept.getFirstPosition() + accept.getEntriesCount() - 1);
        context.replicas().logMarkIfBehind(replica, missed);
        if (SiteSets.contains(accept.getReaderSites(), context.getSite())) {
            replica.addPin();
            context.batches().runAfterSync(() -> {
                replica.removePin();
                sendAccepted(replica, missed, true, 0);
            });
        }
    }

    private void sendAccepted(Replica replica, Mark logEnd, boolean isMark, int readerSites) {
        VoterSet voters = context.findVoters(replica);
        if (voters == null) {
            return;
        }
        int leaderSite = logEnd.getBallot().getSite();
        Activity activity = replica.getActivity();
        Accepted.Builder accepted = Accepted.newBuilder()
                .setBallot(logEnd.getBallot())
                .setPosition(logEnd.getPosition())
                .setIsMark(isMark)
                .setHasServedRead(activity.hasServedRead);
        activity.hasServedRead = false;
        if (SiteSets.remove(readerSites, leaderSite) != 0) {
            for (int site = 0; site < voters.getSiteCount(); site++) {
                accepted.addGrantLeftMicros((int) Math.ceilDiv(grantor.getGrantLeftNanos(voters, site), 1000));
            }
        }
        context.messenger()
                .sendToSite(
                        voters,
                        leaderSite,
                        Lane.LIVE,
                        context.createMessage(replica).setAccepted(accepted).build());
    }

    public void handleCommitted(Replica replica, Mark committed) {
        if (Ballots.isSame(committed.getBallot(), replica.getAcceptedBallot())) {
            retention.logProgress(replica, committed.getPosition(), 0);
            retention.reportApplied(replica, committed.getBallot().getSite());
        }
    }

    public void handleSettled(Replica replica, Settled settled) {
        long commitPosition = 0;
        if (settled.hasHeld()) {
            changeLog.recordHeldAccept(replica, settled.getHeld(), settled.getHeldSites());
            if (Ballots.isSame(settled.getHeld().getBallot(), replica.getAcceptedBallot())) {
                commitPosition = settled.getHeld().getPosition();
            }
        }
        retention.logProgress(replica, commitPosition, settled.getStablePosition());
    }

    private boolean rejectIfSuperseded(Replica replica, Ballot ballot) {
        boolean isSuperseded = Ballots.isHigher(replica.getPromisedBallot(), ballot);
        if (isSuperseded) {
            context.sendMessage(
                    replica,
                    ballot.getSite(),
                    context.createMessage(replica)
                            .setRejected(replica.getPromisedBallot())
                            .build());
        }
        return isSuperseded;
    }
}
