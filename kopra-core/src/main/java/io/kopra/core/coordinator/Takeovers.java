package io.kopra.core.coordinator;

import io.kopra.core.cluster.FailureDetector;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.SiteSets;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;

/**
 * Decides when this node substitutes for another site, takes over that site's rounds, and takes its own back. Any
 * decision is safe; it affects only speed (journal/takeover.md).
 */
public final class Takeovers {
    /** A returning site forwards the reads of the groups that it has yet to repair, also after it has read its lists. */
    private static final int SUBSTITUTION_LINGER_LEASES = 2;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final FailureDetector detector;
    private final ShardTerms terms;
    private final LeaseHolder leases;
    private final LeaseGrantor grantor;
    private final ShardShedding shedding;
    /** By site, until when this node substitutes for it. */
    private final long[] substitutionEndNanos;

    public Takeovers(
            NodeRuntime runtime,
            Topology topology,
            FailureDetector detector,
            ShardTerms terms,
            LeaseHolder leases,
            LeaseGrantor grantor,
            ShardShedding shedding) {
        this.runtime = runtime;
        this.topology = topology;
        this.detector = detector;
        this.terms = terms;
        this.leases = leases;
        this.grantor = grantor;
        this.shedding = shedding;
        substitutionEndNanos = new long[topology.getSiteCount()];
    }

    /** Called before each round of lease requests, which carry the result. */
    public void updateTakeovers() {
        // A node that has just been cut off or paused suspects peers that have not failed.
        boolean isStable = detector.isStable();
        int substitutedSites = 0;
        for (int site = 0; isStable && site < substitutionEndNanos.length; site++) {
            if (SiteSets.contains(topology.getStorageSites(), site)) {
                boolean holdsTerm = startTerms(site);
                substitutedSites |=
                        site != topology.getSite() && updateSubstitution(site, holdsTerm) ? SiteSets.of(site) : 0;
            }
        }
        terms.saveTerms();
        leases.setSubstitutedSites(substitutedSites);
    }

    /** Starts a term of {@code originSite} in each shard where this node should. Returns whether it holds any. */
    private boolean startTerms(int originSite) {

        boolean holdsTerm = false;
        VoterSet previousVoters = null;
        boolean isCandidate = false;
        boolean hasOriginFailed = false;
        for (int shard = 0; shard < topology.getShardMap().getShardsCount(); shard++) {
            VoterSet voters = topology.findVotersIfVoting(shard);
            if (voters == null) {
                continue;
            }
            if (!voters.equals(previousVoters)) {
                previousVoters = voters;
                isCandidate = isCandidate(voters, originSite);
                hasOriginFailed = hasFailed(voters, originSite);
            }
            if (terms.getHolderSite(shard, originSite) == topology.getSite()) {
                holdsTerm = true;
            } else if (isCandidate && isTermAvailable(voters, shard, originSite, hasOriginFailed)) {
                terms.startTerm(shard, originSite);
                runtime.countEvent(EventCounts.Event.STARTED_TERMS);
                holdsTerm = true;
            }
        }
        return holdsTerm;
    }

    /** The origin takes each shard that it does not shed. Its successor takes those, and all of an origin that has failed. */
    private boolean isTermAvailable(VoterSet voters, int shard, int originSite, boolean hasOriginFailed) {
        boolean isShed = shedding.isShed(voters, originSite, shard);
        if (originSite == topology.getSite()) {
            return !isShed && !voters.isOnStandby(shard);
        }
        int holderSite = terms.getHolderSite(shard, originSite);
        return (hasOriginFailed || isShed)
                && (holderSite == originSite || !SiteSets.contains(voters.getLiveSites(), holderSite));
    }

    /** Returns whether this node is ready to lead, and is the origin or the nearest site to it. */
    private boolean isCandidate(VoterSet voters, int originSite) {
        int ownSite = topology.getSite();
        int otherSites = SiteSets.remove(topology.getStorageSites(), originSite);
        return (originSite == ownSite || voters.findMeasuredNearestSite(originSite, otherSites) == ownSite)
                && !runtime.isDiskFull()
                && voters.hasResponsiveMajority()
                && leases.hasMajorityGrant(voters);
    }

    /** A site that only this node cannot hear has not failed: it would take its term back at once. */
    private static boolean hasFailed(VoterSet voters, int site) {
        Peer origin = voters.findPeer(site);
        if (origin == null || SiteSets.contains(voters.getLiveSites(), site)) {
            return false;
        }
        int ownAndLinkedSites = voters.selectSites(peer -> peer.isResponsive()
                && peer.getLastHeartbeat().getLinkedMemberIdsList().contains(origin.getMemberId()));
        return origin.isResponsive() || SiteSets.countSites(ownAndLinkedSites) == 1;
    }

    /** Returns whether this node substitutes for {@code site}: from its first missed replies until it has caught up. */
    private boolean updateSubstitution(int site, boolean holdsTerm) {
        long nowNanos = runtime.getNowNanos();
        boolean isActive = nowNanos < substitutionEndNanos[site];
        boolean isNeeded = holdsTerm;
        for (Peer peer : topology.getPeers()) {
            isNeeded |= peer.getSite() == site
                    && (!peer.isResponsive() || peer.isSuspected() || (isActive && grantor.hasUnreadLists(peer)));
        }
        if (isNeeded) {
            substitutionEndNanos[site] =
                    nowNanos + SUBSTITUTION_LINGER_LEASES * runtime.intervals().leaseNanos();
        }
        return isNeeded || isActive;
    }
}
