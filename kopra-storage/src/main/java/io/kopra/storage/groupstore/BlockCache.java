package io.kopra.storage.groupstore;

import io.kopra.core.environment.CacheLines;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * A cache of byte strings by 64-bit key. Readers use entries in place, without a lock, while they pin the entry's chunk.
 *
 * <p>Entries are appended to a ring of chunks. Before a chunk is reused, the entries that are worth keeping move to its
 * start: all live ones while the cache has room, and otherwise those that can pay a credit. A read earns one. Small
 * entries start with several, because a miss costs about the same at any size. Entries with a negative key are
 * <i>resident</i>: they pay nothing while they are within their share of the cache.
 */
final class BlockCache implements AutoCloseable {
    private static final int MAX_CHUNK_BYTES = 256 << 10;
    private static final int MIN_CHUNK_COUNT = 16;

    /** Few buffers, so that their heap objects stay in the processor's caches. */
    private static final int BLOCK_SHIFT = 30;

    private static final int BYTES_PER_SLOT = 192;
    private static final int SLOTS_PER_BUCKET = 8;

    /** Covers a root, or the slots and keys of a small page. */
    private static final int PREFETCHED_BYTES = 112;

    private static final double MAX_LIVE_FRACTION = 0.85;

    /** Lower, because the end of each checkpoint removes many entries. */
    private static final double FULL_FRACTION = 0.7;

    private static final double MAX_RESIDENT_FRACTION = 0.25;

    /** Bounds the work of one insertion. */
    private static final int MAX_RECYCLED_CHUNKS = 8;

    private static final int MAX_CREDITS = 7;
    private static final int BYTES_WITH_ONE_CREDIT = 4 << 10;

    private static final int KEY_FIELD = 0;
    private static final int LENGTH_FIELD = 8;
    private static final int IS_LIVE_FIELD = 12;
    private static final int CREDITS_FIELD = 13;
    private static final int WAS_USED_FIELD = 14;
    private static final int HEADER_BYTES = 15;

    /** A slot is 0, or a nonzero tag of the key's hash above the entry's location, its offset in all blocks together. */
    private static final int LOCATION_BITS = 44;

    private static final long LOCATION_MASK = (1L << LOCATION_BITS) - 1;

    /** Added to the pin count of a chunk while its entries move. */
    private static final int RECYCLING = Integer.MIN_VALUE / 2;

    private final int chunkBytes;
    private final int chunkShift;
    private final AtomicLongArray slots;
    private final int bucketCount;
    private final List<MemorySource.Block> blocks = new ArrayList<>();
    private final ByteBuffer[] buffers;

    // By chunk.
    private final AtomicIntegerArray pinCounts;
    private final int[] usedBytes;

    private int touchedChunkCount = 1;
    private int currentChunkIndex;
    private long liveBytes;
    private long residentBytes;
    private volatile boolean isCompacting;
    private int replacementCount;

    BlockCache(MemorySource memory, long capacityBytes) {
        this.bucketCount = Math.clamp(capacityBytes / BYTES_PER_SLOT / SLOTS_PER_BUCKET, 1, 1 << 24);
        this.slots = new AtomicLongArray(CacheLines.FIRST_ALIGNED_LONG + bucketCount * SLOTS_PER_BUCKET);
        long entryBytes = capacityBytes - (long) Long.BYTES * slots.length();
        this.chunkBytes = Integer.highestOneBit((int) Math.min(MAX_CHUNK_BYTES, entryBytes / MIN_CHUNK_COUNT));
        this.chunkShift = Integer.numberOfTrailingZeros(chunkBytes);
        this.usedBytes = new int[(int) (entryBytes / chunkBytes)];
        this.pinCounts = new AtomicIntegerArray(usedBytes.length);
        for (long remainingBytes = getCapacityBytes(); remainingBytes > 0; remainingBytes -= 1 << BLOCK_SHIFT) {
            blocks.add(memory.allocateBlock((int) Math.min(remainingBytes, 1 << BLOCK_SHIFT)));
        }
        this.buffers = blocks.stream().map(MemorySource.Block::buffer).toArray(ByteBuffer[]::new);
    }

