package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.api.Shards;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.CacheLines;
import io.kopra.core.environment.MemoryAccount;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicas on the heap: finds them and loads them on demand. {@link ReplicaWriter} stores them, and {@link
 * ReplicaEvictor} removes idle ones.
 *
 * <p>A {@link Replica} reference is valid until the end of the iteration, while it is pinned, and in the actions of a
 * batch that holds one of its records.
 */
public final class ReplicaCache {

    private static final int MAX_WAITING_ACTIONS = 100_000;

    private static final int HEADERS_PER_CACHED_GROUP = 4;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final BatchWriter batches;
    private final ReplicaTable replicas = new ReplicaTable();
    private final Map<String, List<Consumer<Replica>>> loadingGroups = new HashMap<>();
    private final HeaderCache headers;
    private final ReplicaWriter writer;
    private final ReplicaEvictor evictor;
    private final HeapTails tails;
    private final TailLoader tailLoader;
    private final RecentRecords recentRecords;
    private final boolean hasUndecidedIndex;

    private final ArrayDeque<Replica> changedReplicas = new ArrayDeque<>();

    /** The shards whose deletion has not reached the store. Their groups cannot be loaded until it has. */
    private final BitSet droppingShards = new BitSet();

    private int waitingActionCount;
    private final MemoryAccount waitingPayloads;

    public ReplicaCache(
            NodeRuntime runtime, Topology topology, BatchWriter batches, RecoveredState recovered, int incarnation) {
        this.runtime = runtime;
        waitingPayloads = runtime.getAccount(MemoryUse.WAITING_PAYLOADS);
        this.topology = topology;
        this.batches = batches;
        recentRecords = recovered.recentRecords();
        hasUndecidedIndex =
                recovered.nodeRecord() == null || recovered.nodeRecord().getHasUndecidedIndex();
        headers = new HeaderCache(
                HEADERS_PER_CACHED_GROUP * runtime.settings().capacity().maxCachedGroups());

        writer = new ReplicaWriter(runtime, batches, headers, recovered.interleavedRuns());
        tails = new HeapTails(
                topology.getMemberId(), incarnation, runtime.environment().memory());
        tailLoader = new TailLoader(runtime, tails, topology::isDiskVerified);
        evictor = new ReplicaEvictor(runtime, batches, replicas, writer, tails);
        for (Replica replica : recovered.dirtyReplicas()) {
            insertReplica(replica);
            writer.addDirtyReplica(replica, replica.dirtySequence);
        }
        new HeaderPreloader(runtime, headers, topology.getSite(), loadingGroups.keySet())
                .preloadHeaders(ByteString.EMPTY);
    }

    /** Returns whether so much work waits for the disk that new work should be dropped. */
    public boolean isBacklogged() {
        return waitingActionCount > MAX_WAITING_ACTIONS;
    }

    /** Returns the group's replica if that needs no store read. */
    public @Nullable Replica findReplica(String groupId) {
        Replica replica = findHeapReplica(groupId);
        if (replica != null) {
            return replica;
        }
        GroupHeader header = headers.findHeader(groupId);
        if (header == null || header.getLastPosition() > header.getCommitPosition()) {
            return null;
        }
        replica = ReplicaCodec.decodeReplica(header, groupId, topology.computeShard(groupId), topology.getSite());
        registerReplica(replica);
        evictor.addDecodedReplica(replica);
        return replica;
    }

    /** Returns the group's replica if it is already on the heap. */
    public @Nullable Replica findHeapReplica(String groupId) {
        Replica replica = replicas.findReplica(groupId);
        if (replica != null) {
            replica.isReferenced = true;
        }
        return replica;
    }

    /** Describes a group for which {@link #findHeapReplica} has just returned null, if it is idle and its header is cached. */
    public @Nullable IdleGroup findIdleGroup(String groupId) {
        return headers.findIdleGroup(groupId);
    }

