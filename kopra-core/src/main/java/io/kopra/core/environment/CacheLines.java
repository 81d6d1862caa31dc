package io.kopra.core.environment;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Brings memory into the processor's caches. Java has no prefetch instruction, but the misses of loads overlap as long as
 * no nearby address or branch depends on them: each then takes a sixth of its latency (journal/read-path.md).
 */
public final class CacheLines {
    public static final int LINE_BYTES = 64;

    /** The first element of a large {@code long[]} that starts a line, because the array's header of 16 bytes starts one. */
    public static final int FIRST_ALIGNED_LONG = 6;

    /** Nearly never written, so that threads do not share a modified line. */
    private static long improbableValue = Long.MIN_VALUE + 1;

    private static Object improbableObject = new Object();

    private CacheLines() {}

    /** Loads the part of the range that is within {@code buffer}. Another thread may be changing it. */
    public static void loadRange(ByteBuffer buffer, int offset, int byteCount) {
        int lastOffset = Math.min(offset + byteCount, buffer.limit()) - 1;
        long sum = buffer.get(lastOffset);
        for (int lineOffset = offset; lineOffset < lastOffset; lineOffset += LINE_BYTES) {
            sum += buffer.get(lineOffset);
        }
        retainLoad(sum);
    }

    /** Loads a reference, but not the object that it refers to. */
    @SuppressWarnings("ReferenceEquality")
    public static void loadElement(@Nullable Object[] array, int index) {
        if (array[index] == improbableObject) {
            improbableObject = new Object();
        }
    }

    /** Keeps the compiler from removing the loads that {@code value} was computed from. It would remove even opaque ones. */
    public static void retainLoad(long value) {
        if (value == improbableValue) {
            improbableValue++;
        }
    }
}
