package io.kopra.core.catchup;

import io.kopra.core.replica.Replica;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the tails that the last two passes over the work index have left unresolved. A busy group always has a tail, so its key
 * stays in the index. It does not count if its commit position has passed the tail of the previous pass.
 */
final class OverdueTails {
    /** The further groups of a pass always count. */
    private static final int MAX_TRACKED_GROUPS = 4_096;

    private Map<String, Long> lastPositionsByGroupId = new HashMap<>();
    private Map<String, Long> previousLastPositionsByGroupId = Map.of();
    private long tailCount;
    private long previousTailCount;

    long getCount() {
        return Math.max(tailCount, previousTailCount);
    }

    void startPass() {
        previousTailCount = tailCount;
        tailCount = 0;
        previousLastPositionsByGroupId = lastPositionsByGroupId;
        lastPositionsByGroupId = new HashMap<>();
    }

    /** Records the visit of a replica with a tail, and returns whether it counts. */
    boolean recordVisit(Replica replica) {
        if (lastPositionsByGroupId.size() < MAX_TRACKED_GROUPS) {
            lastPositionsByGroupId.put(replica.getGroupId(), replica.getLastPosition());
        }
        boolean isOverdue = replica.getCommitPosition()
                < previousLastPositionsByGroupId.getOrDefault(replica.getGroupId(), Long.MAX_VALUE);
        tailCount += isOverdue ? 1 : 0;
        return isOverdue;
    }

    /** Records the resolution of a tail that counts. */
    void recordResolution() {
        tailCount = Math.max(0, tailCount - 1);
    }
}
