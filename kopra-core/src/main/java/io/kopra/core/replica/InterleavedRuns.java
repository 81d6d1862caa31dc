package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The runs of {@link StoredEntries} whose key ranges may contain another group's entries, and so must not be deleted as
 * ranges. Only release 0.2.0 has stored such runs. Immutable.
 */
public final class InterleavedRuns {
    static final InterleavedRuns NONE = new InterleavedRuns(Set.of());

    private record RunPrefix(int shard, long sequence) {}

    private final Set<RunPrefix> prefixes;

    private InterleavedRuns(Set<RunPrefix> prefixes) {
        this.prefixes = prefixes;
    }

    /** Scans the work index, which lists every group with stored entries under one of three kinds. Blocks. */
    static InterleavedRuns loadRuns(StoreSnapshot snapshot) {
        Set<ByteString> groupKeys = new HashSet<>();
        for (WorkKind kind : List.of(WorkKind.BEHIND, WorkKind.TAIL, WorkKind.RETAINED)) {
            ByteString start = StoreKeys.createWorkKey(kind, ByteString.EMPTY);
            snapshot.scanRange(Table.METADATA, start, start.concat(StoreKeys.GROUP_END), false, (key, _) -> {
                if (isAmbiguousId(StoreKeys.parseWorkGroupId(key))) {
                    groupKeys.add(StoreKeys.parseWorkGroupKey(key));
                }
                return true;
            });
        }
        Set<RunPrefix> prefixes = new HashSet<>();
        for (ByteString groupKey : groupKeys) {
            StoredEntries.fromHeader(ReplicaCodec.loadHeader(snapshot, groupKey))
                    .listShardLogSequences()
                    .forEach(sequence -> prefixes.add(new RunPrefix(StoreKeys.parseShard(groupKey), sequence)));
        }
        return new InterleavedRuns(prefixes);
    }

    /**
     * Returns whether {@code groupId} can continue a shorter id with the leading zeros of a position. A shard log's keys have
     * no id length, so those of the two groups would interleave.
     */
    static boolean isAmbiguousId(String groupId) {
        return groupId.endsWith("\0") || groupId.contains("\0\0\0");
    }

    boolean containsRun(ByteString groupKey, long sequence) {
        return !prefixes.isEmpty() && prefixes.contains(new RunPrefix(StoreKeys.parseShard(groupKey), sequence));
    }
}
