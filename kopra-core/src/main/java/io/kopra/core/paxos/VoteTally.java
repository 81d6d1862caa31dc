package io.kopra.core.paxos;

import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Placement;
import io.kopra.core.wire.Accepted;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * The acknowledgements of one ballot in one epoch, and the commit rule. A position is committed when a majority has
 * accepted it, and each reader has either confirmed it or lost the leases under which it could miss it. A
 * successor counts as a reader for the grants that it holds as a substitute.
 */
final class VoteTally {
    static final long NO_POSITION = -1;

    /** A vote that reports the time left on the grants that its sender issued before it, and its arrival in lease time. */
    private record GrantReport(int voterSite, Accepted accepted, long receivedNanos) {}

    private final long[] acceptedPositions;
    private final long[] confirmedPositions;
    private final List<GrantReport> grantReports = new ArrayList<>(0);
    private long majorityPosition;
    private int substituteSites;

    /** Takes every site to have accepted {@code position}, which is committed or {@link #NO_POSITION}. */
    VoteTally(int siteCount, long position) {
        acceptedPositions = new long[siteCount];
        Arrays.fill(acceptedPositions, position);
        confirmedPositions = acceptedPositions.clone();
        majorityPosition = position;
    }

    /** {@code receivedNanos} matters only if {@code accepted} reports grants. */
    void recordAccepted(int site, Accepted accepted, long receivedNanos) {
        long position = accepted.position();
        recordConfirmed(site, position);
        // Only a voter's first report for a position counts. Later grants carry the position in their change list.
        if (accepted.isMark() || position <= acceptedPositions[site]) {
            return;
        }
        acceptedPositions[site] = position;
        substituteSites |= accepted.substituteSites();
        majorityPosition = Quorums.selectMajorityValue(acceptedPositions);
        if (!accepted.grantLeftMicros().isEmpty()) {
            grantReports.add(new GrantReport(site, accepted, receivedNanos));
        }
    }

    /** Records that {@code site} has accepted or marked {@code position}. */
    void recordConfirmed(int site, long position) {
        confirmedPositions[site] = Math.max(confirmedPositions[site], position);
    }

    long getAcceptedPosition(int site) {
        return acceptedPositions[site];
    }

    long getMajorityPosition() {
        return majorityPosition;
    }

    /** Returns the sites that have accepted {@code position}. */
    int getAcceptedSites(long position) {
        int sites = 0;
        for (int site = 0; site < acceptedPositions.length; site++) {
            sites |= acceptedPositions[site] >= position ? SiteSets.of(site) : 0;
        }
        return sites;
    }

    /** Returns the readers of {@code placement}, and its successor if a voter has reported that as a substitute. */
    int findLocalReaders(Placement placement) {
        return placement.getReaderSites() | (placement.getSuccessorSites() & substituteSites);
    }

    /** Returns those of {@code readerSites} that have neither accepted nor marked {@code position}. */
    int findUnconfirmedReaders(long position, int readerSites) {
        int sites = 0;
        for (int site = 0; site < confirmedPositions.length; site++) {
            sites |= confirmedPositions[site] < position ? SiteSets.of(site) : 0;
        }
        return sites & readerSites;
    }

    /**
     * Returns how long a local reader of {@code placement} may still use grants that miss {@code position}: 0 if none can, and
     * {@link Long#MAX_VALUE} if too few voters have reported. {@code measureElapsed} returns the time since a lease time.
     */
    long computeLeaseWaitNanos(long position, Placement placement, LongUnaryOperator measureElapsed) {
        int readerSites = findUnconfirmedReaders(position, findLocalReaders(placement));
        long waitNanos = 0;
        for (int reader = 0; reader < confirmedPositions.length; reader++) {
            if (SiteSets.contains(readerSites, reader)) {
                boolean isSubstitute = !SiteSets.contains(placement.getReaderSites(), reader);
                waitNanos = Math.max(waitNanos, computeGrantLeftNanos(position, reader, isSubstitute, measureElapsed));
            }
        }
        return waitNanos;
    }

    /** Returns the time until the reader's earlier grants have ended at a majority of the voters. */
    private long computeGrantLeftNanos(
            long position, int reader, boolean isSubstitute, LongUnaryOperator measureElapsed) {
        long[] negatedLeftNanos = new long[acceptedPositions.length];
        Arrays.fill(negatedLeftNanos, -Long.MAX_VALUE);
        for (GrantReport report : grantReports) {
            if (report.accepted().position() >= position
                    && (!isSubstitute || SiteSets.contains(report.accepted().substituteSites(), reader))) {
                long reportedNanos = report.accepted().grantLeftMicros().get(reader) * 1000L;
                long leftNanos =
                        reportedNanos == 0 ? 0 : reportedNanos - measureElapsed.applyAsLong(report.receivedNanos());
                negatedLeftNanos[report.voterSite()] = Math.max(negatedLeftNanos[report.voterSite()], -leftNanos);
            }
        }
        // A vote that does not name a substitute shows that the substitute has no such grant from its sender.
        for (int voter = 0; isSubstitute && voter < acceptedPositions.length; voter++) {
            if (acceptedPositions[voter] >= position && negatedLeftNanos[voter] == -Long.MAX_VALUE) {
                negatedLeftNanos[voter] = 0;
            }
        }
        return -Quorums.selectMajorityValue(negatedLeftNanos);
    }

    void discardReportsThrough(long commitPosition) {
        grantReports.removeIf(report -> report.accepted().position() <= commitPosition);
    }
}
