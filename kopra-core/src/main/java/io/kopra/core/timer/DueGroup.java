package io.kopra.core.timer;

import com.google.protobuf.ByteString;
import io.kopra.core.replica.TimerIndex;
import java.util.Comparator;

/** A group with a pending timer, as the scheduler last saw it. A change of its key in the {@link TimerIndex} replaces this object. */
final class DueGroup {
    static final Comparator<DueGroup> DUE_ORDER =
            Comparator.<DueGroup>comparingLong(group -> group.prefix).thenComparing(group -> group.groupId);

    final String groupId;
    final ByteString groupKey;
    final long prefix;

    /** The index has this key, so the heap need not keep the group. */
    boolean isIndexed;

    /** The monotonic time of the first attempt to fire it, or 0. */
    long firstAttemptNanos;

    long nextAttemptNanos;

    DueGroup(String groupId, ByteString groupKey, long prefix) {
        this.groupId = groupId;
        this.groupKey = groupKey;
        this.prefix = prefix;
    }

    long getDueMillis() {
        return TimerIndex.getDueMillis(prefix);
    }

    ByteString createIndexKey() {
        return TimerIndex.createKey(prefix, groupKey);
    }
}
