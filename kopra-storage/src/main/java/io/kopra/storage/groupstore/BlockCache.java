package io.kopra.storage.groupstore;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * A cache of byte strings by 64-bit key. Readers use entries in place, without a lock, while they pin the entry's chunk.
 *
 * <p>Entries are appended to a ring of chunks. Before a chunk is reused, the entries that are worth keeping move to its
 * start: all live ones while the cache has room, and otherwise those that can pay a credit. A read earns one. Small
 * entries start with several, because a miss costs about the same at any size.
 */
final class BlockCache implements AutoCloseable {
    private static final int MAX_CHUNK_BYTES = 256 << 10;
    private static final int MIN_CHUNK_COUNT = 16;
    private static final int CHUNKS_PER_BLOCK = 32;
    private static final int BYTES_PER_SLOT = 192;
    private static final int SLOTS_PER_BUCKET = 8;
    private static final double MAX_LIVE_FRACTION = 0.85;

    /** Bounds the work of one insertion. */
    private static final int MAX_RECYCLED_CHUNKS = 8;

    private static final int MAX_CREDITS = 7;
    private static final int BYTES_WITH_ONE_CREDIT = 4 << 10;

    private static final int KEY_FIELD = 0;
    private static final int LENGTH_FIELD = 8;
    private static final int IS_LIVE_FIELD = 12;
    private static final int CREDITS_FIELD = 13;
    private static final int HEADER_BYTES = 14;

    /** A slot is 0, or a nonzero tag of the key's hash above the entry's location. */
    private static final int LOCATION_BITS = 44;

    private static final long LOCATION_MASK = (1L << LOCATION_BITS) - 1;

    /** Added to the pin count of a chunk while its entries move. */
    private static final int RECYCLING = Integer.MIN_VALUE / 2;

    private static final class Chunk {
        final AtomicInteger pinCount = new AtomicInteger();
        final ByteBuffer buffer;
        int usedBytes;

        Chunk(ByteBuffer buffer) {
            this.buffer = buffer;
        }
    }

    private final MemorySource memory;
    private final int chunkBytes;
    private final int chunkShift;
    private final Chunk[] chunks;
    private final AtomicLongArray slots;
    private final int bucketCount;
    private final List<MemorySource.Block> blocks = new ArrayList<>();
    private int allocatedChunkCount;
    private int currentChunkIndex;
    private long liveBytes;
    private int replacementCount;

