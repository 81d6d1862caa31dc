package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.environment.MemoryAccount;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.environment.StorageBatch;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.proto.MetadataWrite;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.StorageStall;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.runtime.StageHistogram;
import io.kopra.core.wire.FieldWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the WAL records and store writes of the event loop into batches. An action that depends on a record is
 * attached to that record's batch, so it cannot run early. A batch that no client waits for lingers, to share the
 * sync of a later one.
 */
public final class BatchWriter {
    /** What one sync adds to the WAL besides its records, at most. */
    private static final int BATCH_OVERHEAD_BYTES = 4096;

    /**
     * What a replica with unwritten effects adds to the backlog. It stays on the heap, and a young collection
     * copies its small objects far more slowly than payloads (journal/proposal-batches.md).
     */
    private static final long UNWRITTEN_REPLICA_BYTES = 4096;

    /** What an entry's objects and store writes take on the heap, besides its encoding and its group's id. */
    static final int ENTRY_OVERHEAD_BYTES = 640;

    /** A batch is submitted when it reaches this size, without waiting for the end of the iteration. */
    private static final int TARGET_BATCH_BYTES = 8 << 20;

    /** The end of a batch, as counts of all WAL bytes and of their size on the heap since the process started. */
    private record BatchEnd(long sequence, long walBytes, long heapBytes) {}

    private final NodeRuntime runtime;
    private final ArrayDeque<Long> unsyncedSubmitNanos = new ArrayDeque<>();
    /** Only its maximum applies, since other accounts have admitted the entries. */
    private final MemoryAccount unwrittenMemory;

    private final MemoryAccount redoMemory;
    private final ArrayDeque<BatchEnd> redoWindow = new ArrayDeque<>();
    private final long redoWindowBytes;
    private final StageHistogram syncDelays;
    private final StageHistogram applyDelays;

    private WalBatch.Builder records = WalBatch.newBuilder();
    private final FieldWriter groupRecords = new FieldWriter();
    private List<StoreWrite> writes = new ArrayList<>();
    private List<Runnable> syncActions = new ArrayList<>();
    private List<Runnable> writeActions = new ArrayList<>();
    private long metadataBytes;
    private long expandedBytes;
    private long entryOverheadBytes;
    private long overlayBytes;
    private long dueNanos = Long.MAX_VALUE;

    private long openSequence;
    private long syncedSequence;
    private long writtenSequence;
    private long syncedVoteSequence;
    private long urgentSequence;
    private long expiredSequence;
    private long redoSequence;
    private long agedSequence;
    private long agingSequence;
    private long nextAgingNanos;
    private long walBytes;
    private long heapBytes;
    private long writeProgressNanos;
    private int unwrittenReplicaCount;
    private String storeStall = "";
    private long nextStoreCheckNanos;

    /** The incarnation whose syncs go to the sync watermark, or 0 while the disk is not verified. */
    private long provenRunId;

    /** Continues after batch {@code lastSequence}. Recovery replayed the WAL from {@code redoSequence}. */
    public BatchWriter(NodeRuntime runtime, long lastSequence, long redoSequence) {
        this.runtime = runtime;
        unwrittenMemory = runtime.getAccount(MemoryUse.UNWRITTEN_BATCHES);
        redoMemory = runtime.getAccount(MemoryUse.REDO_WINDOW);
        this.redoSequence = redoSequence;
        syncDelays = runtime.stages().getHistogram("wal_sync");
        applyDelays = runtime.stages().getHistogram("store_apply");
        openSequence = lastSequence + 1;
        syncedSequence = lastSequence;
        writtenSequence = lastSequence;
        expiredSequence = lastSequence;
        agingSequence = lastSequence;
        redoWindowBytes = runtime.settings().capacity().maxRedoBytes();
    }

    /** Attests every sync from now on. The disk must be verified, or an old one would pass at its next start. */
    public void startSyncWatermark(long runId) {
        provenRunId = runId;
        updateSyncWatermark();
    }