    /** Returns the pinned entry, or null. Only a lookup that {@code isUse} protects the entry from eviction. */
    @Nullable
    PinnedBytes findEntry(long key, boolean isUse) {
        long hash = mixKey(key);
        int firstSlot = getFirstSlot(hash);
        for (int index = firstSlot; index < firstSlot + SLOTS_PER_BUCKET; index++) {
            long slot = slots.get(index);
            if ((slot & ~LOCATION_MASK) != getTag(hash)) {
                continue;
            }
            ByteBuffer buffer = getBuffer(slot);
            int offset = getOffset(slot);
            int chunkIndex = getChunkIndex(slot);
            // Entries of a pinned chunk do not move, so an unchanged slot still points at the start of one.
            if (pinCounts.getAndIncrement(chunkIndex) >= 0
                    && slots.get(index) == slot
                    && buffer.getLong(offset + KEY_FIELD) == key) {
                int sizeBytes = buffer.getInt(offset + LENGTH_FIELD);
                int credits = buffer.get(offset + CREDITS_FIELD);
                if (isUse && (credits < MAX_CREDITS || buffer.get(offset + WAS_USED_FIELD) == 0)) {
                    buffer.put(offset + CREDITS_FIELD, (byte)
                                    Math.clamp(credits + 1L, computeCredits(sizeBytes), MAX_CREDITS))
                            .put(offset + WAS_USED_FIELD, (byte) 1);
                }
                return new PinnedBytes(buffer, offset + HEADER_BYTES, sizeBytes, pinCounts, chunkIndex);
            }
            pinCounts.decrementAndGet(chunkIndex);
        }
        return null;
    }

    /** Returns false if {@code key} has no entry, and rarely true then. It reads only the key's bucket. */
    boolean mayContain(long key) {
        return findLikelySlot(key) != 0;
    }

    /** Returns whether {@code key} has an entry that a lookup has used. The answer is a hint, since the entry is not pinned. */
    boolean wasUsed(long key) {
        long slot = findLikelySlot(key);
        return slot != 0 && getBuffer(slot).get(getOffset(slot) + WAS_USED_FIELD) != 0;
    }

    /** Starts the first cache miss of any operation on {@code key}. */
    void prefetchBucket(long key) {
        CacheLines.retainLoad(slots.getPlain(getFirstSlot(mixKey(key))));
    }

    /** Overlaps the cache misses of finding the first {@code keyCount} of {@code keys}, and of reading their first bytes. */
    void prefetchEntries(long[] keys, int keyCount) {
        for (int index = 0; index < keyCount; index++) {
            prefetchBucket(keys[index]);
        }
        for (int index = 0; index < keyCount; index++) {
            long slot = findLikelySlot(keys[index]);
            if (slot != 0) {
                CacheLines.retainLoad(pinCounts.getPlain(getChunkIndex(slot)));
                CacheLines.loadRange(getBuffer(slot), getOffset(slot), PREFETCHED_BYTES);
            }
        }
    }

    /** Removes the entry of {@code key}, and adds the first {@code sizeBytes} of {@code content} if there is room. */
    synchronized void putEntry(long key, byte[] content, int sizeBytes) {
        prefetchBucket(key);
        int entryBytes = HEADER_BYTES + sizeBytes;
        if (entryBytes > chunkBytes / 4 || !makeRoom(entryBytes)) {
            removeEntry(key);
            return;
        }
        long slot = createSlot(key, usedBytes[currentChunkIndex]);
        int offset = getOffset(slot);
        getBuffer(slot)
                .putLong(offset + KEY_FIELD, key)
                .putInt(offset + LENGTH_FIELD, sizeBytes)
                .put(offset + IS_LIVE_FIELD, (byte) 1)
                .put(offset + CREDITS_FIELD, (byte) computeCredits(sizeBytes))
                .put(offset + WAS_USED_FIELD, (byte) 0)
                .put(offset + HEADER_BYTES, content, 0, sizeBytes);
        usedBytes[currentChunkIndex] += entryBytes;
        liveBytes += entryBytes;
        residentBytes += key < 0 ? entryBytes : 0;
        replaceSlot(chooseSlot(key), slot);
    }

