package io.kopra.core.watch;

import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.core.model.HistoryChain;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The effects of recently committed entries of all groups (journal/watch.md). Each has a record in the main ring, which
 * points to its group's previous one, so the only lasting state per group is the offset of its latest record.
 *
 * <p>A group's large entries may take a limited share of the main ring. Past that they go to an overflow ring, and their
 * records keep only the keys, so one group's upload evicts neither the history of other groups nor its own small entries.
 */
public final class ChangeHistory {
    /** The most entries that one read returns. */
    static final int MAX_READ_ENTRIES = 1_024;

    static final int MAX_SMALL_ENTRY_BYTES = 4 << 10;

    /** Between two calls of {@link #resetQuotas}, the large entries of a group get this fraction of the capacity. */
    private static final int QUOTA_DIVISOR = 128;

    /** The largest transaction's mutations, encoded. Even with the smallest heap, a node's overflow ring has room for them. */
    private static final int LARGEST_ENTRY_BYTES = 20 << 20;

    private static final int MAX_QUOTA_COUNT = 16_384;

    /** Records also point to the last one whose position is a multiple of this, which shortens a search. */
    private static final int CHECKPOINT_INTERVAL = 256;

    private static final int POSITION_FIELD = 0;
    private static final int PREVIOUS_DISTANCE_FIELD = 8;
    private static final int CHECKPOINT_DISTANCE_FIELD = 12;
    private static final int OVERFLOW_OFFSET_FIELD = 16;
    private static final int HISTORY_ID_FIELD = 24;
    private static final int PREVIOUS_HISTORY_ID_FIELD = 32;
    private static final int GROUP_HASH_FIELD = 40;
    private static final int LENGTH_FIELD = 44;
    private static final int HEADER_BYTES = 48;

    /** The offset of no record. */
    private static final long NO_OFFSET = 0;

    /** The overflow offset of an entry that is too large for the overflow ring. */
    private static final long DROPPED_OFFSET = -1;

    /** One larger entry is kept too. */
    private static final long MAX_DECODED_BYTES = 24 << 20;

    /** Bounds the event loop's time for large entries that the cache lacks: about 160,000 mutations. */
    private static final long MAX_TICK_DECODED_BYTES = 32 << 20;

    private static final int MAX_FREE_DECODING_BYTES = 64 << 10;

    private record DecodedEntry(CommittedEntry entry, int encodedBytes) {
        long estimateHeapBytes() {
            return encodedBytes
                    + (long) Limits.ROW_OVERHEAD_BYTES * (1 + entry.change().getMutationsCount());
        }
    }

    /** By record offset, least recently used first. The watchers of a group ask for the same entries, at different times. */
    private final LinkedHashMap<Long, DecodedEntry> decodedEntries = new LinkedHashMap<>(16, 0.75f, true);

    private long decodedBytes;
    private long tickDecodedBytes;
    private final ByteRing mainRing;
    private final ByteRing overflowRing;
    private final int quotaBytes;
    private final Map<String, Integer> usedQuotaBytes = new HashMap<>();

    public ChangeHistory(int capacityBytes, RandomGenerator random) {
        // An offset that an earlier process stored in a group's header must not point into these rings.
        long firstOffset = random.nextLong(1, 1L << 62);
        this.overflowRing = new ByteRing(
                capacityBytes < LARGEST_ENTRY_BYTES / 2
                        ? capacityBytes / 4
                        : Math.max(capacityBytes / 4, LARGEST_ENTRY_BYTES),
                firstOffset);
        this.mainRing = new ByteRing(capacityBytes - capacityBytes / 4, firstOffset);
        this.quotaBytes = capacityBytes / QUOTA_DIVISOR;
    }

    void refillDecodingBudget() {
        tickDecodedBytes = 0;
    }

    void resetQuotas() {
        usedQuotaBytes.clear();
    }