    /** Overlaps the processor's cache misses of finding these groups. Each loop loads what the next one needs. */
    public void prefetchGroups(List<String> groupIds) {
        int[] idHashes = new int[groupIds.size()];
        for (int index = 0; index < idHashes.length; index++) {
            idHashes[index] = groupIds.get(index).hashCode();
            replicas.prefetchBucket(idHashes[index]);
        }
        List<Replica> likelyReplicas = new ArrayList<>(idHashes.length);
        int absentCount = 0;
        for (int idHash : idHashes) {
            Replica replica = replicas.findLikelyReplica(idHash);
            if (replica == null) {
                idHashes[absentCount++] = idHash;
                headers.prefetchBucket(idHash);
            } else {
                likelyReplicas.add(replica);
                replica.prefetchFields();
            }
        }
        for (int index = 0; index < absentCount; index++) {
            headers.prefetchSlot(idHashes[index]);
        }
        for (Replica replica : likelyReplicas) {
            CacheLines.retainLoad(replica.getGroupId().length());
        }
    }

    /** Runs {@code action} with the group's replica: now if it is cached, or else in order after it is loaded. */
    public void withReplica(String groupId, Consumer<Replica> action) {
        Replica cached = findReplica(groupId);
        if (cached != null) {
            action.accept(cached);
            return;
        }
        waitingActionCount++;
        loadingGroups.computeIfAbsent(groupId, this::startLoad).add(action);
    }

    /**
     * Like {@link #withReplica}, for an action that keeps a message or a call. Returns false if too many bytes already wait, except
     * for the system group, whose load waits for no other.
     */
    public boolean tryWithReplica(String groupId, long payloadBytes, Consumer<Replica> action) {
        if (payloadBytes >= HeapTails.LARGE_TAIL_BYTES
                && waitingPayloads.isExhausted()
                && !ShardRecords.isSystemGroup(groupId)) {
            return false;
        }
        waitingPayloads.addBytes(payloadBytes);
        withReplica(groupId, replica -> {
            waitingPayloads.addBytes(-payloadBytes);
            action.accept(replica);
        });
        return true;
    }

    /** Runs {@code action} with the replicas of {@code groupIds}, in that order. One job reads those that are not cached. */
    public void withReplicas(List<String> groupIds, Consumer<List<Replica>> action) {
        Map<String, List<Consumer<Replica>>> startedLoads = new LinkedHashMap<>();
        for (String groupId : groupIds) {
            if (findReplica(groupId) == null && !droppingShards.get(topology.computeShard(groupId))) {
                loadingGroups.computeIfAbsent(
                        groupId, _ -> startedLoads.computeIfAbsent(groupId, _ -> new ArrayList<>(2)));
            }
        }
        if (!startedLoads.isEmpty()) {
            loadReplicas(startedLoads);
        }
        Replica[] loaded = new Replica[groupIds.size()];
        int[] pendingCount = {loaded.length + 1};
        Runnable countLoad = () -> {
            if (--pendingCount[0] == 0) {
                action.accept(Arrays.asList(loaded));
                Arrays.asList(loaded).forEach(Replica::removePin);
            }
        };
        for (int index = 0; index < loaded.length; index++) {
            int loadedIndex = index;
            withReplica(groupIds.get(index), replica -> {
                replica.addPin();
                loaded[loadedIndex] = replica;
                countLoad.run();
            });
        }
        countLoad.run();
    }

    private void loadReplicas(Map<String, List<Consumer<Replica>>> actionsByGroupId) {
        int shardCount = topology.getShardMap().getShardsCount();
        int site = topology.getSite();
        runtime.events().countEvents(EventCounts.Event.LOADED_REPLICAS, actionsByGroupId.size());
        runtime.queryStore(
                snapshot -> actionsByGroupId.keySet().stream()
                        .map(groupId -> ReplicaCodec.loadWithoutTail(
                                snapshot, groupId, Shards.computeShard(groupId, shardCount), site))
                        .toList(),
                loaded -> loaded.forEach(replica ->
                        loadTail(replica, Objects.requireNonNull(actionsByGroupId.get(replica.getGroupId())))));
    }

