package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import io.kopra.storage.DataDamageException;
import io.kopra.storage.wal.WalFile;
import java.nio.ByteBuffer;

/**
 * What the index records of a segment. The file is {@code pageBytes} of page records, a {@link SegmentSummary} record,
 * and padding to a whole block.
 *
 * @param liveBytes the size of the page records that the latest checkpoint refers to
 * @param pointerPageBytes an estimate of the pages that a move of all of the segment's values would rewrite
 */
record SegmentUsage(int pageBytes, int summaryBytes, int liveBytes, long creationMillis, int pointerPageBytes) {
    /** Data formats 2 to 6 lack the last field. */
    private static final int LEGACY_BYTES = 3 * Integer.BYTES + Long.BYTES;

    private static final int BYTES = LEGACY_BYTES + Integer.BYTES;

    static SegmentUsage decodeUsage(ByteString value) {
        if (value.size() != BYTES && value.size() != LEGACY_BYTES) {
            throw new DataDamageException("The store is damaged: a segment's usage has sizeBytes=" + value.size());
        }
        ByteBuffer buffer = value.asReadOnlyByteBuffer();
        return new SegmentUsage(
                buffer.getInt(),
                buffer.getInt(),
                buffer.getInt(),
                buffer.getLong(),
                buffer.hasRemaining() ? buffer.getInt() : 0);
    }

    byte[] encodeUsage() {
        return ByteBuffer.allocate(BYTES)
                .putInt(pageBytes)
                .putInt(summaryBytes)
                .putInt(liveBytes)
                .putLong(creationMillis)
                .putInt(pointerPageBytes)
                .array();
    }

    SegmentUsage subtractLiveBytes(int freedBytes) {
        return new SegmentUsage(pageBytes, summaryBytes, liveBytes - freedBytes, creationMillis, pointerPageBytes);
    }

    /** Returns what cleaning the segment would write. */
    long estimateMovedBytes() {
        return liveBytes + (long) pointerPageBytes * liveBytes / pageBytes;
    }

    /** Cleaning also reads the page of each dead value, which counts as a quarter of writing it. */
    double computeCostPerFreedByte() {
        return (estimateMovedBytes() + pointerPageBytes / 4.0) / getGarbageBytes();
    }

    long getFileBytes() {
        return (long) pageBytes + summaryBytes;
    }

    long getPaddedFileBytes() {
        return (getFileBytes() + WalFile.BLOCK_BYTES - 1) & -WalFile.BLOCK_BYTES;
    }

    int getGarbageBytes() {
        return pageBytes - liveBytes;
    }
}
