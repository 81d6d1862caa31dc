package io.kopra.core.replica;

import io.kopra.core.proto.LogId;
import io.kopra.core.runtime.TicketQueue;
import org.jspecify.annotations.Nullable;

/** Volatile hints about a group in use. They are dropped when the group is idle, and start again from nothing. */
public final class Activity {
    /** The last accept that the leader reported as held by {@link #heldSites}. */
    public @Nullable LogId heldAccept;

    public int heldSites;

    /** The ticket of the group's latest accept in the recent change list. */
    public long acceptTicket = TicketQueue.NO_TICKET;

    /** By site, the durable applied positions that full replicas have reported in {@link #appliedEpoch}. */
    public long @Nullable [] appliedPositions;

    public long appliedEpoch;

    /** Until this time, the group's entries become stable without the full replicas whose disks are full. */
    public long bypassEndNanos = Long.MIN_VALUE;

    /** The commit position at which a full disk last refused entries that a request or a vote needed. */
    public long refusalCommitPosition;

    /** Until this time, that refusal excludes this site from the choice of a leader. */
    public long refusalEndNanos = Long.MIN_VALUE;

    /** The earliest time of the next request for missing entries. */
    public long nextFetchNanos;

    /** The earliest time at which a reply that this replica has dropped is requested again at once. */
    public long nextFetchRepeatNanos;

    /** The earliest time of the next query that marks lagging replicas. */
    public long nextLagQueryNanos;

    /** The earliest time of the next election that a repair starts. */
    public long nextElectionNanos;

    /** The earliest time of the next request that another site start an election. */
    public long nextElectionRequestNanos;

    /** The commit position at this node's last election, and how many it has started there. */
    public long electionCommitPosition;

    public int electionCount;
    /** The earliest time of another election at {@link #electionCommitPosition}. */
    public long electionNanos;

    public long backoffEndNanos;
    /** The replica's ticket in the queue of those that are checked for overdue work, if it is there. */
    public long checkTicket = TicketQueue.NO_TICKET;

    /** This replica has served a local read since it last told the leader so. */
    public boolean hasServedRead;

    /** The current reads that this replica has forwarded, or has needed a majority for. */
    public int nonLocalReadCount;

    /** By site, the reads forwarded to this leader since {@link #readWindowStartNanos}. */
    public int @Nullable [] forwardedReadCounts;

    public long readWindowStartNanos;

    /** By site, when a reader last reported a local read, or 0. */
    public long @Nullable [] lastLocalReadNanos;

    /** The sites whose history points had no conflict with this replica's, at {@link #comparedPosition}. */
    public int comparedSites;

    public long comparedPosition;

    /** Until this time, the stable position waits for a full site however far it lags. */
    public long cutoverEndNanos;
}