    /** Records a committed entry, and returns the group's new latest offset. */
    long appendChange(String groupId, EntryLink link, long latestOffset, ByteString effects) {
        long position = link.position();
        // A recovery may have replaced the state at the previous position without an entry.
        boolean isReplaced = isRecord(latestOffset, groupId, position - 1)
                && link.previousHistoryId() != HistoryChain.UNKNOWN_ID
                && link.previousHistoryId() != readField(latestOffset, HISTORY_ID_FIELD);
        long previousOffset = isReplaced ? NO_OFFSET : latestOffset;
        boolean isInline = effects.size() <= MAX_SMALL_ENTRY_BYTES || tryChargeQuota(groupId, effects.size());
        ByteString payload = isInline ? effects : CommittedEntry.removeValues(effects, MAX_SMALL_ENTRY_BYTES);
        if (HEADER_BYTES + payload.size() > mainRing.getCapacityBytes()) {
            return NO_OFFSET;
        }
        long checkpointOffset = NO_OFFSET;
        if (isRecord(previousOffset, groupId, position - 1)) {
            checkpointOffset = (position - 1) % CHECKPOINT_INTERVAL == 0
                    ? previousOffset
                    : readEarlierOffset(previousOffset, CHECKPOINT_DISTANCE_FIELD);
        }
        long offset = mainRing.allocateRecord(HEADER_BYTES + payload.size());
        payload.copyTo(mainRing.seekTo(offset)
                .putLong(position)
                .putInt(computeDistance(offset, previousOffset))
                .putInt(computeDistance(offset, checkpointOffset))
                .putLong(isInline ? NO_OFFSET : appendOverflow(effects))
                .putLong(link.historyId())
                .putLong(link.previousHistoryId())
                .putInt(groupId.hashCode())
                .putInt(payload.size()));
        return offset;
    }

    private boolean tryChargeQuota(String groupId, int byteCount) {
        if (usedQuotaBytes.size() >= MAX_QUOTA_COUNT) {
            resetQuotas();
        }
        int usedBytes = usedQuotaBytes.getOrDefault(groupId, 0) + byteCount;
        if (usedBytes > quotaBytes) {
            return false;
        }
        usedQuotaBytes.put(groupId, usedBytes);
        return true;
    }

    private long appendOverflow(ByteString allEffects) {
        ByteString effects = Integer.BYTES + allEffects.size() > LARGEST_ENTRY_BYTES
                ? CommittedEntry.removeInternalRows(allEffects)
                : allEffects;
        int recordBytes = Integer.BYTES + effects.size();
        if (recordBytes > overflowRing.getCapacityBytes()) {
            return DROPPED_OFFSET;
        }
        long offset = overflowRing.allocateRecord(recordBytes);
        effects.copyTo(overflowRing.seekTo(offset).putInt(effects.size()));
        return offset;
    }

    /**
     * Returns the entries of consecutive positions from {@code afterPosition + 1}, through the one that brings them to
     * {@code maxBytes}. Returns none if any position from there through {@code latestPosition} has no record, and
     * null if the first is large and this tick's budget for decoding is used up.
     */
    @Nullable
    List<CommittedEntry> readEntries(
            String groupId, long latestPosition, long latestOffset, long afterPosition, int maxBytes) {
        long[] offsets = findOffsets(groupId, latestPosition, latestOffset, afterPosition, MAX_READ_ENTRIES);

        List<CommittedEntry> entries = new ArrayList<>();
        // The entries of one read must not evict each other, or no two watches would share them.
        long heapBytes = 0;
        for (long byteCount = 0;
                entries.size() < offsets.length && byteCount < maxBytes && heapBytes < MAX_DECODED_BYTES / 3; ) {
            DecodedEntry decoded = tryDecodeRecord(offsets[entries.size()]);
            if (decoded == null) {
                return entries.isEmpty() ? null : entries;
            }
            entries.add(decoded.entry());
            byteCount += decoded.encodedBytes();
            heapBytes += decoded.estimateHeapBytes();
        }
        return entries;
    }

    /** Returns the history id of {@code position}, which is below {@code latestPosition}, or {@link HistoryChain#UNKNOWN_ID}. */
    long findHistoryId(String groupId, long latestPosition, long latestOffset, long position) {
        long[] offsets = findOffsets(groupId, latestPosition, latestOffset, position, 1);
        return offsets.length == 0 ? HistoryChain.UNKNOWN_ID : readField(offsets[0], PREVIOUS_HISTORY_ID_FIELD);
    }