    BlockCache(MemorySource memory, long capacityBytes) {
        this.memory = memory;
        this.bucketCount = Math.clamp(capacityBytes / BYTES_PER_SLOT / SLOTS_PER_BUCKET, 1, 1 << 24);
        this.slots = new AtomicLongArray(bucketCount * SLOTS_PER_BUCKET);
        long entryBytes = capacityBytes - (long) Long.BYTES * slots.length();
        this.chunkBytes = Integer.highestOneBit((int) Math.min(MAX_CHUNK_BYTES, entryBytes / MIN_CHUNK_COUNT));
        this.chunkShift = Integer.numberOfTrailingZeros(chunkBytes);
        this.chunks = new Chunk[(int) (entryBytes / chunkBytes)];
        allocateChunks();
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
            Chunk chunk = getChunk(slot);
            int offset = getOffset(slot);
            // Entries of a pinned chunk do not move, so an unchanged slot still points at the start of one.
            if (chunk.pinCount.getAndIncrement() >= 0
                    && slots.get(index) == slot
                    && chunk.buffer.getLong(offset + KEY_FIELD) == key) {
                int sizeBytes = chunk.buffer.getInt(offset + LENGTH_FIELD);
                int credits = chunk.buffer.get(offset + CREDITS_FIELD);
                if (isUse && credits < MAX_CREDITS) {
                    chunk.buffer.put(offset + CREDITS_FIELD, (byte) Math.max(credits + 1, computeCredits(sizeBytes)));
                }
                return new PinnedBytes(chunk.buffer, offset + HEADER_BYTES, sizeBytes, chunk.pinCount);
            }
            chunk.pinCount.decrementAndGet();
        }
        return null;
    }

    /** Removes the entry of {@code key}, and adds the first {@code sizeBytes} of {@code content} if there is room. */
    synchronized void putEntry(long key, byte[] content, int sizeBytes) {
        removeEntry(key);
        int entryBytes = HEADER_BYTES + sizeBytes;
        if (entryBytes > chunkBytes / 4 || !makeRoom(entryBytes)) {
            return;
        }
        Chunk chunk = chunks[currentChunkIndex];
        int offset = chunk.usedBytes;
        chunk.buffer
                .putLong(offset + KEY_FIELD, key)
                .putInt(offset + LENGTH_FIELD, sizeBytes)
                .put(offset + IS_LIVE_FIELD, (byte) 1)
                .put(offset + CREDITS_FIELD, (byte) computeCredits(sizeBytes))
                .put(offset + HEADER_BYTES, content, 0, sizeBytes);
        chunk.usedBytes += entryBytes;
        liveBytes += entryBytes;
        slots.set(acquireSlot(key), createSlot(key, offset));
    }

    /** Returns whether the cache is well below the size at which it evicts. */
    synchronized boolean hasSpareRoom() {
        return liveBytes < (long) chunks.length * chunkBytes / 2;
    }

    synchronized void removeEntry(long key) {
        int index = findSlot(key);
        if (index >= 0) {
            clearSlot(index);
        }
    }

    synchronized long getMemoryBytes() {
        return (long) allocatedChunkCount * chunkBytes + (long) Long.BYTES * slots.length();
    }

    /** No lookup may run during or after this call. */
    @Override
    public synchronized void close() {
        blocks.forEach(block -> block.releaseAction().run());
        blocks.clear();
    }

    private static int computeCredits(int sizeBytes) {
        return Math.min(MAX_CREDITS, BYTES_WITH_ONE_CREDIT / (HEADER_BYTES + sizeBytes));
    }

    private boolean makeRoom(int entryBytes) {
        for (int count = 0; chunks[currentChunkIndex].usedBytes + entryBytes > chunkBytes; count++) {
            if (count == MAX_RECYCLED_CHUNKS) {
                return false;
            }
            currentChunkIndex = (currentChunkIndex + 1) % chunks.length;
            if (currentChunkIndex == allocatedChunkCount) {
                allocateChunks();
            }
            Chunk chunk = chunks[currentChunkIndex];
            if (chunk.pinCount.compareAndSet(0, RECYCLING)) {
                compactChunk(chunk);
                chunk.pinCount.addAndGet(-RECYCLING);
            }
        }
        return true;
    }

    private void allocateChunks() {
        int count = Math.min(CHUNKS_PER_BLOCK, chunks.length - allocatedChunkCount);
        MemorySource.Block block = memory.allocateBlock(count * chunkBytes);
        blocks.add(block);
        for (int index = 0; index < count; index++) {
            chunks[allocatedChunkCount++] = new Chunk(block.buffer().slice(index * chunkBytes, chunkBytes));
        }
    }

    private void compactChunk(Chunk chunk) {
        boolean keepsAll = liveBytes < MAX_LIVE_FRACTION * chunks.length * chunkBytes;
        ByteBuffer buffer = chunk.buffer;
        prefetchSlots(chunk);
        int keptBytes = 0;
        for (int offset = 0, entryBytes; offset < chunk.usedBytes; offset += entryBytes) {
            entryBytes = HEADER_BYTES + buffer.getInt(offset + LENGTH_FIELD);
            long key = buffer.getLong(offset + KEY_FIELD);
            int index = buffer.get(offset + IS_LIVE_FIELD) == 0 ? -1 : findSlot(key);
            // The slot decides, because a stack overflow in a procedure can end any call between two of its writes.
            if (index < 0 || slots.getPlain(index) != createSlot(key, offset)) {
                continue;
            }
            if (!keepsAll) {
                int credits = buffer.get(offset + CREDITS_FIELD);
                if (credits == 0) {
                    clearSlot(index);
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
        chunk.usedBytes = keptBytes;
    }

    /** Nothing in this loop waits for a slot, so the processor's cache misses overlap. */
    private void prefetchSlots(Chunk chunk) {
        ByteBuffer buffer = chunk.buffer;
        for (int offset = 0; offset < chunk.usedBytes; offset += HEADER_BYTES + buffer.getInt(offset + LENGTH_FIELD)) {
            long _ = slots.getOpaque(getFirstSlot(mixKey(buffer.getLong(offset + KEY_FIELD))));
        }
    }

    private int findSlot(long key) {
        long hash = mixKey(key);
        int firstSlot = getFirstSlot(hash);
        for (int index = firstSlot; index < firstSlot + SLOTS_PER_BUCKET; index++) {
            long slot = slots.getPlain(index);
            if ((slot & ~LOCATION_MASK) == getTag(hash)
                    && getChunk(slot).buffer.getLong(getOffset(slot) + KEY_FIELD) == key) {
                return index;
            }
        }
        return -1;
    }

    /** Returns an empty slot for {@code key}, and evicts an entry if its bucket has none. */
    private int acquireSlot(long key) {
        int firstSlot = getFirstSlot(mixKey(key));
        for (int index = firstSlot; index < firstSlot + SLOTS_PER_BUCKET; index++) {
            if (slots.getPlain(index) == 0) {
                return index;
            }
        }
        int index = firstSlot + (replacementCount++ & (SLOTS_PER_BUCKET - 1));
        clearSlot(index);
        return index;
    }

    private void clearSlot(int index) {
        long slot = slots.getAndSet(index, 0);
        ByteBuffer buffer = getChunk(slot).buffer;
        buffer.put(getOffset(slot) + IS_LIVE_FIELD, (byte) 0);
        liveBytes -= HEADER_BYTES + buffer.getInt(getOffset(slot) + LENGTH_FIELD);
    }

    private long createSlot(long key, int offset) {
        return getTag(mixKey(key)) | (long) currentChunkIndex << chunkShift | offset;
    }

    private Chunk getChunk(long slot) {
        return chunks[(int) ((slot & LOCATION_MASK) >>> chunkShift)];
    }

    private int getOffset(long slot) {
        return (int) slot & (chunkBytes - 1);
    }

    private int getFirstSlot(long hash) {
        return (int) (((hash >>> Integer.SIZE) * bucketCount) >>> Integer.SIZE) * SLOTS_PER_BUCKET;
    }

    private static long getTag(long hash) {
        return (hash >>> 12 | 1) << LOCATION_BITS;
    }

    private static long mixKey(long key) {
        long product = key * 0x9E3779B97F4A7C15L;
        return (product ^ product >>> Integer.SIZE) * 0xD6E8FEB86659FD93L;
    }
}
