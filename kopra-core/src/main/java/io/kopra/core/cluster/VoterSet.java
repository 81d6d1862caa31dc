package io.kopra.core.cluster;

import io.kopra.api.proto.Shard;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Heartbeat;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The voters of a shard in one epoch, one for each site, as seen from one of them. */
public final class VoterSet {
    /** Of the 25 ms that the latency budget of a write allows beside its round trips. */
    private static final int MAX_DETOUR_MICROS = 15_000;

    private final Shard record;
    private final int ownSite;
    private final @Nullable Peer[] peers;

    // Maintained by Topology.
    int sitesLackingProcedures;
    boolean hasHeardFromPeer;

    // Maintained by Standby: by site, its first shard on standby; and the lowest of those.
    final int[] firstStandbyShards;
    int minStandbyShard = Integer.MAX_VALUE;

    VoterSet(Shard record, int ownSite, @Nullable Peer[] peers) {
        this.record = record;
        this.ownSite = ownSite;
        this.peers = peers;
        firstStandbyShards = new int[peers.length];
    }

    public Shard getRecord() {
        return record;
    }

    public long getEpoch() {
        return record.getEpoch();
    }

    public int getSiteCount() {
        return peers.length;
    }

    public int getMajority() {
        return peers.length / 2 + 1;
    }

    public int getMemberId(int site) {
        return record.getMemberIds(site);
    }

    /** Returns the member of {@code site}, or null for this node's own site. */
    public @Nullable Peer findPeer(int site) {
        return peers[site];
    }

    public boolean isVoting(int site) {
        return !SiteSets.contains(record.getJoiningSites(), site);
    }

    public int getVotingSites() {
        return (SiteSets.of(peers.length) - 1) & ~record.getJoiningSites();
    }

    /** Returns the voting sites that are this node or an unsuspected peer. */
    public int getLiveSites() {
        return selectSites(peer -> !peer.isSuspected);
    }

    /** Returns the live sites, and those that vote although their store is stuck. */
    public int getAcceptingSites() {
        return selectSites(Peer::canVote);
    }

    /** Returns the live sites, and those whose storage is stalled. All of them answer reads and position queries. */
    public int getReadableSites() {
        return selectSites(Peer::canRead);
    }

    /** Returns whether a majority votes. */
    public boolean hasLiveMajority() {
        return SiteSets.countSites(getAcceptingSites()) >= getMajority();
    }

    /** Returns whether a majority can confirm the position of a current read, which takes no write. */
    public boolean hasReadableMajority() {
        return SiteSets.countSites(getReadableSites()) >= getMajority();
    }

    /** Returns whether a majority has replied lately. This turns false well before {@link #hasLiveMajority}. */
    public boolean hasResponsiveMajority() {
        return SiteSets.countSites(getResponsiveSites()) >= getMajority();
    }

    /** Returns the voting sites that are this node or a peer that has replied lately. */
    public int getResponsiveSites() {
        return selectSites(peer -> peer.isResponsive);
    }

    /**
     * Returns the sites that have returned from an outage and have yet to catch up in {@code shard}. Requests avoid them as
     * they did during the outage, unless the other sites are too few to commit. It affects only speed.
     */
    public int getStandbySites(int shard) {
        if (shard < minStandbyShard) {
            return 0;
        }
        int standbySites = 0;
        for (int site = 0; site < peers.length; site++) {
            standbySites |= shard >= firstStandbyShards[site] ? SiteSets.of(site) : 0;
        }
        int otherSites = getWritableSites(false) & getResponsiveSites() & ~standbySites;
        return SiteSets.countSites(otherSites) >= getMajority() ? standbySites : 0;
    }

