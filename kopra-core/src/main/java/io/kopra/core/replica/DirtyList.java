package io.kopra.core.replica;

import org.jspecify.annotations.Nullable;

/**
 * The replicas that are ahead of their stored headers, in order of first change. It is linked through the replicas, so
 * that one that is written back leaves at once and can be collected young.
 */
final class DirtyList {
    private @Nullable Replica oldest;
    private @Nullable Replica newest;

    @Nullable
    Replica peekOldest() {
        return oldest;
    }

    void addReplica(Replica replica, long sequence) {
        replica.dirtySequence = sequence;
        replica.olderDirty = newest;
        if (newest == null) {
            oldest = replica;
        } else {
            newest.newerDirty = replica;
        }
        newest = replica;
    }

    /** Returns false if the replica was not in the list. */
    boolean removeReplica(Replica replica) {
        if (replica.dirtySequence == 0) {
            return false;
        }
        if (replica.olderDirty == null) {
            oldest = replica.newerDirty;
        } else {
            replica.olderDirty.newerDirty = replica.newerDirty;
        }
        if (replica.newerDirty == null) {
            newest = replica.olderDirty;
        } else {
            replica.newerDirty.olderDirty = replica.olderDirty;
        }
        replica.olderDirty = null;
        replica.newerDirty = null;
        replica.dirtySequence = 0;
        return true;
    }
}
