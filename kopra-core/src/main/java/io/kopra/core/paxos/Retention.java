package io.kopra.core.paxos;

import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.ChangeLog;
import io.kopra.core.coordinator.RecipientSites;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.Placements;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.AppliedQuery;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.LogId;
import io.kopra.core.proto.Placement;
import io.kopra.core.replica.Activity;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.runtime.TicketQueue;
import io.kopra.core.wire.Applied;
import io.kopra.core.wire.BatchNotice;
import io.kopra.core.wire.StableNotice;

/**
 * Decides which entries may be dropped. A position is stable once a majority of the voters are full replicas that
 * durably hold it in their rows. The leader collects their reports in the normal case, and any voter may after a fault.
 */
public final class Retention {
    /** How many entries are kept, beyond what safety needs, so that a lagging full replica needs no snapshot. */
    private static final int MAX_LAGGING_ENTRIES = 1024;
    /** That limit is suspended for this long after the start of a cutover, so that the new voter keeps the rows that it has copied. */
    private static final int CUTOVER_LEASES = 10;

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final GroupMessenger groupMessenger;
    private final BatchWriter batches;
    private final ReplicaLog replicaLog;
    private final ChangeLog changeLog;

    public Retention(
            NodeRuntime runtime,
            LocalVoter localVoter,
            GroupMessenger groupMessenger,
            BatchWriter batches,
            ReplicaLog replicaLog,
            ChangeLog changeLog) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.groupMessenger = groupMessenger;
        this.batches = batches;
        this.replicaLog = replicaLog;
        this.changeLog = changeLog;
    }

    /**
     * Commits the tail through {@code commitPosition} and trims through {@code stablePosition}, as far as the log goes.
     * Returns whether the commit position moved.
     */
    public boolean logProgress(Replica replica, long commitPosition, long stablePosition) {
        long newCommit = Math.clamp(commitPosition, replica.getCommitPosition(), replica.getLastPosition());
        if (newCommit > replica.getCommitPosition() && replica.hasConflictingTail()) {
            newCommit = replica.getCommitPosition();
        }
        long newStable = Math.clamp(replica.limitTrimming(stablePosition), replica.getStablePosition(), newCommit);
        boolean isCommitAdvanced = newCommit > replica.getCommitPosition();
        if (isCommitAdvanced || newStable > replica.getStablePosition()) {
            replicaLog.logProgress(replica, newCommit, newStable);
            dropRowsIfDemoted(replica);
        }
        return isCommitAdvanced;
    }

    public void handleStableNotice(Replica replica, StableNotice settled) {
        long commitPosition = 0;
        LogId held = settled.held();
        if (held != null) {
            changeLog.recordHeldAccept(replica, held, settled.heldSites());
            if (Ballots.isSame(held.getBallot(), replica.getAcceptedBallot())) {
                commitPosition = held.getPosition();
            }
        }
        logProgress(replica, commitPosition, settled.stablePosition());
    }

    /** Like {@link #handleStableNotice}, for a proposal in a batch. */
    void settleProposal(ProposalBatch.Proposal proposal, RecipientSites recipients, BatchNotice.Settlement settlement) {
        Replica replica = proposal.replica;
        changeLog.recordHeldAccept(proposal.listTicket, settlement.heldSites() | recipients.skippedSites());
        Activity activity = replica.findActivity();
        // The report also covers an accept that is listed later, and the earlier ones that were in no batch.
        if (proposal.listTicket == TicketQueue.NO_TICKET
                || (activity != null && activity.acceptTicket != TicketQueue.NO_TICKET)) {
            changeLog.recordHeldAccept(
                    replica, Ballots.createMark(proposal.ballot, proposal.position), settlement.heldSites());
        }
        logProgress(
                replica,
                Ballots.isSame(proposal.ballot, replica.getAcceptedBallot()) ? proposal.position : 0,
                settlement.isStable() ? proposal.position : 0);
    }

    private void dropRowsIfDemoted(Replica replica) {
        Placement placement = replica.getPlacement();
        if (replica.hasRows()
                && !Placements.isRowSite(placement, localVoter.getSite())
                && replica.getStablePosition() >= placement.getReplicaChangePosition()) {
            replicaLog.logRecord(replica, GroupRecord.newBuilder().setDropsRows(true));
        }
    }

    /** Tells {@code site} the applied position, once it is durable, if this is a full replica. */
    void reportApplied(Replica replica, int site) {
        if (isFullReplica(replica)) {
            sendApplied(replica, site, false);
        }
    }

    /** Has {@code sourceSite} collect the other reports, since a node that is catching up is the busier of the two. */
    void reportCatchUp(Replica replica, int sourceSite) {
        if (replica.hasRows() && replica.getStablePosition() < replica.getCommitPosition()) {
            sendApplied(replica, sourceSite, true);
        }
    }

    public void handleAppliedQuery(Replica replica, int site, AppliedQuery query) {
        replicaLog.logMarkIfBehind(replica, query.getLogEnd());
        sendApplied(replica, site, false);
    }

    private void sendApplied(Replica replica, int site, boolean endsCatchUp) {
        Applied message = new Applied(
                replica.getGroupId(),
                isFullReplica(replica) ? replica.getCommitPosition() : 0,
                replica.getStablePosition(),
                endsCatchUp);
        if (replicaLog.isDurable(replica)) {
            groupMessenger.sendLazily(replica, SiteSets.of(site), message);
        } else {
            batches.runAfterLazySync(() -> groupMessenger.sendLazily(replica, SiteSets.of(site), message));
        }
    }

    boolean isFullReplica(Replica replica) {
        return replica.hasRows() && Placements.isRowSite(replica.getPlacement(), localVoter.getSite());
    }

    /**
     * Like {@link #queryApplied(Replica)}, if the full replicas at {@code readySites} are enough to decide. Otherwise it asks only
     * if the leader is down, since only the leader may have listed the entries to a site that lacks them.
     */
    public void queryAppliedIfDecidable(Replica replica, VoterSet voters, int readySites) {
        int readyRowSites = readySites & Placements.getRowSites(replica.getPlacement());
        if (SiteSets.countSites(readyRowSites) >= voters.getMajority()) {
            queryApplied(replica);
            return;
        }
        if (!SiteSets.contains(
                voters.getLiveSites(), replica.getPromisedBallot().getSite())) {
            int unconfirmedSites = findUnconfirmedSites(replica, voters, readyRowSites);
            if (unconfirmedSites != 0) {
                queryApplied(replica, unconfirmedSites);
            }
        }
        if ((readyRowSites & replica.getState().getAbsentSites()) != 0) {
            // One full site has returned and another has failed, as when a rolled-back voter sets its data aside.
            replicaLog.reportForkSuspicion(replica);
        }
    }

    /** Returns the peers among {@code sites} that have not reported the commit position as applied. */
    private int findUnconfirmedSites(Replica replica, VoterSet voters, int sites) {
        long[] positions = getAppliedPositions(replica, voters);
        int unconfirmedSites = 0;
        for (int site = 0; site < positions.length; site++) {
            unconfirmedSites |= positions[site] < replica.getCommitPosition() ? SiteSets.of(site) : 0;
        }
        return SiteSets.remove(sites & unconfirmedSites, localVoter.getSite());
    }

    /** Asks the full replicas how far they have applied, if this replica retains committed entries. */
    public void queryApplied(Replica replica) {
        queryApplied(replica, SiteSets.ALL);
    }

    private void queryApplied(Replica replica, int sites) {
        if (replica.getStablePosition() < replica.getCommitPosition()) {
            AppliedQuery.Builder appliedQuery = AppliedQuery.newBuilder();
            // A mark must be a log's end: it replaces every mark of a lower ballot, whatever their positions.
            if (!replica.hasTail()) {
                appliedQuery.setLogEnd(replica.getLogEnd());
            }
            GroupMessage query =
                    replica.createMessage().setAppliedQuery(appliedQuery).build();
            groupMessenger.sendLazily(replica, sites & Placements.getRowSites(replica.getPlacement()), query);
            // The replies add up on the heap, so an eviction between two of them would lose the earlier one.
            replica.addPin();
            runtime.timers().scheduleAfter(runtime.intervals().getRetryNanos(), replica::removePin);
        }
    }

    public void recordApplied(Replica replica, VoterSet voters, int site, Applied applied) {
        long[] positions = getAppliedPositions(replica, voters);
        positions[site] = Math.max(positions[site], applied.position());
        logProgress(replica, 0, applied.stablePosition());
        if (applied.endsCatchUp()) {
            queryApplied(replica, ~SiteSets.of(site));
        }
    }

    /** Records that the full replicas at {@code sites} have durably applied {@code position}. */
    void recordAppliedSites(Replica replica, VoterSet voters, int sites, long position) {
        long[] positions = getAppliedPositions(replica, voters);
        for (int site = 0; site < positions.length; site++) {
            positions[site] = Math.max(positions[site], SiteSets.contains(sites, site) ? position : 0);
        }
    }

    /** Tells every voter the stable position, if the reports have moved it. */
    public void announceStablePosition(Replica replica, VoterSet voters) {
        long stablePosition = computeStablePosition(replica, voters);
        if (stablePosition > replica.getStablePosition()) {
            groupMessenger.sendLazily(
                    replica, SiteSets.ALL, new StableNotice(replica.getGroupId(), stablePosition, 0, null));
        }
    }

    long computeStablePosition(Replica replica, VoterSet voters) {
        long[] positions = getAppliedPositions(replica, voters);
        Placement placement = replica.getPlacement();
        long majorityPosition = Quorums.selectMajorityValue(positions);
        long lowestPosition = majorityPosition;
        int awaitedSites = Placements.getRowSites(placement);
        if (placement.getPromotedSites() != 0) {
            // The promotion releases only the entries of the sites that it stands in for.
            awaitedSites &= PlacementPolicy.findRecentSites(runtime, voters)
                    & voters.selectMemberSites(peer -> !peer.getLastHeartbeat().getIsDiskFull())
                    & ~(runtime.isDiskFull() ? SiteSets.of(localVoter.getSite()) : 0);
        }
        for (int site = 0; site < positions.length; site++) {
            if (SiteSets.contains(awaitedSites, site)) {
                lowestPosition = Math.min(lowestPosition, Math.max(positions[site], replica.getStablePosition()));
            }
        }
        boolean waitsForAll = (majorityPosition - lowestPosition <= MAX_LAGGING_ENTRIES
                        || runtime.getNowNanos() < replica.getActivity().cutoverEndNanos)
                && (lowestPosition == majorityPosition
                        || runtime.getNowNanos() >= replica.getActivity().bypassEndNanos);
        return Math.max(replica.getStablePosition(), waitsForAll ? lowestPosition : majorityPosition);
    }

    /** Returns the reports by site. Those of an earlier epoch may be from a replaced member, and are dropped. */
    long[] getAppliedPositions(Replica replica, VoterSet voters) {
        Activity activity = replica.getActivity();
        if (activity.appliedPositions == null || activity.appliedEpoch != voters.getEpoch()) {
            activity.appliedPositions = new long[voters.getSiteCount()];
            activity.appliedEpoch = voters.getEpoch();
            if (ShardRecords.hasCutover(voters.getRecord())) {
                activity.cutoverEndNanos = runtime.getNowNanos()
                        + CUTOVER_LEASES * runtime.intervals().leaseNanos();
            }
        }
        return activity.appliedPositions;
    }
}
