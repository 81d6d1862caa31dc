package io.kopra.core.paxos;

import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.GroupExistence;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupState;
import io.kopra.core.replica.Replica;
import io.kopra.core.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which witnesses an entry need not go to: those outside the leader's nearest majority. By default that majority is the
 * full sites, and includes one witness while one of them is down (journal/speed.md, journal/one-witness.md).
 */
final class WitnessSkipping {
    private final NodeRuntime runtime;
    private final Topology topology;
    private final Map<Peer, VoteDelays> delaysByPeer = new HashMap<>();
    private long anyLateUntilNanos;

    WitnessSkipping(NodeRuntime runtime, Topology topology) {
        this.runtime = runtime;
        this.topology = topology;
    }

    /** Returns the witnesses that {@code entries} can do without. */
    int chooseSkippedSites(Replica replica, VoterSet voters, List<Entry> entries) {
        if (replica.isChangingRowSites()) {
            return 0; // A demoted site may be the only other source of the rows, so it must keep up.
        }
        GroupState state = replica.getState();
        for (Entry entry : entries) {
            // Witnesses route requests by the placement, and list the groups that are written and not deleted.
            if (!entry.getState().getPlacement().equals(state.getPlacement())
                    || entry.getState().getIsDeleted() != state.getIsDeleted()
                    || GroupExistence.isUnwritten(entry.getState()) != GroupExistence.isUnwritten(state)) {
                return 0;
            }
        }
        int rowSites = Placements.getRowSites(state.getPlacement());
        int witnesses = (SiteSets.of(voters.getSiteCount()) - 1) & ~rowSites;
        // A disconnected witness gets no message anyway, and every voter would list each entry to it.
        return (witnesses & ~voters.selectMemberSites(peer -> !peer.isDisconnected()))
                | chooseUnneededSites(replica, voters, rowSites, witnesses);
    }

    private int chooseUnneededSites(Replica replica, VoterSet voters, int rowSites, int witnesses) {
        int readySites = voters.getWritableSites(runtime.isDiskFull())
                & voters.getResponsiveSites()
                & ~voters.getStandbyPeerSites(replica.getShard());
        int absentSites = rowSites & ~readySites;
        if (absentSites != 0) {
            return witnesses
                    & chooseSkippedSitesInOutage(
                            replica, voters, readySites, Integer.numberOfTrailingZeros(absentSites));
        }
        if (canSkipSites(voters, rowSites, witnesses)) {
            return witnesses;
        }
        int neededSites = voters.findNearestMajority(topology.getSite(), readySites);
        return canSkipSites(voters, neededSites, witnesses & ~neededSites) ? witnesses & ~neededSites : 0;
    }

    /**
     * A skipped witness must fetch all retained entries before it can vote, so it misses only a few. For the same reason late votes
     * do not end the skipping here: under load, those fetches would make more votes late.
     */
    private int chooseSkippedSitesInOutage(Replica replica, VoterSet voters, int readySites, int absentSite) {
        return SiteSets.countSites(readySites) <= voters.getMajority()
                        || replica.getLastPosition() - replica.getStablePosition() >= Placements.MAX_LISTED_ENTRIES
                ? 0
                : ~voters.findOutageMajority(topology.getSite(), readySites, absentSite);
    }

    /** Returns whether {@code neededSites} are a prompt majority that none of {@code skippedSites} would make faster. */
    private boolean canSkipSites(VoterSet voters, int neededSites, int skippedSites) {
        if (skippedSites == 0 || SiteSets.countSites(neededSites) < voters.getMajority()) {
            return false;
        }
        long nowNanos = runtime.getNowNanos();
        for (int site = 0; nowNanos < anyLateUntilNanos && site < voters.getSiteCount(); site++) {
            Peer peer = voters.findPeer(site);
            if (peer != null && SiteSets.contains(neededSites, site) && nowNanos < getDelays(peer).lateUntilNanos) {
                return false;
            }
        }
        // Two sites at about the same distance must not alternate with the noise in their recent round trips.
        long marginMicros = runtime.intervals().getLingerNanos() / 4000;
        return voters.getRoundTripMicros(topology.getSite(), voters.findFastestSite(skippedSites)) + marginMicros
                >= findLongestRoundTripMicros(voters, neededSites);
    }

    /** Returns how long the leader waits for {@code sites} before it sends the entry to the witnesses after all. */
    long computeHedgeDelayNanos(VoterSet voters, int sites, int standbySites) {
        boolean skipsInOutage = (voters.getVotingSites() & ~sites) != 0
                && (sites & voters.getVotingSites() & (standbySites | ~voters.getResponsiveSites())) != 0;
        if (skipsInOutage) {
            return runtime.intervals().getRetryNanos();
        }
        return Math.min(
                findLongestRoundTripMicros(voters, sites) * 1000L + computeMarginNanos(voters, sites),
                runtime.intervals().getRetryNanos());
    }

    /**
     * A vote is late if it takes longer than those of the fastest of {@code sites} usually do. A delay that all of them have
     * comes from this node or from an overload, to which the witnesses' votes would only add.
     */
    private long computeMarginNanos(VoterSet voters, int sites) {
        long usualNanos = Long.MAX_VALUE;
        for (int site = 0; site < voters.getSiteCount(); site++) {
            VoteDelays delays = SiteSets.contains(sites, site) ? delaysByPeer.get(voters.findPeer(site)) : null;
            usualNanos = delays == null ? usualNanos : Math.min(usualNanos, delays.estimateHighDelayNanos());
        }
        return Math.max(runtime.intervals().getTickNanos() / 4, usualNanos == Long.MAX_VALUE ? 0 : usualNanos);
    }

    /** Also keeps a late site late while its votes would still cause a hedge, so that no write has to find that out. */
    void recordVoteDelay(VoterSet voters, int site, long delayNanos) {
        Peer peer = voters.findPeer(site);
        if (peer == null) {
            return;
        }
        VoteDelays delays = getDelays(peer);
        long excessNanos = delayNanos - peer.getRoundTripMicros() * 1000L;
        if (runtime.getNowNanos() < delays.lateUntilNanos
                && excessNanos > computeMarginNanos(voters, voters.getLiveSites())) {
            markLate(voters, SiteSets.of(site));
        }
        delays.recordDelay(excessNanos);
    }

    /** Notes that {@code sites} have caused a hedge, so that the next entries do not wait for them. */
    void markLate(VoterSet voters, int sites) {
        for (int site = 0; site < voters.getSiteCount(); site++) {
            Peer peer = voters.findPeer(site);
            if (peer != null && SiteSets.contains(sites, site)) {
                anyLateUntilNanos = runtime.getNowNanos() + runtime.intervals().getAcceptTimeoutNanos();
                getDelays(peer).lateUntilNanos = anyLateUntilNanos;
            }
        }
    }

    private VoteDelays getDelays(Peer peer) {
        VoteDelays delays = delaysByPeer.get(peer);
        if (delays == null) {
            delaysByPeer.keySet().retainAll(topology.getPeers());
            delays = new VoteDelays();
            delaysByPeer.put(peer, delays);
        }
        return delays;
    }

    private int findLongestRoundTripMicros(VoterSet voters, int sites) {
        int longestMicros = 0;
        for (int site = 0; site < voters.getSiteCount(); site++) {
            if (SiteSets.contains(sites, site)) {
                longestMicros = Math.max(longestMicros, voters.getRoundTripMicros(topology.getSite(), site));
            }
        }
        return longestMicros;
    }
}
