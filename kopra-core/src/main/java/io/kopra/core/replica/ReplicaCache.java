package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.CacheLines;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.Placement;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.runtime.TicketQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The replicas on the heap: loads them on demand, writes them back, and evicts idle ones.
 *
 * <p>A {@link Replica} reference is valid until the end of the iteration, while it is pinned, and in the actions of a
 * batch that holds one of its records.
 */
public final class ReplicaCache {

    /** Bounds the pause that write-back adds to one batch. */
    private static final int MAX_WRITE_BACKS_PER_BATCH = 4096;

    private static final int MAX_WAITING_ACTIONS = 100_000;

    /** Idle replicas leave the heap once this fraction of its limit has been queued after them, so that they are collected young. */
    private static final int IDLE_LIMIT_DIVISOR = 128;

    private static final int HEADERS_PER_CACHED_GROUP = 4;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final BatchWriter batches;
    private final ReplicaTable replicas = new ReplicaTable();
    private final Map<String, List<Consumer<Replica>>> loadingGroups = new HashMap<>();
    /** Every cached replica that is not being evicted, in second-chance order. */
    private final TicketQueue<Replica> evictionQueue = new TicketQueue<>();

    /** The replicas that {@link #evictIfCold} has chosen for the open batch. */
    private final List<Replica> coldReplicas = new ArrayList<>();

    /** The replicas that were decoded from {@link #headers} in this iteration, and are not queued for eviction yet. */
    private final List<Replica> decodedReplicas = new ArrayList<>();

    private final DirtyList dirtyReplicas = new DirtyList();
    private final HeaderCache headers;

    private final ArrayDeque<Replica> changedReplicas = new ArrayDeque<>();
    private final List<Replica> requestedWriteBacks = new ArrayList<>();

    /** The shards whose deletion has not reached the store. Their groups cannot be loaded until it has. */
    private final BitSet droppingShards = new BitSet();

    private int waitingActionCount;

    /** The mask of the kinds that have gained a key in the store's work index since {@link #pollIndexedKinds}. */
    private int indexedKinds;

    public ReplicaCache(NodeRuntime runtime, Topology topology, BatchWriter batches, RecoveredState recovered) {
        this.runtime = runtime;
        this.topology = topology;
        this.batches = batches;
        headers = new HeaderCache(
                HEADERS_PER_CACHED_GROUP * runtime.settings().capacity().maxCachedGroups());

        for (Replica replica : recovered.dirtyReplicas()) {
            insertReplica(replica);
            dirtyReplicas.addReplica(replica, replica.dirtySequence);
        }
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
        decodedReplicas.add(replica);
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
                CacheLines.retainLoad(replica.lastPosition + replica.evictionTicket + replica.pinCount);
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
        runtime.queryStore(snapshot -> ReplicaCodec.loadReplica(snapshot, groupId, shard, site), replica -> {
            loadingGroups.remove(groupId);
            waitingActionCount -= actions.size();
            if (replica.lastSequence > 0) {
                cacheHeader(replica);
            }
            insertReplica(replica);
            actions.forEach(action -> action.accept(replica));
        });
    }

    /** Forgets those of {@code shards} in which no group is in use, and returns them. The open batch must delete them. */
    BitSet removeIdleShards(BitSet shards) {
        BitSet idleShards = (BitSet) shards.clone();
        idleShards.andNot(droppingShards);
        loadingGroups.keySet().forEach(groupId -> idleShards.clear(topology.computeShard(groupId)));
        List<Replica> candidates = replicas.listReplicas().stream()
                .filter(replica -> shards.get(replica.getShard()))
                .toList();
        candidates.stream().filter(Replica::isPinned).forEach(replica -> idleShards.clear(replica.getShard()));
        if (idleShards.isEmpty()) {
            return idleShards;
        }
        for (Replica replica : candidates) {
            if (idleShards.get(replica.getShard())) {
                dirtyReplicas.removeReplica(replica);
                replicas.removeReplica(replica);
            }
        }

        headers.clearHeaders();
        droppingShards.or(idleShards);
        batches.runAfterWrite(() -> {
            // Evictions that were under way have ended by now, so none can return a dropped replica to the queue.
            candidates.stream()
                    .filter(replica -> idleShards.get(replica.getShard()))
                    .forEach(replica -> evictionQueue.removeElement(replica.evictionTicket));
            droppingShards.andNot(idleShards);
        });
        return idleShards;
    }

