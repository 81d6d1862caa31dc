package io.kopra.core.catchup;

import com.google.common.primitives.Longs;
import io.kopra.api.RowReader;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The groups with queued messages that neither this node nor a live peer delivers, as of the last two passes over the work index.
 * Each full replica of such a group counts it.
 */
public final class WaitingOutboxes {
    private static final class Pass {
        long groupCount;
        long oldestEnqueuedMillis = Long.MAX_VALUE;
    }

    private final ReplicaCache replicas;
    private final Predicate<String> isDelivering;
    private final ToLongFunction<RowReader> enqueueTimeReader;
    private Pass currentPass = new Pass();
    private Pass previousPass = new Pass();

    /**
     * @param isDelivering tests whether this node delivers the outbox of a group id
     * @param enqueueTimeReader returns the wall time of a group's oldest queued message, on a worker
     */
    public WaitingOutboxes(
            ReplicaCache replicas, Predicate<String> isDelivering, ToLongFunction<RowReader> enqueueTimeReader) {
        this.replicas = replicas;
        this.isDelivering = isDelivering;
        this.enqueueTimeReader = enqueueTimeReader;
    }

    void startPass() {
        previousPass = currentPass;
        currentPass = new Pass();
    }

    /** Counts a group that no live peer leads. Runs {@code onFinished} once the time of its oldest message is read. */
    void countGroup(Replica replica, Runnable onFinished) {
        if (isDelivering.test(replica.getGroupId())) {
            onFinished.run();
            return;
        }
        Pass pass = currentPass;
        pass.groupCount++;
        replicas.queryRows(replica, enqueueTimeReader::applyAsLong, enqueuedMillis -> {
            pass.oldestEnqueuedMillis = Math.min(pass.oldestEnqueuedMillis, enqueuedMillis);
            onFinished.run();
        });
    }

    public long getGroupCount() {
        return Math.max(currentPass.groupCount, previousPass.groupCount);
    }

    /** Returns 0 if no message waits. */
    public long computeOldestMessageAgeMillis(long wallMillis) {
        return wallMillis - Longs.min(wallMillis, currentPass.oldestEnqueuedMillis, previousPass.oldestEnqueuedMillis);
    }
}
