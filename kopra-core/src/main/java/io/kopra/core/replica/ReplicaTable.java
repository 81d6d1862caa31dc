package io.kopra.core.replica;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The replicas on the heap, by group id. The hash chains are linked through the replicas, so that {@link #findCandidate}
 * reaches one with a single memory access, which {@link Prefetcher} needs.
 */
final class ReplicaTable {
    /** Clients choose group ids, and could make their hashes collide. */
    static final int MAX_CHAIN_LENGTH = 8;

    /** The replicas whose chain was full. A {@link HashMap} handles collisions in logarithmic time. */
    private final Map<String, Replica> overflow = new HashMap<>();

    private @Nullable Replica[] chains = new Replica[16];
    private int size;

    @Nullable
    Replica findReplica(String groupId) {
        for (Replica replica = findCandidate(groupId); replica != null; replica = replica.nextInChain) {
            if (replica.groupHash == groupId.hashCode() && replica.getGroupId().equals(groupId)) {
                return replica;
            }
        }
        return overflow.get(groupId);
    }

    /** Returns the first replica of the group's chain, which is usually the group's own if it has one. */
    @Nullable
    Replica findCandidate(String groupId) {
        return chains[computeIndex(groupId.hashCode())];
    }

    /** Adds the replica of a group that has none here. */
    void addReplica(Replica replica) {
        if (++size > chains.length / 4) {
            List<Replica> replicas = listReplicas();
            chains = new Replica[2 * chains.length];
            overflow.clear();
            replicas.forEach(this::linkReplica);
        }
        linkReplica(replica);
    }

    private void linkReplica(Replica replica) {
        int index = computeIndex(replica.groupHash);
        int chainLength = 0;
        for (Replica other = chains[index]; other != null; other = other.nextInChain) {
            chainLength++;
        }
        if (chainLength < MAX_CHAIN_LENGTH) {
            replica.nextInChain = chains[index];
            chains[index] = replica;
        } else {
            replica.nextInChain = null;
            overflow.put(replica.getGroupId(), replica);
        }
    }

    /** Removes {@code replica} if it is here. */
    @SuppressWarnings("ReferenceEquality") // A replica has no other equality.
    void removeReplica(Replica replica) {
        int index = computeIndex(replica.groupHash);
        Replica previous = null;
        for (Replica other = chains[index]; other != null; previous = other, other = other.nextInChain) {
            if (other == replica) {
                if (previous == null) {
                    chains[index] = replica.nextInChain;
                } else {
                    previous.nextInChain = replica.nextInChain;
                }
                replica.nextInChain = null;
                size--;
                return;
            }
        }
        size -= overflow.remove(replica.getGroupId(), replica) ? 1 : 0;
    }

    List<Replica> listReplicas() {
        List<Replica> replicas = new ArrayList<>(overflow.values());
        for (Replica first : chains) {
            for (Replica replica = first; replica != null; replica = replica.nextInChain) {
                replicas.add(replica);
            }
        }
        return replicas;
    }

    private int computeIndex(int groupHash) {
        return (groupHash * 0x9E3779B9) >>> (Integer.numberOfLeadingZeros(chains.length) + 1);
    }
}
