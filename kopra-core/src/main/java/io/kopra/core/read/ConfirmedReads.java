package io.kopra.core.read;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.replica.StoreKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reads whose groups are known to be current, with the position of each. They no longer refer to any replica. */
final class ConfirmedReads {
    private final List<SimpleRead> reads;
    private final List<CachedRows.Source> sources;
    private final BitSet followerIndexes = new BitSet();
    private boolean hasMissedCache;

    ConfirmedReads(int expectedCount) {
        reads = new ArrayList<>(expectedCount);
        sources = new ArrayList<>(expectedCount);
    }

    void addRead(SimpleRead read, CachedRows.Source source, boolean isAtFollower) {
        followerIndexes.set(reads.size(), isAtFollower);
        reads.add(read);
        sources.add(source);
    }

    List<SimpleRead> getReads() {
        return reads;
    }

    boolean hasMissedCache() {
        return hasMissedCache;
    }

    boolean isAtFollower(int index) {
        return followerIndexes.get(index);
    }

    /**
     * Returns the encoded response of each read, or null if its rows are many or not in memory. Any thread may call this.
     *
     * @param snapshot taken before any of the groups changed; this call closes it
     * @param mayBlock tells for each read that misses the cache whether it may read files
     */
    List<@Nullable ByteString> executeReads(StoreSnapshot snapshot, CachedRows cachedRows, BooleanSupplier mayBlock) {
        try (snapshot) {
            List<byte[]> groupKeys = new ArrayList<>(reads.size());
            for (int index = 0; index < reads.size(); index++) {
                groupKeys.add(StoreKeys.encodeGroupKey(
                        sources.get(index).shard(), reads.get(index).getGroupId()));
            }
            snapshot.prefetchGroups(groupKeys);
            List<@Nullable ByteString> responses = new ArrayList<>(reads.size());
            for (int index = 0; index < reads.size(); index++) {
                SimpleRead read = reads.get(index);
                ByteString response = cachedRows.tryExecuteQueries(
                        snapshot,
                        groupKeys.get(index),
                        sources.get(index),
                        read.getRequestId(),
                        read.getQueries(),
                        ReadMode.CACHE_ONLY);
                hasMissedCache |= response == null;
                if (response == null && mayBlock.getAsBoolean()) {
                    response = cachedRows.tryExecuteQueries(
                            snapshot,
                            groupKeys.get(index),
                            sources.get(index),
                            read.getRequestId(),
                            read.getQueries(),
                            ReadMode.BLOCKING);
                }
                responses.add(response);
            }
            return responses;
        }
    }
}
