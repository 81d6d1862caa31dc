package io.kopra.core.replica;

import io.kopra.api.Limits;
import io.kopra.core.cluster.ReplyQueue;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.runtime.ByteBudget;
import io.kopra.core.runtime.NodeRuntime;
import java.util.function.BooleanSupplier;

/** Reads stored tails in order, while the heap has space for them. */
final class TailLoader {
    private final NodeRuntime runtime;
    private final BooleanSupplier isDiskVerified;
    private final HeapTails tails;
    private final ByteBudget budget;
    private long nextForcedLoadNanos;

    TailLoader(NodeRuntime runtime, HeapTails tails, BooleanSupplier isDiskVerified) {
        this.runtime = runtime;
        this.isDiskVerified = isDiskVerified;
        this.tails = tails;
        budget = new ByteBudget(runtime.getAccount(MemoryUse.TAIL_LOADS));
    }

    /** Completes a replica that is not cached yet. {@code onLoaded} must cache it. */
    void loadTail(Replica replica, Runnable onLoaded) {
        // While a new shard generation is pending, no tail on the heap can commit before the shard map does.
        if (ShardRecords.isSystemGroup(replica.getGroupId())) {
            readTail(replica, onLoaded);
            return;
        }
        long maxTailBytes = replica.storedEntries.mayHaveLargeEntry(replica.commitPosition + 1, replica.lastPosition)
                ? ReplyQueue.LARGE_ITEM_BYTES
                : Math.min(
                        ReplyQueue.LARGE_ITEM_BYTES,
                        (replica.lastPosition - replica.commitPosition) * Limits.MAX_VALUE_BYTES);
        budget.reserveBytes(
                maxTailBytes,
                reservation -> awaitHeapSpace(() -> readTail(replica, () -> {
                    onLoaded.run();
                    reservation.releaseBytes();
                })));
    }

    private void readTail(Replica replica, Runnable onLoaded) {
        runtime.queryStore(
                snapshot -> {
                    ReplicaCodec.loadTail(snapshot, replica);
                    return replica;
                },
                _ -> onLoaded.run());
    }

    /** No tail commits until the disk is verified, and only large tails are evicted for their size. */
    private boolean canFreeHeapSpace() {
        return isDiskVerified.getAsBoolean() || tails.hasManyLargeTailBytes();
    }

    /** The tails on the heap may wait for the one that is stored, so one load in each settle interval always starts. */
    private void awaitHeapSpace(Runnable startLoad) {
        if (tails.canLoadTail() || !canFreeHeapSpace() || runtime.getNowNanos() >= nextForcedLoadNanos) {
            nextForcedLoadNanos = runtime.getNowNanos() + runtime.intervals().getAcceptTimeoutNanos();
            startLoad.run();
        } else {
            runtime.timers().scheduleAfter(runtime.intervals().getLingerNanos(), () -> awaitHeapSpace(startLoad));
        }
    }
}
