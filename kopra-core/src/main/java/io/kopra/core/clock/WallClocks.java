package io.kopra.core.clock;

import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Clock;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The Unix time by the wall clocks of a majority of the sites, from the replies to recent probes (journal/timers.md). */
public final class WallClocks {
    /** The result while too few sites have replied recently. */
    public static final long UNKNOWN_MILLIS = 0;

    /** {@code probeSentNanos} is this node's lease time. */
    private record Sample(long wallMillis, long probeSentNanos) {}

    private final Clock clock;
    private final Topology topology;
    private final long maxSampleAgeNanos;
    private final Map<Integer, Sample> samplesByMemberId = new HashMap<>();
    private long lastConfirmedMillis = UNKNOWN_MILLIS;

    WallClocks(NodeRuntime runtime, Topology topology) {
        this.clock = runtime.environment().clock();
        this.topology = topology;
        // The clock of a silent peer may have been corrected since, so its last sample must expire.
        maxSampleAgeNanos = runtime.intervals().leaseNanos();
    }

    void recordSample(int memberId, long wallMillis, long probeSentNanos) {
        // A rolled-back disk repeats an incarnation, so a reply may be to the probe of an earlier process.
        Sample previous = samplesByMemberId.get(memberId);
        if (probeSentNanos <= clock.getLeaseNanos()
                && (previous == null || previous.probeSentNanos() <= probeSentNanos)) {
            samplesByMemberId.put(memberId, new Sample(wallMillis, probeSentNanos));
        }
    }

    void removeFormerMembers() {
        samplesByMemberId.keySet().removeIf(memberId -> topology.findMember(memberId) == null);
    }

    /** Returns a time that the clocks of a majority have shown. No sample is extrapolated, so no clock's rate matters. */
    public long computeConfirmedMillis() {
        return selectMajorityMillis(false);
    }

    void updateLastConfirmedMillis() {
        lastConfirmedMillis = computeConfirmedMillis();
    }

    /** Returns the result of {@link #computeConfirmedMillis} at the last probe, at no cost. */
    public long getLastConfirmedMillis() {
        return lastConfirmedMillis;
    }

    /** Returns what probes that leave now would probably confirm. It may only decide when to ask them. */
    public long estimateMillis() {
        return selectMajorityMillis(true);
    }

    private long selectMajorityMillis(boolean extrapolates) {
        long[] millisBySite = new long[topology.getSiteCount()];
        for (int site = 0; site < millisBySite.length; site++) {
            millisBySite[site] =
                    site == topology.getSite() ? clock.getWallMillis() : computeSiteMillis(site, extrapolates);
        }
        Arrays.sort(millisBySite);
        return Math.max(UNKNOWN_MILLIS, millisBySite[millisBySite.length - topology.getMajority()]);
    }

    /** Returns the lower median of the site's peers. */
    private long computeSiteMillis(int site, boolean extrapolates) {
        long nowNanos = clock.getLeaseNanos();
        long[] peerMillis = new long[topology.getPeers().size()];
        int peerCount = 0;
        for (Peer peer : topology.getPeers()) {
            Sample sample = peer.getSite() == site ? samplesByMemberId.get(peer.getMemberId()) : null;
            if (sample != null && nowNanos - sample.probeSentNanos() <= maxSampleAgeNanos) {
                // A probe that leaves now reaches the peer this much later than the sample's probe did.
                long elapsedNanos = extrapolates ? nowNanos - sample.probeSentNanos() : 0;
                peerMillis[peerCount++] = sample.wallMillis() + TimeUnit.NANOSECONDS.toMillis(elapsedNanos);
            }
        }
        Arrays.sort(peerMillis, 0, peerCount);
        return peerCount == 0 ? UNKNOWN_MILLIS : peerMillis[(peerCount - 1) / 2];
    }
}
