package io.kopra.storage.groupstore;

import io.kopra.core.model.InvariantViolationError;
import java.nio.ByteBuffer;

/**
 * Locates and describes a page.
 *
 * @param address the segment number in the high half, and the offset in the low half; never reused by a process
 * @param storedBytes the size of the record in the segment
 * @param pageBytes the size after decompression
 * @param level 0 for a leaf, one more than its children's for an inner page, or {@link #DELTA_LEVEL}
 * @param count the rows of a subtree, saturating; or the tombstones of a delta
 */
record PageRef(long address, int storedBytes, int pageBytes, int level, int count) {
    static final int BYTES = 21;
    static final int DELTA_LEVEL = -1;

    /** The stored level is an unsigned byte, in which this value stands for {@link #DELTA_LEVEL}. */
    private static final int STORED_DELTA_LEVEL = 0xFF;

    static long createAddress(int segmentNumber, int offset) {
        return (long) segmentNumber << Integer.SIZE | offset;
    }

    static PageRef decodeRef(ByteBuffer buffer, int offset) {
        int storedLevel = Byte.toUnsignedInt(buffer.get(offset + 16));
        return new PageRef(
                buffer.getLong(offset),
                buffer.getInt(offset + 8),
                buffer.getInt(offset + 12),
                storedLevel == STORED_DELTA_LEVEL ? DELTA_LEVEL : storedLevel,
                buffer.getInt(offset + 17));
    }

    void encodeRef(ByteBuffer target) {
        if (level < DELTA_LEVEL || level >= STORED_DELTA_LEVEL) {
            throw new InvariantViolationError("A page reference cannot store level=" + level);
        }
        target.putLong(address)
                .putInt(storedBytes)
                .putInt(pageBytes)
                .put((byte) level)
                .putInt(count);
    }

    /** Returns whether this tree has more levels than {@link TreeBuilder} gives its rows, as one of release 0.2.0 may. */
    boolean isUnbalanced() {
        return level > Integer.SIZE - Integer.numberOfLeadingZeros(count);
    }

    int getSegmentNumber() {
        return (int) (address >>> Integer.SIZE);
    }

    long getEndAddress() {
        return address + storedBytes;
    }

    int getOffset() {
        return (int) address;
    }

    PageRef moveToAddress(long newAddress) {
        return new PageRef(newAddress, storedBytes, pageBytes, level, count);
    }
}
