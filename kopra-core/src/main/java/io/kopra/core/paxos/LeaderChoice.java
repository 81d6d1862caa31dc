package io.kopra.core.paxos;

import static io.kopra.core.model.SiteSets.preferSites;

import io.kopra.core.cluster.FailureDetector;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.LeaseHolder;
import io.kopra.core.coordinator.Successors;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Placement;
import io.kopra.core.proto.StorageStall;
import io.kopra.core.replica.Activity;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.runtime.NodeRuntime;

/** Chooses the site that should lead a group. Nodes with the same view choose the same site, so they do not compete. */
public final class LeaderChoice {
    public static final int NO_SITE = -1;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final FailureDetector detector;
    private final ShardTerms terms;
    private final LeaseHolder leases;
    private final Successors successors;

    public LeaderChoice(
            NodeRuntime runtime,
            Topology topology,
            FailureDetector detector,
            ShardTerms terms,
            LeaseHolder leases,
            Successors successors) {
        this.runtime = runtime;
        this.topology = topology;
        this.detector = detector;
        this.terms = terms;
        this.leases = leases;
        this.successors = successors;
    }

    /** Returns whether this node holds the term of the group's home, and is healthy and caught up enough to lead. */
    public boolean canTakeBack(Replica replica, VoterSet voters) {
        Placement placement = replica.getLatestPlacement();
        return Placements.isAssigned(placement)
                && terms.getHolderSite(replica.getShard(), placement.getHomeSite()) == topology.getSite()
                && Placements.isRowSite(getLeadingPlacement(replica), topology.getSite())
                && replica.hasRows()
                && (replica.getMark() == null || canCatchUpInElection(replica))
                && !runtime.isDiskFull()
                && !voters.mayLackProcedures()
                && detector.isStable()
                && !voters.isOnStandby(replica.getShard())
                && leases.hasMajorityGrant(voters);
    }

    /** Returns whether the full disk has recently refused the entries that follow the replica's commit position. */
    public boolean lacksSpaceToCatchUp(Replica replica) {
        Activity activity = replica.findActivity();
        return activity != null
                && activity.refusalCommitPosition == replica.getCommitPosition()
                && runtime.getNowNanos() < activity.refusalEndNanos
                && runtime.isDiskFull();
    }

    /**
     * Returns the site of the highest known ballot if it can lead; otherwise the first that can among the holder of the
     * home's term and the full sites in order of distance; otherwise any live site, since a demoted one may still have rows. A full site with
     * stalled storage is chosen only if no other full site is healthy.
     */
    public int chooseLeaderSite(Replica replica, VoterSet voters, int declinedSites) {
        int ownSite = topology.getSite();
        int eligibleSites = topology.getStorageSites() & ~declinedSites;
        if (!replica.hasRows() || lacksSpaceToCatchUp(replica)) {
            eligibleSites = SiteSets.remove(eligibleSites, ownSite);
        }
        int liveSites = voters.getLiveSites() & eligibleSites;
        Placement placement = getLeadingPlacement(replica);
        boolean isAssigned = Placements.isAssigned(placement);
        int homeSite = isAssigned ? placement.getHomeSite() : ownSite;
        int rowSites = isAssigned ? Placements.getRowSites(placement) : SiteSets.ALL;
        int healthySites = detector.isHealthy() ? liveSites : SiteSets.remove(liveSites, ownSite);
        int stalledSites = (healthySites & rowSites) == 0 ? findStalledSites(voters, eligibleSites & rowSites) : 0;
        int candidates = stalledSites == 0 ? preferSites(liveSites, rowSites) : stalledSites;
        int writableSites = voters.getWritableSites(runtime.isDiskFull());
        // These may be unable to catch up, so neither procedures nor load are a reason to prefer them to the ballot's
        // site.
        int fullDiskSites = stalledSites == 0 ? liveSites & ~writableSites : 0;
        candidates = preferSites(candidates, ~(voters.getSitesLackingProcedures() | fullDiskSites));
        if (stalledSites == 0) {
            candidates = preferSites(candidates, writableSites);
            candidates = preferSites(candidates, healthySites);
        }
        candidates = preferSites(
                candidates, ~(successors.findOffloadedSites(voters, replica.getShard(), homeSite) | fullDiskSites));
        if (mayHaveOnlyRows(replica, voters) && SiteSets.contains(liveSites, ownSite)) {
            // Only a ballot shows that a site has rows; a successor's term does not. A row site takes the lead once it
            // has them.
            int promisedSite = replica.getPromisedBallot().getSite();
            return SiteSets.contains(liveSites, promisedSite) ? promisedSite : ownSite;
        }
        int ballotSite = findBallotSite(replica);
        if (replica.getPromisedBallot().getRound() > 0 && SiteSets.contains(candidates, ballotSite)) {
            return ballotSite;
        }
        candidates = preferSites(candidates, ~voters.getStandbySites(replica.getShard()));
        // While the full sites change, the preferred ones may have no rows yet. A write that this site passed on could
        // not return, and would elect a demoted site while other writes elect this one (journal/contention.md).
        if (placement.getReplicaChangePosition() > Math.max(1, replica.getStablePosition())
                && SiteSets.contains(candidates & Placements.getRowSites(placement), ownSite)) {
            return ownSite;
        }
        int holderSite = terms.getHolderSite(replica.getShard(), homeSite);
        return isAssigned && SiteSets.contains(candidates, holderSite)
                ? holderSite
                : voters.findNearestSite(homeSite, candidates);
    }

