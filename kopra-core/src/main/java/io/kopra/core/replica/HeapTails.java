package io.kopra.core.replica;

import io.kopra.core.environment.MemoryAccount;
import io.kopra.core.environment.MemoryPool;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Ballot;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Counts the uncommitted entries of the cached replicas. A tail is <i>own</i> if this process leads its group or tries to.
 * Own tails stay on the heap until they commit, so they limit writes and elections. The others limit large accepts, and are evicted.
 */
public final class HeapTails {
    /** Smaller tails are bounded by the number of cached replicas. */
    public static final int LARGE_TAIL_BYTES = 16 << 10;

    private final int memberId;
    private final int incarnation;
    private final MemoryAccount ownTails;
    private final MemoryAccount otherTails;
    private final Set<Replica> largeTails = new LinkedHashSet<>();
    private long largeTailBytes;

    HeapTails(int memberId, int incarnation, MemoryPool memory) {
        this.memberId = memberId;
        this.incarnation = incarnation;
        ownTails = memory.getAccount(MemoryUse.OWN_TAILS);
        otherTails = memory.getAccount(MemoryUse.OTHER_TAILS);
    }

    public static boolean hasLargeTail(Replica replica) {
        return replica.tailBytes >= LARGE_TAIL_BYTES;
    }

    /** Returns 0 for a small tail. */
    public static long getLargeTailBytes(Replica replica) {
        return hasLargeTail(replica) ? replica.tailBytes : 0;
    }

    /**
     * Returns whether no write may be proposed. Small ones have the account's maximum, so that large ones do not stop them. Large ones share half of its
     * limit with the tails of other leaders, which leave them a quarter of it. The system group is exempt: while a new shard generation
     * is pending, no other tail can commit before the shard map does.
     */
    public boolean isFull(Replica replica, boolean isLargeWrite) {
        long limitBytes = isLargeWrite
                ? Math.max(getLeaderLimitBytes() - otherTails.getUsedBytes(), getLeaderLimitBytes() / 4)
                : ownTails.getMaxBytes();
        return ownTails.getUsedBytes() >= limitBytes && !ShardRecords.isSystemGroup(replica.getGroupId());
    }

    /** Returns whether an election may start, which keeps the replica's tail on the heap until it commits. */
    public boolean canLead(Replica replica) {
        return !hasLargeTail(replica)
                || ShardRecords.isSystemGroup(replica.getGroupId())
                || ownTails.getUsedBytes() - (replica.isTailOwn ? replica.countedTailBytes : 0) < getLeaderLimitBytes();
    }

    /** The limit leaves one leader its whole budget, and is above the size from which idle tails are evicted. */
    public boolean canAcceptLargeEntries(Replica replica) {
        return !otherTails.isExhausted() || ShardRecords.isSystemGroup(replica.getGroupId());
    }

    boolean canLoadTail() {
        return otherTails.getUsedBytes() < getEvictionBytes();
    }

    boolean needsEviction() {
        return ownTails.getUsedBytes() + otherTails.getUsedBytes() >= getEvictionBytes();
    }

    /** Returns whether the large tails, which are the only ones that are evicted for their size, take a quarter of the limit. */
    boolean hasManyLargeTailBytes() {
        return largeTailBytes >= getEvictionBytes() / 4;
    }

    private long getLeaderLimitBytes() {
        return ownTails.getLimitBytes() / 2;
    }

    private long getEvictionBytes() {
        return otherTails.getLimitBytes() / 3 * 2;
    }

    List<Replica> listLargeTails() {
        return List.copyOf(largeTails);
    }

    /** Called when the replica enters the cache, and after each of its records. */
    void updateReplica(Replica replica) {
        countTail(replica, replica.tailBytes);
    }

    void removeReplica(Replica replica) {
        countTail(replica, 0);
    }

    private void countTail(Replica replica, long tailBytes) {
        if (tailBytes == 0 && replica.countedTailBytes == 0) {
            return;
        }
        if (tailBytes >= LARGE_TAIL_BYTES) {
            largeTails.add(replica);
        } else if (replica.countedTailBytes >= LARGE_TAIL_BYTES) {
            largeTails.remove(replica);
        }
        addBytes(replica, -replica.countedTailBytes);
        Ballot ballot = replica.promisedBallot;
        replica.isTailOwn = ballot.getMemberId() == memberId && ballot.getIncarnation() == incarnation;
        replica.countedTailBytes = tailBytes;
        addBytes(replica, tailBytes);
    }

    private void addBytes(Replica replica, long byteCount) {
        if (Math.abs(byteCount) >= LARGE_TAIL_BYTES) {
            largeTailBytes += byteCount;
        }
        (replica.isTailOwn ? ownTails : otherTails).addBytes(byteCount);
    }
}