    /** Returns the offsets of up to {@code maxCount} records from {@code afterPosition + 1} on, or none if a record is missing. */
    private long[] findOffsets(
            String groupId, long latestPosition, long latestOffset, long afterPosition, int maxCount) {
        long position = latestPosition;
        long offset = latestOffset;
        long[] offsets = new long[(int) Math.min(latestPosition - afterPosition, maxCount)];
        while (position > afterPosition) {
            if (!isRecord(offset, groupId, position)) {
                return new long[0];
            }
            if (position - afterPosition <= offsets.length) {
                offsets[(int) (position - afterPosition - 1)] = offset;
            }
            long checkpointPosition = (position - 1) / CHECKPOINT_INTERVAL * CHECKPOINT_INTERVAL;
            boolean canSkip = checkpointPosition >= afterPosition + offsets.length;
            offset = readEarlierOffset(offset, canSkip ? CHECKPOINT_DISTANCE_FIELD : PREVIOUS_DISTANCE_FIELD);
            position = canSkip ? checkpointPosition : position - 1;
        }
        return offsets;
    }

    private EntryLink readLink(long offset) {
        return new EntryLink(
                readField(offset, POSITION_FIELD),
                readField(offset, HISTORY_ID_FIELD),
                readField(offset, PREVIOUS_HISTORY_ID_FIELD));
    }

    private @Nullable DecodedEntry tryDecodeRecord(long recordOffset) {
        DecodedEntry decoded = decodedEntries.get(recordOffset);
        if (decoded != null) {
            return decoded;
        }
        long overflowOffset = readField(recordOffset, OVERFLOW_OFFSET_FIELD);
        boolean isInOverflow = overflowRing.containsBytes(overflowOffset, Integer.BYTES);
        boolean isLarge =
                (isInOverflow ? overflowRing.seekTo(overflowOffset) : mainRing.seekTo(recordOffset + LENGTH_FIELD))
                                .getInt()
                        > MAX_FREE_DECODING_BYTES;
        if (isLarge && tickDecodedBytes >= MAX_TICK_DECODED_BYTES) {
            return null;
        }
        ByteString effects = isInOverflow
                ? readPayload(overflowRing, overflowOffset)
                : readPayload(mainRing, recordOffset + LENGTH_FIELD);
        decoded = new DecodedEntry(
                CommittedEntry.decodeEntry(
                        readLink(recordOffset), effects, isInOverflow || overflowOffset == NO_OFFSET),
                effects.size());
        decodedBytes += decoded.estimateHeapBytes();
        tickDecodedBytes += isLarge ? decoded.estimateHeapBytes() : 0;
        while (decodedBytes > MAX_DECODED_BYTES && !decodedEntries.isEmpty()) {
            decodedBytes -= decodedEntries.pollFirstEntry().getValue().estimateHeapBytes();
        }
        decodedEntries.put(recordOffset, decoded);
        return decoded;
    }

    private static ByteString readPayload(ByteRing ring, long lengthOffset) {
        return ring.copyBytes(
                lengthOffset + Integer.BYTES, ring.seekTo(lengthOffset).getInt());
    }

    private boolean isRecord(long offset, String groupId, long position) {
        return mainRing.containsBytes(offset, HEADER_BYTES)
                && readField(offset, POSITION_FIELD) == position
                && mainRing.seekTo(offset + GROUP_HASH_FIELD).getInt() == groupId.hashCode();
    }

    private long readField(long offset, int field) {
        return mainRing.seekTo(offset + field).getLong();
    }

    /** Returns 0 if the record at {@code earlierOffset} has left the main ring. */
    private int computeDistance(long offset, long earlierOffset) {
        return earlierOffset < offset && mainRing.containsBytes(earlierOffset, HEADER_BYTES)
                ? Math.toIntExact(offset - earlierOffset)
                : 0;
    }

    private long readEarlierOffset(long offset, int distanceField) {
        int distance = mainRing.seekTo(offset + distanceField).getInt();
        return distance == 0 ? NO_OFFSET : offset - distance;
    }
}
