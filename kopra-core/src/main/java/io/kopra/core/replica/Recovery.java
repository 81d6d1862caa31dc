package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.kopra.api.Shards;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.environment.Storage;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.MapBranches;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.AcceptedEntries;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.TermTable;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.wire.RecordCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a node's state from the store and the WAL. A record is skipped if its group's header is at least as new.
 * Rows may be newer than their header; applying the same effects again, in order, ends in the same rows.
 *
 * <p>The heap holds a bounded number of replicas and size of committed entries, and a stored tail only once a record needs it.
 */
public final class Recovery implements Replica.Effector, Storage.BatchReplayer {
    private final Storage storage;

    /** Null if the store has never been flushed, and so has no header on the disk. */
    private final @Nullable ReplicaPrefetcher prefetcher;

    private final SequencedMap<String, Replica> dirtyReplicas = new LinkedHashMap<>();
    private final ArrayDeque<RecoveredState.LoggedAccept> unsettledAccepts = new ArrayDeque<>();
    private final Map<Integer, Long> dropSequences;
    private final InterleavedRuns interleavedRuns;

    /** The shards that the replay has deleted, which outdates their prefetched replicas. */
    private final BitSet droppedShards = new BitSet();

    /** The replicas that have had entries on the heap since {@link #recordBytes} was reset. */
    private final Set<Replica> retainingReplicas = new LinkedHashSet<>();

    /** The replicas that the current batch has changed while their tails were in the store. */
    private final Set<Replica> unloadedReplicas = new LinkedHashSet<>();

    private final long maxRecordBytes;
    private long recordBytes;

    private final int maxReplicaCount;

    /** Whether the previous batch has evicted replicas, whose prefetched copies are then outdated. */
    private boolean hasEvictedReplicas;

    private final RecentRecords recentRecords;

    private @Nullable NodeRecord nodeRecord;
    private List<StoreWrite> writes = new ArrayList<>();
    private long firstSequence = Long.MAX_VALUE;

    private Recovery(Storage storage, NodeSettings.Capacity capacity) {
        recentRecords = new RecentRecords(Math.ceilDiv(capacity.maxCachedGroups(), 4));
        maxRecordBytes = capacity.maxBufferedBytes() / 2;
        // The prefetcher may hold as many again.
        maxReplicaCount = Math.ceilDiv(capacity.maxCachedGroups(), 2);
        this.storage = storage;
        try (StoreSnapshot snapshot = storage.acquireSnapshot()) {
            nodeRecord = readMetadata(snapshot, StoreKeys.NODE_RECORD, NodeRecord.parser());
            dropSequences = StoreKeys.readShardValues(snapshot, StoreKeys.DROP_SEQUENCES);
            interleavedRuns = InterleavedRuns.loadRuns(snapshot);
        }
        prefetcher = nodeRecord == null ? null : new ReplicaPrefetcher(storage, nodeRecord, maxReplicaCount);
    }

    /** Blocks until the WAL is replayed. */
    public static RecoveredState recoverState(Storage storage, NodeSettings.Capacity capacity) {
        Recovery recovery = new Recovery(storage, capacity);
        long lastSequence = storage.replayWal(recovery);
        long redoSequence = Math.min(recovery.firstSequence, lastSequence + 1);
        recovery.recentRecords.forgetBatches(redoSequence - 1);
        recovery.dirtyReplicas.values().removeIf(replica -> !replica.isTailLoaded());
        try (StoreSnapshot snapshot = storage.acquireSnapshot()) {
            ShardMap shardMap = readMetadata(snapshot, StoreKeys.SHARD_MAP, ShardMap.parser());
            return new RecoveredState(
                    readMetadata(snapshot, StoreKeys.NODE_RECORD, NodeRecord.parser()),
                    shardMap == null ? null : MapBranches.migrateMap(shardMap),
                    Objects.requireNonNullElse(
                            readMetadata(snapshot, StoreKeys.SHARD_TERMS, TermTable.parser()),
                            TermTable.getDefaultInstance()),
                    lastSequence,
                    redoSequence,
                    recovery.dirtyReplicas.values(),
                    recovery.unsettledAccepts,
                    recovery.recentRecords,
                    recovery.countGroups(snapshot, WorkKind.BEHIND),
                    recovery.countGroups(snapshot, WorkKind.BACKFILL),
                    StoreKeys.readShardValues(snapshot, StoreKeys.COPIED_JOIN_EPOCHS),
                    recovery.interleavedRuns);
        }
    }

    @Override
    public void prefetchBatch(WalBatch batch) {
        if (prefetcher != null) {
            prefetcher.loadReplicas(batch);
        }
    }

    @Override
    public List<StoreWrite> replayBatch(long sequence, WalBatch batch) {
        firstSequence = Math.min(firstSequence, sequence);
        writes = new ArrayList<>();
        if (prefetcher != null && (hasEvictedReplicas || prefetcher.isFull())) {
            prefetcher.discardReplicas();
        }
        hasEvictedReplicas = false;
        if (batch.hasNodeRecord()) {
            nodeRecord = batch.getNodeRecord();
            writes.add(new StoreWrite.Put(Table.METADATA, StoreKeys.NODE_RECORD, nodeRecord.toByteString()));
        }
        batch.getMetadataWritesList().forEach(write -> writes.add(BatchWriter.toStoreWrite(write)));
        List<GroupRecord> records = RecordCodec.readRecords(batch);
        if (!records.isEmpty()) {
            try (StoreSnapshot snapshot = storage.acquireSnapshot()) {
                records.forEach(record -> replayRecord(snapshot, sequence, record));
            }
            storeDueReplicas(sequence);
        }
        for (int shard : batch.getDroppedShardsList()) {
            if (!isDroppedInStore(shard, sequence)) {
                dirtyReplicas.values().removeIf(replica -> replica.getShard() == shard);
                retainingReplicas.removeIf(replica -> replica.getShard() == shard);
                ReplicaCodec.deleteShard(shard, sequence, writes);
                droppedShards.set(shard);
            }
        }
        while (!unsettledAccepts.isEmpty() && unsettledAccepts.element().sequence() <= batch.getSettledSequence()) {
            unsettledAccepts.remove();
        }
        return writes;
    }

