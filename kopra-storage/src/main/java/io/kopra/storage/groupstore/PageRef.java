package io.kopra.storage.groupstore;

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

    static long createAddress(int segmentNumber, int offset) {
        return (long) segmentNumber << Integer.SIZE | offset;
    }

    static PageRef decodeRef(ByteBuffer buffer, int offset) {
        return new PageRef(
                buffer.getLong(offset),
                buffer.getInt(offset + 8),
                buffer.getInt(offset + 12),
                buffer.get(offset + 16),
                buffer.getInt(offset + 17));
    }

    void encodeRef(ByteBuffer target) {
        target.putLong(address)
                .putInt(storedBytes)
                .putInt(pageBytes)
                .put((byte) level)
                .putInt(count);
    }

    int getSegmentNumber() {
        return (int) (address >>> Integer.SIZE);
    }

    int getOffset() {
        return (int) address;
    }

    PageRef moveToAddress(long newAddress) {
        return new PageRef(newAddress, storedBytes, pageBytes, level, count);
    }
}