    /** Returns whether the cache is well below the size at which it evicts. */
    synchronized boolean hasSpareRoom() {
        return liveBytes < getCapacityBytes() / 2;
    }

    /** Returns whether the cache evicts entries, or is about to. */
    synchronized boolean isFull() {
        return liveBytes >= FULL_FRACTION * getCapacityBytes();
    }

    /** Returns whether resident entries take less than half of their share. */
    synchronized boolean hasSpareResidentRoom() {
        return residentBytes < MAX_RESIDENT_FRACTION / 2 * getCapacityBytes();
    }

    /** Returns whether {@link #putEntry} would wait longer than a reader should for an optional entry. */
    boolean isBusy() {
        return isCompacting;
    }

    synchronized void removeEntry(long key) {
        int index = findSlot(key);
        if (index >= 0) {
            replaceSlot(index, 0);
        }
    }

    synchronized long getMemoryBytes() {
        return (long) touchedChunkCount * chunkBytes + (long) Long.BYTES * slots.length();
    }

    /** No lookup may run during or after this call. */
    @Override
    public synchronized void close() {
        blocks.forEach(block -> block.releaseAction().run());
        blocks.clear();
    }

    private long getCapacityBytes() {
        return (long) usedBytes.length * chunkBytes;
    }

    private static int computeCredits(int sizeBytes) {
        return Math.min(MAX_CREDITS, BYTES_WITH_ONE_CREDIT / (HEADER_BYTES + sizeBytes));
    }

    private boolean makeRoom(int entryBytes) {
        for (int count = 0; usedBytes[currentChunkIndex] + entryBytes > chunkBytes; count++) {
            if (count == MAX_RECYCLED_CHUNKS) {
                return false;
            }
            currentChunkIndex = (currentChunkIndex + 1) % usedBytes.length;
            if (currentChunkIndex == touchedChunkCount) {
                touchedChunkCount++;
            } else if (pinCounts.compareAndSet(currentChunkIndex, 0, RECYCLING)) {
                isCompacting = true;
                try {
                    compactCurrentChunk();
                } finally {
                    isCompacting = false;
                }
                pinCounts.addAndGet(currentChunkIndex, -RECYCLING);
            }
        }
        return true;
    }

    private void compactCurrentChunk() {
        boolean keepsAll = liveBytes < MAX_LIVE_FRACTION * getCapacityBytes();
        long chunkLocation = (long) currentChunkIndex << chunkShift;
        ByteBuffer buffer = getBuffer(chunkLocation).slice(getOffset(chunkLocation), chunkBytes);
        int endOffset = usedBytes[currentChunkIndex];
        prefetchSlots(buffer, endOffset);
        int keptBytes = 0;
        for (int offset = 0, entryBytes; offset < endOffset; offset += entryBytes) {
            entryBytes = HEADER_BYTES + buffer.getInt(offset + LENGTH_FIELD);
            long key = buffer.getLong(offset + KEY_FIELD);
            int index = buffer.get(offset + IS_LIVE_FIELD) == 0 ? -1 : findSlot(key);
            // The slot decides, because a stack overflow in a procedure can end any call between two of its writes.
            if (index < 0 || slots.getPlain(index) != createSlot(key, offset)) {
                continue;
            }
            if (!keepsAll && (key >= 0 || residentBytes > MAX_RESIDENT_FRACTION * getCapacityBytes())) {
                int credits = buffer.get(offset + CREDITS_FIELD);
                if (credits == 0) {
                    replaceSlot(index, 0);
                    continue;
                }
                buffer.put(offset + CREDITS_FIELD, (byte) (credits - 1));
            }
            if (keptBytes < offset) {
                buffer.put(keptBytes, buffer, offset, entryBytes);
                slots.setRelease(index, createSlot(key, keptBytes));
            }
            keptBytes += entryBytes;
        }
        usedBytes[currentChunkIndex] = keptBytes;
    }

