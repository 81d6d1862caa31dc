package io.kopra.core.replica;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.kopra.core.environment.CacheLines;
import io.kopra.core.model.ClientPositions;
import io.kopra.core.model.HiddenEntries;
import io.kopra.core.model.Placements;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.Placement;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies of stored group headers, off the heap. An idle group here costs the garbage collector nothing, and returns to
 * the heap with no store read (journal/replica-state.md). Any header may be missing; one that is present is the latest.
 *
 * <p>A slot has the fields of an {@link IdleGroup}, two lengths, the group id and the header. A longer header continues in further slots, whose
 * hashes follow that of the id.
 */
final class HeaderCache {
    private static final int SLOT_BYTES = 2 * CacheLines.LINE_BYTES;

    /** 0 unless the header is that of an {@link IdleGroup}. */
    private static final int POSITION_FIELD = 0;

    private static final int HISTORY_ID_FIELD = 8;
    private static final int PLACEMENT_FIELD = 16;
    private static final int BALLOT_SITE_FIELD = 20;
    private static final int FLAGS_FIELD = 21;
    private static final int HEADER_LENGTH_FIELD = 22;
    private static final int ID_LENGTH_FIELD = 23;
    private static final int ID_FIELD = 24;

    private static final int ALTERNATE_ROWS_FLAG = 1;

    /** Few groups have a {@code reset_token}, so it takes no field, and is parsed from the header. */
    private static final int RESET_TOKEN_FLAG = 2;

    private static final int MAX_SLOTS_PER_HEADER = 4;
    private static final int MAX_HEADER_BYTES = 255;

    /** The index entries of a bucket fill one cache line. */
    private static final int BUCKET_WAYS = 8;

    /** Memory is allocated this many slots at a time, as it is needed. */
    private static final int CHUNK_SLOTS = 1 << 15;

    private static final int PLACEMENT_INDEX_BITS = 8;
    private static final int PREFETCHED_BUCKET_COUNT = 32;

    /** Beyond this part of the slots, many buckets are full. */
    private static final double MAX_INITIAL_FRACTION = 0.75;

    @SuppressWarnings("ArrayRecordComponent") // Slots are never compared.
    record EncodedSlot(String groupId, int idHash, byte[] content) {}

    /** Each entry is the group id's hash, then the slot number plus one; or 0. */
    private final long[] index;

    private final int bucketCount;
    private final byte[] slotCopy = new byte[SLOT_BYTES];
    private final byte[] idCopy = new byte[SLOT_BYTES];
    private final byte[] headerCopy = new byte[MAX_HEADER_BYTES];

    /** Recently decoded placements, and their codes, by the hash of the code. */
    private final Placement[] placements = new Placement[1 << PLACEMENT_INDEX_BITS];

    private final int[] placementCodes = new int[placements.length];
    private ByteBuffer[] chunks = {};
    private int slotCount;
    private int victimWay;
    private boolean wasCleared;

    HeaderCache(int maxHeaders) {
        bucketCount = Math.ceilDiv(maxHeaders, BUCKET_WAYS);
        index = new long[CacheLines.FIRST_ALIGNED_LONG + bucketCount * BUCKET_WAYS];
        Arrays.fill(placements, Placements.decodeSites(0));
    }

    @Nullable
    GroupHeader findHeader(String groupId) {
        byte[] id = groupId.getBytes(StandardCharsets.UTF_8);
        int slot = findSlot(groupId.hashCode(), id);
        int headerBytes = slot < 0 ? 0 : Byte.toUnsignedInt(getChunk(slot).get(getOffset(slot) + HEADER_LENGTH_FIELD));
        if (headerBytes == 0) {
            return null;
        }
        int partBytes = SLOT_BYTES - ID_FIELD - id.length;
        for (int part = 0, offset = 0; offset < headerBytes; part++, offset += partBytes) {
            slot = part == 0 ? slot : findSlot(groupId.hashCode() + part, id);
            if (slot < 0) {
                return null;
            }
            getChunk(slot)
                    .get(
                            getOffset(slot) + ID_FIELD + id.length,
                            headerCopy,
                            offset,
                            Math.min(partBytes, headerBytes - offset));
        }
        // The header's byte fields share the memory that it is parsed from, and the next call overwrites headerCopy.
        return StoredMessages.parseMessage(GroupHeader.parser(), ByteString.copyFrom(headerCopy, 0, headerBytes));
    }

