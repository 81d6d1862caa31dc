package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;

/** Writes changed replicas back to the store and to the header cache. */
final class ReplicaWriter {
    /** Bounds the pause that write-back adds to one batch. */
    static final int MAX_WRITE_BACKS_PER_BATCH = 4096;

    private final NodeRuntime runtime;
    private final BatchWriter batches;
    private final HeaderCache headers;
    private final InterleavedRuns interleavedRuns;
    private final DirtyList dirtyReplicas = new DirtyList();
    private final List<Replica> requestedWriteBacks = new ArrayList<>();

    /** The mask of the kinds that have gained a key in the store's work index since {@link #pollIndexedKinds}. */
    private int indexedKinds;

    /** Gets a replica and its prefix when the store has a new key of it in the {@link TimerIndex}. */
    ObjLongConsumer<Replica> timerIndexListener = (_, _) -> {};

    ReplicaWriter(NodeRuntime runtime, BatchWriter batches, HeaderCache headers, InterleavedRuns interleavedRuns) {
        this.runtime = runtime;
        this.batches = batches;
        this.headers = headers;
        this.interleavedRuns = interleavedRuns;
    }

    /** Adds a replica whose oldest record that no stored header covers is in batch {@code sequence}. */
    void addDirtyReplica(Replica replica, long sequence) {
        dirtyReplicas.addReplica(replica, sequence);
    }

    /** Forgets a replica that is being deleted. */
    void discardReplica(Replica replica) {
        dirtyReplicas.removeReplica(replica);
    }

    /** Has the replica written to the store with the next batch, if the work index is out of date for it. */
    void updateWorkIndex(Replica replica) {
        if (replica.getWorkKinds() != replica.storedWorkKinds) {
            requestWriteBack(replica);
        }
    }

    void requestWriteBack(Replica replica) {
        requestedWriteBacks.add(replica);
        batches.startLinger();
    }

    /** Returns the mask of the {@link WorkKind}s that have gained a key in the store since the previous call. */
    int pollIndexedKinds() {
        int kinds = indexedKinds;
        indexedKinds = 0;
        return kinds;
    }

    /** Writes back every replica that is dirty now, a batch at a time, and runs {@code onStored} when the store has them. */
    void storeAllReplicas(Runnable onStored) {
        batches.expireAllBatches();
        awaitWriteBack(batches.getOpenSequence(), onStored);
    }

    private void awaitWriteBack(long sequence, Runnable onStored) {
        boolean isWrittenBack = getOldestSequence() > sequence;
        batches.runAfterWrite(isWrittenBack ? onStored : () -> awaitWriteBack(sequence, onStored));
    }

    /** Writes back the replicas for which that was requested, and those whose oldest record has left the redo window. */
    void writeBackDueReplicas() {
        requestedWriteBacks.forEach(this::writeBack);
        requestedWriteBacks.clear();
        for (int count = 0;
                count < MAX_WRITE_BACKS_PER_BATCH && getOldestSequence() <= batches.getExpiredSequence();
                count++) {
            writeBack(Objects.requireNonNull(dirtyReplicas.peekOldest()));
        }
    }

    /** Returns the first batch with a record that no stored header covers, or {@link Long#MAX_VALUE}. */
    long getOldestSequence() {
        Replica oldest = dirtyReplicas.peekOldest();
        return oldest == null ? Long.MAX_VALUE : oldest.dirtySequence;
    }

    /** Overlaps the processor's cache misses of writing back {@code replicas}. */
    void prefetchHeaders(List<Replica> replicas) {
        replicas.forEach(replica -> headers.prefetchBucket(replica.idHash));
        replicas.forEach(replica -> headers.prefetchSlot(replica.idHash));
    }

    void writeBack(Replica replica) {
        replica.isIndexRequested = false;
        if (!dirtyReplicas.removeReplica(replica)) {
            return;
        }
        runtime.events().countEvent(EventCounts.Event.WRITTEN_HEADERS);
        replica.lastSequence = batches.getOpenSequence();
        int addedKinds = replica.getWorkKinds() & ~replica.storedWorkKinds;
        if (addedKinds != 0) {
            batches.runAfterWrite(() -> indexedKinds |= addedKinds);
        }
        long timerPrefix = replica.getTimerPrefix();
        if (timerPrefix != replica.storedTimerPrefix && timerPrefix != TimerIndex.NO_PREFIX) {
            batches.runAfterWrite(() -> timerIndexListener.accept(replica, timerPrefix));
        }
        ReplicaCodec.storeLog(replica, interleavedRuns, batches.getOpenWrites());
        batches.addWrite(new StoreWrite.Put(Table.HEADERS, replica.getGroupKey(), cacheHeader(replica)));
        if (replica.heapEntries != null) {
            long storedCommitPosition = replica.commitPosition;
            int resetCount = replica.resetCount;
            batches.runAfterWrite(() -> {
                if (replica.resetCount == resetCount) {
                    replica.dropHeapEntries(storedCommitPosition);
                }
            });
        }
    }

    ByteString cacheHeader(Replica replica) {
        ByteString header =
                ReplicaCodec.createHeader(replica, replica.lastSequence).toByteString();
        headers.putHeader(replica, header);
        return header;
    }
}
