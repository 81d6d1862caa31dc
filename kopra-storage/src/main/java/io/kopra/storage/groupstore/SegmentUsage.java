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
 */
record SegmentUsage(int pageBytes, int summaryBytes, int liveBytes, long creationMillis) {
    private static final int BYTES = 3 * Integer.BYTES + Long.BYTES;

    static SegmentUsage decodeUsage(ByteString value) {
        if (value.size() != BYTES) {
            throw new DataDamageException("The store is damaged: a segment's usage has sizeBytes=" + value.size());
        }
        ByteBuffer buffer = value.asReadOnlyByteBuffer();
        return new SegmentUsage(buffer.getInt(), buffer.getInt(), buffer.getInt(), buffer.getLong());
    }

    byte[] encodeUsage() {
        return ByteBuffer.allocate(BYTES)
                .putInt(pageBytes)
                .putInt(summaryBytes)
                .putInt(liveBytes)
                .putLong(creationMillis)
                .array();
    }

    SegmentUsage subtractLiveBytes(int freedBytes) {
        return new SegmentUsage(pageBytes, summaryBytes, liveBytes - freedBytes, creationMillis);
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
