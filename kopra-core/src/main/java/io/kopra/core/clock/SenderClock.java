package io.kopra.core.clock;

import io.kopra.core.environment.Clock;
import io.kopra.core.proto.ClockEvidence;
import io.kopra.core.runtime.Intervals;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns the timestamps of one sender, a client's connection or a node, into {@link ClockEvidence}. It keeps about eight
 * samples. Not thread-safe; any one thread may own it.
 */
public final class SenderClock {
    private static final int SAMPLES_PER_LEASE = 8;

    /** A message that left at {@code sentNanos} on the sender's clock, and had arrived by {@code receivedNanos} here. */
    private record Sample(long sentNanos, long receivedNanos) {}

    private final Clock clock;
    private final Intervals intervals;
    /** Oldest first. The first is the anchor. */
    private final List<Sample> samples = new ArrayList<>();

    public SenderClock(Clock clock, Intervals intervals) {
        this.clock = clock;
        this.intervals = intervals;
    }

    /** Returns the evidence for the requests of a message that has arrived. {@code sentNanos} is 0 if it has none. */
    public ClockEvidence recordMessage(long sentNanos) {
        if (sentNanos == 0) {
            return ClockEvidence.getDefaultInstance();
        }
        long receivedNanos = clock.getLeaseNanos();
        long leaseNanos = intervals.leaseNanos();
        // Concurrent calls may overtake each other. A longer step back means that the sender has changed its clock.
        if (!samples.isEmpty() && sentNanos - samples.getLast().sentNanos() < -leaseNanos) {
            samples.clear();
        }
        if (samples.isEmpty() || sentNanos - samples.getLast().sentNanos() >= leaseNanos / SAMPLES_PER_LEASE) {
            samples.add(new Sample(sentNanos, receivedNanos));
        }
        while (samples.size() > 1 && isNextAnchorBetter(sentNanos)) {
            samples.removeFirst();
        }
        Sample anchor = samples.getFirst();
        return ClockEvidence.newBuilder()
                .setReceivedNanos(receivedNanos)
                .setAnchorNanos(anchor.receivedNanos())
                .setAnchorAgeNanos(computeAgeNanos(anchor, sentNanos))
                .build();
    }

    /**
     * Converts evidence that the sender has from its client to this node's clock, so that a lease must be valid by the
     * clocks of both. They are on different machines, and either may be on this one. {@code own} is the result of {@link #recordMessage} for the message that carried it.
     */
    public ClockEvidence convertEvidence(ClockEvidence relayed, ClockEvidence own) {
        if (relayed.getReceivedNanos() == 0 || own.getReceivedNanos() == 0) {
            return ClockEvidence.getDefaultInstance();
        }
        long anchorNanos = own.getReceivedNanos();
        long ownAgeNanos = 0;
        for (Sample sample : samples) {
            if (sample.sentNanos() > relayed.getAnchorNanos()) {
                anchorNanos = sample.receivedNanos();
                ownAgeNanos = own.getAnchorAgeNanos() - computeAgeNanos(samples.getFirst(), sample.sentNanos());
                break;
            }
        }
        return own.toBuilder()
                .setAnchorNanos(anchorNanos)
                .setAnchorAgeNanos(Math.max(relayed.getAnchorAgeNanos(), ownAgeNanos))
                .build();
    }

    /**
     * Any anchor is safe. The best is old enough to precede the current lease requests, and younger than a grant, so
     * that checking it takes one comparison. After an idle period, an older one serves until drift has used up its margin.
     */
    private boolean isNextAnchorBetter(long sentNanos) {
        long ageNanos = computeAgeNanos(samples.getFirst(), sentNanos);
        long usableNanos = intervals.subtractDriftMargin(intervals.getGrantNanos());
        return ageNanos >= usableNanos
                && (computeAgeNanos(samples.get(1), sentNanos) >= usableNanos / 2
                        || ageNanos * intervals.driftMargin() >= usableNanos);
    }

    private static long computeAgeNanos(Sample sample, long sentNanos) {
        return Math.max(0, sentNanos - sample.sentNanos());
    }
}