    private void updateSyncWatermark() {
        if (provenRunId != 0) {
            runtime.environment().syncWatermark().recordSync(provenRunId, syncedSequence);
        }
    }

    public long getOpenSequence() {
        return openSequence;
    }

    public long getSyncedSequence() {
        return syncedSequence;
    }

    public long getWrittenSequence() {
        return writtenSequence;
    }

    /** Returns the last batch of this process that held a group record or metadata, and is synced. */
    public long getSyncedVoteSequence() {
        return syncedVoteSequence;
    }

    /** Returns the last batch that has left the redo window. */
    long getExpiredSequence() {
        return expiredSequence;
    }

    /** Returns a batch that was submitted at least the settle time ago, and under load at most twice that. */
    long getAgedSequence() {
        return agedSequence;
    }

    /** Moves every batch so far, the open one included, out of the redo window. */
    void expireAllBatches() {
        expiredSequence = openSequence;
    }

    /** Returns whether peers should go around this node, because its WAL or its store has stopped. */
    public boolean isStalled() {
        return isWalStalled() || !getStoreStall().isEmpty() || isStoreBlocked();
    }

    /** A full backlog refuses every write, so the node does not wait until its store counts as stuck. */
    private boolean isStoreBlocked() {
        return unwrittenMemory.getUsedBytes() > 0
                && isBacklogged()
                && runtime.getNowNanos() - writeProgressNanos
                        > runtime.intervals().leaseNanos();
    }

    public StorageStall getStorageStall() {
        if (!isStalled()) {
            return StorageStall.STORAGE_STALL_NONE;
        }
        return isWalStalled() || isBacklogged()
                ? StorageStall.STORAGE_STALL_READ_ONLY
                : StorageStall.STORAGE_STALL_VOTING;
    }

    /** Returns why the store counts as stuck, or an empty string. */
    public String getStoreStall() {
        long nowNanos = runtime.getNowNanos();
        if (nowNanos >= nextStoreCheckNanos) {
            nextStoreCheckNanos = nowNanos + runtime.intervals().getTickNanos();
            storeStall = runtime.environment().storage().describeStall(nowNanos);
        }
        return storeStall;
    }

    /** Returns whether the oldest unsynced batch has waited for the link timeout. */
    public boolean isWalStalled() {
        return getSyncWaitNanos() > runtime.intervals().getLinkTimeoutNanos();
    }

    /** Returns how long the oldest unsynced batch has waited, or 0 if there is none. */
    public long getSyncWaitNanos() {
        Long submitNanos = unsyncedSubmitNanos.peek();
        return submitNanos == null ? 0 : runtime.getNowNanos() - submitNanos;
    }

    /** Returns whether storage is so far behind that no more entries may be added. */
    public boolean isBacklogged() {
        return unwrittenMemory.getUsedBytes() + getOpenBytes() + entryOverheadBytes > unwrittenMemory.getMaxBytes();
    }

    /** Returns whether bulk transfers must wait, so that the bytes in flight never make the storage {@link #isBacklogged}. */
    public boolean isBehind() {
        return unwrittenMemory.getUsedBytes() + getOpenBytes() + entryOverheadBytes > unwrittenMemory.getMaxBytes() / 4;
    }

    /** Counts a replica whose first unwritten effects are in the open batch. */
    void countUnwrittenReplica() {
        unwrittenReplicaCount++;
    }

    /** Counts what the open batch's effects keep on the heap until they are written, if a read decodes them. */
    void countOverlayBytes(long byteCount) {
        overlayBytes += byteCount;
    }

    /** Counts what the open batch's compressed records add on the heap and in a replay. */
    void countExpandedBytes(long byteCount) {
        expandedBytes += byteCount;
    }

