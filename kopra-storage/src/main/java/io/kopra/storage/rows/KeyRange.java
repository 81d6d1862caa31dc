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
        return Arrays.mismatch(start, end) >= prefixBytes;
    }
}
