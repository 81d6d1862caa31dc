package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;

import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks that the client positions of one group, with their offsets, have the order of its log. */
final class PositionOrderChecker {
    private final String groupId;
    private final NavigableMap<Long, Long> logPositionsByClientPosition = new TreeMap<>();

    PositionOrderChecker(String groupId) {
        this.groupId = groupId;
    }

    /** Returns the highest client position of any response so far, or 0. */
    long getHighestPosition() {
        return logPositionsByClientPosition.isEmpty() ? 0 : logPositionsByClientPosition.lastKey();
    }

    /** {@code floorPosition} is the result of {@link #getHighestPosition} when {@code request} arrived. */
    void checkResponse(Request request, long floorPosition, Response response) {
        if (response.hasError() || request.hasWatch()) {
            return;
        }
        long position = response.getPosition();
        requireTrue(
                position >= floorPosition
                        || !request.hasRead()
                        || request.getRead().getConsistency() != Consistency.CURRENT,
                "position order",
                "Current read %d of %s returned position %d after a client had seen %d",
                request.getRequestId(),
                groupId,
                position,
                floorPosition);
        long logPosition = OffsetChecker.removeOffset(position);
        logPositionsByClientPosition.put(position, logPosition);
        Map.Entry<Long, Long> lower = logPositionsByClientPosition.lowerEntry(position);
        Map.Entry<Long, Long> higher = logPositionsByClientPosition.higherEntry(position);
        requireTrue(
                (lower == null || lower.getValue() <= logPosition)
                        && (higher == null || higher.getValue() >= logPosition),
                "position order",
                "Request %d on %s returned position %d for log position %d; the adjacent pairs are %s and %s",
                request.getRequestId(),
                groupId,
                position,
                logPosition,
                String.valueOf(lower),
                String.valueOf(higher));
    }
}
