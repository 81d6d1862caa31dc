package io.kopra.core.replica;

import io.kopra.core.proto.Entry;
import java.util.List;

/**
 * Brings the state of many groups into the processor's cache at once. A message reaches its replica through a chain of
 * references, each of which misses the cache, and the next message waits behind it. Here each pass follows every group
 * one reference further and does not branch on what it loads, so the misses of a pass overlap (journal/prefetching.md).
 *
 * <p>Java has no prefetch instruction. A {@code touch} method reads a field instead, and returns a meaningless number.
 */
final class Prefetcher {
    /** Fewer misses than this have too little to overlap with. */
    private static final int MIN_GROUP_COUNT = 3;

    private static final int MAX_DEPTH = 5;

    private final ReplicaTable replicas;
    private final HeaderCache headers;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long checksum;

    Prefetcher(ReplicaTable replicas, HeaderCache headers) {
        this.replicas = replicas;
        this.headers = headers;
    }

    /** Prefetches each group's replica, or else its cached header. */
    void prefetchGroups(List<String> groupIds) {
        if (groupIds.size() < MIN_GROUP_COUNT) {
            return;
        }
        long sum = 0;
        for (String groupId : groupIds) {
            sum += replicas.findCandidate(groupId) == null ? 0 : 1;
        }
        for (int depth = 0; depth <= MAX_DEPTH; depth++) {
            for (String groupId : groupIds) {
                Replica replica = replicas.findCandidate(groupId);
                sum += replica == null ? headers.touchHeader(groupId, depth) : touchReplica(replica, depth);
            }
        }
        checksum = sum;
    }

    /** Prefetches the cached headers that writing back {@code dirtyReplicas} will replace. */
    void prefetchHeaders(List<Replica> dirtyReplicas) {
        long sum = 0;
        for (int depth = 0; depth <= 1; depth++) {
            for (Replica replica : dirtyReplicas) {
                sum += headers.touchHeader(replica.getGroupId(), depth);
            }
        }
        checksum = sum;
    }

    /** Reads the objects that are {@code depth} references from the replica. */
    private static long touchReplica(Replica replica, int depth) {
        List<Entry> entries = replica.heapEntries;
        Activity activity = replica.activity;
        return switch (depth) {
            case 0 ->
                replica.groupHash
                        + replica.lastPosition
                        + replica.lastSequence
                        + replica.evictionTicket
                        + (entries == null ? 0 : 1);
            case 1 ->
                replica.getGroupId().hashCode()
                        + replica.promisedBallot.getRound()
                        + replica.acceptedBallot.getRound()
                        + replica.state.getOutboxMessageCount()
                        + (activity == null ? 0 : activity.acceptTicket + activity.checkTicket)
                        + (entries == null ? 0 : entries.size());
            case 2 ->
                replica.getGroupId().length()
                        + replica.state.getPlacement().getFullSites()
                        + (entries == null || entries.isEmpty() || entries.getLast() == null ? 0 : 1);
            case 3 -> entries == null || entries.isEmpty() || entries.getLast().hasState() ? 0 : 1;
            case 4 ->
                entries == null || entries.isEmpty()
                        ? 0
                        : entries.getLast().getState().getOutboxMessageCount()
                                + entries.getLast().getEffects().size();
            default ->
                entries == null || entries.isEmpty()
                        ? 0
                        : entries.getLast().getState().getPlacement().getFullSites();
        };
    }
}