    /** Describes the stored header, so the caller must know that the group has no replica on the heap. */
    @Nullable
    IdleGroup findIdleGroup(String groupId) {
        int slot = findSlot(groupId.hashCode(), groupId.getBytes(StandardCharsets.UTF_8));
        if (slot < 0) {
            return null;
        }
        ByteBuffer chunk = getChunk(slot);
        int offset = getOffset(slot);
        long position = chunk.getLong(offset + POSITION_FIELD);
        if (position == 0) {
            return null;
        }
        int flags = chunk.get(offset + FLAGS_FIELD);
        GroupHeader header = (flags & RESET_TOKEN_FLAG) == 0 ? GroupHeader.getDefaultInstance() : findHeader(groupId);
        return header == null
                ? null
                : new IdleGroup(
                        position,
                        chunk.getLong(offset + HISTORY_ID_FIELD),
                        header.getState().getResetToken(),
                        decodePlacement(chunk.getInt(offset + PLACEMENT_FIELD)),
                        chunk.get(offset + BALLOT_SITE_FIELD),
                        (flags & ALTERNATE_ROWS_FLAG) != 0);
    }

    /** {@code header} is the encoded header of {@code replica} as it is now. */
    void putHeader(Replica replica, ByteString header) {
        byte[] id = replica.getGroupId().getBytes(StandardCharsets.UTF_8);
        int partBytes = SLOT_BYTES - ID_FIELD - id.length;
        if (partBytes < 0) {
            return;
        }
        int headerBytes =
                header.size() <= Math.min(MAX_HEADER_BYTES, MAX_SLOTS_PER_HEADER * partBytes) ? header.size() : 0;
        writeSlotStart(replica, id, headerBytes, slotCopy);
        for (int part = 0, offset = 0; part == 0 || offset < headerBytes; part++, offset += partBytes) {
            header.substring(offset, Math.min(offset + partBytes, headerBytes)).copyTo(slotCopy, ID_FIELD + id.length);
            int presentSlot = findSlot(replica.idHash + part, id);
            int slot = presentSlot < 0 ? allocateSlot(replica.idHash + part) : presentSlot;
            getChunk(slot).put(getOffset(slot), slotCopy);
        }
    }

    /** Returns null if the header needs more than one slot. Any thread may call this. */
    static @Nullable EncodedSlot tryEncodeSlot(Replica replica, ByteString header) {
        byte[] id = replica.getGroupId().getBytes(StandardCharsets.UTF_8);
        if (ID_FIELD + id.length + header.size() > SLOT_BYTES) {
            return null;
        }
        byte[] content = new byte[SLOT_BYTES];
        writeSlotStart(replica, id, header.size(), content);
        header.copyTo(content, ID_FIELD + id.length);
        return new EncodedSlot(replica.getGroupId(), replica.idHash, content);
    }

    /**
     * Adds headers that were read from the store at any time since this cache was created, and returns whether it takes
     * more. Such a header is still the latest if its group has never been put here, which is certain while the group's
     * bucket lacks its hash and has a free way.
     */
    boolean tryAddInitialHeaders(List<EncodedSlot> slots) {
        if (wasCleared) {
            return false;
        }
        for (List<EncodedSlot> slice : Lists.partition(slots, PREFETCHED_BUCKET_COUNT)) {
            slice.forEach(encoded -> prefetchBucket(encoded.idHash()));
            for (EncodedSlot encoded : slice) {
                if (wasNeverPut(encoded.idHash())) {
                    int slot = allocateSlot(encoded.idHash());
                    getChunk(slot).put(getOffset(slot), encoded.content());
                }
            }
        }
        return slotCount < MAX_INITIAL_FRACTION * bucketCount * BUCKET_WAYS;
    }

    private boolean wasNeverPut(int idHash) {
        int firstEntry = computeFirstEntry(idHash);
        for (int entry = firstEntry; entry < firstEntry + BUCKET_WAYS; entry++) {
            if (index[entry] == 0 || getHash(entry) == idHash) {
                return index[entry] == 0;
            }
        }
        return false;
    }