    /** Returns the first shard above {@code shard} at which a site's standby starts, or {@link Integer#MAX_VALUE}. */
    public int findNextStandbyShard(int shard) {
        return Arrays.stream(firstStandbyShards)
                .filter(first -> first > shard)
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    /** Like {@link #getStandbySites}, without this node's site. */
    public int getStandbyPeerSites(int shard) {
        return SiteSets.remove(getStandbySites(shard), ownSite);
    }

    /** Returns whether this node's site is among {@link #getStandbySites}. */
    public boolean isOnStandby(int shard) {
        return SiteSets.contains(getStandbySites(shard), ownSite);
    }

    /** Returns the sites that lack a procedure which a majority of the sites have installed. */
    public int getSitesLackingProcedures() {
        return sitesLackingProcedures;
    }

    /** Returns whether this node lacks such a procedure, or has yet to hear from any peer which ones there are. */
    public boolean mayLackProcedures() {
        return SiteSets.contains(sitesLackingProcedures, ownSite) || !hasHeardFromPeer;
    }

    /** Returns the live sites that have free disk space. */
    public int getWritableSites(boolean isOwnDiskFull) {
        int sites = selectSites(peer -> !peer.isSuspected && !peer.lastHeartbeat.getIsDiskFull());
        return isOwnDiskFull ? SiteSets.remove(sites, ownSite) : sites;
    }

    /** Returns whether a majority votes and has free disk space. */
    public boolean hasWritableMajority(boolean isOwnDiskFull) {
        int sites = selectSites(peer -> peer.canVote() && !peer.lastHeartbeat.getIsDiskFull());
        return SiteSets.countSites(isOwnDiskFull ? SiteSets.remove(sites, ownSite) : sites) >= getMajority();
    }

    /** Returns whether so many voters lack the WAL space for a batch of {@code batchBytes} that its entry could stay undecided. */
    public boolean hasExhaustedMajority(long ownWalCapacityBytes, long batchBytes) {
        int sites = selectSites(peer -> peer.canRead()
                && (!peer.lastHeartbeat.hasWalCapacityBytes()
                        || peer.lastHeartbeat.getWalCapacityBytes() > batchBytes));
        int loggingCount =
                SiteSets.countSites(ownWalCapacityBytes > batchBytes ? sites : SiteSets.remove(sites, ownSite));
        return loggingCount < getMajority() && hasReadableMajority();
    }

    /** Returns the voting sites that are this node or a peer that matches {@code filter}. */
    public int selectSites(Predicate<Peer> filter) {
        return selectMemberSites(filter) & getVotingSites();
    }

    /** Like {@link #selectSites}, and includes the sites that are joining. */
    public int selectMemberSites(Predicate<Peer> filter) {
        int sites = 0;
        for (int site = 0; site < peers.length; site++) {
            Peer peer = peers[site];
            sites |= peer == null || filter.test(peer) ? SiteSets.of(site) : 0;
        }
        return sites;
    }

    /** Returns the recent round trip between two sites, or {@link Integer#MAX_VALUE} if it is unknown. */
    public int getRoundTripMicros(int fromSite, int toSite) {
        Peer peer = peers[toSite];
        return fromSite == ownSite && peer != null && peer.getRoundTripMicros() > 0
                ? peer.getRoundTripMicros()
                : getDistanceMicros(fromSite, toSite);
    }

    /**
     * Returns the shortest round trip that {@code fromSite}, or else {@code toSite}, has ever measured to the other, or {@link
     * Integer#MAX_VALUE}. Choices that outlast a slow link depend on this.
     */
    public int getDistanceMicros(int fromSite, int toSite) {
        int micros = getReportedDistanceMicros(fromSite, toSite);
        return micros == Integer.MAX_VALUE ? getReportedDistanceMicros(toSite, fromSite) : micros;
    }

    /** Like {@link #getDistanceMicros}, by the measurements of {@code reportingSite} alone. */
    public int getReportedDistanceMicros(int reportingSite, int otherSite) {
        if (reportingSite == otherSite) {
            return 0;
        }
        Peer reporter = peers[reportingSite];
        int micros;
        if (reporter == null) {
            micros = Objects.requireNonNull(peers[otherSite]).getDistanceMicros();
        } else {
            Heartbeat report = reporter.lastHeartbeat;
            micros = otherSite < report.getDistanceMicrosCount() ? report.getDistanceMicros(otherSite) : 0;
        }
        return micros == 0 ? Integer.MAX_VALUE : micros;
    }

    /** Returns the site among {@code candidates} with the least distance from {@code fromSite}, or -1 if there is none. */
    public int findNearestSite(int fromSite, int candidates) {
        return findMinimumSite(candidates, site -> getDistanceMicros(fromSite, site));
    }

    /** Returns the majority of the voters that is nearest to {@code fromSite} among {@code candidates}, or all of those if they are fewer. */
    public int findNearestMajority(int fromSite, int candidates) {
        int sites = candidates;
        while (SiteSets.countSites(sites) > getMajority()) {
            sites = SiteSets.remove(sites, findFarthestSite(fromSite, sites));
        }
        return sites;
    }

    private int findFarthestSite(int fromSite, int candidates) {
        return findMinimumSite(candidates, site -> -getDistanceMicros(fromSite, site));
    }

    /**
     * Returns the majority among {@code candidates} that logs the entries of {@code leaderSite} while {@code absentSite} is down. That
     * site's successor has twice its usual load, so it is not the farthest member if another is almost as near.
     */
    public int findOutageMajority(int leaderSite, int candidates, int absentSite) {
        int sites = findNearestMajority(leaderSite, candidates);
        int farthestSite = findFarthestSite(leaderSite, sites);
        int nextSite = findNearestSite(leaderSite, candidates & ~sites);
        return nextSite >= 0
                        && farthestSite == findNearestSite(absentSite, candidates)
                        && getDistanceMicros(leaderSite, nextSite) - getDistanceMicros(leaderSite, farthestSite)
                                <= MAX_DETOUR_MICROS
                ? SiteSets.remove(sites, farthestSite) | SiteSets.of(nextSite)
                : sites;
    }

    /** Returns the other sites that every leader sends its entries to while only this node is absent. */
    public int findSitesWithAllEntries() {
        int otherSites = SiteSets.remove(getVotingSites(), ownSite);
        int sites = otherSites;
        for (int leaderSite = 0; leaderSite < peers.length; leaderSite++) {
            sites &= SiteSets.contains(otherSites, leaderSite)
                    ? findOutageMajority(leaderSite, otherSites, ownSite)
                    : sites;
        }
        return sites;
    }

    /** Returns the site among {@code candidates} with the shortest recent round trip from this node, or -1 if there is none. */
    public int findFastestSite(int candidates) {
        return findMinimumSite(candidates, site -> getRoundTripMicros(ownSite, site));
    }

    private int findMinimumSite(int candidates, IntUnaryOperator measure) {
        int minimumSite = -1;
        for (int site = 0; site < peers.length; site++) {
            if (SiteSets.contains(candidates, site)
                    && (minimumSite < 0 || measure.applyAsInt(site) < measure.applyAsInt(minimumSite))) {
                minimumSite = site;
            }
        }
        return minimumSite;
    }
}