    private void insertReplica(Replica replica) {
        registerReplica(replica);
        queueForEviction(replica, runtime.getNowNanos());
    }

    private void registerReplica(Replica replica) {
        replicas.addReplica(replica);
        replica.isCold = replica.lastSequence <= batches.getAgedSequence();
    }

    /** Drops the replicas that only served one read, before they leave the processor's caches or survive a collection. */
    private void sweepDecodedReplicas(long nowNanos) {
        for (Replica replica : decodedReplicas) {
            if (isEvictable(replica) && replica.activity == null) {
                replicas.removeReplica(replica);
            } else {
                queueForEviction(replica, nowNanos);
            }
        }
        decodedReplicas.clear();
    }

    private void queueForEviction(Replica replica, long nowNanos) {
        replica.nextVisitNanos = nowNanos + runtime.intervals().getTickNanos();
        replica.evictionTicket = evictionQueue.addElement(replica);
    }

    private ByteString cacheHeader(Replica replica) {
        ByteString header =
                ReplicaCodec.createHeader(replica, replica.lastSequence).toByteString();
        headers.putHeader(replica, header);
        return header;
    }

    /** Notes that the open batch holds a record of the replica. */
    void markDirty(Replica replica) {
        replica.lastSequence = batches.getOpenSequence();
        if (replica.dirtySequence == 0) {
            dirtyReplicas.addReplica(replica, replica.lastSequence);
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

    /** Has the replica written to the store with the next batch, if the work index is out of date for it. */
    public void updateWorkIndex(Replica replica) {
        if (replica.getWorkKinds() != replica.storedWorkKinds) {
            requestedWriteBacks.add(replica);
            batches.startLinger();
        }
    }

    /** Like {@link #updateWorkIndex}, for work that is known to be overdue, so that no check keeps it on the heap. */
    public void indexOverdueWork(Replica replica) {
        replica.isIndexRequested = replica.getWorkKinds() != replica.storedWorkKinds;
        updateWorkIndex(replica);
    }

    /** Lets {@link #evictIfCold} take a replica whose entries cannot become stable before a full site has returned. */
    public void indexRetainedEntriesIfCold(Replica replica) {
        if (replica.isCold && replica.getWorkKinds() == WorkKind.RETAINED.getMask()) {
            replica.isIndexRequested = true;
            requestedWriteBacks.add(replica);
            batches.startLinger();
        }
    }

    /**
     * Has a cold replica evicted with the next batch, once its write is stable. It is then still in the processor's
     * caches, and the garbage collector has fewer replicas to copy (journal/retirement.md).
     */
    public void evictIfCold(Replica replica) {
        if (replica.isCold && hasFinishedWrite(replica)) {
            replica.isCold = false;
            coldReplicas.add(replica);
        }
    }

    private static boolean hasFinishedWrite(Replica replica) {
        // The leader removes readers and promoted sites by the hints in Activity, which an eviction loses.
        Placement placement = replica.getPlacement();
        return replica.dirtySequence != 0
                && placement.getPromotedSites() == 0
                && SiteSets.countSites(placement.getReaderSites()) <= 1
                && (replica.getWorkKinds() == 0
                        ? replica.stablePosition > replica.storedStart
                        : replica.isIndexRequested && replica.getWorkKinds() == WorkKind.RETAINED.getMask())
                && !replica.isPinned();
    }

    /** Returns the mask of the {@link WorkKind}s that have gained a key in the store since the previous call. */
    public int pollIndexedKinds() {
        int kinds = indexedKinds;
        indexedKinds = 0;
        return kinds;
    }

    /** Writes back every replica that is dirty now, a batch at a time, and runs {@code onStored} when the store has them. */
    public void storeAllReplicas(Runnable onStored) {
        batches.expireAllBatches();
        awaitWriteBack(batches.getOpenSequence(), onStored);
    }

    private void awaitWriteBack(long sequence, Runnable onStored) {
        Replica oldest = dirtyReplicas.peekOldest();
        boolean isWrittenBack = oldest == null || oldest.dirtySequence > sequence;
        batches.runAfterWrite(isWrittenBack ? onStored : () -> awaitWriteBack(sequence, onStored));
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
        sweepDecodedReplicas(nowNanos);
        evictReplicas(isDue);
        if (!isDue) {
            return;
        }
        coldReplicas.forEach(
                replica -> headers.prefetchBucket(replica.getGroupId().hashCode()));
        coldReplicas.forEach(
                replica -> headers.prefetchSlot(replica.getGroupId().hashCode()));
        for (Replica replica : coldReplicas) {
            if (hasFinishedWrite(replica) && evictionQueue.removeElement(replica.evictionTicket)) {
                replica.isReferenced = false;
                startEviction(replica);
            }
        }
        coldReplicas.clear();
        requestedWriteBacks.forEach(this::writeBack);
        requestedWriteBacks.clear();
        Replica oldest = dirtyReplicas.peekOldest();
        for (int count = 0;
                oldest != null
                        && oldest.dirtySequence <= batches.getExpiredSequence()
                        && count < MAX_WRITE_BACKS_PER_BATCH;
                count++) {
            writeBack(oldest);
            oldest = dirtyReplicas.peekOldest();
        }
        batches.submitBatch(oldest == null ? neededSequence : Math.min(neededSequence, oldest.dirtySequence));
    }

    private void writeBack(Replica replica) {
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
        ReplicaCodec.storeLog(replica, batches.getOpenWrites());
        batches.addWrite(new StoreWrite.Put(Table.HEADERS, replica.getGroupKey(), cacheHeader(replica)));
        if (replica.heapEntries != null) {
            long storedCommitPosition = replica.commitPosition;
            batches.runAfterWrite(() -> replica.dropHeapEntries(storedCommitPosition));
        }
    }

    private void evictReplicas(boolean canWriteBack) {
        int maxCachedGroups = runtime.settings().capacity().maxCachedGroups();
        int visitCount = Math.min(evictionQueue.getSize(), 4 * MAX_WRITE_BACKS_PER_BATCH);
        long nowNanos = runtime.getNowNanos();
        for (; visitCount > 0 && evictionQueue.getSpan() > maxCachedGroups / IDLE_LIMIT_DIVISOR; visitCount--) {
            Replica replica = Objects.requireNonNull(evictionQueue.peekFirst());
            boolean isFull = evictionQueue.getSize() > maxCachedGroups;
            if (!isFull && nowNanos < replica.nextVisitNanos) {
                return;
            }
            // A replica whose entries are about to be stable would only write them to the store and delete them again.
            boolean isSettling =
                    !isFull && replica.activity != null && replica.activity.checkTicket != TicketQueue.NO_TICKET;
            if (replica.isReferenced || replica.isPinned() || replica.isChanged || isSettling) {
                replica.isReferenced = false;
                evictionQueue.removeFirst();
                queueForEviction(replica, nowNanos);
            } else if (isStored(replica)) {
                evictionQueue.removeFirst();
                replicas.removeReplica(replica);
            } else if (canWriteBack) {
                evictionQueue.removeFirst();
                startEviction(replica);
            } else {
                batches.startLinger(); // Opens a batch, whose submission continues the eviction.
                return;
            }
        }
    }

    /** Writes back a replica that has left the eviction queue, and evicts it once the store has it. */
    private void startEviction(Replica replica) {
        writeBack(replica);
        batches.runAfterWrite(() -> finishEviction(replica));
    }

    private void finishEviction(Replica replica) {
        if (isEvictable(replica)) {
            replicas.removeReplica(replica);
        } else {
            queueForEviction(replica, runtime.getNowNanos());
        }
    }

    private boolean isEvictable(Replica replica) {
        return isStored(replica) && !replica.isReferenced && !replica.isPinned() && !replica.isChanged;
    }

    private boolean isStored(Replica replica) {
        return replica.dirtySequence == 0 && replica.lastSequence <= batches.getWrittenSequence();
    }
}
