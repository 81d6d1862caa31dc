package io.kopra.storage.rows;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.storage.rows.RowCache.CachedRow;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One part of a {@link RowCache}: a ring buffer of records, in which new ones overwrite the oldest, and a
 * set-associative index. Offsets count bytes and never repeat, so an overwritten record is recognized by its offset.
 * Memory is allocated for the first record. The caller holds this object's lock.
 */
final class RowCacheSegment {
    static final int MAX_RECORD_BYTES = 1024;

    /** The slots of a bucket fill one cache line. A slot is a record's offset, then a tag from the hash of its key. */
    private static final int BUCKET_SLOTS = 8;

    private static final int BUCKET_BYTES = BUCKET_SLOTS * Long.BYTES;
    private static final int RING_BYTES_PER_BUCKET = 7 * BUCKET_BYTES;
    private static final int TAG_BITS = 12;
    private static final long TAG_MASK = (1 << TAG_BITS) - 1;
    private static final long NO_SLOT = -1;

    /** A record is its version, the lengths of its key and value, the key, and the value. */
    private static final int KEY_LENGTH_FIELD = 8;

    private static final int VALUE_LENGTH_FIELD = 10;
    private static final int HEADER_BYTES = 12;
    private static final short ABSENT_LENGTH = -1;

    private final Arena arena;
    private final long bucketCount;
    private final long ringBytes;
    private MemorySegment slots = MemorySegment.NULL;
    private MemorySegment ring = MemorySegment.NULL;

    /** The valid records lie between these offsets. An empty slot has offset 0. */
    private long startOffset = 1;

    private long endOffset = 1;

    RowCacheSegment(Arena arena, long capacityBytes) {
        this.arena = arena;
        bucketCount = Math.max(1, capacityBytes / (BUCKET_BYTES + RING_BYTES_PER_BUCKET));
        ringBytes = Math.max(MAX_RECORD_BYTES, bucketCount * RING_BYTES_PER_BUCKET);
    }

    @Nullable
    CachedRow findRow(long hash, byte[] key) {
        long slot = findSlot(hash, key);
        if (slot == NO_SLOT) {
            return null;
        }
        long index = getOffset(slot) % ringBytes;
        long version = ring.get(JAVA_LONG_UNALIGNED, index);
        short valueLength = ring.get(JAVA_SHORT_UNALIGNED, index + VALUE_LENGTH_FIELD);
        if (valueLength == ABSENT_LENGTH) {
            return new CachedRow(version, null);
        }
        byte[] value = new byte[valueLength];
        MemorySegment.copy(ring, JAVA_BYTE, index + HEADER_BYTES + key.length, value, 0, valueLength);
        return new CachedRow(version, UnsafeByteOperations.unsafeWrap(value));
    }

    /** Adds or replaces a row. One that is too large is only removed. */
    void putRow(long hash, byte[] key, CachedRow row) {
        if (ring.byteSize() == 0) {
            slots = arena.allocate(bucketCount * BUCKET_BYTES, BUCKET_BYTES);
            ring = arena.allocate(ringBytes);
        }
        long slot = findSlot(hash, key);
        if (slot != NO_SLOT || measureRecordBytes(key, row) <= MAX_RECORD_BYTES) {
            writeRecord(slot == NO_SLOT ? findOldestSlot(hash) : slot, key, row);
        }
    }

    /** Like {@link #putRow} if the key is cached, and otherwise does nothing. */
    void replaceRow(long hash, byte[] key, CachedRow row) {
        long slot = findSlot(hash, key);
        if (slot != NO_SLOT) {
            writeRecord(slot, key, row);
        }
    }

    void clearBucket(long hash) {
        if (startOffset < endOffset) {
            slots.asSlice(computeFirstSlot(hash) * Long.BYTES, BUCKET_BYTES).fill((byte) 0);
        }
    }

    void clearRows() {
        startOffset = endOffset;
    }

    private void writeRecord(long slot, byte[] key, CachedRow row) {
        int recordBytes = measureRecordBytes(key, row);
        if (recordBytes > MAX_RECORD_BYTES) {
            slots.setAtIndex(JAVA_LONG, slot, 0);
            return;
        }
        long remainingBytes = ringBytes - endOffset % ringBytes;
        long offset = recordBytes <= remainingBytes ? endOffset : endOffset + remainingBytes;
        endOffset = offset + recordBytes;
        startOffset = Math.max(startOffset, endOffset - ringBytes);
        slots.setAtIndex(JAVA_LONG, slot, offset << TAG_BITS | computeTag(key));

        long index = offset % ringBytes;
        ByteString value = row.value();
        ring.set(JAVA_LONG_UNALIGNED, index, row.version());
        ring.set(JAVA_SHORT_UNALIGNED, index + KEY_LENGTH_FIELD, (short) key.length);
        ring.set(
                JAVA_SHORT_UNALIGNED, index + VALUE_LENGTH_FIELD, value == null ? ABSENT_LENGTH : (short) value.size());
        MemorySegment.copy(key, 0, ring, JAVA_BYTE, index + HEADER_BYTES, key.length);
        if (value != null) {
            MemorySegment.copy(
                    value.toByteArray(), 0, ring, JAVA_BYTE, index + HEADER_BYTES + key.length, value.size());
        }
    }

    private long findSlot(long hash, byte[] key) {
        if (startOffset == endOffset) {
            return NO_SLOT;
        }
        int tag = computeTag(key);
        long firstSlot = computeFirstSlot(hash);
        for (long slot = firstSlot; slot < firstSlot + BUCKET_SLOTS; slot++) {
            if ((slots.getAtIndex(JAVA_LONG, slot) & TAG_MASK) == tag && hasKey(getOffset(slot), key)) {
                return slot;
            }
        }
        return NO_SLOT;
    }

    private boolean hasKey(long offset, byte[] key) {
        long index = offset % ringBytes;
        if (offset < startOffset || ring.get(JAVA_SHORT_UNALIGNED, index + KEY_LENGTH_FIELD) != key.length) {
            return false;
        }
        return ring.asSlice(index + HEADER_BYTES, key.length).mismatch(MemorySegment.ofArray(key)) < 0;
    }

    private long findOldestSlot(long hash) {
        long firstSlot = computeFirstSlot(hash);
        long oldestSlot = firstSlot;
        for (long slot = firstSlot + 1; slot < firstSlot + BUCKET_SLOTS; slot++) {
            oldestSlot = getOffset(slot) < getOffset(oldestSlot) ? slot : oldestSlot;
        }
        return oldestSlot;
    }

    private long getOffset(long slot) {
        return slots.getAtIndex(JAVA_LONG, slot) >>> TAG_BITS;
    }

    /** Uses 32 bits from the middle of the hash, whose highest bits have chosen this segment. */
    private long computeFirstSlot(long hash) {
        return ((Integer.toUnsignedLong((int) (hash >>> 24)) * bucketCount) >>> Integer.SIZE) * BUCKET_SLOTS;
    }

    private static int computeTag(byte[] key) {
        return (Arrays.hashCode(key) * 0x9E3779B9) >>> (Integer.SIZE - TAG_BITS);
    }

    private static int measureRecordBytes(byte[] key, CachedRow row) {
        ByteString value = row.value();
        return HEADER_BYTES + key.length + (value == null ? 0 : value.size());
    }
}