    /** Returns those of {@code sites} whose storage is stalled, and only those that still vote if there are any. */
    private int findStalledSites(VoterSet voters, int sites) {
        int ownSites = SiteSets.of(topology.getSite());
        StorageStall ownStall = detector.getStorageStall();
        int stalledSites = (voters.getReadableSites() & ~voters.getLiveSites())
                | (ownStall == StorageStall.STORAGE_STALL_NONE ? 0 : ownSites);
        int acceptingSites =
                voters.getAcceptingSites() & ~(ownStall == StorageStall.STORAGE_STALL_READ_ONLY ? ownSites : 0);
        return preferSites(stalledSites & sites, acceptingSites);
    }

    /**
     * Returns whether this site is being demoted while a row site is down, or all have full disks. The live row sites may all be
     * copying its rows, or lack the space for them.
     */
    public boolean mayHaveOnlyRows(Replica replica, VoterSet voters) {
        int rowSites = Placements.getRowSites(replica.getPlacement());
        return replica.isChangingRowSites()
                && !SiteSets.contains(rowSites, topology.getSite())
                && ((rowSites & ~voters.getLiveSites()) != 0
                        || (rowSites & voters.getWritableSites(runtime.isDiskFull())) == 0);
    }

    /**
     * Returns the site to ask for a repair. Unless this node should lead, that is the owner of the highest known ballot,
     * even if the owner should not lead, because it may, and a leader answers only the voter that asks it directly.
     */
    public int chooseRepairSite(Replica replica, VoterSet voters, int declinedSites) {
        Ballot promised = replica.getPromisedBallot();
        int otherSites = SiteSets.remove(voters.getLiveSites(), topology.getSite()) & ~declinedSites;
        int site = chooseLeaderSite(replica, voters, declinedSites);
        return site != topology.getSite()
                        && promised.getRound() > 0
                        && SiteSets.contains(otherSites, promised.getSite())
                ? promised.getSite()
                : site;
    }

    /** Returns the owner of the highest known ballot, or the holder of a term that has fenced it, unless that is behind. */
    private int findBallotSite(Replica replica) {
        int holderSite = findFencingSite(replica);
        return holderSite == NO_SITE || (holderSite == topology.getSite() && replica.getMark() != null)
                ? replica.getPromisedBallot().getSite()
                : holderSite;
    }

    /** Returns the holder of the term that has fenced the replica's highest known ballot, or {@link #NO_SITE}. */
    private int findFencingSite(Replica replica) {
        Ballot promised = replica.getPromisedBallot();
        return terms.isFenced(replica.getShard(), promised)
                ? terms.getHolderSite(replica.getShard(), Ballots.getOriginSite(promised))
                : NO_SITE;
    }

    /** After a hand-back, any leader of a marked group needs an election, whose replies carry a few entries along. */
    private boolean canCatchUpInElection(Replica replica) {
        return findFencingSite(replica) == topology.getSite()
                && replica.getHighestKnownAccept().getPosition() - replica.getCommitPosition()
                        <= Placements.MAX_ELECTION_ENTRIES;
    }

    /** A placement in the tail may never commit, and may name only sites that have no rows yet. */
    private static Placement getLeadingPlacement(Replica replica) {
        Placement committed = replica.getPlacement();
        return Placements.isAssigned(committed) ? committed : replica.getLatestPlacement();
    }
}
