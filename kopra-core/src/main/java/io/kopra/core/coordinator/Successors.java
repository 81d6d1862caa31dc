package io.kopra.core.coordinator;

import io.kopra.api.proto.Backfill;
import io.kopra.core.cluster.LoadMonitor;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.ReplicaLimits;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.LoadReport;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Decides which site serves the groups of each home site in a shard, and which sites store them by default. Every node
 * applies the same rule to the heartbeats and load reports. Any result is safe; it affects only speed (journal/successors.md).
 */
public final class Successors {
    /** An overloaded node fails requests, so its receiver may be busier than one with spare capacity. */
    static final int MAX_RECEIVER_CPU_PERCENT = 85;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final ShardTerms terms;
    private final LoadMonitor monitor;

    public Successors(NodeRuntime runtime, Topology topology, ShardTerms terms, LoadMonitor monitor) {
        this.runtime = runtime;
        this.topology = topology;
        this.terms = terms;
        this.monitor = monitor;
    }

    /**
     * Returns {@code homeSite} and its nearest storage sites, a majority in all. Those in {@code preferredSites} come first. After the
     * nearest one, which gets the home's users in an outage, so do those without a replica limit in {@code shard}.
     */
    public int chooseFullSites(VoterSet voters, int shard, int homeSite, int preferredSites) {
        int fullSites = SiteSets.of(homeSite);
        int limitedSites = 0;
        while (SiteSets.countSites(fullSites) < voters.getMajority()) {
            int candidates = SiteSets.preferSites(topology.getStorageSites() & ~fullSites, preferredSites);
            fullSites |= SiteSets.of(voters.findNearestSite(homeSite, SiteSets.preferSites(candidates, ~limitedSites)));
            limitedSites = ReplicaLimits.findLimitedSites(topology.getShardMap(), shard);
        }
        return fullSites;
    }

    /**
     * Returns the site that should hold the term of {@code homeSite} in {@code run}: the home, or else the nearest of its full
     * sites that is willing. A live holder keeps the term if it sheds the run and no such site has capacity.
     */
    int chooseServingSite(ShardRun run, int homeSite) {
        VoterSet voters = run.voters();
        int holderSite = terms.getHolderSite(run.firstShard(), homeSite);
        int willingSites = findWillingSites(run);
        if (SiteSets.contains(willingSites, homeSite)) {
            return homeSite;
        }
        if (!SiteSets.contains(findAvailableSites(voters), holderSite)) {
            return chooseReplacement(run, homeSite, holderSite);
        }
        if (monitor.getShedShards(voters, holderSite).get(run.firstShard())) {
            int receiverSite = chooseReceiver(run, homeSite, holderSite);
            return receiverSite < 0 ? holderSite : receiverSite;
        }
        // The users of an absent home are at the nearest site. Both candidates compare the round trips that they report
        // themselves, so they cannot each take the term from the other.
        int nearestSite = voters.findNearestSite(
                homeSite, chooseFullSites(voters, run.firstShard(), homeSite, SiteSets.ALL) & willingSites);
        return !SiteSets.contains(findReadySites(run), homeSite)
                        && nearestSite >= 0
                        && voters.getReportedDistanceMicros(nearestSite, homeSite)
                                < voters.getReportedDistanceMicros(holderSite, homeSite)
                ? nearestSite
                : holderSite;
    }

    /** A failed holder is replaced whatever the load, since its groups have no other way to be served. */
    private int chooseReplacement(ShardRun run, int homeSite, int holderSite) {
        VoterSet voters = run.voters();
        int willingSites = findWillingSites(run);
        // A node that has started after the home failed cannot tell whether the others expect it to take over.
        if (voters.getDistanceMicros(homeSite, topology.getSite()) == Integer.MAX_VALUE
                && SiteSets.contains(willingSites, topology.getSite())) {
            return topology.getSite();
        }
        int candidates = chooseFullSites(voters, run.firstShard(), homeSite, SiteSets.ALL) & findAvailableSites(voters);
        candidates = SiteSets.preferSites(SiteSets.preferSites(candidates, findReadySites(run)), willingSites);
        return candidates == 0 ? holderSite : voters.findNearestSite(homeSite, candidates);
    }

    /** Returns the nearest full site of {@code homeSite} that has the capacity to relieve {@code holderSite}, or -1. */
    int chooseReceiver(ShardRun run, int homeSite, int holderSite) {
        VoterSet voters = run.voters();
        boolean isHolderSaturated = monitor.getReport(voters, holderSite).getIsSaturated();
        // A receiver substitutes in all shards, so commits would wait for it also where it is on standby.
        int standbySites = voters.getStandbySites(topology.getShardMap().getShardsCount() - 1);
        int receiverSites = 0;
        int spareSites = 0;
        for (int site = 0; site < voters.getSiteCount(); site++) {
            LoadReport report = monitor.getReport(voters, site);
            if (site != holderSite
                    && !SiteSets.contains(standbySites, site)
                    && !report.getIsStarting()
                    && !report.getIsReadingBacklog()
                    && report.getShedShardBoundsCount() == 0) {
                spareSites |= LoadMonitor.hasSpareCapacity(report) ? SiteSets.of(site) : 0;
                receiverSites |= isHolderSaturated && isBelowSaturation(report) ? SiteSets.of(site) : 0;
            }
        }
        int candidates = chooseFullSites(voters, run.firstShard(), homeSite, SiteSets.ALL) & findWillingSites(run);
        return voters.findNearestSite(
                homeSite, SiteSets.preferSites(candidates & (receiverSites | spareSites), spareSites));
    }

