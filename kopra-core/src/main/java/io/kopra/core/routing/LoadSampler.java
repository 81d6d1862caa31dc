package io.kopra.core.routing;

import io.kopra.api.proto.GroupLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the busiest groups from a sample of the requests. */
public final class LoadSampler {
    private static final int SAMPLE_PERIOD = 17;
    private static final int MAX_SAMPLED_GROUPS = 16_384;
    private static final int REPORTED_GROUPS = 10;
    private static final long WINDOW_NANOS = 2_000_000_000L;

    private Map<String, Integer> sampleCounts = new HashMap<>();
    private Map<String, Integer> previousCounts = Map.of();
    private long windowStartNanos;
    private int requestCount;

    void countRequest(String groupId) {
        if (++requestCount == SAMPLE_PERIOD) {
            requestCount = 0;
            if (sampleCounts.size() < MAX_SAMPLED_GROUPS || sampleCounts.containsKey(groupId)) {
                sampleCounts.merge(groupId, 1, Integer::sum);
            }
        }
    }

    public void rotateWindowIfDue(long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            windowStartNanos = nowNanos;
            previousCounts = sampleCounts;
            sampleCounts = new HashMap<>();
        }
    }

    /** Returns the groups that were sampled most often, and more than once, in the last complete window. */
    public List<GroupLoad> listHottestGroups() {
        return previousCounts.entrySet().stream()
                .filter(count -> count.getValue() > 1)
                .sorted(Map.Entry.<String, Integer>comparingByValue()
                        .reversed()
                        .thenComparing(Map.Entry.comparingByKey()))
                .limit(REPORTED_GROUPS)
                .map(count -> GroupLoad.newBuilder()
                        .setGroupId(count.getKey())
                        .setRequestsPerSecond((int) (count.getValue() * SAMPLE_PERIOD * 1e9 / WINDOW_NANOS))
                        .build())
                .toList();
    }
}
