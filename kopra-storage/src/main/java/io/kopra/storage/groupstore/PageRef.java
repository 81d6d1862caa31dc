package io.kopra.storage.groupstore;

import io.kopra.core.model.InvariantViolationError;
import java.nio.ByteBuffer;

/**
 * Locates and describes a page, or a value that is stored outside its page.
 *
 * @param address the segment number in the high half, and the offset in the low half; never reused by a process
 * @param storedBytes the size of the record in the segment
 * @param pageBytes the size after decompression
 * @param level 0 for a leaf, one more than its children's for an inner page, {@link #DELTA_LEVEL} or {@link #VALUE_LEVEL}
 * @param count the rows of a subtree, saturating; or the tombstones and pointers of a delta
 * @param origin the address at which the rows of a leaf were first written; moving the leaf or its values keeps it
 * @param keyFilter the {@link KeyFilter} of a delta
 */
@SuppressWarnings("ArrayRecordComponent") // Equal references are only ever the same instance, or have no filter.
record PageRef(
        long address, int storedBytes, int pageBytes, int level, int count, int flags, long origin, byte[] keyFilter) {
    /** Data formats 2 to 6 have no flags. */
    static final int LEGACY_BYTES = 21;
    /** The stored size of a reference to a value: its address and both sizes. */
    static final int POINTER_BYTES = 16;
    /** A checkpoint frees a value of this size as soon as a write hides it. */
    static final int LARGE_VALUE_BYTES = 4 << 10;

    /** The page or a descendant has pointers to values. */
    static final int HAS_POINTERS = 1;
    /** The page or a descendant may have a value of {@link #LARGE_VALUE_BYTES}, or a pointer to one. */
    static final int HAS_LARGE_VALUE = 2;
    /** The page is from data formats 2 to 6, so it contains its values whatever their size. */
    static final int IS_LEGACY = 4;
    /** Only in the stored flags: the origin follows them. */
    private static final int HAS_ORIGIN = 8;

    static final int VALUE_LEVEL = -2;
    static final int DELTA_LEVEL = -1;

    /** The stored level is an unsigned byte, in which this value stands for {@link #DELTA_LEVEL}. */
    private static final int STORED_DELTA_LEVEL = 0xFF;

    PageRef(long address, int storedBytes, int pageBytes, int level, int count) {
        this(address, storedBytes, pageBytes, level, count, 0, address, Keys.EMPTY);
    }

    static long createAddress(int segmentNumber, int offset) {
        return (long) segmentNumber << Integer.SIZE | offset;
    }

    /** Decodes the reference at {@code offset}, which is a legacy one unless it {@code hasFlags}. */
    static PageRef decodeRef(ByteBuffer buffer, int offset, boolean hasFlags, byte[] keyFilter) {
        long address = buffer.getLong(offset);
        int pageBytes = buffer.getInt(offset + 12);
        int storedLevel = Byte.toUnsignedInt(buffer.get(offset + 16));
        int level = storedLevel == STORED_DELTA_LEVEL ? DELTA_LEVEL : storedLevel;
        int count = buffer.getInt(offset + 17);
        int flags = hasFlags
                ? buffer.get(offset + LEGACY_BYTES)
                : IS_LEGACY
                        | (level > 0 || (level == 0 && count == 1 && pageBytes >= LARGE_VALUE_BYTES)
                                ? HAS_LARGE_VALUE
                                : 0);
        return new PageRef(
                address,
                buffer.getInt(offset + 8),
                pageBytes,
                level,
                count,
                flags & ~HAS_ORIGIN,
                (flags & HAS_ORIGIN) == 0 ? address : buffer.getLong(offset + LEGACY_BYTES + 1),
                keyFilter);
    }

    /** Returns the stored size of the reference with flags at {@code offset}. */
    static int measureRef(ByteBuffer buffer, int offset) {
        return LEGACY_BYTES + 1 + ((buffer.get(offset + LEGACY_BYTES) & HAS_ORIGIN) == 0 ? 0 : Long.BYTES);
    }

    static PageRef decodePointer(ByteBuffer buffer, int offset) {
        return new PageRef(
                buffer.getLong(offset), buffer.getInt(offset + 8), buffer.getInt(offset + 12), VALUE_LEVEL, 1);
    }

    void encodePointer(ByteBuffer target) {
        target.putLong(address).putInt(storedBytes).putInt(pageBytes);
    }

    int getEncodedBytes() {
        return LEGACY_BYTES + 1 + (origin == address ? 0 : Long.BYTES);
    }

    boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }

    /** Omits the key filter. */
    void encodeRef(ByteBuffer target) {
        if (level < DELTA_LEVEL || level >= STORED_DELTA_LEVEL) {
            throw new InvariantViolationError("A page reference cannot store level=" + level);
        }
        target.putLong(address)
                .putInt(storedBytes)
                .putInt(pageBytes)
                .put((byte) level)
                .putInt(count)
                .put((byte) (origin == address ? flags : flags | HAS_ORIGIN));
        if (origin != address) {
            target.putLong(origin);
        }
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
        return new PageRef(newAddress, storedBytes, pageBytes, level, count, flags, origin, keyFilter);
    }

    /** Marks this leaf as a copy of {@code movedLeaf}, which has the same rows. */
    PageRef inheritOrigin(PageRef movedLeaf) {
        return new PageRef(
                address,
                storedBytes,
                pageBytes,
                level,
                count,
                flags | (movedLeaf.flags & IS_LEGACY),
                movedLeaf.origin,
                keyFilter);
    }
}
