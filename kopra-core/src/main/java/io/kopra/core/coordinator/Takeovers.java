package io.kopra.core.coordinator;

import io.kopra.api.proto.Redirect;
import io.kopra.api.proto.Succession;
import io.kopra.core.cluster.FailureDetector;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.TermTable;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.List;

/**
 * Starts the terms and substitutions that {@link Successors} assigns to this node, and tells clients who holds the terms
 * (journal/takeover.md).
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
    private final Successors successors;
    /** By site, until when this node substitutes for it. */
    private final long[] substitutionEndNanos;

    private Redirect redirect = Redirect.getDefaultInstance();
    private TermTable redirectTerms = TermTable.getDefaultInstance();

    public Takeovers(
            NodeRuntime runtime,
            Topology topology,
            FailureDetector detector,
            ShardTerms terms,
            LeaseHolder leases,
            LeaseGrantor grantor,
            Successors successors) {
        this.runtime = runtime;
        this.topology = topology;
        this.detector = detector;
        this.terms = terms;
        this.leases = leases;
        this.grantor = grantor;
        this.successors = successors;
        substitutionEndNanos = new long[topology.getSiteCount()];
    }

    /** Called before each round of lease requests, which carry the result. */
    public void updateTakeovers() {
        // A node that has just been cut off or paused suspects peers that have not failed.
        boolean isStable = detector.isStable();
        List<ShardRun> runs = successors.listRuns();
        int substitutedSites = 0;
        for (int site = 0; isStable && site < substitutionEndNanos.length; site++) {
            if (SiteSets.contains(topology.getStorageSites(), site)) {
                boolean holdsTerm = startTerms(runs, site);
                substitutedSites |=
                        site != topology.getSite() && updateSubstitution(site, holdsTerm) ? SiteSets.of(site) : 0;
            }
        }
        terms.saveTerms();
        leases.setSubstitutedSites(substitutedSites);
        updateRedirect(runs);
    }

    /** Starts a term of {@code originSite} in each shard where this node should. Returns whether it holds any. */
    private boolean startTerms(List<ShardRun> runs, int originSite) {
        boolean holdsTerm = false;
        for (ShardRun run : runs) {
            if (terms.getHolderSite(run.firstShard(), originSite) == topology.getSite()) {
                holdsTerm = true;
            } else if (successors.chooseServingSite(run, originSite) == topology.getSite() && canLead(run.voters())) {
                for (int shard = run.firstShard(); shard < run.endShard(); shard++) {
                    terms.startTerm(shard, originSite);
                }
                runtime.events().countEvents(EventCounts.Event.STARTED_TERMS, run.countShards());
                holdsTerm = true;
            }
        }
        return holdsTerm;
    }

    private boolean canLead(VoterSet voters) {
        return !runtime.isDiskFull() && voters.hasResponsiveMajority() && leases.hasMajorityGrant(voters);
    }

    /** Returns the live sites that serve in another's place. It is the same instance for as long as it is equal. */
    public Redirect getRedirect() {
        if (!terms.getTable().equals(redirectTerms)) {
            updateRedirect(successors.listRuns());
        }
        return redirect;
    }

    public List<Succession> listOwnSuccessions() {
        String siteName = topology.getSiteName(topology.getSite());
        return getRedirect().getSuccessionsList().stream()
                .filter(succession -> succession.getServingSite().equals(siteName))
                .toList();
    }

    private void updateRedirect(List<ShardRun> runs) {
        Redirect.Builder builder = Redirect.newBuilder();
        for (int homeSite = 0; homeSite < topology.getSiteCount(); homeSite++) {
            Succession.Builder last = null;
            for (ShardRun run : runs) {
                int holderSite = terms.getHolderSite(run.firstShard(), homeSite);
                if (holderSite == homeSite || !SiteSets.contains(run.voters().getLiveSites(), holderSite)) {
                    continue;
                }
                String holderName = topology.getSiteName(holderSite);
                if (last == null
                        || last.getEndShard() != run.firstShard()
                        || !last.getServingSite().equals(holderName)) {
                    last = builder.addSuccessionsBuilder()
                            .setHomeSite(topology.getSiteName(homeSite))
                            .setServingSite(holderName)
                            .setFirstShard(run.firstShard());
                }
                last.setEndShard(run.endShard());
            }
        }
        Redirect newRedirect = builder.build();
        redirect = newRedirect.equals(redirect) ? redirect : newRedirect;
        redirectTerms = terms.getTable();
    }

    /** Returns whether this node substitutes for {@code site}: from its first missed replies until it has caught up. */
    private boolean updateSubstitution(int site, boolean holdsTerm) {
        long nowNanos = runtime.getNowNanos();
        boolean isActive = nowNanos < substitutionEndNanos[site];
        boolean isNeeded = holdsTerm;
        for (Peer peer : topology.getPeers()) {
            isNeeded |= peer.getSite() == site
                    && (!peer.isResponsive() || peer.isSuspected() || (isActive && grantor.hasChangeBacklog(peer)));
        }
        if (isNeeded) {
            substitutionEndNanos[site] =
                    nowNanos + SUBSTITUTION_LINGER_LEASES * runtime.intervals().leaseNanos();
        }
        return isNeeded || isActive;
    }
}
