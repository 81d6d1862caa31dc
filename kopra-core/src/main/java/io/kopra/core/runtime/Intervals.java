package io.kopra.core.runtime;

import io.kopra.core.model.NodeSettings;

/**
 * The timeouts that follow from the lease duration. The examples are for the default of 2 s.
 *
 * @param leaseNanos how long a failed reader delays commits
 * @param driftMargin the fraction by which a holder shortens a grant
 */
public record Intervals(long leaseNanos, double driftMargin) {
    public static Intervals fromTiming(NodeSettings.Timing timing) {
        return new Intervals(timing.leaseDuration().toNanos(), 2 * timing.maxClockDrift());
    }

    /** 1.8 s: the duration of a grant. Other nodes start to time it up to a tick late, and see it end within the lease. */
    public long getGrantNanos() {
        return leaseNanos - getTickNanos();
    }

    /** Returns the part of {@code durationNanos} that ends on this clock before the whole does on any other. */
    public long subtractDriftMargin(long durationNanos) {
        return (long) (durationNanos * (1 - driftMargin));
    }

    /** 2.5 ms: between the steps of background work. Small steps keep each pause of live traffic short. */
    public long getStepNanos() {
        return leaseNanos / 800;
    }

    /** 20 ms: how long a record or message that nobody waits for may wait for a batch to join. */
    public long getLingerNanos() {
        return leaseNanos / 100;
    }

    /** 200 ms: between heartbeats, lease requests and checks for timeouts. */
    public long getTickNanos() {
        return leaseNanos / 10;
    }

    /** 500 ms: before a message with no reply is sent again. */
    public long getRetryNanos() {
        return leaseNanos / 4;
    }

    /** 700 ms: before a silent direct link is bypassed, or a WAL sync counts as stalled. */
    public long getLinkTimeoutNanos() {
        return leaseNanos * 7 / 20;
    }

    /** 1 s: before an accept counts as overdue. In a healthy cluster every voter holds it well before. */
    public long getAcceptTimeoutNanos() {
        return leaseNanos / 2;
    }

    /** 1.4 s: before a silent peer is suspected. Below the lease, so that an election overlaps the wait for it. */
    public long getSuspicionNanos() {
        return leaseNanos * 7 / 10;
    }
}
