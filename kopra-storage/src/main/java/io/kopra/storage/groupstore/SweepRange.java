package io.kopra.storage.groupstore;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The part of one group that a step of the {@link ErasureSweep} rewrites. It ends at the key at which its budget is used up. */
final class SweepRange {
    final byte[] startKey;
    private long remainingBytes;
    private byte @Nullable [] endKey;

    SweepRange(byte[] startKey, long maxBytes) {
        this.startKey = startKey;
        this.remainingBytes = maxBytes;
    }

    /** Returns whether the value of {@code key} must move. If the budget prevents that, the range ends at or before {@code key}. */
    boolean includesKey(byte[] key) {
        int order = Arrays.compareUnsigned(key, startKey);
        if (order <= 0 || remainingBytes > 0) {
            return order >= 0;
        }
        if (endKey == null || Arrays.compareUnsigned(key, endKey) < 0) {
            endKey = key;
        }
        return false;
    }

    /** Like {@link #includesKey}, for the page with the keys from {@code firstKey} up to {@code end}. */
    boolean includesSubtree(byte[] firstKey, byte @Nullable [] end) {
        return Arrays.compareUnsigned(firstKey, startKey) > 0
                ? includesKey(firstKey)
                : end == null || Arrays.compareUnsigned(startKey, end) < 0;
    }

    void countRecord(PageRef ref) {
        remainingBytes -= ref.storedBytes();
    }

    long getRemainingBytes() {
        return remainingBytes;
    }

    /** Returns null if the range has reached the end of the group. */
    byte @Nullable [] getEndKey() {
        return endKey;
    }
}