    /** Counts entries that the open batch adds to the log of {@code replica}. */
    void countEntries(Replica replica, int entryCount) {
        entryOverheadBytes +=
                (long) entryCount * (ENTRY_OVERHEAD_BYTES + replica.getGroupId().length());
    }

    /** Returns whether the open batch should be submitted before more is added to it. */
    public boolean isOpenBatchFull() {
        return getOpenBytes() + entryOverheadBytes >= TARGET_BATCH_BYTES;
    }

    private long getOpenBytes() {
        return metadataBytes + expandedBytes + groupRecords.getByteCount();
    }

    /** Returns where the caller must write one group record. */
    FieldWriter startRecord() {
        startLinger();
        return groupRecords;
    }

    /** Saves the node's record, in the WAL and the store. */
    public void saveNodeRecord(NodeRecord nodeRecord) {
        records.setNodeRecord(nodeRecord);
        addWrite(new StoreWrite.Put(Table.METADATA, StoreKeys.NODE_RECORD, nodeRecord.toByteString()));
    }

    public void saveShardMap(ShardMap shardMap) {
        saveMetadata(StoreKeys.SHARD_MAP, shardMap.toByteString());
    }

    /** Puts a METADATA key, or deletes it if {@code value} is null. The change is durable once the batch is synced. */
    public void saveMetadata(ByteString key, @Nullable ByteString value) {
        MetadataWrite.Builder write = MetadataWrite.newBuilder().setKey(key);
        if (value != null) {
            write.setValue(value);
            metadataBytes += value.size();
        }
        MetadataWrite built = write.build();
        records.addMetadataWrites(built);
        addWrite(toStoreWrite(built));
    }

    static StoreWrite toStoreWrite(MetadataWrite write) {
        return write.hasValue()
                ? new StoreWrite.Put(Table.METADATA, write.getKey(), write.getValue())
                : new StoreWrite.Delete(Table.METADATA, write.getKey());
    }

    /** Deletes the shard's replicas. No record of its groups may follow in this batch. */
    void saveDroppedShard(int shard) {
        records.addDroppedShards(shard);
        ReplicaCodec.deleteShard(shard, openSequence, getOpenWrites());
    }

    public void saveSettledSequence(long sequence) {
        records.setSettledSequence(sequence);
        startLinger();
    }

    /** Adds a write that is not in the WAL, so a crash may lose it unless recovery derives it again. */
    public void addWrite(StoreWrite write) {
        getOpenWrites().add(write);
    }

    List<StoreWrite> getOpenWrites() {
        startLinger();
        return writes;
    }

    /** Runs {@code action} once everything added so far is durable, and starts the sync in this iteration. */
    public void runAfterSync(Runnable action) {
        syncActions.add(action);
        dueNanos = 0;
    }

    /** Like {@link #runAfterSync}, for an action that should not wait for the next iteration of a paced event loop. */
    public void runAfterUrgentSync(Runnable action) {
        runAfterSync(action);
        urgentSequence = openSequence;
    }

    /** Returns whether an action of {@link #runAfterUrgentSync} has yet to run. */
    public boolean hasUrgentSync() {
        return urgentSequence > syncedSequence;
    }

    /** Runs {@code action} once everything added so far is durable, and starts the sync within {@code delayNanos}. */
    public void runAfterDelayedSync(long delayNanos, Runnable action) {
        syncActions.add(action);
        dueNanos = Math.min(dueNanos, runtime.getNowNanos() + delayNanos);
    }

    /** Runs {@code action} once everything added so far is durable, and lets the batch linger. */
    public void runAfterLazySync(Runnable action) {
        syncActions.add(action);
        startLinger();
    }

    /** Runs {@code action} once everything added so far is visible in the store. */
    public void runAfterWrite(Runnable action) {
        writeActions.add(action);
        startLinger();
    }

    /** Makes sure that the open batch is submitted within the linger time. */
    void startLinger() {
        if (dueNanos == Long.MAX_VALUE) {
            dueNanos = runtime.getNowNanos() + runtime.intervals().getLingerNanos();
        }
    }

