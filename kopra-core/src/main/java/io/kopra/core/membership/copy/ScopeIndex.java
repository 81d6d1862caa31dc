package io.kopra.core.membership.copy;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * Finds the groups in the scope of one resync, in a time that does not depend on the number of other groups: those with
 * a record after the scope's cursor, and those that the store indexes as undecided. Immutable. Its methods block.
 */
final class ScopeIndex {
    private static final int MAX_KEYS_PER_SCAN = 1024;

    private final long[] changedPrefixes;

    /** {@code changedPrefixes} are sorted results of {@link StoreKeys#computeKeyPrefix}. */
    ScopeIndex(long[] changedPrefixes) {
        this.changedPrefixes = changedPrefixes;
    }

    BitSet findShards(StoreSnapshot snapshot) {
        BitSet shards = new BitSet();
        for (boolean hasMore = true; hasMore; ) {
            List<ByteString> groupKeys =
                    listUndecidedKeys(snapshot, StoreKeys.createShardKey(shards.length()), StoreKeys.GROUP_END, 1);
            groupKeys.forEach(key -> shards.set(StoreKeys.parseShard(key)));
            hasMore = !groupKeys.isEmpty();
        }
        Arrays.stream(changedPrefixes).forEach(prefix -> shards.set(getShard(prefix)));
        return shards;
    }

    /** Visits the keys and headers in {@code shard} from {@code startKey} on, in order, until {@code visitor} returns false. */
    void scanHeaders(
            StoreSnapshot snapshot, int shard, ByteString startKey, BiPredicate<ByteString, ByteString> visitor) {
        NavigableMap<ByteString, ByteString> headers = readChangedHeaders(snapshot, shard);
        ByteString shardEndKey = StoreKeys.createShardKey(shard + 1);
        for (ByteString nextKey = startKey; !nextKey.equals(shardEndKey); ) {
            List<ByteString> groupKeys = listUndecidedKeys(snapshot, nextKey, shardEndKey, MAX_KEYS_PER_SCAN);
            groupKeys.forEach(key -> headers.put(key, Objects.requireNonNull(snapshot.getValue(Table.HEADERS, key))));
            ByteString endKey = groupKeys.size() < MAX_KEYS_PER_SCAN
                    ? shardEndKey
                    : StoreKeys.createSuccessorKey(groupKeys.getLast());
            for (var header : headers.subMap(nextKey, endKey).entrySet()) {
                if (!visitor.test(header.getKey(), header.getValue())) {
                    return;
                }
            }
            nextKey = endKey;
        }
    }

    private NavigableMap<ByteString, ByteString> readChangedHeaders(StoreSnapshot snapshot, int shard) {
        NavigableMap<ByteString, ByteString> headers = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
        int index = Arrays.binarySearch(changedPrefixes, (long) shard << Integer.SIZE);
        for (index = index < 0 ? -index - 1 : index;
                index < changedPrefixes.length && getShard(changedPrefixes[index]) == shard;
                index++) {
            ByteString prefix = StoreKeys.createHashKey(shard, (int) changedPrefixes[index]);
            snapshot.scanRange(Table.HEADERS, prefix, prefix.concat(StoreKeys.GROUP_END), false, (key, value) -> {
                headers.put(key, value);
                return true;
            });
        }
        return headers;
    }

    private static List<ByteString> listUndecidedKeys(
            StoreSnapshot snapshot, ByteString startKey, ByteString endKey, int maxCount) {
        List<ByteString> groupKeys = new ArrayList<>();
        snapshot.scanRange(
                Table.METADATA,
                StoreKeys.UNDECIDED_GROUPS.concat(startKey),
                StoreKeys.UNDECIDED_GROUPS.concat(endKey),
                false,
                (key, _) ->
                        groupKeys.add(key.substring(StoreKeys.UNDECIDED_GROUPS.size())) && groupKeys.size() < maxCount);
        return groupKeys;
    }

    private static int getShard(long keyPrefix) {
        return (int) (keyPrefix >>> Integer.SIZE);
    }
}
