package io.kopra.core.transfer;

import com.google.protobuf.ByteString;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.RowRange;
import io.kopra.core.replica.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The progress of one group in a {@link RowFetcher}. */
final class RowTransfer {
    enum Phase {
        QUEUED,
        STREAMING,
        /** No source is left for the rest of the rows. The next tick tries them all again. */
        STALLED,
        /** All key ranges are stored, and one is ahead of the replica's commit position. */
        AWAITING_ENTRIES,
        REPLAYING
    }

    final Replica replica;
    final long shardGeneration;
    final boolean isUrgent;
    final long startNanos;
    /** By position, the source's state for each stored key range. */
    final NavigableMap<Long, GroupState> copiedStates = new TreeMap<>();

    final List<Integer> failedSourceIds = new ArrayList<>();
    Phase phase = Phase.QUEUED;
    ByteString nextKey = ByteString.EMPTY;
    int sourceId;
    /** {@link Replica#getAppliedEffectsCount} after the last range. Any other value shows that a record has changed the rows. */
    long effectsCount;
    /** When a range last arrived, or the commit position last moved while it was awaited. */
    long progressNanos;

    long observedCommitPosition;

    RowTransfer(Replica replica, long shardGeneration, boolean isUrgent, long startNanos) {
        this.replica = replica;
        this.shardGeneration = shardGeneration;
        this.isUrgent = isUrgent;
        this.startNanos = startNanos;
        effectsCount = replica.getAppliedEffectsCount();
    }

    boolean hasStoredRange() {
        return !copiedStates.isEmpty();
    }

    /** Returns the lowest position of rows that the replica's entries can raise. A later range is never behind an earlier one. */
    long getMinPosition() {
        return hasStoredRange() ? copiedStates.lastKey() : Math.max(1, replica.getStablePosition());
    }

    /** Returns whether the stored ranges and the entries that follow them are unchanged. A replay checks that itself. */
    boolean isIntact() {
        return phase == Phase.REPLAYING
                || !hasStoredRange()
                || (effectsCount == replica.getAppliedEffectsCount()
                        && replica.getStablePosition() <= copiedStates.firstKey());
    }

    void recordRange(RowRange range, long nowNanos) {
        copiedStates.putIfAbsent(range.getPosition(), range.getState());
        nextKey = range.getNextKey();
        effectsCount = replica.getAppliedEffectsCount();
        progressNanos = nowNanos;
        observedCommitPosition = replica.getCommitPosition();
        phase = nextKey.isEmpty() ? Phase.AWAITING_ENTRIES : phase;
    }
}
