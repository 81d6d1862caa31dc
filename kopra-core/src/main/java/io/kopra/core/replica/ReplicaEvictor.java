package io.kopra.core.replica;

import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Placement;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.runtime.TicketQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Removes idle replicas from the heap, once the store has them. */
final class ReplicaEvictor {
    /** Idle replicas leave the heap once this fraction of its limit has been queued after them, so that they are collected young. */
    private static final int IDLE_LIMIT_DIVISOR = 128;

    /** Each young collection copies the idle replicas, whatever the size of the heap (journal/short-collections.md). */
    private static final int MAX_IDLE_COUNT = 1024;

    private final NodeRuntime runtime;
    private final BatchWriter batches;
    private final ReplicaTable replicas;
    private final ReplicaWriter writer;
    private final HeapTails tails;
    private long nextTailEvictionNanos;

    /** Every cached replica that is not being evicted, in second-chance order. */
    private final TicketQueue<Replica> evictionQueue = new TicketQueue<>();

    /** The replicas that {@link #evictIfCold} has chosen for the open batch. */
    private final List<Replica> coldReplicas = new ArrayList<>();

    /** The replicas that were decoded from the header cache in this iteration, and are not queued for eviction yet. */
    private final List<Replica> decodedReplicas = new ArrayList<>();

    ReplicaEvictor(
            NodeRuntime runtime, BatchWriter batches, ReplicaTable replicas, ReplicaWriter writer, HeapTails tails) {
        this.tails = tails;
        this.runtime = runtime;
        this.batches = batches;
        this.replicas = replicas;
        this.writer = writer;
    }

    void addDecodedReplica(Replica replica) {
        decodedReplicas.add(replica);
    }

    /** Forgets a replica that has been deleted. */
    void discardReplica(Replica replica) {
        evictionQueue.removeElement(replica.evictionTicket);
    }

    void queueForEviction(Replica replica, long nowNanos) {
        replica.nextVisitNanos = nowNanos + runtime.intervals().getTickNanos();
        replica.evictionTicket = evictionQueue.addElement(replica);
    }

    /** Drops the replicas that only served one read, before they leave the processor's caches or survive a collection. */
    void sweepDecodedReplicas(long nowNanos) {
        for (Replica replica : decodedReplicas) {
            if (isEvictable(replica) && replica.activity == null) {
                removeReplica(replica);
            } else {
                queueForEviction(replica, nowNanos);
            }
        }
        decodedReplicas.clear();
    }

    /**
     * Has a cold replica evicted with the next batch, once its write is stable. It is then still in the processor's
     * caches, and the garbage collector has fewer replicas to copy (journal/retirement.md).
     */
    void evictIfCold(Replica replica) {
        if (replica.isCold && hasFinishedWrite(replica)) {
            replica.isCold = false;
            coldReplicas.add(replica);
        }
    }

    /** Called before the open batch is submitted. */
    void evictColdReplicas() {
        writer.prefetchHeaders(coldReplicas);
        for (Replica replica : coldReplicas) {
            if (hasFinishedWrite(replica) && evictionQueue.removeElement(replica.evictionTicket)) {
                replica.isReferenced = false;
                startEviction(replica);
            }
        }
        coldReplicas.clear();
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

    void evictReplicas(boolean canWriteBack) {
        List<Replica> dirtyReplicas = new ArrayList<>();
        removeIdleReplicas(canWriteBack, dirtyReplicas);
        if (tails.needsEviction() && runtime.getNowNanos() >= nextTailEvictionNanos) {
            removeIdleTails(canWriteBack, dirtyReplicas);
        }
        writer.prefetchHeaders(dirtyReplicas);
        Replica.prefetchReplicas(dirtyReplicas);
        dirtyReplicas.forEach(this::startEviction);
    }

    /** Evicts the idle replicas that are stored, and moves the others to {@code dirtyReplicas}. */
    private void removeIdleReplicas(boolean canWriteBack, List<Replica> dirtyReplicas) {
        int maxCachedGroups = runtime.settings().capacity().maxCachedGroups();
        int maxIdleCount = Math.min(maxCachedGroups / IDLE_LIMIT_DIVISOR, MAX_IDLE_COUNT);
        int visitCount = Math.min(evictionQueue.getSize(), 4 * ReplicaWriter.MAX_WRITE_BACKS_PER_BATCH);
        long nowNanos = runtime.getNowNanos();
        for (; visitCount > 0 && evictionQueue.getSpan() > maxIdleCount; visitCount--) {
            Replica replica = Objects.requireNonNull(evictionQueue.peekFirst());
            boolean isFull = evictionQueue.getSize() > maxCachedGroups;
            if (!isFull && nowNanos < replica.nextVisitNanos) {
                return;
            }
            // A replica whose entries are about to be stable would only write them to the store and delete them again.
            boolean isSettling = !isFull && hasScheduledCheck(replica);
            if (replica.isReferenced || replica.isPinned() || replica.isChanged || isSettling) {
                replica.isReferenced = false;
                evictionQueue.removeFirst();
                queueForEviction(replica, nowNanos);
            } else if (isStored(replica)) {
                evictionQueue.removeFirst();
                removeReplica(replica);
            } else if (canWriteBack) {
                evictionQueue.removeFirst();
                dirtyReplicas.add(replica);
            } else {
                batches.startLinger(); // Opens a batch, whose submission continues the eviction.
                return;
            }
        }
    }

    /** Like {@link #removeIdleReplicas}, for those with large tails. One that is not due for its check is about to commit. */
    private void removeIdleTails(boolean canWriteBack, List<Replica> dirtyReplicas) {
        nextTailEvictionNanos = runtime.getNowNanos() + runtime.intervals().getLingerNanos();
        for (Replica replica : tails.listLargeTails()) {
            if (replica.isReferenced || replica.isPinned() || replica.isChanged || hasScheduledCheck(replica)) {
                replica.isReferenced = false;
            } else if (!isStored(replica) && !canWriteBack) {
                nextTailEvictionNanos = 0;
                batches.startLinger();
            } else if (evictionQueue.removeElement(replica.evictionTicket)) {
                if (isStored(replica)) {
                    removeReplica(replica);
                } else {
                    dirtyReplicas.add(replica);
                }
            }
        }
    }

    private static boolean hasScheduledCheck(Replica replica) {
        return replica.activity != null && replica.activity.checkTicket != TicketQueue.NO_TICKET;
    }

    void removeReplica(Replica replica) {
        replica.isRemoved = true;
        replicas.removeReplica(replica);
        tails.removeReplica(replica);
    }

    /** Writes back a replica that has left the eviction queue, and evicts it once the store has it. */
    private void startEviction(Replica replica) {
        writer.writeBack(replica);
        batches.runAfterWrite(() -> finishEviction(replica));
    }

    private void finishEviction(Replica replica) {
        if (isEvictable(replica)) {
            removeReplica(replica);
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
