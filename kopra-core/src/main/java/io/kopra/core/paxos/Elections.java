package io.kopra.core.paxos;

import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.LeaseHolder;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.Mark;
import io.kopra.core.proto.Prepare;
import io.kopra.core.proto.Promise;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.NodeContext;
import io.kopra.core.replica.Replica;
import io.kopra.core.runtime.EventCounts;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The candidate's side of the protocol: collects promises, and adopts the log that may hold committed entries. */
public final class Elections {
    private static final class Election {
        final Ballot ballot;
        final long epoch;
        final boolean expectsWrite;
        final Map<Integer, Promise> promisesBySite = new TreeMap<>();
        long sentNanos;

        Election(Ballot ballot, long epoch, boolean expectsWrite) {
            this.ballot = ballot;
            this.epoch = epoch;
            this.expectsWrite = expectsWrite;
        }
    }

    private final NodeContext context;
    private final Replicator replicator;
    private final LeaseHolder leases;
    private final ElectionBackoff backoff;
    private final ActiveGroups<Election> elections = new ActiveGroups<>();

    public Elections(NodeContext context, Replicator replicator, LeaseHolder leases) {
        this.context = context;
        this.replicator = replicator;
        this.leases = leases;
        backoff = new ElectionBackoff(context);
    }

    /** Tries to become the group's leader, unless this node is it or is already trying. The replica must have rows. */
    public void startElection(Replica replica, boolean expectsWrite) {
        if (context.isLeading(replica) || isPending(replica)) {
            return;
        }
        backoff.recordElection(replica);
        VoterSet voters = context.getVoters(replica);
        Ballot resumingBallot = findResumingBallot(replica, voters);
        if (resumingBallot != null) {
            context.countEvent(EventCounts.Event.RESUMED_ROUNDS);
            context.replicaLog().logPromiseIfHigher(replica, resumingBallot);
            replicator.startLeading(replica, voters, List.of(), expectsWrite);
            return;
        }
        int site = context.getSite();
        int term = Ballots.computeSiteTerm(site, site, context.terms().getTerm(replica.getShard(), site));
        Ballot ballot = context.createBallot(replica.getPromisedBallot().getRound() + 1, term);
        Election election = new Election(ballot, voters.getEpoch(), expectsWrite);
        context.countEvent(EventCounts.Event.ELECTIONS);
        context.replicaLog().logPromiseIfHigher(replica, ballot);
        elections.putState(replica, election);
        sendPrepare(replica, election);
    }

    /**
     * Returns a ballot in which this node may lead with no {@code Prepare}, if there is one: that of the accepted ballot's
     * round and origin, with this site's current term (journal/takeover.md). Only lower terms and this member's earlier
     * incarnations lie between the two. Each grantor refuses those, and has listed what it accepted from them. So with a
     * majority of grants and no mark, no lower ballot has chosen or can choose a position beyond this replica's log.
     */
    private @Nullable Ballot findResumingBallot(Replica replica, VoterSet voters) {
        Ballot accepted = replica.getAcceptedBallot();
        int originSite = Ballots.getOriginSite(accepted);
        int term = context.terms().getTerm(replica.getShard(), originSite);
        if (replica.hasTail()
                || replica.getMark() != null
                || accepted.getRound() == 0
                || context.terms().getHolderSite(replica.getShard(), originSite) != context.getSite()
                || (term == 0 && accepted.getMemberId() != context.topology().getMemberId())) {
            return null;
        }
        Ballot ballot = context.createBallot(accepted.getRound(), term);
        return Ballots.isHigher(ballot, replica.getPromisedBallot())
                        && leases.hasFencingMajorityGrant(voters, replica, ballot)
                ? ballot
                : null;
    }

    /** Returns whether this node is in an election, or waits before it may start another. */
    public boolean isPending(Replica replica) {
        return isRunning(replica) || (!context.isLeading(replica) && backoff.isWaiting(replica));
    }

    public boolean isRunning(Replica replica) {
        return findElection(replica) != null;
    }

    /** Returns the group's election, after dropping it if it can no longer succeed. */
    private @Nullable Election findElection(Replica replica) {
        Election election = elections.findState(replica);
        if (election == null) {
            return null;
        }
        VoterSet voters = context.findVoters(replica);
        if (voters == null
                || voters.getEpoch() != election.epoch
                || !voters.hasLiveMajority()
                || !replica.hasRows()
                || context.terms().isFenced(replica.getShard(), election.ballot)
                || !Ballots.isSame(election.ballot, replica.getPromisedBallot())) {
            finishElection(replica);
            return null;
        }
        return election;
    }

    private void finishElection(Replica replica) {
        elections.removeState(replica);
        context.replicas().markChanged(replica);
    }

    private void sendPrepare(Replica replica, Election election) {
        election.sentNanos = context.getNowNanos();
        int sites = SiteSets.ALL;
        for (int site : election.promisesBySite.keySet()) {
            sites = SiteSets.remove(sites, site);
        }
        Prepare.Builder prepare =
                Prepare.newBuilder().setBallot(election.ballot).setCommitPosition(replica.getCommitPosition());
        context.messenger()
                .sendToSites(
                        context.getVoters(replica),
                        sites,
                        Lane.LIVE,
                        context.createMessage(replica).setPrepare(prepare).build());
    }

    public void handlePromise(Replica replica, int site, Promise promise) {
        Election election = findElection(replica);
        if (election != null && Ballots.isSame(election.ballot, promise.getBallot())) {
            election.promisesBySite.put(site, promise);
            advanceElection(replica);
        }
    }

    /** Takes the lead once a majority has promised, and this replica has every entry that they know to be committed. */
    public void advanceElection(Replica replica) {
        Election election = findElection(replica);
        if (election == null) {
            return;
        }
        VoterSet voters = context.getVoters(replica);
        Mark highestEnd = replica.getLogEnd();
        Promise highest = null;
        int usableCount = 0;
        for (Promise promise : election.promisesBySite.values()) {
            if (promise.getCommitPosition() <= replica.getCommitPosition()) {
                usableCount++;
                Mark logEnd = Ballots.createMark(
                        promise.getAcceptedBallot(), promise.getCommitPosition() + promise.getTailCount());
                if (!Ballots.selectHigherMark(highestEnd, logEnd).equals(highestEnd)) {
                    highestEnd = logEnd;
                    highest = promise;
                }
            }
        }
        if (usableCount < voters.getMajority()) {
            return;
        }
        List<Entry> adoptedTail = highest == null
                ? replica.copyEntriesFrom(replica.getCommitPosition() + 1)
                : extractTail(replica, highest);
        context.runtime().events().countEvents(EventCounts.Event.ADOPTED_ENTRIES, adoptedTail.size());
        replicator.startLeading(replica, voters, adoptedTail, election.expectsWrite);
        finishElection(replica);
    }

    private static List<Entry> extractTail(Replica replica, Promise promise) {
        int committedCount =
                (int) Math.min(replica.getCommitPosition() - promise.getCommitPosition(), promise.getTailCount());
        return promise.getTailList().subList(committedCount, promise.getTailCount());
    }

    /** Called once per tick. */
    public void retryElections() {
        elections.visitStates((replica, election) -> {
            if (!isRunning(replica)
                    || context.getNowNanos() - election.sentNanos
                            < context.getIntervals().getRetryNanos()) {
                return;
            }
            // A repeated Prepare also makes a voter that is ahead send its committed entries again.
            election.promisesBySite
                    .values()
                    .removeIf(promise -> promise.getCommitPosition() > replica.getCommitPosition());
            sendPrepare(replica, election);
        });
    }
}
