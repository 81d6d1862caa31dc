package io.kopra.core.membership;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.MemberReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The controller's record of the shards whose copies have filled a learner's disk. No member knows the size of one shard, so only
 * such a copy shows that a shard far above the mean does not fit.
 */
final class OversizedShards {
    /** The shard may have become smaller by then. */
    static final Duration RETRY_DELAY = Duration.ofHours(1);

    /** A copy has filled the disk if the store has grown by this part of the free space. The WAL and the memtables take the rest. */
    private static final int FREE_BYTES_PER_STORED_BYTE = 4;

    private record Copy(int shard, int learnerId) {}

    /** {@code freeBytes} is the learner's free space at the start of the copy. */
    private record Failure(long freeBytes, long retryNanos) {}

    /** The learner's first report during each running copy, oldest first. */
    private final Map<Copy, MemberReport> firstReports = new LinkedHashMap<>();

    private final Map<Copy, Failure> failures = new HashMap<>();

    /** Returns, by member id, the shards that must not move there now. Call it before each plan, which cancels the failed copies. */
    SetMultimap<Integer, Integer> updateShards(ShardMap shardMap, Observations observations, long nowNanos) {
        trackCopies(shardMap, observations);
        recordFailures(observations, nowNanos);
        failures.entrySet().removeIf(entry -> {
            MemberReport report = observations.liveReports().get(entry.getKey().learnerId());
            long freeBytes = entry.getValue().freeBytes();
            return nowNanos >= entry.getValue().retryNanos()
                    || (report != null && report.getFreeBytes() > freeBytes + freeBytes / 2);
        });
        SetMultimap<Integer, Integer> shardsByMemberId = HashMultimap.create();
        failures.keySet().forEach(copy -> shardsByMemberId.put(copy.learnerId(), copy.shard()));
        return shardsByMemberId;
    }

    private void trackCopies(ShardMap shardMap, Observations observations) {
        Set<Copy> copies = new HashSet<>();
        for (int shard = 0; shard < shardMap.getShardsCount(); shard++) {
            for (int learnerId : shardMap.getShards(shard).getLearnerIdsList()) {
                Copy copy = new Copy(shard, learnerId);
                if (!observations.hasLearned(learnerId, shard)) {
                    copies.add(copy);
                    if (observations.canJoin(learnerId)) {
                        firstReports.putIfAbsent(
                                copy, observations.liveReports().get(learnerId));
                    }
                }
            }
        }
        firstReports.keySet().retainAll(copies);
    }

    /** Of a learner's concurrent copies, the oldest is probably the largest. */
    private void recordFailures(Observations observations, long nowNanos) {
        Set<Integer> fullIds = new HashSet<>();
        firstReports.forEach((copy, first) -> {
            MemberReport report = observations.liveReports().get(copy.learnerId());
            if (report != null
                    && report.getIsDiskFull()
                    && fullIds.add(copy.learnerId())
                    && report.getStoredBytes() - first.getStoredBytes()
                            > first.getFreeBytes() / FREE_BYTES_PER_STORED_BYTE) {
                failures.put(copy, new Failure(first.getFreeBytes(), nowNanos + RETRY_DELAY.toNanos()));
            }
        });
    }
}
