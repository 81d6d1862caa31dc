package io.kopra.core.coordinator;

import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.SiteSets;
import io.kopra.core.replica.NodeContext;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.runtime.EventCounts;

/**
 * Decides when this node substitutes for another site, takes over that site's rounds, and takes its own back. Any
 * decision is safe; it affects only speed (journal/takeover.md).
 */
public final class Takeovers {
    /** A returning site forwards the reads of the groups that it has yet to repair, also after it has read its lists. */
    private static final int SUBSTITUTION_LINGER_LEASES = 2;

    private final NodeContext context;
    private final LeaseHolder leases;
    private final LeaseGrantor grantor;
    /** By site, until when this node substitutes for it. */
    private final long[] substitutionEndNanos;

    public Takeovers(NodeContext context, LeaseHolder leases, LeaseGrantor grantor) {
        this.context = context;
        this.leases = leases;
        this.grantor = grantor;
        substitutionEndNanos = new long[context.topology().getSiteCount()];
    }

    /** Called before each round of lease requests, which carry the result. */
    public void updateTakeovers() {
        // A node that has just been cut off or paused suspects peers that have not failed.
        boolean isStable = context.detector().isStable();
        int substitutedSites = 0;
        for (int site = 0; isStable && site < substitutionEndNanos.length; site++) {
            if (SiteSets.contains(context.topology().getStorageSites(), site)) {
                boolean holdsTerm = startTerms(site);
                substitutedSites |=
                        site != context.getSite() && updateSubstitution(site, holdsTerm) ? SiteSets.of(site) : 0;
            }
        }
        context.terms().saveTerms();
        leases.setSubstitutedSites(substitutedSites);
    }

    /** Starts a term of {@code originSite} in each shard where this node should. Returns whether it holds any. */
    private boolean startTerms(int originSite) {
        ShardTerms terms = context.terms();
        int unusedTerm = terms.computeUnusedTerm(originSite);
        boolean holdsTerm = false;
        VoterSet previousVoters = null;
        boolean isCandidate = false;
        for (int shard = 0; shard < context.topology().getShardMap().getShardsCount(); shard++) {
            VoterSet voters = context.topology().findVotersIfVoting(shard);
            if (voters == null) {
                continue;
            }
            if (!voters.equals(previousVoters)) {
                previousVoters = voters;
                isCandidate = isCandidate(voters, originSite);
            }
            int holderSite = terms.getHolderSite(shard, originSite);
            if (holderSite == context.getSite()) {
                holdsTerm = true;
            } else if (isCandidate
                    && (originSite == context.getSite() || !SiteSets.contains(voters.getLiveSites(), holderSite))) {
                terms.raiseTerm(shard, originSite, unusedTerm);
                context.countEvent(EventCounts.Event.STARTED_TERMS);
                holdsTerm = true;
            }
        }
        return holdsTerm;
    }

    /** Returns whether this node is ready to lead, and is the origin or the nearest site to an origin that has failed. */
    private boolean isCandidate(VoterSet voters, int originSite) {
        int ownSite = context.getSite();
        int otherSites = SiteSets.remove(context.topology().getStorageSites(), originSite);
        boolean isSuccessor =
                hasFailed(voters, originSite) && voters.findMeasuredNearestSite(originSite, otherSites) == ownSite;
        return (originSite == ownSite || isSuccessor)
                && !context.isDiskFull()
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
        long nowNanos = context.getNowNanos();
        boolean isActive = nowNanos < substitutionEndNanos[site];
        boolean isNeeded = holdsTerm;
        for (Peer peer : context.topology().getPeers()) {
            isNeeded |= peer.getSite() == site
                    && (!peer.isResponsive() || peer.isSuspected() || (isActive && grantor.hasUnreadLists(peer)));
        }
        if (isNeeded) {
            substitutionEndNanos[site] = nowNanos
                    + SUBSTITUTION_LINGER_LEASES * context.getIntervals().leaseNanos();
        }
        return isNeeded || isActive;
    }
}