    /** Returns when the open batch must be submitted, or {@link Long#MAX_VALUE} if it is empty. */
    public long getDueNanos() {
        return isOpenBatchFull() ? 0 : dueNanos;
    }

    /** Submits the open batch. Recovery needs no batch below {@code neededSequence} once its writes are durable. */
    public void submitBatch(long neededSequence) {
        long sequence = openSequence++;
        long batchBytes = getOpenBytes() + BATCH_OVERHEAD_BYTES;
        long batchHeapBytes = batchBytes + entryOverheadBytes;
        boolean hasVotes = groupRecords.getByteCount() > 0 || records.getMetadataWritesCount() > 0;
        List<Runnable> afterSync = syncActions;
        List<Runnable> afterWrite = writeActions;
        redoSequence = Math.max(redoSequence, Math.min(neededSequence, sequence + 1));
        records.setEncodedRecords(groupRecords.takeBytes());
        StorageBatch batch = new StorageBatch(sequence, records.build(), writes, redoSequence);
        records = WalBatch.newBuilder();
        writes = new ArrayList<>();
        syncActions = new ArrayList<>();
        writeActions = new ArrayList<>();
        metadataBytes = 0;
        expandedBytes = 0;
        entryOverheadBytes = 0;
        dueNanos = Long.MAX_VALUE;

        long backlogBytes = batchHeapBytes + UNWRITTEN_REPLICA_BYTES * unwrittenReplicaCount + overlayBytes;
        overlayBytes = 0;
        unwrittenReplicaCount = 0;
        long submitNanos = runtime.getNowNanos();
        writeProgressNanos = unwrittenMemory.getUsedBytes() == 0 ? submitNanos : writeProgressNanos;
        unwrittenMemory.addBytes(backlogBytes);
        unsyncedSubmitNanos.add(submitNanos);
        advanceRedoWindow(sequence, batchBytes, batchHeapBytes);
        advanceAgedSequence(sequence);
        runtime.events().countEvent(EventCounts.Event.WAL_BATCHES);
        Runnable onSynced = () -> {
            unsyncedSubmitNanos.remove();
            syncDelays.recordDelay(runtime.getNowNanos() - submitNanos);
            syncedSequence = sequence;
            syncedVoteSequence = hasVotes ? sequence : syncedVoteSequence;
            updateSyncWatermark();
            afterSync.forEach(Runnable::run);
        };
        Runnable onWritten = () -> {
            unwrittenMemory.addBytes(-backlogBytes);
            writeProgressNanos = runtime.getNowNanos();
            applyDelays.recordDelay(writeProgressNanos - submitNanos);
            writtenSequence = sequence;
            afterWrite.forEach(Runnable::run);
        };
        runtime.environment().storage().submitBatch(batch, onSynced, onWritten);
    }

    private void advanceAgedSequence(long sequence) {
        long nowNanos = runtime.getNowNanos();
        if (nowNanos >= nextAgingNanos) {
            agedSequence = agingSequence;
            agingSequence = sequence;
            nextAgingNanos = nowNanos + runtime.intervals().getAcceptTimeoutNanos();
        }
    }

    /** Retained entries stay on the heap while their records are in the window, so it also bounds memory. */
    private void advanceRedoWindow(long sequence, long batchBytes, long batchHeapBytes) {
        walBytes += batchBytes;
        heapBytes += batchHeapBytes;
        redoWindow.add(new BatchEnd(sequence, walBytes, heapBytes));
        while (walBytes - redoWindow.element().walBytes() > redoWindowBytes
                || heapBytes - redoWindow.element().heapBytes() > redoMemory.getLimitBytes()) {
            expiredSequence = Math.max(expiredSequence, redoWindow.remove().sequence());
        }
        redoMemory.setUsedBytes(heapBytes - redoWindow.element().heapBytes());
    }
}
