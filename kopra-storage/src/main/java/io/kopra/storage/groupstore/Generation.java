package io.kopra.storage.groupstore;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The layers that snapshots read, from the start or the end of one checkpoint to the next such event.
 *
 * @param frozen the memtable that the next checkpoint writes
 * @param referenceCount the open snapshots, and one while the generation is current
 */
record Generation(Memtable active, @Nullable Memtable frozen, Checkpoint checkpoint, AtomicInteger referenceCount) {
    Generation(Memtable active, @Nullable Memtable frozen, Checkpoint checkpoint) {
        this(active, frozen, checkpoint, new AtomicInteger(1));
    }

    boolean tryAddReference() {
        return referenceCount.getAndUpdate(count -> count > 0 ? count + 1 : count) > 0;
    }

    boolean hasMemtable(Memtable memtable) {
        return memtable.equals(active) || memtable.equals(frozen);
    }
}
