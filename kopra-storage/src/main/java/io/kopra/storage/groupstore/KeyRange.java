package io.kopra.storage.groupstore;

import java.util.Arrays;

/** The keys from {@code start} up to, and excluding, {@code end}. */
@SuppressWarnings("ArrayRecordComponent") // The arrays go to native calls without a copy; ranges are never compared.
public record KeyRange(byte[] start, byte[] end) {
    public boolean isEmpty() {
        return Arrays.compareUnsigned(start, end) >= 0;
    }

    /** Returns the bound at which a scan enters the range. */
    byte[] getEntryBound(boolean isReverse) {
        return isReverse ? end : start;
    }

    /** Returns the bound at which a scan leaves the range. */
    byte[] getExitBound(boolean isReverse) {
        return isReverse ? start : end;
    }
}
