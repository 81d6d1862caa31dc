package io.kopra.core.runtime;

import io.kopra.core.model.HistoryChain;
import java.util.random.RandomGenerator;

/**
 * The ids by which this process matches responses to its requests. They are positive, and count up from a random value,
 * so that a late response matches no request of another process. Nothing on the disk could ensure that, because a
 * rollback repeats it (journal/bugs/forward_id_reused_after_rollback.md).
 */
public final class RequestIds {
    /** More ids than a process allocates while one message is in flight. */
    private static final long MAX_REORDERING_DISTANCE = 1L << 40;

    private long lastId;

    RequestIds(RandomGenerator random) {
        lastId = random.nextLong(1L << 62);
    }

    public long allocateId() {
        return ++lastId;
    }

    /**
     * Returns a positive id in no order. A restored snapshot of memory repeats the counter, but not the time {@code nowNanos} of each
     * request, so a response to the process's earlier execution matches none of these.
     */
    public long allocateUnorderedId(long nowNanos) {
        return HistoryChain.mixValue(allocateId(), nowNanos) >>> 1 | 1;
    }

    /** Returns whether {@code id} is of a later request than {@code previousId}, or of another process. */
    public static boolean supersedesId(long id, long previousId) {
        return id > previousId || previousId - id > MAX_REORDERING_DISTANCE;
    }
}
