package io.kopra.core.paxos;

import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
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
 * Decides when an entry need not go to the witnesses. By default the full sites are the leader's nearest majority, so
 * they commit the entry alone, and a witness would only store it until they have applied it (journal/speed.md).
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

    /** Returns the witnesses if {@code entries} can do without them, and otherwise no site. */
    int chooseSkippedSites(Replica replica, VoterSet voters, List<Entry> entries) {
        if (replica.isChangingRowSites()) {
            return 0; // A demoted site may be the only other source of the rows, so it must keep up.
        }
        GroupState state = replica.getState();
        for (Entry entry : entries) {
            // Witnesses route requests by the placement, and list the groups that are not deleted.
            if (!entry.getState().getPlacement().equals(state.getPlacement())
                    || entry.getState().getIsDeleted() != state.getIsDeleted()) {
                return 0;
            }
        }
        int rowSites = Placements.getRowSites(state.getPlacement());
        int witnesses = (SiteSets.of(voters.getSiteCount()) - 1) & ~rowSites;
        int readySites = voters.getWritableSites(runtime.isDiskFull())
                & voters.getResponsiveSites()
                & ~voters.getStandbyPeerSites(replica.getShard());
        if (witnesses == 0 || (rowSites & ~readySites) != 0) {
            return 0;
        }
        long nowNanos = runtime.getNowNanos();
        for (int site = 0; nowNanos < anyLateUntilNanos && site < voters.getSiteCount(); site++) {
            Peer peer = voters.findPeer(site);
            if (peer != null && SiteSets.contains(rowSites, site) && nowNanos < getDelays(peer).lateUntilNanos) {
                return 0;
            }
        }
        int nearestWitness = voters.findNearestSite(topology.getSite(), witnesses);
        return voters.getRoundTripMicros(topology.getSite(), nearestWitness)
                        < findLongestRoundTripMicros(voters, rowSites)
                ? 0
                : witnesses;
    }

    /** Returns how long the leader waits for {@code sites} before it sends the entry to the witnesses after all. */
    long computeHedgeDelayNanos(VoterSet voters, int sites) {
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
