package io.kopra.core.paxos;

import io.kopra.core.proto.Accepted;
import io.kopra.core.runtime.SiteSets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The acknowledgements of one ballot in one epoch, and the commit rule. A position is committed when a majority has
 * accepted it, and each reader has either confirmed it or lost the leases under which it could miss it.
 */
final class VoteTally {
    static final long NO_POSITION = -1;

    /** When the grants that a voter issued before it accepted {@code position} end, by holder site. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or shared.
    private record GrantDeadlines(int voterSite, long position, long[] deadlineNanosBySite) {}

    private final long[] acceptedPositions;
    private final long[] confirmedPositions;
    private final List<GrantDeadlines> grantDeadlines = new ArrayList<>(0);

    /** Takes every site to have accepted {@code position}, which is committed or {@link #NO_POSITION}. */
    VoteTally(int siteCount, long position) {
        acceptedPositions = new long[siteCount];
        Arrays.fill(acceptedPositions, position);
        confirmedPositions = acceptedPositions.clone();
    }

    void recordAccepted(int site, Accepted accepted, long nowNanos, double driftMargin) {
        long position = accepted.getPosition();
        confirmedPositions[site] = Math.max(confirmedPositions[site], position);
        // Only a voter's first deadline for a position counts. Later grants carry the position in their change list.
        if (accepted.getIsMark() || position <= acceptedPositions[site]) {
            return;
        }
        acceptedPositions[site] = position;
        if (accepted.getGrantLeftMicrosCount() > 0) {
            long[] deadlineNanos = new long[acceptedPositions.length];
            Arrays.setAll(
                    deadlineNanos,
                    holder -> nowNanos + (long) (accepted.getGrantLeftMicros(holder) * 1000.0 * (1 + driftMargin)));
            grantDeadlines.add(new GrantDeadlines(site, position, deadlineNanos));
        }
    }

    long getAcceptedPosition(int site) {
        return acceptedPositions[site];
    }

    long getMajorityPosition() {
        return Quorums.selectMajorityValue(acceptedPositions);
    }

    /** Returns the sites that have accepted {@code position}. */
    int getAcceptedSites(long position) {
        int sites = 0;
        for (int site = 0; site < acceptedPositions.length; site++) {
            sites |= acceptedPositions[site] >= position ? SiteSets.of(site) : 0;
        }
        return sites;
    }

    /**
     * Returns the time from which none of {@code readerSites} can serve a read that misses {@code position}: 0 if all
     * have confirmed it, and {@link Long#MAX_VALUE} if too few deadlines are known.
     */
    long computeReaderDeadlineNanos(long position, int readerSites) {
        long deadlineNanos = 0;
        for (int reader = 0; reader < confirmedPositions.length; reader++) {
            if (SiteSets.contains(readerSites, reader) && confirmedPositions[reader] < position) {
                deadlineNanos = Math.max(deadlineNanos, computeLeaseEndNanos(position, reader));
            }
        }
        return deadlineNanos;
    }

    /** Returns when the reader's earlier grants have ended at a majority of the voters. */
    private long computeLeaseEndNanos(long position, int reader) {
        long[] negatedDeadlines = new long[acceptedPositions.length];
        Arrays.fill(negatedDeadlines, -Long.MAX_VALUE);
        for (GrantDeadlines deadlines : grantDeadlines) {
            if (deadlines.position() >= position) {
                int voter = deadlines.voterSite();
                negatedDeadlines[voter] =
                        Math.max(negatedDeadlines[voter], -deadlines.deadlineNanosBySite()[reader]);
            }
        }
        return -Quorums.selectMajorityValue(negatedDeadlines);
    }

    void discardDeadlinesThrough(long commitPosition) {
        grantDeadlines.removeIf(deadlines -> deadlines.position() <= commitPosition);
    }
}
