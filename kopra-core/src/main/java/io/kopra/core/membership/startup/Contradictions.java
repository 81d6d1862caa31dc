package io.kopra.core.membership.startup;

import io.kopra.api.proto.Shard;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The starting peers that report a loss on this node's disk, and have not accepted this node's report of theirs. Their records may
 * be from a history that a restore has given up, so one such report does not show which disk is behind.
 */
final class Contradictions {
    private final NodeRuntime runtime;
    private final Map<Integer, Long> expiryNanosByMemberId = new TreeMap<>();

    Contradictions(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    /** A peer repeats its report for as long as it runs with that disk. */
    void addMember(int memberId) {
        expiryNanosByMemberId.put(
                memberId, runtime.getNowNanos() + runtime.intervals().leaseNanos());
    }

    Set<Integer> getMemberIds() {
        expiryNanosByMemberId.values().removeIf(expiryNanos -> expiryNanos <= runtime.getNowNanos());
        return expiryNanosByMemberId.keySet();
    }

    /** Returns whether these peers are a majority in each of {@code shards} that they hold. The other side then is none. */
    boolean formMajorities(Collection<Shard> shards) {
        Set<Integer> memberIds = getMemberIds();
        List<Shard> sharedShards = shards.stream()
                .filter(shard -> ShardRecords.countSources(shard, memberIds::contains) > 0)
                .toList();
        return !sharedShards.isEmpty()
                && sharedShards.stream()
                        .allMatch(shard -> ShardRecords.countSources(shard, memberIds::contains)
                                >= ShardRecords.getMajority(shard));
    }
}
