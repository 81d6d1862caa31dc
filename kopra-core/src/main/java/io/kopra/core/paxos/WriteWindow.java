package io.kopra.core.paxos;

import io.kopra.core.proto.Call;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.Intervals;
import io.kopra.core.runtime.UsageShares;

/**
 * Limits the groups for which a leader has writes in progress, so that overload is refused before it is queued at the
 * other voters. The window shrinks while most entries take much longer than a round trip to reach a majority. One slow
 * voter, or a wait for a lease, does not shrink it (journal/overload.md).
 */
public final class WriteWindow {
    private static final int MIN_GROUPS = 128;
    private static final int MAX_GROUPS = 32_768;
    private static final double RESERVED_DELIVERY_FRACTION = 0.25;

    /** An unlimited window tolerates so many delayed ticks in a row, as while a successor takes over. */
    static final int MAX_BURST_TICKS = 4;

    /** A delay of this multiple of the limit is never tolerated, because resends would soon follow. */
    private static final int SEVERE_DELAY_FACTOR = 3;

    private final EventCounts events;
    private final long maxQueueingNanos;

    /** 15 ms by default, which leaves 10 ms of a write's latency budget for the client's hops and the evaluation. */
    private final long lateNanos;

    /** Counts only while the window is at least half full, so that a healthy leader pays nothing for it. */
    private final UsageShares shares = new UsageShares();

    private int maxGroups = MAX_GROUPS;
    private int promptCount;
    private int delayedCount;
    private int severelyDelayedCount;
    private int delayedTickCount;

    WriteWindow(Intervals intervals, EventCounts events) {
        this.events = events;
        lateNanos = intervals.getLingerNanos() * 3 / 4;
        maxQueueingNanos = intervals.getTickNanos() / 2;
    }

    /** Counts proposals that reached a majority {@code queueingNanos} later than the network alone would allow. */
    void recordDelay(long queueingNanos, int proposalCount) {
        events.countEvents(EventCounts.Event.TIMED_WRITES, proposalCount);
        events.countEvents(EventCounts.Event.LATE_WRITES, queueingNanos > lateNanos ? proposalCount : 0);
        if (queueingNanos > maxQueueingNanos) {
            delayedCount += proposalCount;
            severelyDelayedCount += queueingNanos > SEVERE_DELAY_FACTOR * maxQueueingNanos ? proposalCount : 0;
        } else {
            promptCount += proposalCount;
        }
    }

    /** Called once per tick, with the number of groups that have writes in progress. */
    public void adjustLimit(int groupCount) {
        delayedTickCount = delayedCount > promptCount ? delayedTickCount + 1 : 0;
        boolean isBurst = maxGroups == MAX_GROUPS
                && delayedTickCount <= MAX_BURST_TICKS
                && 2 * severelyDelayedCount <= delayedCount;
        if (delayedTickCount > 0 && !isBurst) {
            maxGroups = Math.max(MIN_GROUPS, Math.min(maxGroups, groupCount) * 3 / 4);
        } else if (promptCount > 0 || groupCount < maxGroups) {
            maxGroups = Math.min(MAX_GROUPS, maxGroups + maxGroups / 4);
        }
        shares.decayUsage();
        promptCount = 0;
        delayedCount = 0;
        severelyDelayedCount = 0;
    }

    /** Returns whether {@code call} may start the writes of one more group, beside {@code groupCount} others. */
    public boolean tryAdmitWrite(Call call, int groupCount) {
        if (2 * groupCount < maxGroups) {
            return true;
        }
        boolean isAdmitted = groupCount < computeLimit(call);
        if (isAdmitted) {
            shares.recordUsage(call, 1);
        }
        return isAdmitted;
    }

    /** Light owners may exceed the window. Deliveries beyond their reserved share leave half of it to clients' writes. */
    private int computeLimit(Call call) {
        if (call.hasDelivery()) {
            return shares.computeFraction(call) < RESERVED_DELIVERY_FRACTION ? 2 * maxGroups : maxGroups / 2;
        }
        return shares.isLightOwner(call) ? 2 * maxGroups : maxGroups;
    }
}
