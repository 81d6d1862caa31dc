package io.kopra.core.transfer;

import io.kopra.core.cluster.ReplyQueue;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.GroupState;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaImage;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.runtime.ByteBudget;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Raises copied rows to the replica's commit position with the effects of its retained entries, and installs them. Effects are
 * idempotent, so some key ranges may be ahead of the first position. The replica lacks rows until the last step.
 */
public final class RowReplay {
    /** Entries on the heap take no more memory, and large steps end the replay of a busy group. */
    private static final int MAX_HEAP_STEP_BYTES = 4 << 20;

    /** What the replays of a node share. {@code budget} covers the entries that they read from the store. */
    public record Resources(NodeRuntime runtime, BatchWriter batches, ReplicaLog replicaLog, ByteBudget budget) {}

    private final Resources resources;
    private final Replica replica;
    private final NavigableMap<Long, GroupState> copiedStates;
    private final BooleanSupplier isCurrent;
    private final Consumer<Boolean> onFinished;
    private long position;
    private long effectsCount;

    /**
     * @param copiedStates by position, the source's state for each key range. None is above the commit position.
     * @param onFinished also runs if the rows cannot be installed. It gets whether they are from another side of a fork.
     */
    public RowReplay(
            Resources resources,
            Replica replica,
            NavigableMap<Long, GroupState> copiedStates,
            BooleanSupplier isCurrent,
            Consumer<Boolean> onFinished) {
        this.resources = resources;
        this.replica = replica;
        this.copiedStates = copiedStates;
        this.isCurrent = isCurrent;
        this.onFinished = onFinished;
        position = copiedStates.firstKey();
        effectsCount = replica.getAppliedEffectsCount();
        if (copiedStates.lastKey() > replica.getCommitPosition()) {
            throw new InvariantViolationError(
                    "Copied rows are ahead of the log: groupId=%s, rowsPosition=%d, commitPosition=%d"
                            .formatted(replica.getGroupId(), copiedStates.lastKey(), replica.getCommitPosition()));
        }
    }

    /** May finish before it returns. */
    public void replayEntries() {
        if (!canReplay()) {
            onFinished.accept(false);
        } else if (position + 1 >= replica.getFirstHeapPosition()) {
            applyEntries(
                    readEntries(replica::getEntry, position + 1, replica.getCommitPosition(), MAX_HEAP_STEP_BYTES));
        } else {
            resources
                    .budget()
                    .reserveBytes(
                            InboundStreams.MAX_CHUNK_BYTES + ReplyQueue.LARGE_ITEM_BYTES, this::replayStoredEntries);
        }
    }

    private boolean canReplay() {
        return isCurrent.getAsBoolean()
                && !replica.hasRows()
                && replica.getStablePosition() <= position
                && replica.getAppliedEffectsCount() == effectsCount;
    }

    private void replayStoredEntries(ByteBudget.Reservation reservation) {
        ReplicaImage image = new ReplicaImage(replica);
        long firstPosition = position + 1;
        long lastPosition = canReplay() ? replica.getCommitPosition() : 0;
        resources
                .runtime()
                .queryStore(
                        snapshot -> readEntries(
                                next -> image.readEntry(snapshot, next),
                                firstPosition,
                                lastPosition,
                                InboundStreams.MAX_CHUNK_BYTES),
                        entries -> {
                            resources
                                    .batches()
                                    .runAfterWrite(resources
                                            .budget()
                                            .chargeBytes(entries.stream()
                                                    .mapToLong(Entry::getSerializedSize)
                                                    .sum())::releaseBytes);
                            reservation.releaseBytes();
                            if (canReplay()) {
                                applyEntries(entries);
                            } else {
                                onFinished.accept(false);
                            }
                        });
    }

    private static List<Entry> readEntries(
            LongFunction<Entry> reader, long firstPosition, long lastPosition, int maxBytes) {
        List<Entry> entries = new ArrayList<>();
        for (long byteCount = 0; firstPosition + entries.size() <= lastPosition && byteCount < maxBytes; ) {
            entries.add(reader.apply(firstPosition + entries.size()));
            byteCount += entries.getLast().getSerializedSize();
        }
        return entries;
    }

    private void applyEntries(List<Entry> entries) {
        GroupRecord.Builder record = GroupRecord.newBuilder();
        for (Entry entry : entries) {
            if (!matchesCopiedState(entry.getPreviousHistoryId())) {
                onFinished.accept(true);
                return;
            }
            position++;
            if (!entry.getEffects().isEmpty()) {
                record.addSnapshotEffects(entry.getEffects());
            }
        }
        if (position < replica.getCommitPosition()) {
            resources.replicaLog().logRecord(replica, record);
            effectsCount = replica.getAppliedEffectsCount();
            resources.batches().runAfterWrite(this::replayEntries);
        } else if (matchesCopiedState(replica.createHistoryPoint().getHistoryId())) {
            resources
                    .replicaLog()
                    .logRecord(
                            replica, record.setInstalledState(copiedStates.getOrDefault(position, replica.getState())));
            onFinished.accept(false);
        } else {
            onFinished.accept(true);
        }
    }

    private boolean matchesCopiedState(long historyId) {
        GroupState state = copiedStates.get(position);
        return state == null || !HistoryChain.areDifferent(historyId, HistoryChain.getHistoryId(position, state));
    }
}
