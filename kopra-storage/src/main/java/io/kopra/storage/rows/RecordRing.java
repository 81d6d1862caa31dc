package io.kopra.storage.rows;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Versioned key-value records off the heap: a ring buffer, in which new records overwrite the oldest, and a
 * set-associative index. Offsets count bytes and never repeat, so an overwritten record is recognized by its offset.
 * Memory is allocated for the first record. Not thread-safe.
 */
final class RecordRing {
    /** The limit of a record's key and value together. */
    static final int MAX_CONTENT_BYTES = 10 << 10;

    /** The slots of a bucket fill one cache line, most recently used first. A slot is a record's offset, then a tag. */
    static final int BUCKET_SLOTS = 8;

    static final int TAG_BITS = 12;

    private static final long TAG_MASK = (1 << TAG_BITS) - 1;
    private static final int BUCKET_BYTES = BUCKET_SLOTS * Long.BYTES;
    private static final int RING_BYTES_PER_BUCKET = 7 * BUCKET_BYTES;

    /** A record is its version, the lengths of its key and value, the space for both, the key, and the value. */
    private static final int KEY_LENGTH_FIELD = 8;

    private static final int VALUE_LENGTH_FIELD = 10;
    private static final int CAPACITY_FIELD = 12;
    private static final int HEADER_BYTES = 14;
    private static final short ABSENT_LENGTH = -1;

    private final Arena arena;
    private final long bucketCount;
    private final long ringBytes;
    private MemorySegment slots = MemorySegment.NULL;
    private MemorySegment ring = MemorySegment.NULL;

    /** The valid records lie between these offsets. An empty slot has offset 0. */
    private long startOffset = 1;

    private long endOffset = 1;

    RecordRing(Arena arena, long capacityBytes) {
        this.arena = arena;
        bucketCount = Math.max(1, capacityBytes / (BUCKET_BYTES + RING_BYTES_PER_BUCKET));
        ringBytes = Math.max(HEADER_BYTES + MAX_CONTENT_BYTES, bucketCount * RING_BYTES_PER_BUCKET);
    }

    /** Returns the first slot of a bucket. It uses bits 24 to 55 of {@code hash}, and leaves the highest to the caller. */
    long computeBucket(long hash) {
        return ((Integer.toUnsignedLong((int) (hash >>> 24)) * bucketCount) >>> Integer.SIZE) * BUCKET_SLOTS;
    }

    boolean hasRecord(long slot) {
        return startOffset < endOffset && getOffset(slot) >= startOffset;
    }

    /** This and the other methods that read a slot require that it {@link #hasRecord}. */
    int getTag(long slot) {
        return (int) (slots.getAtIndex(JAVA_LONG, slot) & TAG_MASK);
    }

    long getVersion(long slot) {
        return ring.get(JAVA_LONG_UNALIGNED, computeIndex(slot));
    }

    byte[] copyKey(long slot) {
        long index = computeIndex(slot);
        return copyBytes(index + HEADER_BYTES, getField(index, KEY_LENGTH_FIELD));
    }

    byte @Nullable [] copyValue(long slot) {
        long index = computeIndex(slot);
        short valueLength = getField(index, VALUE_LENGTH_FIELD);
        return valueLength == ABSENT_LENGTH
                ? null
                : copyBytes(index + HEADER_BYTES + getField(index, KEY_LENGTH_FIELD), valueLength);
    }

    /** Makes {@code slot} the first of its bucket, which moves the slots before it. */
    void markUsed(long slot) {
        long entry = slots.getAtIndex(JAVA_LONG, slot);
        for (long target = slot; target % BUCKET_SLOTS > 0; target--) {
            slots.setAtIndex(JAVA_LONG, target, slots.getAtIndex(JAVA_LONG, target - 1));
        }
        slots.setAtIndex(JAVA_LONG, slot - slot % BUCKET_SLOTS, entry);
    }

    /** Adds a record to {@code bucket}, in an empty slot or else in the least recently used one. */
    void addRecord(long bucket, int tag, long version, byte[] key, byte @Nullable [] value) {
        if (ring.byteSize() == 0) {
            slots = arena.allocate(bucketCount * BUCKET_BYTES, BUCKET_BYTES);
            ring = arena.allocate(ringBytes);
        }
        long slot = bucket;
        while (slot < bucket + BUCKET_SLOTS - 1 && hasRecord(slot)) {
            slot++;
        }
        allocateRecord(slot, tag, key, key.length + (value == null ? 0 : value.length));
        writeValue(slot, version, value);
        markUsed(slot);
    }

    /** Updates a record in place if it has the space, so that a busy one does not displace the others. */
    void updateRecord(long slot, long version, byte @Nullable [] value) {
        long index = computeIndex(slot);
        int contentBytes = getField(index, KEY_LENGTH_FIELD) + (value == null ? 0 : value.length);
        if (contentBytes > getField(index, CAPACITY_FIELD)) {
            allocateRecord(slot, getTag(slot), copyKey(slot), Math.min(contentBytes * 3 / 2, MAX_CONTENT_BYTES));
        }
        writeValue(slot, version, value);
    }

    void removeRecord(long slot) {
        slots.setAtIndex(JAVA_LONG, slot, 0);
    }

    void clearBucket(long bucket) {
        if (startOffset < endOffset) {
            slots.asSlice(bucket * Long.BYTES, BUCKET_BYTES).fill((byte) 0);
        }
    }

    void clearRecords() {
        startOffset = endOffset;
    }

    private void allocateRecord(long slot, int tag, byte[] key, int capacityBytes) {
        int recordBytes = HEADER_BYTES + capacityBytes;
        long remainingBytes = ringBytes - endOffset % ringBytes;
        long offset = recordBytes <= remainingBytes ? endOffset : endOffset + remainingBytes;
        endOffset = offset + recordBytes;
        startOffset = Math.max(startOffset, endOffset - ringBytes);
        slots.setAtIndex(JAVA_LONG, slot, offset << TAG_BITS | tag);
        long index = offset % ringBytes;
        ring.set(JAVA_SHORT_UNALIGNED, index + KEY_LENGTH_FIELD, (short) key.length);
        ring.set(JAVA_SHORT_UNALIGNED, index + CAPACITY_FIELD, (short) capacityBytes);
        MemorySegment.copy(key, 0, ring, JAVA_BYTE, index + HEADER_BYTES, key.length);
    }

    private void writeValue(long slot, long version, byte @Nullable [] value) {
        long index = computeIndex(slot);
        ring.set(JAVA_LONG_UNALIGNED, index, version);
        ring.set(
                JAVA_SHORT_UNALIGNED, index + VALUE_LENGTH_FIELD, value == null ? ABSENT_LENGTH : (short) value.length);
        if (value != null) {
            long valueIndex = index + HEADER_BYTES + getField(index, KEY_LENGTH_FIELD);
            MemorySegment.copy(value, 0, ring, JAVA_BYTE, valueIndex, value.length);
        }
    }

    private byte[] copyBytes(long index, int length) {
        byte[] bytes = new byte[length];
        MemorySegment.copy(ring, JAVA_BYTE, index, bytes, 0, length);
        return bytes;
    }

    private short getField(long index, int field) {
        return ring.get(JAVA_SHORT_UNALIGNED, index + field);
    }

    private long computeIndex(long slot) {
        return getOffset(slot) % ringBytes;
    }

    private long getOffset(long slot) {
        return slots.getAtIndex(JAVA_LONG, slot) >>> TAG_BITS;
    }
}
