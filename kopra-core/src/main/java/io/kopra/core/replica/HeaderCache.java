package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.GroupHeader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies of stored group headers, off the heap. An idle group here costs the garbage collector nothing, and returns to
 * the heap with no store read (journal/replica-state.md). Any header may be missing; one that is present is the latest.
 */
final class HeaderCache {
    /** A slot holds two length bytes, the group id and the header. A larger pair is not cached. */
    private static final int SLOT_BYTES = 128;

    /** The index entries of a bucket fill one cache line. */
    private static final int BUCKET_WAYS = 8;

    /** Memory is allocated this many slots at a time, as it is needed. */
    private static final int CHUNK_SLOTS = 1 << 14;

    /** Each entry is the group id's hash, then the slot number plus one; or 0. */
    private final long[] index;

    private final List<ByteBuffer> chunks = new ArrayList<>();
    private final byte[] slotCopy = new byte[SLOT_BYTES];
    private int slotCount;
    private int victimWay;

    HeaderCache(int maxHeaders) {
        index = new long[Math.ceilDiv(maxHeaders, BUCKET_WAYS) * BUCKET_WAYS];
    }

    @Nullable
    GroupHeader findHeader(String groupId) {
        byte[] id = groupId.getBytes(StandardCharsets.UTF_8);
        if (findEntry(groupId.hashCode(), id) < 0 || slotCopy[1] == 0) {
            return null;
        }
        return StoredMessages.parseMessage(
                GroupHeader.parser(), UnsafeByteOperations.unsafeWrap(slotCopy, 2 + id.length, slotCopy[1]));
    }

    void putHeader(String groupId, ByteString header) {
        byte[] id = groupId.getBytes(StandardCharsets.UTF_8);
        int hash = groupId.hashCode();
        boolean fitsSlot = 2 + id.length + header.size() <= SLOT_BYTES;
        int entry = findEntry(hash, id);
        if (entry < 0 && !fitsSlot) {
            return;
        }
        int slot = entry < 0 ? allocateSlot(hash) : (int) index[entry] - 1;
        slotCopy[0] = (byte) id.length;
        slotCopy[1] = fitsSlot ? (byte) header.size() : 0;
        System.arraycopy(id, 0, slotCopy, 2, id.length);
        if (fitsSlot) {
            header.copyTo(slotCopy, 2 + id.length);
        }
        chunks.get(slot / CHUNK_SLOTS).put(slot % CHUNK_SLOTS * SLOT_BYTES, slotCopy);
    }

    void clearHeaders() {
        Arrays.fill(index, 0);
        slotCount = 0;
    }

    /** Returns the group's index entry and leaves its slot in {@link #slotCopy}, or returns -1. */
    private int findEntry(int hash, byte[] id) {
        int firstEntry = computeFirstEntry(hash);
        for (int entry = firstEntry; entry < firstEntry + BUCKET_WAYS && index[entry] != 0; entry++) {
            if ((int) (index[entry] >> 32) == hash) {
                int slot = (int) index[entry] - 1;
                chunks.get(slot / CHUNK_SLOTS).get(slot % CHUNK_SLOTS * SLOT_BYTES, slotCopy);
                if (Arrays.equals(slotCopy, 2, 2 + slotCopy[0], id, 0, id.length)) {
                    return entry;
                }
            }
        }
        return -1;
    }

    /** Takes a free way of the hash's bucket, or else replaces one in rotation. */
    private int allocateSlot(int hash) {
        int firstEntry = computeFirstEntry(hash);
        int entry = firstEntry;
        while (entry < firstEntry + BUCKET_WAYS && index[entry] != 0) {
            entry++;
        }
        int slot;
        if (entry == firstEntry + BUCKET_WAYS) {
            victimWay = (victimWay + 1) % BUCKET_WAYS;
            entry = firstEntry + victimWay;
            slot = (int) index[entry] - 1;
        } else {
            slot = slotCount++;
            if (slot / CHUNK_SLOTS == chunks.size()) {
                chunks.add(ByteBuffer.allocateDirect(Math.min(CHUNK_SLOTS, index.length) * SLOT_BYTES));
            }
        }
        index[entry] = ((long) hash << 32) | (slot + 1);
        return slot;
    }

    private int computeFirstEntry(int hash) {
        long mixed = Integer.toUnsignedLong(hash * 0x9E3779B9);
        return (int) ((mixed * (index.length / BUCKET_WAYS)) >>> 32) * BUCKET_WAYS;
    }
}