    private void loadTail(Replica replica, List<Consumer<Replica>> actions) {
        if (replica.hasTail()) {
            tailLoader.loadTail(replica, () -> finishLoad(replica, actions));
        } else {
            finishLoad(replica, actions);
        }
    }

    public HeapTails getTails() {
        return tails;
    }

    private List<Consumer<Replica>> startLoad(String groupId) {
        List<Consumer<Replica>> actions = new ArrayList<>(2);
        loadReplica(groupId, actions);
        return actions;
    }

    private void loadReplica(String groupId, List<Consumer<Replica>> actions) {
        int shard = topology.computeShard(groupId);
        int site = topology.getSite();
        if (droppingShards.get(shard)) {
            batches.runAfterWrite(() -> loadReplica(groupId, actions));
            return;
        }
        runtime.events().countEvent(EventCounts.Event.LOADED_REPLICAS);
        runtime.queryStore(
                snapshot -> ReplicaCodec.loadWithoutTail(snapshot, groupId, shard, site),
                replica -> loadTail(replica, actions));
    }

    private void finishLoad(Replica replica, List<Consumer<Replica>> actions) {
        loadingGroups.remove(replica.getGroupId());
        waitingActionCount -= actions.size();
        if (replica.lastSequence > 0) {
            writer.cacheHeader(replica);
        }
        insertReplica(replica);
        actions.forEach(action -> action.accept(replica));
    }

    /** Forgets those of {@code shards} in which no group is in use, and returns them. The open batch must delete them. */
    BitSet removeIdleShards(BitSet shards) {
        BitSet idleShards = (BitSet) shards.clone();
        idleShards.andNot(droppingShards);
        loadingGroups.keySet().forEach(groupId -> idleShards.clear(topology.computeShard(groupId)));
        List<Replica> candidates = replicas.listReplicas().stream()
                .filter(replica -> shards.get(replica.getShard()))
                .toList();
        // A role could start work on a changed replica, and then overwrite the header of its successor.
        candidates.stream()
                .filter(replica -> replica.isPinned() || replica.isChanged)
                .forEach(replica -> idleShards.clear(replica.getShard()));
        if (idleShards.isEmpty()) {
            return idleShards;
        }
        for (Replica replica : candidates) {
            if (idleShards.get(replica.getShard())) {
                writer.discardReplica(replica);
                evictor.removeReplica(replica);
            }
        }

        headers.clearHeaders();
        droppingShards.or(idleShards);
        batches.runAfterWrite(() -> {
            // Evictions that were under way have ended by now, so none can return a dropped replica to the queue.
            candidates.stream()
                    .filter(replica -> idleShards.get(replica.getShard()))
                    .forEach(evictor::discardReplica);
            droppingShards.andNot(idleShards);
        });
        return idleShards;
    }

    private void insertReplica(Replica replica) {
        registerReplica(replica);
        evictor.queueForEviction(replica, runtime.getNowNanos());
    }

    private void registerReplica(Replica replica) {
        replicas.addReplica(replica);
        tails.updateReplica(replica);
        replica.isCold = replica.lastSequence <= batches.getAgedSequence();
    }

    public RecentRecords getRecentRecords() {
        return recentRecords;
    }

    /** Returns whether the store has all {@link StoreKeys#UNDECIDED_GROUPS}. */
    public boolean hasUndecidedIndex() {
        return hasUndecidedIndex;
    }

    /** Notes that the open batch holds a record of the replica. */
    void markDirty(Replica replica) {
        if (replica.isRemoved) {
            throw new InvariantViolationError(
                    "A record changes a replica that has left the cache: groupId=" + replica.getGroupId());
        }
        tails.updateReplica(replica);
        if (replica.lastSequence != batches.getOpenSequence() || replica.dirtySequence == 0) {
            recentRecords.addRecord(replica, batches.getOpenSequence());
        }
        replica.lastSequence = batches.getOpenSequence();
        if (replica.dirtySequence == 0) {
            writer.addDirtyReplica(replica, replica.lastSequence);
        }
        markChanged(replica);
    }

