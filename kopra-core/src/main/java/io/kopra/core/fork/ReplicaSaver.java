package io.kopra.core.fork;

import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.SavedCopy;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.SavedCopyRecord;
import io.kopra.core.proto.SavedPage;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.RowScan;
import io.kopra.core.replica.StoredEntries;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Copies a replica to {@link SavedCopies}, a page at a time: its rows, or a witness's retained entries, and then its tail. */
public final class ReplicaSaver {
    /** Each save has one page on the heap. */
    private static final int MAX_SAVES = 8;

    /** Each holds a snapshot of the store, and its replica's entries that were on the heap. */
    private static final int MAX_BACKGROUND_SAVES = 16_384;

    /** Each may wait for the timeout of one receiver, while the waiting snapshots prevent the cleaning of a full disk. */
    private static final int MAX_BACKGROUND_RESTARTS = 4;

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final SavedCopies copies;
    private final SavedCopyTransfers transfers;
    private final ActiveGroups<Save> saves = new ActiveGroups<>();

    /** Only the first one runs. */
    private final ArrayDeque<Save> backgroundSaves = new ArrayDeque<>();

    /** Whether a background save has used all its restarts. Until the queue is empty, the others then get none. */
    private boolean haveReceiversFailed;

    public ReplicaSaver(
            NodeRuntime runtime,
            LocalVoter localVoter,
            BatchWriter batches,
            ReplicaCache replicas,
            SavedCopies copies,
            SavedCopyTransfers transfers) {
        this.transfers = transfers;
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.batches = batches;
        this.replicas = replicas;
        this.copies = copies;
    }

    boolean isSavingFork(Replica replica) {
        Save save = saves.findState(replica);
        return save != null && save.record.getCopy().getCause() == SavedCopy.Cause.FORK;
    }

    /** Returns false if the replica is already being saved, too many are, or the disk is full. */
    boolean canStartSave(Replica replica) {
        return canStartForkSave(replica) && !runtime.isDiskFull();
    }

    /** Like {@link #canStartSave}, except that a node with a full disk can save the side of a fork on another node. */
    boolean canStartForkSave(Replica replica) {
        return saves.findState(replica) == null
                && saves.getGroupCount() < MAX_SAVES
                && (!runtime.isDiskFull() || transfers.isEnabled());
    }

    /** Like {@link #startSave}, for the rejected side of a fork. Requires {@link #canStartForkSave}. */
    void startForkSave(Replica replica, BooleanSupplier discarder) {
        startSave(replica, copies.startCopy(replica, SavedCopy.Cause.FORK, replica.getLastPosition()), discarder);
    }

    /**
     * Starts to save the replica as it is now, or only its rejected rows if {@code record} has their state. Requires {@link #canStartSave}.
     *
     * @param discarder runs after the last page, unless the disk has become full or the shard has moved. It returns whether
     *     it has discarded the replica's data. If not, the copy is deleted.
     */
    void startSave(Replica replica, SavedCopyRecord.Builder record, BooleanSupplier discarder) {
        startReportedSave(replica, record, false, isComplete -> isComplete && discarder.getAsBoolean());
    }

    /** {@code onFinished} gets whether the copy is complete, and returns whether to keep it. One on another node is always kept. */
    private void startReportedSave(
            Replica replica, SavedCopyRecord.Builder record, boolean isReleased, Predicate<Boolean> onFinished) {
        boolean isRemote =
                record.getCopy().getCause() == SavedCopy.Cause.FORK && runtime.isDiskFull() && transfers.isEnabled();
        Save save = new Save(replica, record, (_, isComplete) -> {
            boolean isKept = onFinished.test(isComplete);
            if (isRemote) {
                transfers.finishUnstoredCopy(record.getCopy().getCopyId());
            } else {
                finishCopy(record, isKept, SavedCopyRecord.Stage.REPORTED);
            }
        });
        save.isReleased = isReleased;
        save.isRemote = isRemote;
        saves.putState(replica, save);
        batches.runAfterWrite(save::saveNextPage);
    }

    /** Saves the side of a fork in a shard that has left this node. Passes false to {@code onFinished} if that must be repeated. */
    public void saveReleasedReplica(Replica replica, Consumer<Boolean> onFinished) {
        if (!canStartForkSave(replica)) {
            onFinished.accept(false);
            return;
        }
        runtime.countEvent(EventCounts.Event.HISTORY_CONFLICTS);
        SavedCopyRecord.Builder record = copies.startCopy(replica, SavedCopy.Cause.FORK, replica.getLastPosition());
        startReportedSave(replica, record, true, isComplete -> {
            // The caller may drop the shard, which must follow the record of the copy.
            runtime.timers().scheduleAfter(0, () -> onFinished.accept(isComplete));
            return isComplete;
        });
    }

    /**
     * Saves the replica as it is now, while the caller discards its data. No vote waits for the
     * copy, so a crash loses an incomplete one. If the disk is or becomes full, the copy goes to another node.
     */
    void saveInBackground(Replica replica, SavedCopy.Cause cause, SavedCopyRecord.Stage stage) {
        trySaveInBackground(replica, cause, stage, () -> {});
    }

