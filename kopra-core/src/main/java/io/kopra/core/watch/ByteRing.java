package io.kopra.core.watch;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * An off-heap ring buffer of contiguous records. Offsets count bytes and never repeat, so an overwritten record is
 * recognized by its offset alone.
 */
final class ByteRing {
    private final ByteBuffer buffer;
    private final long firstOffset;
    private long endOffset;

    ByteRing(int capacityBytes, long firstOffset) {
        this.buffer = ByteBuffer.allocateDirect(capacityBytes);
        this.firstOffset = firstOffset;
        this.endOffset = firstOffset;
    }

    int getCapacityBytes() {
        return buffer.capacity();
    }

    /** Returns the offset of a new record, which overwrites the oldest ones. */
    long allocateRecord(int recordBytes) {
        int remainingBytes = buffer.capacity() - computeIndex(endOffset);
        long offset = recordBytes <= remainingBytes ? endOffset : endOffset + remainingBytes;
        endOffset = offset + recordBytes;
        return offset;
    }

    /** Returns whether {@code byteCount} bytes from {@code offset} are in the buffer, and not overwritten. */
    boolean containsBytes(long offset, int byteCount) {
        return offset >= Math.max(firstOffset, endOffset - buffer.capacity())
                && offset < endOffset
                && computeIndex(offset) <= buffer.capacity() - byteCount;
    }

    /** Returns the shared buffer, positioned at {@code offset} until the next call. */
    ByteBuffer seekTo(long offset) {
        return buffer.position(computeIndex(offset));
    }

    ByteString copyBytes(long offset, int byteCount) {
        return ByteString.copyFrom(seekTo(offset), byteCount);
    }

    private int computeIndex(long offset) {
        return (int) ((offset - firstOffset) % buffer.capacity());
    }
}
