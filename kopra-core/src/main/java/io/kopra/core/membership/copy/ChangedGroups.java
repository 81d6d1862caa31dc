package io.kopra.core.membership.copy;

import io.kopra.core.replica.RecentRecords;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The groups that have a record after one cursor. Each use reads only the records since the previous one. */
final class ChangedGroups {
    private final RecentRecords records;
    private final NavigableSet<Long> keyPrefixes = new TreeSet<>();
    private long readSequence;

    ChangedGroups(RecentRecords records, long cursor) {
        this.records = records;
        readSequence = cursor;
    }

    /**
     * Returns an index of the shards from {@code firstShard} to {@code endShard}, exclusive, or null if records are
     * forgotten. It is complete only for a snapshot of this moment: a group that is decided later leaves the store's index.
     */
    @Nullable
    ScopeIndex createIndex(int firstShard, int endShard) {
        long[] addedPrefixes = records.findKeyPrefixes(readSequence);
        if (addedPrefixes == null) {
            return null;
        }
        Arrays.stream(addedPrefixes).forEach(keyPrefixes::add);
        // The latest batch may still be open.
        readSequence = Math.max(readSequence, records.getLastSequence() - 1);
        return new ScopeIndex(
                keyPrefixes.subSet((long) firstShard << Integer.SIZE, (long) endShard << Integer.SIZE).stream()
                        .mapToLong(Long::longValue)
                        .toArray());
    }
}
