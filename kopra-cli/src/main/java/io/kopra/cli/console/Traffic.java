package io.kopra.cli.console;

import io.kopra.api.proto.LatencyBucket;
import io.kopra.api.proto.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The client requests that some nodes answered between two of their statuses. */
record Traffic(Operation reads, Operation commits, double failuresPerSecond) {
    /** Two statuses of one node's process. */
    record StatusPair(NodeStatus earlier, NodeStatus later) {}

    /** The percentiles are null if there was no request. */
    record Operation(
            double perSecond,
            @Nullable Double p50Ms,
            @Nullable Double p99Ms) {}

    static Traffic measureTraffic(List<StatusPair> pairs, double elapsedSeconds) {
        long failureCount = pairs.stream()
                .mapToLong(pair ->
                        pair.later().getFailedRequestCount() - pair.earlier().getFailedRequestCount())
                .sum();
        return new Traffic(
                measureOperation(pairs, NodeStatus::getReadLatenciesList, elapsedSeconds),
                measureOperation(pairs, NodeStatus::getCommitLatenciesList, elapsedSeconds),
                failureCount / elapsedSeconds);
    }

    private static Operation measureOperation(
            List<StatusPair> pairs, Function<NodeStatus, List<LatencyBucket>> bucketReader, double elapsedSeconds) {
        SortedMap<Long, Long> countsByMicros = new TreeMap<>();
        for (StatusPair pair : pairs) {
            for (LatencyBucket bucket : bucketReader.apply(pair.later())) {
                countsByMicros.merge(bucket.getUpperBoundMicros(), bucket.getCount(), Long::sum);
            }
            for (LatencyBucket bucket : bucketReader.apply(pair.earlier())) {
                countsByMicros.merge(bucket.getUpperBoundMicros(), -bucket.getCount(), Long::sum);
            }
        }
        long requestCount =
                countsByMicros.values().stream().mapToLong(Long::longValue).sum();
        return new Operation(
                requestCount / elapsedSeconds,
                findLatencyMs(countsByMicros, 0.5 * requestCount),
                findLatencyMs(countsByMicros, 0.99 * requestCount));
    }

    /** Returns the upper bound of the bucket that holds the request at {@code rank}. */
    private static @Nullable Double findLatencyMs(SortedMap<Long, Long> countsByMicros, double rank) {
        long cumulativeCount = 0;
        for (Map.Entry<Long, Long> bucket : countsByMicros.entrySet()) {
            cumulativeCount += bucket.getValue();
            if (cumulativeCount > 0 && cumulativeCount >= rank) {
                return bucket.getKey() / 1e3;
            }
        }
        return null;
    }
}