    private static boolean isBelowSaturation(LoadReport report) {
        return !report.getIsSaturated()
                && !report.getIsBacklogged()
                && report.getLoopCpuPercent() < MAX_RECEIVER_CPU_PERCENT;
    }

    /** Returns the ready sites that do not shed {@code run}. */
    private int findWillingSites(ShardRun run) {
        int sites = findReadySites(run);
        for (int site = 0; site < topology.getSiteCount(); site++) {
            if (monitor.getShedShards(run.voters(), site).get(run.firstShard())) {
                sites = SiteSets.remove(sites, site);
            }
        }
        return sites;
    }

    /** Returns the available storage sites that have caught up in {@code run}, and have its rows and free disk space. */
    private int findReadySites(ShardRun run) {
        VoterSet voters = run.voters();
        int sites = findAvailableSites(voters)
                & topology.getStorageSites()
                & voters.selectSites(peer -> !peer.getLastHeartbeat().getIsDiskFull())
                & ~voters.getStandbySites(run.firstShard());
        for (Backfill backfill : voters.getRecord().getBackfillsList()) {
            sites = SiteSets.remove(sites, backfill.getSite());
        }
        return runtime.isDiskFull() ? SiteSets.remove(sites, topology.getSite()) : sites;
    }

    /** Returns the voting sites that have not failed. One that only this node cannot hear would take its term back at once. */
    static int findAvailableSites(VoterSet voters) {
        if (!voters.hasResponsiveMajority()) {
            // This node was stalled or is cut off, so it has handled every peer's replies late.
            return voters.selectSites(
                    peer -> !peer.isDisconnected() && peer.getLastHeartbeat().getIsHealthy());
        }
        return voters.selectSites(
                peer -> !peer.isSuspected() || (!peer.isResponsive() && isLinkedToPeer(voters, peer)));
    }

    private static boolean isLinkedToPeer(VoterSet voters, Peer target) {
        int ownAndLinkedSites = voters.selectSites(peer -> peer.isResponsive()
                && peer.getLastHeartbeat().getLinkedMemberIdsList().contains(target.getMemberId()));
        return SiteSets.countSites(ownAndLinkedSites) > 1;
    }

    /** Returns the sites that shed {@code shard}, and hold neither their own term there nor that of {@code homeSite}. */
    public int findOffloadedSites(VoterSet voters, int shard, int homeSite) {
        int sites = 0;
        for (int site = 0; site < voters.getSiteCount(); site++) {
            if (terms.getHolderSite(shard, site) != site
                    && terms.getHolderSite(shard, homeSite) != site
                    && monitor.getShedShards(voters, site).get(shard)) {
                sites |= SiteSets.of(site);
            }
        }
        return sites;
    }

    /** Divides the shards in which this node votes into as few runs as possible. */
    List<ShardRun> listRuns() {
        List<ShardRun> runs = new ArrayList<>();
        for (int shard = 0; shard < topology.getShardMap().getShardsCount(); ) {
            VoterSet voters = topology.findVotersIfVoting(shard);
            if (voters == null) {
                shard++;
            } else {
                runs.add(new ShardRun(voters, shard, findRunEnd(voters, shard)));
                shard = runs.getLast().endShard();
            }
        }
        return runs;
    }

    private int findRunEnd(VoterSet voters, int firstShard) {
        int maxEndShard = topology.getShardMap().getShardsCount();
        for (int site = 0; site < voters.getSiteCount(); site++) {
            BitSet shedShards = monitor.getShedShards(voters, site);
            int boundary = shedShards.get(firstShard)
                    ? shedShards.nextClearBit(firstShard)
                    : shedShards.nextSetBit(firstShard);
            maxEndShard = boundary < 0 ? maxEndShard : Math.min(maxEndShard, boundary);
        }
        maxEndShard = Math.min(maxEndShard, voters.findNextStandbyShard(firstShard));
        int limitedSites = ReplicaLimits.findLimitedSites(topology.getShardMap(), firstShard);
        int endShard = firstShard + 1;
        while (endShard < maxEndShard
                && voters.equals(topology.findVotersIfVoting(endShard))
                && ReplicaLimits.findLimitedSites(topology.getShardMap(), endShard) == limitedSites
                && terms.haveSameHolders(firstShard, endShard)) {
            endShard++;
        }
        return endShard;
    }
}