    /** Queues the replica, so that each role that waits on it looks at it again in this iteration. */
    public void markChanged(Replica replica) {
        if (!replica.isChanged) {
            replica.isChanged = true;
            changedReplicas.add(replica);
        }
    }

    public @Nullable Replica pollChangedReplica() {
        Replica replica = changedReplicas.poll();
        if (replica != null) {
            replica.isChanged = false;
        }
        return replica;
    }

    /** See {@link ReplicaWriter#updateWorkIndex}. */
    public void updateWorkIndex(Replica replica) {
        writer.updateWorkIndex(replica);
    }

    /** Like {@link #updateWorkIndex}, for work that is known to be overdue, so that no check keeps it on the heap. */
    public void indexOverdueWork(Replica replica) {
        replica.isIndexRequested = replica.getWorkKinds() != replica.storedWorkKinds;
        updateWorkIndex(replica);
    }

    /** See {@link ReplicaWriter#pollIndexedKinds}. */
    public int pollIndexedKinds() {
        return writer.pollIndexedKinds();
    }

    /** See {@link ReplicaWriter#timerIndexListener}. */
    public void setTimerIndexListener(ObjLongConsumer<Replica> listener) {
        writer.timerIndexListener = listener;
    }

    /** Deletes a key of the {@link TimerIndex} that its group's replica does not have. */
    public void deleteTimerKey(ByteString key) {
        batches.addWrite(new StoreWrite.Delete(Table.METADATA, key));
    }

    /** See {@link ReplicaWriter#storeAllReplicas}. */
    public void storeAllReplicas(Runnable onStored) {
        writer.storeAllReplicas(onStored);
    }

    /** See {@link ReplicaEvictor#evictIfCold}. */
    public void evictIfCold(Replica replica) {
        evictor.evictIfCold(replica);
    }

    /** Moves entries that must wait for a full site from the heap to the store, and lets {@link #evictIfCold} take the replica. */
    public void indexRetainedEntriesIfCold(Replica replica) {
        if (replica.getWorkKinds() == WorkKind.RETAINED.getMask()) {
            replica.isIndexRequested = true;
            writer.requestWriteBack(replica);
        }
    }

    /** Returns the replica's rows at its commit position, for use on a worker. The caller closes the view. */
    public RowView openRowView(Replica replica) {
        return new RowView(
                runtime.environment().storage().acquireSnapshot(),
                replica.getGroupKey(),
                new RowOverlay(replica.copyUnwrittenEffects()));
    }

    /** Runs {@code query} on a worker, against the replica's rows at its commit position. */
    public <T> void queryRows(Replica replica, Function<RowView, T> query, Consumer<T> onResult) {
        RowView rows = openRowView(replica);
        runtime.environment()
                .workers()
                .submitJob(
                        () -> {
                            try (rows) {
                                return query.apply(rows);
                            }
                        },
                        onResult);
    }

    /**
     * Evicts replicas, and submits the open batch if it is due. Headers are encoded here, after the batch's last record,
     * so that a header's sequence covers its whole batch.
     *
     * @param neededSequence the first batch that the change list needs after a crash
     */
    public void finishBatch(long neededSequence) {
        long nowNanos = runtime.getNowNanos();
        boolean isDue = batches.getDueNanos() <= nowNanos;
        evictor.sweepDecodedReplicas(nowNanos);
        evictor.evictReplicas(isDue);
        if (!isDue) {
            return;
        }
        evictor.evictColdReplicas();
        writer.writeBackDueReplicas();
        batches.submitBatch(Math.min(neededSequence, writer.getOldestSequence()));
    }
}