    private void replayRecord(StoreSnapshot snapshot, long sequence, GroupRecord record) {
        String groupId = record.getGroupId();
        if (record.hasAccepted()) {
            AcceptedEntries accepted = record.getAccepted();
            long lastPosition = accepted.getFirstPosition() + accepted.getEntriesCount() - 1;
            unsettledAccepts.add(new RecoveredState.LoggedAccept(
                    sequence, groupId, Ballots.createMark(accepted.getBallot(), lastPosition)));
        }
        Replica replica = dirtyReplicas.get(groupId);
        if (replica == null) {
            replica = loadReplica(snapshot, groupId);
            if (replica.lastSequence >= sequence || isDroppedInStore(replica.getShard(), sequence)) {
                recentRecords.addRecord(replica, sequence);
                return;
            }
            replica.dirtySequence = sequence;
            dirtyReplicas.put(groupId, replica);
        }
        recentRecords.addRecord(replica, sequence);
        replica.lastSequence = sequence;
        if (replica.needsTail(record)) {
            ReplicaCodec.loadTail(snapshot, replica);
        }
        replica.applyRecord(record, this);
        replica.dropHeapEntries(Math.min(replica.commitPosition, replica.storedValidEnd));
        recordBytes += record.getSerializedSize() + Replica.countEntries(record) * BatchWriter.ENTRY_OVERHEAD_BYTES;
        if (!replica.isTailLoaded()) {
            unloadedReplicas.add(replica);
        } else if (replica.heapEntries != null) {
            retainingReplicas.add(replica);
        }
    }

    /** Runs after the last record of batch {@code sequence}, so that a header's sequence covers its whole batch. */
    private void storeDueReplicas(long sequence) {
        unloadedReplicas.forEach(replica -> storeReplica(replica, sequence));
        unloadedReplicas.clear();
        if (recordBytes > maxRecordBytes) {
            retainingReplicas.stream()
                    .filter(replica -> replica.getFirstHeapPosition() <= replica.commitPosition)
                    .forEach(replica -> storeReplica(replica, sequence));
            retainingReplicas.clear();
            recordBytes = 0;
        }
        if (dirtyReplicas.size() > maxReplicaCount) {
            evictOldestReplicas(sequence);
        }
    }

    /** Evicts a quarter of the limit, because each call discards the prefetched replicas. A later record loads its group again. */
    private void evictOldestReplicas(long sequence) {
        while (dirtyReplicas.size() > maxReplicaCount - maxReplicaCount / 4) {
            Replica replica = dirtyReplicas.pollFirstEntry().getValue();
            retainingReplicas.remove(replica);
            storeReplica(replica, sequence);
        }
        hasEvictedReplicas = true;
    }

    private void storeReplica(Replica replica, long sequence) {
        replica.lastSequence = sequence;
        ReplicaCodec.storeLog(replica, interleavedRuns, writes);
        writes.add(new StoreWrite.Put(
                Table.HEADERS,
                replica.getGroupKey(),
                ReplicaCodec.createHeader(replica, sequence).toByteString()));
        replica.dropHeapEntries(replica.commitPosition);
    }

    private Replica loadReplica(StoreSnapshot snapshot, String groupId) {
        Replica prefetched = prefetcher == null ? null : prefetcher.findReplica(groupId);
        if (prefetched != null && !droppedShards.get(prefetched.getShard())) {
            return prefetched;
        }
        NodeRecord node = Objects.requireNonNull(nodeRecord);
        int shard = Shards.computeShard(groupId, node.getShardCount());
        return ReplicaCodec.loadWithoutTail(snapshot, groupId, shard, node.getSite());
    }

    /** Returns whether the store has already deleted what batch {@code sequence} did to the shard. */
    private boolean isDroppedInStore(int shard, long sequence) {
        return dropSequences.getOrDefault(shard, 0L) >= sequence;
    }

    private Map<Integer, Long> countGroups(StoreSnapshot snapshot, WorkKind kind) {
        Map<Integer, Long> counts = new HashMap<>();
        ByteString start = StoreKeys.createWorkKey(kind, ByteString.EMPTY);
        snapshot.scanRange(Table.METADATA, start, start.concat(StoreKeys.GROUP_END), false, (key, _) -> {
            counts.merge(StoreKeys.parseShard(key.substring(start.size())), 1L, Long::sum);
            return true;
        });
        for (Replica replica : dirtyReplicas.values()) {
            long change = Boolean.compare(kind.isIn(replica.getWorkKinds()), kind.isIn(replica.storedWorkKinds));
            counts.merge(replica.getShard(), change, Long::sum);
        }
        return counts;
    }

    private static <T> @Nullable T readMetadata(StoreSnapshot snapshot, ByteString key, Parser<T> parser) {
        ByteString value = snapshot.getValue(Table.METADATA, key);
        return value == null ? null : StoredMessages.parseMessage(parser, value);
    }

    @Override
    public void applyEffects(Replica replica, ByteString effects) {
        writes.add(new StoreWrite.ApplyEffects(replica.getGroupKey(), effects));
    }

    @Override
    public void handleCommit(Replica replica, Entry entry) {
        // Watch history does not survive a restart.
    }
}