    boolean trySaveInBackground(Replica replica, SavedCopy.Cause cause, SavedCopyRecord.Stage stage, Runnable onFinished) {
        if (backgroundSaves.size() >= MAX_BACKGROUND_SAVES) {
            return false;
        }
        SavedCopyRecord.Builder record = copies.startCopy(replica, cause, replica.getLastPosition());
        Save save = new Save(replica, record, (finished, isComplete) -> {
            if (finished.isRemote) {
                transfers.finishUnstoredCopy(record.getCopy().getCopyId());
            } else {
                finishCopy(record, isComplete, stage);
            }
            backgroundSaves.remove();
            onFinished.run();
            haveReceiversFailed = !backgroundSaves.isEmpty()
                    && (haveReceiversFailed || (!isComplete && finished.remainingRestartCount == 0));
            if (!backgroundSaves.isEmpty()) {
                batches.runAfterWrite(backgroundSaves.element()::saveNextPage);
            }
        });
        save.remainingRestartCount = MAX_BACKGROUND_RESTARTS;
        // The receiver cannot verify the shard for this node, so it retains an unconfirmed copy.
        save.remoteStage = stage == SavedCopyRecord.Stage.UNCONFIRMED ? SavedCopyRecord.Stage.RETAINED : stage;
        backgroundSaves.add(save);
        if (backgroundSaves.size() == 1) {
            batches.runAfterWrite(backgroundSaves.element()::saveNextPage);
        }
        return true;
    }

    private void finishCopy(SavedCopyRecord.Builder record, boolean isKept, SavedCopyRecord.Stage stage) {
        if (isKept && record.getCopy().getPageCount() > 0) {
            copies.saveRecord(record.setStage(stage).clearRejectedState().build());
        } else {
            copies.deleteCopy(record.build());
        }
    }

    private final class Save {
        private final Replica replica;
        private final BiConsumer<Save, Boolean> onFinished;
        private final SavedCopyRecord.Builder record;
        private final GroupState state;
        private final long commitPosition;
        private final @Nullable RowScan rowScan;
        private final StoreSnapshot snapshot = runtime.environment().storage().acquireSnapshot();
        private final StoredEntries storedEntries;
        private final long firstHeapPosition;
        private final long firstPosition;
        private final List<Entry> allHeapEntries;
        private ArrayDeque<Entry> heapEntries;
        private long nextPosition;
        private boolean isReleased;

        /** The pages go to another node. */
        private boolean isRemote;

        private SavedCopyRecord.Stage remoteStage = SavedCopyRecord.Stage.REPORTED;
        private int remainingRestartCount;

        Save(Replica replica, SavedCopyRecord.Builder record, BiConsumer<Save, Boolean> onFinished) {
            this.replica = replica;
            this.record = record;
            this.onFinished = onFinished;
            boolean isRejected = record.hasRejectedState();
            record.getCopyBuilder().setHasAllRows(replica.hasRows() || isRejected);
            state = isRejected ? record.getRejectedState().getState() : replica.getState();
            commitPosition = isRejected ? record.getRejectedState().getPosition() : replica.getCommitPosition();
            rowScan = record.getCopy().getHasAllRows()
                    ? new RowScan(runtime.environment().workers(), replicas.openRowView(replica))
                    : null;
            storedEntries = replica.getStoredEntries();
            long omittedPosition = replica.hasRows() ? commitPosition : replica.getStablePosition();
            firstPosition = (isRejected ? replica.getLastPosition() : omittedPosition) + 1;
            nextPosition = firstPosition;
            firstHeapPosition = Math.max(nextPosition, replica.getFirstHeapPosition());
            allHeapEntries = replica.copyEntriesFrom(firstHeapPosition);
            heapEntries = new ArrayDeque<>(allHeapEntries);
        }

        void saveNextPage() {
            if (!isReleased && localVoter.topology().findVoters(replica.getShard()) == null) {
                finishSave(false);
            } else if (runtime.isDiskFull() && !isRemote) {
                restartOrFailSave();
            } else if (rowScan != null && rowScan.hasNextPage()) {
                rowScan.readPage(this::convertRows, entry -> addPage(commitPosition, List.of(entry)));
            } else if (nextPosition < firstHeapPosition) {
                ByteString groupKey = replica.getGroupKey();
                runtime.environment()
                        .workers()
                        .submitJob(
                                () -> storedEntries.loadEntries(
                                        snapshot, groupKey, nextPosition, firstHeapPosition - 1, Limits.MAX_PAGE_BYTES),
                                this::addEntries);
            } else if (!heapEntries.isEmpty()) {
                addEntries(pollPage(heapEntries));
            } else {
                finishSave(true);
            }
        }

