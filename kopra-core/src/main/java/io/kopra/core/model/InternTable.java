package io.kopra.core.model;

import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Shares one instance among equal values of which few are in use, so that it stays in the processor's caches
 * (journal/data-path.md). A collision only replaces the shared instance. Thread-safe.
 */
final class InternTable<T> {
    private static final int INDEX_BITS = 10;

    private final AtomicReferenceArray<T> values = new AtomicReferenceArray<>(1 << INDEX_BITS);

    /** Equal values have the same {@code hash}. A generated {@code hashCode} would cost more than sharing saves. */
    T internValue(T value, int hash) {
        int index = (hash * 0x9E3779B9) >>> (Integer.SIZE - INDEX_BITS);
        T shared = values.get(index);
        if (value.equals(shared)) {
            return shared;
        }
        values.set(index, value);
        return value;
    }
}
