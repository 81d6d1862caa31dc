package io.kopra.core.paxos;

import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.LeaseHolder;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.LogId;
import io.kopra.core.proto.Prepare;
import io.kopra.core.proto.Promise;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.HeapTails;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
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

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LocalVoter localVoter;
    private final Messenger messenger;
    private final ReplicaCache replicas;
    private final ReplicaLog replicaLog;
    private final ShardTerms terms;
    private final Replicator replicator;
    private final LeaseHolder leases;
    private final ElectionBackoff backoff;
    private final ActiveGroups<Election> elections = new ActiveGroups<>();

    public Elections(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            Messenger messenger,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            ShardTerms terms,
            Replicator replicator,
            LeaseHolder leases) {
        this.runtime = runtime;
        this.topology = topology;
        this.localVoter = localVoter;
        this.messenger = messenger;
        this.replicas = replicas;
        this.replicaLog = replicaLog;
        this.terms = terms;
        this.replicator = replicator;
        this.leases = leases;
        backoff = new ElectionBackoff(runtime, topology.getSite());
    }

    /** Returns whether the heap has space to keep the replica's tail until it commits. */
    public boolean canLead(Replica replica) {
        return replicas.getTails().canLead(replica);
    }

    /** Tries to become the group's leader, unless this node is it or is already trying. The replica must have rows. */
    public void startElection(Replica replica, boolean expectsWrite) {
        if (localVoter.isLeading(replica) || isPending(replica)) {
            return;
        }
        backoff.recordElection(replica);
        VoterSet voters = localVoter.getVoters(replica);
        Ballot resumingBallot = findResumingBallot(replica, voters);
        if (resumingBallot != null) {
            runtime.countEvent(EventCounts.Event.RESUMED_ROUNDS);
            replicaLog.logPromiseIfHigher(replica, resumingBallot);
            replicator.startLeading(replica, voters, List.of(), expectsWrite);
            return;
        }
        int site = topology.getSite();
        int term = Ballots.computeSiteTerm(site, site, terms.getTerm(replica.getShard(), site));
        Ballot ballot = localVoter.createBallot(replica.getPromisedBallot().getRound() + 1, term);
        Election election = new Election(ballot, voters.getEpoch(), expectsWrite);
        runtime.countEvent(EventCounts.Event.ELECTIONS);
        replicaLog.logPromiseIfHigher(replica, ballot);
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
        int term = terms.getTerm(replica.getShard(), originSite);
        if (replica.hasTail()
                || replica.getMark() != null
                || accepted.getRound() == 0
                || terms.getHolderSite(replica.getShard(), originSite) != topology.getSite()
                || (term == 0 && accepted.getMemberId() != topology.getMemberId())) {
            return null;
        }
        Ballot ballot = localVoter.createBallot(accepted.getRound(), term);
        return Ballots.isHigher(ballot, replica.getPromisedBallot())
                        && leases.hasFencingMajorityGrant(voters, replica, ballot)
                ? ballot
                : null;
    }

    /** Returns whether this node is in an election, or waits before it may start another. */
    public boolean isPending(Replica replica) {
        return isRunning(replica) || (!localVoter.isLeading(replica) && backoff.isWaiting(replica));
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
        VoterSet voters = localVoter.findVoters(replica);
        if (voters == null
                || voters.getEpoch() != election.epoch
                || !voters.hasLiveMajority()
                || !replica.hasRows()
                || terms.isFenced(replica.getShard(), election.ballot)
                || !Ballots.isSame(election.ballot, replica.getPromisedBallot())) {
            finishElection(replica);
            return null;
        }
        return election;
    }

    private void finishElection(Replica replica) {
        elections.removeState(replica);
        replicas.markChanged(replica);
    }

    private void sendPrepare(Replica replica, Election election) {
        election.sentNanos = runtime.getNowNanos();
        int sites = SiteSets.ALL;
        for (int site : election.promisesBySite.keySet()) {
            sites = SiteSets.remove(sites, site);
        }
        Prepare.Builder prepare =
                Prepare.newBuilder().setBallot(election.ballot).setCommitPosition(replica.getCommitPosition());
        messenger.sendToSites(
                localVoter.getVoters(replica),
                sites,
                Lane.LIVE,
                replica.createMessage().setPrepare(prepare).build());
    }

    public void handlePromise(Replica replica, int site, Promise promise) {
        Election election = findElection(replica);
        if (election != null
                && Ballots.isSame(election.ballot, promise.getBallot())
                && canAdoptTail(replica, promise)) {
            election.promisesBySite.put(site, promise);
            advanceElection(replica);
        }
    }

    /** A candidate with a large tail is already counted. Another drops the promise, and repeats its Prepare. */
    private boolean canAdoptTail(Replica replica, Promise promise) {
        return !replicas.getTails().isFull(replica, true)
                || HeapTails.hasLargeTail(replica)
                || Accepts.countBytes(promise.getTailList()) < HeapTails.LARGE_TAIL_BYTES;
    }

    /** Takes the lead once a majority has promised, and this replica has every entry that they know to be committed. */
    public void advanceElection(Replica replica) {
        Election election = findElection(replica);
        if (election == null) {
            return;
        }
        VoterSet voters = localVoter.getVoters(replica);
        LogId highestEnd = replica.getLogEnd();
        Promise highest = null;
        int usableCount = 0;
        for (Promise promise : election.promisesBySite.values()) {
            if (promise.getCommitPosition() <= replica.getCommitPosition()) {
                usableCount++;
                LogId logEnd = Ballots.createMark(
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
        if (replica.conflictsWithEntries(replica.getCommitPosition() + 1, adoptedTail)) {
            // Only after a fork is such a tail the highest. Its effects were computed from other rows.
            adoptedTail = List.of();
        }
        runtime.events().countEvents(EventCounts.Event.ADOPTED_ENTRIES, adoptedTail.size());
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
                    || runtime.getNowNanos() - election.sentNanos
                            < runtime.intervals().getRetryNanos()) {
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
