package io.kopra.core.paxos;

import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupState;
import io.kopra.core.replica.Replica;
import io.kopra.core.runtime.Intervals;
import io.kopra.core.runtime.NodeRuntime;
import java.util.List;

/**
 * Decides when an entry need not go to the witnesses. By default the full sites are the leader's nearest majority, so
 * they commit the entry alone, and a witness would only store it until they have applied it (journal/speed.md).
 */
final class WitnessSkipping {
    private final NodeRuntime runtime;
    private final Topology topology;
    /** By site, until when it is taken to be slow. */
    private final long[] lateUntilNanos;

    WitnessSkipping(NodeRuntime runtime, Topology topology) {
        this.runtime = runtime;
        this.topology = topology;
        lateUntilNanos = new long[topology.getSiteCount()];
    }

    /** Returns the witnesses if {@code entries} can do without them, and otherwise no site. */
    int chooseSkippedSites(Replica replica, VoterSet voters, List<Entry> entries) {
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
        for (int site = 0; site < lateUntilNanos.length; site++) {
            if (SiteSets.contains(rowSites, site) && nowNanos < lateUntilNanos[site]) {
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
        Intervals intervals = runtime.intervals();
        return Math.min(
                findLongestRoundTripMicros(voters, sites) * 1000L + intervals.getTickNanos() / 4,
                intervals.getRetryNanos());
    }

    /** Keeps a late site late while its votes would still cause a hedge, so that no write has to find that out. */
    void recordVoteDelay(VoterSet voters, int site, long delayNanos) {
        if (runtime.getNowNanos() < lateUntilNanos[site]
                && delayNanos > computeHedgeDelayNanos(voters, SiteSets.of(site))) {
            markLate(SiteSets.of(site));
        }
    }

    /** Notes that {@code sites} have caused a hedge, so that the next entries do not wait for them. */
    void markLate(int sites) {
        for (int site = 0; site < lateUntilNanos.length; site++) {
            if (SiteSets.contains(sites, site)) {
                lateUntilNanos[site] =
                        runtime.getNowNanos() + runtime.intervals().getSettleNanos();
            }
        }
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
