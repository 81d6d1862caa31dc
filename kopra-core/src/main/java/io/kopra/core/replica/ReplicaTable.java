package io.kopra.core.replica;

import io.kopra.core.environment.CacheLines;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The replicas on the heap, by group id. Unlike a {@link HashMap}, it reaches a replica with one cache miss, which can be
 * prefetched, and needs no other object to tell that a group is absent.
 */
final class ReplicaTable {
    private static final int BUCKET_WAYS = 8;
    private static final int MIN_WAYS_PER_REPLICA = 3;

    /** The replicas whose bucket was full. Clients choose group ids, and this map stays fast if their hashes are equal. */
    private final Map<String, Replica> overflow = new HashMap<>();

    /** The tag of the replica with the same index, or 0. */
    private int[] tags = new int[2 * BUCKET_WAYS];

    private @Nullable Replica[] replicas = new Replica[tags.length];
    private int replicaCount;

    @Nullable
    Replica findReplica(String groupId) {
        int tag = computeTag(groupId.hashCode());
        int firstIndex = computeFirstIndex(tag);
        for (int index = firstIndex; index < firstIndex + BUCKET_WAYS; index++) {
            Replica replica = tags[index] == tag ? replicas[index] : null;
            if (replica != null && replica.getGroupId().equals(groupId)) {
                return replica;
            }
        }
        return overflow.isEmpty() ? null : overflow.get(groupId);
    }

    void prefetchBucket(int idHash) {
        int firstIndex = computeFirstIndex(computeTag(idHash));
        CacheLines.retainLoad(tags[firstIndex]);
        CacheLines.loadElement(replicas, firstIndex);
    }

    /** Returns a replica that probably has {@code idHash}, without reading it. */
    @Nullable
    Replica findLikelyReplica(int idHash) {
        int tag = computeTag(idHash);
        int index = findTag(computeFirstIndex(tag), tag);
        return index < 0 ? null : replicas[index];
    }

    /** The table must have no replica of the same group. */
    void addReplica(Replica replica) {
        if (++replicaCount > tags.length / MIN_WAYS_PER_REPLICA) {
            List<Replica> presentReplicas = listReplicas();
            tags = new int[2 * tags.length];
            replicas = new Replica[tags.length];
            overflow.clear();
            presentReplicas.forEach(this::insertReplica);
        }
        insertReplica(replica);
    }

    /** Removes this instance, if it is present. */
    void removeReplica(Replica replica) {
        int firstIndex = computeFirstIndex(computeTag(replica.idHash));
        for (int index = firstIndex; index < firstIndex + BUCKET_WAYS; index++) {
            if (replica.equals(replicas[index])) {
                tags[index] = 0;
                replicas[index] = null;
                replicaCount--;
                return;
            }
        }
        replicaCount -= overflow.remove(replica.getGroupId(), replica) ? 1 : 0;
    }

    List<Replica> listReplicas() {
        List<Replica> presentReplicas = new ArrayList<>(overflow.values());
        for (Replica replica : replicas) {
            if (replica != null) {
                presentReplicas.add(replica);
            }
        }
        return presentReplicas;
    }

    private void insertReplica(Replica replica) {
        int tag = computeTag(replica.idHash);
        int index = findTag(computeFirstIndex(tag), 0);
        if (index < 0) {
            overflow.put(replica.getGroupId(), replica);
        } else {
            tags[index] = tag;
            replicas[index] = replica;
        }
    }

    private int findTag(int firstIndex, int tag) {
        for (int index = firstIndex; index < firstIndex + BUCKET_WAYS; index++) {
            if (tags[index] == tag) {
                return index;
            }
        }
        return -1;
    }

    private int computeFirstIndex(int tag) {
        return (int) ((Integer.toUnsignedLong(tag) * tags.length) >>> Integer.SIZE) & -BUCKET_WAYS;
    }

    private static int computeTag(int idHash) {
        return idHash * 0x9E3779B9 | 1;
    }
}
