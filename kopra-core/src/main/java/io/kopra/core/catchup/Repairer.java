package io.kopra.core.catchup;

import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.paxos.Elections;
import io.kopra.core.paxos.LeaderChoice;
import io.kopra.core.paxos.Learner;
import io.kopra.core.paxos.Replicator;
import io.kopra.core.paxos.Retention;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Fetch;
import io.kopra.core.proto.Learn;
import io.kopra.core.proto.LogId;
import io.kopra.core.replica.Activity;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.runtime.NodeRuntime;

/**
 * Resolves a replica's mark or tail. It asks the leader, which resends. There is an election only if no live node leads
 * the group, and only if a position is undecided or a message undelivered, so a returning site causes none.
 */
public final class Repairer {
    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final GroupMessenger groupMessenger;
    private final ReplicaLog replicaLog;
    private final LeaderChoice leaderChoice;
    private final Learner learner;
    private final Replicator replicator;
    private final Elections elections;
    private final Retention retention;

    public Repairer(
            NodeRuntime runtime,
            LocalVoter localVoter,
            GroupMessenger groupMessenger,
            ReplicaLog replicaLog,
            LeaderChoice leaderChoice,
            Learner learner,
            Replicator replicator,
            Elections elections,
            Retention retention) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.groupMessenger = groupMessenger;
        this.replicaLog = replicaLog;
        this.leaderChoice = leaderChoice;
        this.learner = learner;
        this.replicator = replicator;
        this.elections = elections;
        this.retention = retention;
    }

    /** Starts a repair for a request that waits on it, unless one has just been started. */
    public void repairReplica(Replica replica) {
        startRepair(replica, false, 0, replica.getHighestKnownAccept());
    }

    /** Starts the repair of a marked group that is in use, ahead of its turn, if the pacer allows. No request waits. */
    public void repairEarly(Replica replica) {
        if (learner.tryAdmitOptionalFetch(replica)) {
            repairReplica(replica);
        }
    }

    /** Has the group's leader decide the positions through {@code unresolved}, and send what this replica lacks. */
    void startRepair(Replica replica, boolean isBackground, int declinedSites, LogId unresolved) {
        VoterSet voters = localVoter.findVoters(replica);
        if (voters == null || elections.isRunning(replica)) {
            return;
        }
        endRepeatedBallot(replica, unresolved);
        int site = leaderChoice.chooseRepairSite(replica, voters, declinedSites);
        if (site == localVoter.getSite()) {
            leadGroup(replica, voters);
        } else if (site != LeaderChoice.NO_SITE && (declinedSites != 0 || learner.tryStartFetch(replica))) {
            // Passing a fetch on is not rate-limited: its origin is, and each hop adds a declined site.
            Fetch.Builder fetch = Fetch.newBuilder()
                    .setUnresolved(unresolved)
                    .setIsBackground(isBackground)
                    .setDeclinedSites(declinedSites | SiteSets.of(localVoter.getSite()));
            learner.sendFetch(replica, site, fetch);
        } else if (site == LeaderChoice.NO_SITE && declinedSites != 0) {
            // Each site with rows has passed the fetch on, to a site that turned out to have none.
            requestElection(replica, 0);
        }
    }

    /**
     * Marks the full replicas that lag behind this one, after a call has found no site to lead. One of them may have passed
     * the call on only because it missed the placement, and nobody lists that to it while the leader is down. It sends
     * at most one query in each retry interval.
     */
    public void markLaggingReplicas(Replica replica) {
        Activity activity = replica.getActivity();
        if (runtime.getNowNanos() >= activity.nextLagQueryNanos) {
            activity.nextLagQueryNanos =
                    runtime.getNowNanos() + runtime.intervals().getRetryNanos();
            retention.queryApplied(replica);
        }
    }

    /** Finds a leader for a group with undelivered messages. Waiting is not enough: each voter may expect another. */
    public void ensureLeader(Replica replica) {
        startRepair(replica, true, 0, LogId.getDefaultInstance());
    }

    /**
     * Stops leading if {@code unresolved} is in this node's ballot and beyond its log. A run that a rollback has erased then
     * used the same ballot, and only a higher one clears the marks of its entries.
     */
    private void endRepeatedBallot(Replica replica, LogId unresolved) {
        if (unresolved.getPosition() > replica.getLastPosition()
                && Ballots.isSame(unresolved.getBallot(), replica.getAcceptedBallot())
                && localVoter.isLeading(replica)) {
            replicaLog.logPromiseIfHigher(
                    replica, localVoter.createBallot(unresolved.getBallot().getRound() + 1, 0));
        }
    }

    private void leadGroup(Replica replica, VoterSet voters) {
        if (localVoter.isLeading(replica)) {
            if (replica.hasTail()) {
                replicator.resumeTail(replica);
            }
        } else if (voters.hasLiveMajority()
                && elections.canLead(replica)
                && runtime.getNowNanos() >= replica.getActivity().nextElectionNanos) {
            replica.getActivity().nextElectionNanos =
                    runtime.getNowNanos() + runtime.intervals().getRetryNanos();
            elections.startElection(replica, false);
        }
    }

    /** See {@link LeaderChoice#lacksSpaceToCatchUp}. */
    public boolean lacksSpaceToCatchUp(Replica replica) {
        return leaderChoice.lacksSpaceToCatchUp(replica);
    }

    /** Other sites may keep choosing a replica that has refused {@code learn}, until a current one has the highest ballot. */
    public void requestElectionIfRefused(Replica replica, Learn learn) {
        if (!learn.getIsBackground()
                && lacksSpaceToCatchUp(replica)
                && runtime.getNowNanos() >= replica.getActivity().nextElectionRequestNanos) {
            replica.getActivity().nextElectionRequestNanos =
                    runtime.getNowNanos() + runtime.intervals().getRetryNanos();
            replicaLog.logPromiseIfHigher(replica, learn.getPromisedBallot());
            requestElection(replica, 0);
        }
    }

    /** Has the first row site outside {@code declinedSites} that can catch up lead the group. Each hop adds a declined site. */
    private void requestElection(Replica replica, int declinedSites) {
        VoterSet voters = localVoter.getVoters(replica);
        if (replica.hasRows()
                && Placements.isRowSite(replica.getPlacement(), localVoter.getSite())
                && !lacksSpaceToCatchUp(replica)) {
            leadGroup(replica, voters);
            return;
        }
        int site = leaderChoice.chooseLeaderSite(replica, voters, declinedSites);
        if (site == localVoter.getSite()) {
            leadGroup(replica, voters);
        } else if (site != LeaderChoice.NO_SITE) {
            Fetch.Builder fetch = Fetch.newBuilder()
                    .setRequestsElection(true)
                    .setDeclinedSites(declinedSites | SiteSets.of(localVoter.getSite()));
            learner.sendFetch(replica, site, fetch);
        }
    }

    public void handleFetch(Replica replica, int site, Fetch fetch) {
        replicaLog.logPromiseIfHigher(replica, fetch.getPromisedBallot());
        endRepeatedBallot(replica, fetch.getUnresolved());
        if (fetch.getRequestsElection()) {
            requestElection(replica, fetch.getDeclinedSites());
            return;
        }
        if (isLaggingCandidate(replica, site, fetch) && isCurrentFullReplica(replica)) {
            leadGroup(replica, localVoter.getVoters(replica));
        }
        LogId logEnd = fetch.getLogEnd();
        boolean followsOwnLog = localVoter.isLeading(replica)
                && Ballots.isSame(logEnd.getBallot(), replica.getAcceptedBallot())
                && logEnd.getPosition() >= replica.getCommitPosition();
        Lane lane = fetch.getIsBackground() ? Lane.BULK : Lane.LIVE;
        if (followsOwnLog
                && fetch.getCommitPosition() >= replica.getLastPosition()
                && fetch.getUnresolved().getPosition() <= fetch.getCommitPosition()) {
            return; // The sender lacks nothing, and only checks that the group has a leader.
        }
        if (followsOwnLog) {
            replicator.resendEntries(
                    replica, site, Math.min(logEnd.getPosition(), replica.getLastPosition()) + 1, lane);
        } else if (replica.getCommitPosition() > fetch.getCommitPosition()) {
            learner.sendCommittedEntries(replica, site, fetch, usedLane -> {
                if (usedLane != lane) {
                    replicator.keepOnBulkLane(replica);
                }
                resolveTail(replica, site, fetch, usedLane);
            });
        } else {
            resolveTail(replica, site, fetch, lane);
        }
    }

    /** Returns whether {@code site} is in an election that its missed log holds up for more than one reply. */
    private static boolean isLaggingCandidate(Replica replica, int site, Fetch fetch) {
        return fetch.getPreviousReplyBytes() > 0
                && !fetch.getIsBackground()
                && replica.getPromisedBallot().getSite() == site
                && !Ballots.isSame(replica.getPromisedBallot(), replica.getAcceptedBallot())
                && replica.getCommitPosition() - fetch.getLogEnd().getPosition() > Placements.MAX_ELECTION_ENTRIES;
    }

    private boolean isCurrentFullReplica(Replica replica) {
        return replica.hasRows()
                && replica.getMark() == null
                && Placements.isRowSite(replica.getPlacement(), localVoter.getSite())
                && !runtime.isDiskFull();
    }

    /** Returns whether an election here would depose a live full site, and then wait for a long log. */
    public boolean isFarBehindLeader(Replica replica, VoterSet voters) {
        LogId mark = replica.getMark();
        Ballot promised = replica.getPromisedBallot();
        return mark != null
                && mark.getPosition() - replica.getLastPosition() > Placements.MAX_ELECTION_ENTRIES
                && promised.getSite() != localVoter.getSite()
                && SiteSets.contains(
                        voters.getLiveSites() & Placements.getRowSites(replica.getPlacement()), promised.getSite())
                && !localVoter.terms().isFenced(replica.getShard(), promised);
    }

    /** Deals with the positions above the commit position, now that {@code site} has been sent those up to it. */
    private void resolveTail(Replica replica, int site, Fetch fetch, Lane lane) {
        boolean isUndecided = fetch.getUnresolved().getPosition() > replica.getCommitPosition();
        if (localVoter.isLeading(replica)) {
            if (isUndecided || replica.hasTail() || replicator.isReplicating(replica)) {
                replicator.resendEntries(replica, site, replica.getCommitPosition() + 1, lane);
            }
        } else if (isUndecided || replica.getState().getOutboxMessageCount() > 0) {
            // The leader answers this node, which need not pass anything on, so the sender must learn whom to ask.
            if (Ballots.isHigher(replica.getPromisedBallot(), fetch.getPromisedBallot())) {
                groupMessenger.sendMessage(
                        replica,
                        site,
                        replica.createMessage()
                                .setRejected(replica.getPromisedBallot())
                                .build());
            }
            replicaLog.logMarkIfBehind(replica, fetch.getUnresolved());
            startRepair(replica, fetch.getIsBackground(), fetch.getDeclinedSites(), fetch.getUnresolved());
        } else if (fetch.getDeclinedSites() != 0
                && fetch.getCommitPosition() > replica.getCommitPosition()
                && !runtime.isDiskFull()) {
            // The sender asks for a leader, for queued messages in entries that this replica lacks. It repeats its
            // request.
            learner.fetchEntries(replica, site);
        }
    }
}
