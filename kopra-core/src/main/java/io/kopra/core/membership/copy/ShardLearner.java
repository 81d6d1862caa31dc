package io.kopra.core.membership.copy;

import io.kopra.core.model.ShardRecords;
import io.kopra.core.replica.Replica;
import java.util.function.BooleanSupplier;

/**
 * Keeps this node's copy of a shard close to the voters', while its site's voter still votes (journal/moves.md). Each <i>pass</i> is a
 * {@link ShardCopy} that ends with no vote, and a {@link CommitFollower} supplies the entries that the voters trim in between.
 * The result is a lagging replica, which any join may start from.
 */
final class ShardLearner implements CommitFollower.Listener {
    private static final int PASS_INTERVAL_LEASES = 2;
    /** While a source has no cursor, each pass lists every group. Short passes then take at most about this share of the time. */
    private static final int COMPLETE_PASS_TIME_DIVISOR = 10;

    /** A pass that an outage has prolonged must not delay the next one for ten times that outage. */
    private static final int MAX_PASS_INTERVAL_LEASES = 15;

    /** A copy leaves this part of the free space at its start, up to {@link #MAX_MARGIN_BYTES}, for the WAL and the memtables. */
    private static final int FREE_BYTES_PER_MARGIN_BYTE = 8;

    private static final long MAX_MARGIN_BYTES = 1L << 30;

    private final CopyContext context;
    private final int shard;
    private final long shardGeneration;
    private final long marginBytes;
    private final BooleanSupplier isPullingLogs;
    private final CommitFollower follower;
    private final ListingCursors cursors = new ListingCursors();
    /** Changes when the feed may have lost entries, so that sources store their headers again. 0 until the feed has started. */
    private long checkpointId;

    private long passStartNanos;
    private long nextPassNanos;
    private int passCount;

    private boolean hasMissedEntries;
    private boolean isCurrent;

    ShardLearner(CopyContext context, int shard, BooleanSupplier isPullingLogs) {
        this.isPullingLogs = isPullingLogs;
        this.context = context;
        this.shard = shard;
        shardGeneration = ShardRecords.getGeneration(context.getRecord(shard));
        marginBytes = Math.min(MAX_MARGIN_BYTES, getFreeBytes() / FREE_BYTES_PER_MARGIN_BYTE);
        follower = new CommitFollower(context, shard, this);
    }

    /** Returns whether the unfinished copy is about to fill the disk. */
    boolean lacksDiskSpace() {
        return !isReady() && getFreeBytes() < marginBytes;
    }

    private long getFreeBytes() {
        return context.runtime().environment().storage().getFreeBytes();
    }

    boolean hasCurrentGeneration() {
        return shardGeneration == ShardRecords.getGeneration(context.getRecord(shard));
    }

    /** Returns whether a cutover would copy only the latest entries. */
    boolean isReady() {
        return isCurrent && context.replicaLog().getBackfills().isComplete(shard);
    }

    boolean tryStartPass() {
        long nowNanos = context.runtime().getNowNanos();
        if (checkpointId == 0 || (!hasMissedEntries && nowNanos < nextPassNanos)) {
            return false;
        }
        passStartNanos = nowNanos;
        hasMissedEntries = false;
        return true;
    }

    void finishPass() {
        long nowNanos = context.runtime().getNowNanos();
        long leaseNanos = context.runtime().intervals().leaseNanos();
        long passNanos = nowNanos - passStartNanos;
        boolean hasAllCursors = cursors.finishPass() == context.topology().getSiteCount();
        // Many groups change during a long first pass.
        boolean needsSecondPass = ++passCount == 1 && passNanos > leaseNanos;
        isCurrent = !hasMissedEntries && !needsSecondPass && (hasAllCursors || passCount > 2);
        nextPassNanos = nowNanos
                + (isCurrent
                        ? Math.clamp(
                                hasAllCursors ? 0 : COMPLETE_PASS_TIME_DIVISOR * passNanos,
                                PASS_INTERVAL_LEASES * leaseNanos,
                                MAX_PASS_INTERVAL_LEASES * leaseNanos)
                        : 0);
    }

    @Override
    public boolean isPullingLogs() {
        return isPullingLogs.getAsBoolean();
    }

    @Override
    public void handleGap(Replica replica) {
        cursors.addUnresolvedGroup(replica.getGroupId());
        if (replica.hasRows() && replica.getCommitPosition() > 0) {
            hasMissedEntries = true;
            isCurrent = false;
        }
    }

    @Override
    public void handleFeedStart() {
        checkpointId = context.runtime().requestIds().allocateId();
        hasMissedEntries = true;
        isCurrent = false;
    }

    long getCheckpointId() {
        return checkpointId;
    }

    CommitFollower getFollower() {
        return follower;
    }

    ListingCursors getCursors() {
        return cursors;
    }
}