        /** Starts again with a new copy id, on another node if the disk is full. */
        private void restartOrFailSave() {
            if (remainingRestartCount == 0 || haveReceiversFailed || !transfers.isEnabled()) {
                finishSave(false);
                return;
            }
            remainingRestartCount--;
            if (!isRemote && record.getCopy().getPageCount() > 0) {
                copies.deleteCopy(record.build());
            }
            isRemote = runtime.isDiskFull();
            record.clearByteCount().getCopyBuilder().clearPageCount().setCopyId(copies.drawCopyId());
            if (rowScan != null) {
                rowScan.restartScan();
            }
            nextPosition = firstPosition;
            heapEntries = new ArrayDeque<>(allHeapEntries);
            saveNextPage();
        }

        private Entry convertRows(List<Row> rows) {
            Effects.Builder effects = Effects.newBuilder();
            rows.forEach(row -> effects.addMutationsBuilder().setPut(row));
            return Entry.newBuilder()
                    .setState(state)
                    .setEffects(effects.build().toByteString())
                    .build();
        }

        private void addEntries(List<Entry> entries) {
            nextPosition += entries.size();
            addPage(nextPosition - entries.size(), entries);
        }

        private void addPage(long firstPosition, List<Entry> entries) {
            SavedPage page = createPage(replica, firstPosition, entries);
            if (!isRemote) {
                copies.addPage(record, page);
                batches.runAfterWrite(this::saveNextPage);
                return;
            }
            boolean isLast = (rowScan == null || !rowScan.hasNextPage())
                    && nextPosition >= firstHeapPosition
                    && heapEntries.isEmpty();
            transfers.sendUnstoredPage(record, remoteStage, page, isLast, isStored -> {
                if (isStored) {
                    saveNextPage();
                } else {
                    restartOrFailSave();
                }
            });
        }

        private void finishSave(boolean isComplete) {
            if (equals(saves.findState(replica))) {
                saves.removeState(replica);
            }
            snapshot.close();
            if (rowScan != null) {
                rowScan.close();
            }
            onFinished.accept(this, isComplete);
        }
    }

    /** Saves the tail from {@code firstPosition} on in the open batch, as an {@code UNCONFIRMED} copy. */
    void saveTail(Replica replica, long firstPosition) {
        saveHeapEntries(replica, firstPosition, SavedCopy.Cause.OVERWRITTEN_ENTRIES, SavedCopyRecord.Stage.UNCONFIRMED);
    }

    /** Like {@link #saveTail}, as a {@code DISCARDED_TAIL}. */
    public void retainTail(Replica replica, long firstPosition) {
        if (copies.canRetainTails() && firstPosition <= replica.getLastPosition()) {
            runtime.countEvent(EventCounts.Event.RETAINED_TAILS);
            saveHeapEntries(
                    replica, firstPosition, SavedCopy.Cause.OVERWRITTEN_ENTRIES, SavedCopyRecord.Stage.DISCARDED_TAIL);
        }
    }

    /** Saves what the replica holds after {@code rowsPosition}, from whose rows its group has gone on. */
    void saveGivenUpWrites(Replica replica, long rowsPosition) {
        long firstPosition = Math.max(rowsPosition, replica.getStablePosition()) + 1;
        if ((replica.hasRows() && replica.getCommitPosition() > rowsPosition)
                || firstPosition < replica.getFirstHeapPosition()) {
            saveInBackground(replica, SavedCopy.Cause.LOST_ROWS, SavedCopyRecord.Stage.REPORTED);
        } else if (firstPosition <= replica.getLastPosition()) {
            saveHeapEntries(replica, firstPosition, SavedCopy.Cause.LOST_ROWS, SavedCopyRecord.Stage.REPORTED);
        }
    }

    private void saveHeapEntries(
            Replica replica, long firstPosition, SavedCopy.Cause cause, SavedCopyRecord.Stage stage) {
        SavedCopyRecord.Builder record = copies.startCopy(replica, cause, replica.getLastPosition());
        ArrayDeque<Entry> entries = new ArrayDeque<>(replica.copyEntriesFrom(firstPosition));
        while (!entries.isEmpty()) {
            long position = replica.getLastPosition() + 1 - entries.size();
            SavedPage page = createPage(replica, position, pollPage(entries));
            copies.addPage(entries.isEmpty() ? record.setStage(stage) : record, page);
        }
    }

    /** Removes the first of {@code entries}, through the one that reaches {@link Limits#MAX_PAGE_BYTES}. */
    private static List<Entry> pollPage(ArrayDeque<Entry> entries) {
        List<Entry> page = new ArrayList<>();
        for (long byteCount = 0; byteCount < Limits.MAX_PAGE_BYTES && !entries.isEmpty(); ) {
            page.add(entries.remove());
            byteCount += page.getLast().getSerializedSize();
        }
        return page;
    }

    private SavedPage createPage(Replica replica, long firstPosition, List<Entry> entries) {
        return SavedPage.newBuilder()
                .setFirstPosition(firstPosition)
                .setShardOffset(localVoter.getShardOffset(replica))
                .addAllEntries(entries)
                .build();
    }
}
