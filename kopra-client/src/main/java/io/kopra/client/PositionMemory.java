package io.kopra.client;

import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.Request;
import java.util.LinkedHashMap;
import java.util.Map;

/** The highest position that a client has seen in each recently used group, so that its reads never go backwards. */
final class PositionMemory {
    static final int MAX_GROUP_COUNT = 100_000;

    private final Map<String, Long> positionsByGroup = new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Long> eldest) {
            return size() > MAX_GROUP_COUNT;
        }
    };

    synchronized void recordPosition(String groupId, long position) {
        positionsByGroup.merge(groupId, position, Math::max);
    }

    /** Turns a read that may lag into one that sees at least the group's known position. */
    Request applyKnownPosition(Request request) {
        Consistency consistency = request.getRead().getConsistency();
        if (consistency != Consistency.SNAPSHOT && consistency != Consistency.AT_LEAST) {
            return request;
        }
        long knownPosition = getPosition(request.getGroupId());
        if (knownPosition
                <= (consistency == Consistency.SNAPSHOT ? 0 : request.getRead().getPosition())) {
            return request;
        }
        Request.Builder builder = request.toBuilder();
        builder.getReadBuilder().setConsistency(Consistency.AT_LEAST).setPosition(knownPosition);
        return builder.build();
    }

    private synchronized long getPosition(String groupId) {
        return positionsByGroup.getOrDefault(groupId, 0L);
    }
}
