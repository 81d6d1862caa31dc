package io.kopra.core.membership.copy;

import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Retains the entries of the groups whose rows continue in or after one chunk. Its receiver must start their copy again if it
 * misses an entry that every voter has dropped.
 */
final class TrimHolds {
    private final ReplicaCache replicas;
    private final List<Replica> heldReplicas = new ArrayList<>();
    private boolean isReleased;

    TrimHolds(ReplicaCache replicas) {
        this.replicas = replicas;
    }

    /** Does nothing if {@code groupId} is null. */
    void addGroup(@Nullable String groupId) {
        if (groupId != null) {
            replicas.withReplica(groupId, replica -> {
                if (!isReleased) {
                    replica.addTrimHold();
                    heldReplicas.add(replica);
                }
            });
        }
    }

    /** The background visit of retained entries then drops those that have become stable. */
    void releaseHolds() {
        isReleased = true;
        heldReplicas.forEach(Replica::removeTrimHold);
    }
}
