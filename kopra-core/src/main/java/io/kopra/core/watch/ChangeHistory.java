package io.kopra.core.watch;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The effects of recently committed entries of all groups, in one off-heap ring buffer. Each record points to its
 * group's previous one, so the only state per group is the offset of its latest record.
 *
 * <p>Offsets count bytes and never repeat, so an overwritten record is recognized by its offset alone. They start at a
 * random value, so an offset that an earlier process stored does not point into this buffer.
 */
public final class ChangeHistory {
    /** The most entries that one read returns. */
    static final int MAX_READ_ENTRIES = 1_024;

    /** Records also point to the last one whose position is a multiple of this, which shortens a search. */
    private static final int CHECKPOINT_INTERVAL = 256;

    private static final int POSITION_FIELD = 0;
    private static final int PREVIOUS_OFFSET_FIELD = 8;
    private static final int CHECKPOINT_OFFSET_FIELD = 16;
    private static final int GROUP_HASH_FIELD = 24;
    private static final int LENGTH_FIELD = 28;
    private static final int HEADER_BYTES = 32;

    /** The offset of no record. */
    private static final long NO_OFFSET = 0;

    private final ByteBuffer buffer;
    private final long firstOffset;
    private long endOffset;

    public ChangeHistory(int capacityBytes, RandomGenerator random) {
        this.buffer = ByteBuffer.allocateDirect(capacityBytes);
        this.firstOffset = random.nextLong(1, 1L << 62);
        this.endOffset = firstOffset;
    }

    /**
     * Records a committed entry, and returns the group's new latest offset. An entry above half of the capacity is not
     * kept, because it would evict the history of every other group.
     */
    public long appendChange(String groupId, long position, long previousOffset, ByteString effects) {
        int recordBytes = HEADER_BYTES + effects.size();
        if (recordBytes > buffer.capacity() / 2) {
            return NO_OFFSET;
        }
        long checkpointOffset = NO_OFFSET;
        if (isRecord(previousOffset, groupId, position - 1)) {
            checkpointOffset = (position - 1) % CHECKPOINT_INTERVAL == 0
                    ? previousOffset
                    : readField(previousOffset, CHECKPOINT_OFFSET_FIELD);
        }
        int remainingBytes = buffer.capacity() - computeIndex(endOffset);
        long offset = recordBytes <= remainingBytes ? endOffset : endOffset + remainingBytes;
        endOffset = offset + recordBytes;
        buffer.position(computeIndex(offset))
                .putLong(position)
                .putLong(previousOffset)
                .putLong(checkpointOffset)
                .putInt(groupId.hashCode())
                .putInt(effects.size());
        effects.copyTo(buffer);
        return offset;
    }

    /**
     * Returns the effects of consecutive positions from {@code afterPosition + 1}, through the one that brings them to
     * {@code maxBytes}. Returns none if any position from there through {@code latestPosition} is not retained.
     */
    List<ByteString> readEffects(
            String groupId, long latestPosition, long latestOffset, long afterPosition, int maxBytes) {
        long position = latestPosition;
        long offset = latestOffset;
        long[] offsets = new long[(int) Math.min(latestPosition - afterPosition, MAX_READ_ENTRIES)];
        while (position > afterPosition) {
            if (!isRecord(offset, groupId, position)) {
                return List.of();
            }
            if (position - afterPosition <= offsets.length) {
                offsets[(int) (position - afterPosition - 1)] = offset;
            }
            long checkpointPosition = (position - 1) / CHECKPOINT_INTERVAL * CHECKPOINT_INTERVAL;
            boolean canSkip = checkpointPosition >= afterPosition + offsets.length;
            offset = readField(offset, canSkip ? CHECKPOINT_OFFSET_FIELD : PREVIOUS_OFFSET_FIELD);
            position = canSkip ? checkpointPosition : position - 1;
        }
        List<ByteString> effectsList = new ArrayList<>();
        for (long byteCount = 0; effectsList.size() < offsets.length && byteCount < maxBytes; ) {
            int index = computeIndex(offsets[effectsList.size()]);
            byte[] effects = new byte[buffer.getInt(index + LENGTH_FIELD)];
            buffer.get(index + HEADER_BYTES, effects);
            effectsList.add(UnsafeByteOperations.unsafeWrap(effects));
            byteCount += effects.length;
        }
        return effectsList;
    }

    private boolean isRecord(long offset, String groupId, long position) {
        return offset >= Math.max(firstOffset, endOffset - buffer.capacity())
                && offset < endOffset
                && computeIndex(offset) <= buffer.capacity() - HEADER_BYTES
                && readField(offset, POSITION_FIELD) == position
                && buffer.getInt(computeIndex(offset) + GROUP_HASH_FIELD) == groupId.hashCode();
    }

    private long readField(long offset, int field) {
        return buffer.getLong(computeIndex(offset) + field);
    }

    private int computeIndex(long offset) {
        return (int) ((offset - firstOffset) % buffer.capacity());
    }
}
