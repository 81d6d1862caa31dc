package io.kopra.storage.rows;

import java.util.Arrays;

/** The keys from {@code start} up to, and excluding, {@code end}. */
@SuppressWarnings("ArrayRecordComponent") // The arrays go to native calls without a copy; ranges are never compared.
record KeyRange(byte[] start, byte[] end) {
    boolean isEmpty() {
        return Arrays.compareUnsigned(start, end) >= 0;
    }

    /** Returns whether all keys of a non-empty range have the same first {@code prefixBytes} bytes. */
    boolean isWithinOnePrefix(int prefixBytes) {
        return countSharedBytes() >= prefixBytes;
    }

    /** Returns the number of leading bytes that the bounds of a non-empty range, and so all of its keys, share. */
    int countSharedBytes() {
        return Arrays.mismatch(start, end);
    }

    boolean containsKey(byte[] key) {
        return Arrays.compareUnsigned(start, key) <= 0 && Arrays.compareUnsigned(key, end) < 0;
    }

    /** Both ranges must be non-empty. */
    boolean overlapsRange(KeyRange other) {
        return Arrays.compareUnsigned(start, other.end) < 0 && Arrays.compareUnsigned(other.start, end) < 0;
    }

    /** Returns whether a scan of the non-empty {@code scanRange} begins within this range. */
    boolean containsScanStart(KeyRange scanRange, boolean isReverse) {
        return isReverse
                ? Arrays.compareUnsigned(start, scanRange.end) < 0 && Arrays.compareUnsigned(scanRange.end, end) <= 0
                : containsKey(scanRange.start);
    }
}
