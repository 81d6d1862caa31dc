package io.kopra.core.environment;

import java.nio.ByteBuffer;

/**
 * Brings memory into the processor's caches. Java has no prefetch instruction, but the misses of loads overlap as long as
 * no nearby address or branch depends on them: each then takes a sixth of its latency (journal/read-path.md).
 */
public final class CacheLines {
    public static final int LINE_BYTES = 64;

    /** Nearly never written, so that threads do not share a modified line. */
    private static long improbableValue = Long.MIN_VALUE + 1;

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

    /** Keeps the compiler from removing the loads that {@code value} was computed from. */
    public static void retainLoad(long value) {
        if (value == improbableValue) {
            improbableValue++;
        }
    }
}