    private static void writeSlotStart(Replica replica, byte[] id, int headerBytes, byte[] content) {
        boolean isIdle = replica.hasRows() && replica.isFullyCommitted();
        long position =
                isIdle ? ClientPositions.computePosition(replica.getCommitPosition(), 0, replica.getState()) : 0;
        int flags = (replica.getState().getUsesAlternateRows() ? ALTERNATE_ROWS_FLAG : 0)
                | (replica.getState().getResetToken() == 0 ? 0 : RESET_TOKEN_FLAG);
        ByteBuffer.wrap(content)
                .putLong(POSITION_FIELD, position)
                .putLong(
                        HISTORY_ID_FIELD,
                        HiddenEntries.getVisibleHistoryId(replica.getCommitPosition(), replica.getState()))
                .putInt(PLACEMENT_FIELD, Placements.encodeSites(replica.getPlacement()))
                .put(BALLOT_SITE_FIELD, (byte) replica.getPromisedBallot().getSite())
                .put(FLAGS_FIELD, (byte) flags)
                .put(HEADER_LENGTH_FIELD, (byte) headerBytes)
                .put(ID_LENGTH_FIELD, (byte) id.length)
                .put(ID_FIELD, id);
    }

    void clearHeaders() {
        Arrays.fill(index, 0);
        wasCleared = true;
        slotCount = 0;
    }

    void prefetchBucket(int idHash) {
        CacheLines.retainLoad(index[computeFirstEntry(idHash)]);
    }

    /** Follows {@link #prefetchBucket}. */
    void prefetchSlot(int idHash) {
        int firstEntry = computeFirstEntry(idHash);
        for (int entry = firstEntry; entry < firstEntry + BUCKET_WAYS && index[entry] != 0; entry++) {
            if (getHash(entry) == idHash) {
                CacheLines.loadRange(getChunk(getSlot(entry)), getOffset(getSlot(entry)), SLOT_BYTES);
                return;
            }
        }
    }

    /** Returns the group's slot, or -1. */
    private int findSlot(int idHash, byte[] id) {
        int firstEntry = computeFirstEntry(idHash);
        for (int entry = firstEntry; entry < firstEntry + BUCKET_WAYS && index[entry] != 0; entry++) {
            if (getHash(entry) == idHash && hasId(getSlot(entry), id)) {
                return getSlot(entry);
            }
        }
        return -1;
    }

    private boolean hasId(int slot, byte[] id) {
        if (getChunk(slot).get(getOffset(slot) + ID_LENGTH_FIELD) != id.length) {
            return false;
        }
        getChunk(slot).get(getOffset(slot) + ID_FIELD, idCopy, 0, id.length);
        return Arrays.equals(idCopy, 0, id.length, id, 0, id.length);
    }

    /** Takes a free way of the hash's bucket, or else replaces one in rotation. */
    private int allocateSlot(int idHash) {
        int firstEntry = computeFirstEntry(idHash);
        int entry = firstEntry;
        while (entry < firstEntry + BUCKET_WAYS && index[entry] != 0) {
            entry++;
        }
        int slot;
        if (entry == firstEntry + BUCKET_WAYS) {
            victimWay = (victimWay + 1) % BUCKET_WAYS;
            entry = firstEntry + victimWay;
            slot = getSlot(entry);
        } else {
            slot = slotCount++;
            if (slot / CHUNK_SLOTS == chunks.length) {
                addChunk();
            }
        }
        index[entry] = ((long) idHash << Integer.SIZE) | (slot + 1);
        return slot;
    }

    private void addChunk() {
        int chunkSlotCount = Math.min(CHUNK_SLOTS, bucketCount * BUCKET_WAYS);
        chunks = Arrays.copyOf(chunks, chunks.length + 1);
        chunks[chunks.length - 1] =
                ByteBuffer.allocateDirect((chunkSlotCount + 1) * SLOT_BYTES).alignedSlice(SLOT_BYTES);
    }

    private Placement decodePlacement(int code) {
        int placementIndex = (code * 0x9E3779B9) >>> (Integer.SIZE - PLACEMENT_INDEX_BITS);
        if (placementCodes[placementIndex] != code) {
            placementCodes[placementIndex] = code;
            placements[placementIndex] = Placements.decodeSites(code);
        }
        return placements[placementIndex];
    }

    private int getHash(int entry) {
        return (int) (index[entry] >> Integer.SIZE);
    }

    private int getSlot(int entry) {
        return (int) index[entry] - 1;
    }

    private ByteBuffer getChunk(int slot) {
        return chunks[slot / CHUNK_SLOTS];
    }

    private static int getOffset(int slot) {
        return slot % CHUNK_SLOTS * SLOT_BYTES;
    }

    private int computeFirstEntry(int idHash) {
        long mixed = Integer.toUnsignedLong(idHash * 0x9E3779B9);
        return CacheLines.FIRST_ALIGNED_LONG + (int) ((mixed * bucketCount) >>> Integer.SIZE) * BUCKET_WAYS;
    }
}
