package io.kopra.core.routing;

import io.kopra.api.proto.GroupLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the busiest groups from a sample of the requests. */
public final class LoadSampler {
    private static final int SAMPLES_PER_WINDOW = 2_048;
    private static final int MAX_SAMPLED_GROUPS = 16_384;
    private static final int REPORTED_GROUPS = 10;
    private static final long WINDOW_NANOS = 2_000_000_000L;

    private Map<String, Integer> sampleCounts = new HashMap<>();
    private Map<String, Integer> previousCounts = Map.of();
    private long windowStartNanos;
    private long windowRequestCount;
    private long requestsUntilSample = 1;

    /** Follows the load of the previous window. It is odd, so that alternating requests are all sampled. */
    private long samplePeriod = 1;

    private long previousSamplePeriod = 1;

    public void countRequest(String groupId) {
        windowRequestCount++;
        if (--requestsUntilSample == 0) {
            requestsUntilSample = samplePeriod;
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
            previousSamplePeriod = samplePeriod;
            samplePeriod = (windowRequestCount / SAMPLES_PER_WINDOW) | 1;
            requestsUntilSample = samplePeriod;
            windowRequestCount = 0;
        }
    }

    /** Returns the group's requests a second in the last complete window. */
    public int computeRate(String groupId) {
        return (int) (previousCounts.getOrDefault(groupId, 0) * previousSamplePeriod * 1e9 / WINDOW_NANOS);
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
                        .setRequestsPerSecond(computeRate(count.getKey()))
                        .build())
                .toList();
    }
}
