package io.kopra.core.replica;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicas on the heap by group id. Buckets are linked through the replicas, which saves a load in each look-up. */
final class ReplicaTable {
    private @Nullable Replica[] buckets = new Replica[1024];
    private int size;

    @Nullable
    Replica findReplica(String groupId) {
        int hash = groupId.hashCode();
        Replica replica = buckets[computeIndex(hash)];
        while (replica != null
                && (replica.groupHash != hash || !replica.getGroupId().equals(groupId))) {
            replica = replica.nextInBucket;
        }
        return replica;
    }

    void addReplica(Replica replica) {
        if (++size > buckets.length / 2) {
            Replica[] replicas = streamReplicas().toArray(Replica[]::new);
            buckets = new Replica[2 * buckets.length];
            Arrays.stream(replicas).forEach(this::linkReplica);
        }
        linkReplica(replica);
    }

    void removeReplica(Replica replica) {
        int index = computeIndex(replica.groupHash);
        Replica previous = null;
        for (Replica next = buckets[index]; next != replica; next = next.nextInBucket) {
            if (next == null) {
                return;
            }
            previous = next;
        }
        if (previous == null) {
            buckets[index] = replica.nextInBucket;
        } else {
            previous.nextInBucket = replica.nextInBucket;
        }
        replica.nextInBucket = null;
        size--;
    }

    Stream<Replica> streamReplicas() {
        return Arrays.stream(buckets)
                .flatMap(first -> Stream.iterate(first, Objects::nonNull, replica -> replica.nextInBucket));
    }

    private void linkReplica(Replica replica) {
        int index = computeIndex(replica.groupHash);
        replica.nextInBucket = buckets[index];
        buckets[index] = replica;
    }

    private int computeIndex(int hash) {
        return (hash * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(buckets.length - 1);
    }
}