    /** Loads the chunk sequentially, because each header locates the next one, and then the buckets of its live entries. */
    private void prefetchSlots(ByteBuffer chunk, int endOffset) {
        CacheLines.loadRange(chunk, 0, chunkBytes);
        for (int offset = 0; offset < endOffset; offset += HEADER_BYTES + chunk.getInt(offset + LENGTH_FIELD)) {
            if (chunk.get(offset + IS_LIVE_FIELD) != 0) {
                prefetchBucket(chunk.getLong(offset + KEY_FIELD));
            }
        }
    }

    /** Returns the first slot with the tag of {@code key}, or 0. */
    private long findLikelySlot(long key) {
        long hash = mixKey(key);
        int firstSlot = getFirstSlot(hash);
        for (int index = firstSlot; index < firstSlot + SLOTS_PER_BUCKET; index++) {
            long slot = slots.getOpaque(index);
            if ((slot & ~LOCATION_MASK) == getTag(hash)) {
                return slot;
            }
        }
        return 0;
    }

    /** Returns the index of the slot of {@code key}, or -1. */
    private int findSlot(long key) {
        long hash = mixKey(key);
        int firstSlot = getFirstSlot(hash);
        for (int index = firstSlot; index < firstSlot + SLOTS_PER_BUCKET; index++) {
            long slot = slots.getPlain(index);
            if ((slot & ~LOCATION_MASK) == getTag(hash)
                    && getBuffer(slot).getLong(getOffset(slot) + KEY_FIELD) == key) {
                return index;
            }
        }
        return -1;
    }

    /** Returns the index of the slot of {@code key}, or else of an empty one, or else of any in its bucket. */
    private int chooseSlot(long key) {
        int ownIndex = findSlot(key);
        if (ownIndex >= 0) {
            return ownIndex;
        }
        int firstSlot = getFirstSlot(mixKey(key));
        for (int index = firstSlot; index < firstSlot + SLOTS_PER_BUCKET; index++) {
            if (slots.getPlain(index) == 0) {
                return index;
            }
        }
        return firstSlot + (replacementCount++ & (SLOTS_PER_BUCKET - 1));
    }

    private void replaceSlot(int index, long slot) {
        long previous = slots.getPlain(index);
        slots.setRelease(index, slot);
        if (previous != 0) {
            ByteBuffer buffer = getBuffer(previous);
            buffer.put(getOffset(previous) + IS_LIVE_FIELD, (byte) 0);
            int entryBytes = HEADER_BYTES + buffer.getInt(getOffset(previous) + LENGTH_FIELD);
            liveBytes -= entryBytes;
            residentBytes -= buffer.getLong(getOffset(previous) + KEY_FIELD) < 0 ? entryBytes : 0;
        }
    }

    /** {@code chunkOffset} is the entry's offset in the current chunk. */
    private long createSlot(long key, int chunkOffset) {
        return getTag(mixKey(key)) | (long) currentChunkIndex << chunkShift | chunkOffset;
    }

    private int getChunkIndex(long slot) {
        return (int) ((slot & LOCATION_MASK) >>> chunkShift);
    }

    private ByteBuffer getBuffer(long slot) {
        return buffers[(int) ((slot & LOCATION_MASK) >>> BLOCK_SHIFT)];
    }

    /** Returns the entry's offset in its buffer. */
    private static int getOffset(long slot) {
        return (int) slot & ((1 << BLOCK_SHIFT) - 1);
    }

    private int getFirstSlot(long hash) {
        return CacheLines.FIRST_ALIGNED_LONG
                + (int) (((hash >>> Integer.SIZE) * bucketCount) >>> Integer.SIZE) * SLOTS_PER_BUCKET;
    }

    private static long getTag(long hash) {
        return (hash >>> 12 | 1) << LOCATION_BITS;
    }

    private static long mixKey(long key) {
        long product = key * 0x9E3779B97F4A7C15L;
        return (product ^ product >>> Integer.SIZE) * 0xD6E8FEB86659FD93L;
    }
}
