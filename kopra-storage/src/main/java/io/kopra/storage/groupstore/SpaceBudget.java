package io.kopra.storage.groupstore;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Keeps checkpoints within the free disk space. A checkpoint is atomic and frees nothing before it ends, while a write of a few
 * bytes may rewrite a whole leaf. One that can never fit would block all later ones, and so all deletes.
 */
final class SpaceBudget {
    /** One memtable's checkpoint may take this part of the space that is free or garbage. */
    private static final int SPARE_BYTES_PER_CHECKPOINT_BYTE = 3;

    /** About the most row writes that one run of batches has. */
    private static final int MAX_RUN_WRITE_COUNT = 256 << 10;

    /** A segment with less garbage than this part of its pages is not worth cleaning for space. */
    private static final int MAX_PAGE_BYTES_PER_GARBAGE_BYTE = 100;

    private final GroupStoreSettings settings;
    private final SegmentSet segments;
    private final LongSupplier freeBytes;
    private volatile boolean isDiskFull;

    SpaceBudget(GroupStoreSettings settings, SegmentSet segments, LongSupplier freeBytes) {
        this.settings = settings;
        this.segments = segments;
        this.freeBytes = freeBytes;
    }

    void setDiskFull(boolean value) {
        isDiskFull = value;
    }

    /** Returns whether the free space is well above what the conversion of all leaves could add. */
    boolean hasSpaceForConversion() {
        return !isDiskFull
                && freeBytes.getAsLong() > 2 * segments.getFileBytes() / ValueWriter.MIN_LEAF_BYTES_PER_ADDED_BYTE;
    }

    /** Returns whether {@code memtable} should take no more writes, whatever its size. */
    boolean isExhaustedBy(Memtable memtable) {
        return estimateRewrittenBytes(memtable.getRowWriteCount()) > computeBudgetBytes();
    }

    /** Returns whether one run of batches could exceed the budget. */
    boolean isTight() {
        return estimateRewrittenBytes(MAX_RUN_WRITE_COUNT) > computeBudgetBytes();
    }

    /** Returns whether the checkpoint of {@code memtable} leaves the space that cleaning needs afterwards. */
    boolean hasSpaceFor(Memtable memtable) {
        return hasSpaceFor(memtable, 0);
    }

    /** Also counts a step of the sweep, which may end with the fold of a group. */
    boolean hasSpaceFor(Memtable memtable, long sweepBytes) {
        return estimateRewrittenBytes(memtable.getRowWriteCount()) + memtable.getPublishedBytes() + 2 * sweepBytes
                <= freeBytes.getAsLong() - getCleaningBytes();
    }

    /** Returns the most row writes of one slice, if a memtable does not fit as a whole. */
    long computeSliceWriteCount() {
        return computeStepBytes() / settings.pageBytes();
    }

    /** Returns what one checkpoint may rewrite for work that can be divided. */
    long computeStepBytes() {
        long spareBytes = freeBytes.getAsLong() - getCleaningBytes();
        return Math.max(getMinBudgetBytes(), spareBytes / SPARE_BYTES_PER_CHECKPOINT_BYTE);
    }

    /** Returns the budget of a checkpoint's {@link Victims}. */
    long computePointerPageBytes() {
        return Math.min(computeStepBytes(), 2L * settings.memtableBytes());
    }

    /** Returns what a checkpoint can write and still leave the space that cleaning needs, once {@code victims} are deleted. */
    long computeMaxBytes(List<Segment> victims) {
        long victimBytes = victims.stream()
                .mapToLong(victim -> victim.usage.getFileBytes())
                .sum();
        return LongMath.saturatedAdd(freeBytes.getAsLong() - getCleaningBytes(), victimBytes);
    }

    /** Returns the most that any checkpoint may write. It frees nothing until the index has had the space to flush. */
    long computeWritableBytes() {
        return freeBytes.getAsLong() - settings.segmentBytes() / 8;
    }

    /** Returns the cheapest segments whose live pages fit in the free space, and in one new segment. */
    List<Segment> selectVictims() {
        List<Segment> candidates = segments.getLiveSegments().stream()
                .filter(segment ->
                        segment.usage.getGarbageBytes() > segment.usage.pageBytes() / MAX_PAGE_BYTES_PER_GARBAGE_BYTE)
                .sorted(Comparator.comparingDouble(segment -> segment.usage.computeCostPerFreedByte()))
                .toList();
        long remainingBytes = Math.min(computeWritableBytes() / 8 * 7, getCleaningBytes());
        List<Segment> victims = new ArrayList<>();
        for (Segment candidate : candidates) {

            if (candidate.usage.estimateMovedBytes() <= remainingBytes) {
                remainingBytes -= candidate.usage.estimateMovedBytes();
                victims.add(candidate);
            } else if (!victims.isEmpty()) {
                break;
            }
        }
        return victims;
    }

    private long estimateRewrittenBytes(long rowWriteCount) {
        return Math.min(rowWriteCount * settings.pageBytes(), segments.getFileBytes() - segments.getGarbageBytes());
    }

    private long computeBudgetBytes() {
        long spareBytes = freeBytes.getAsLong() - getCleaningBytes();
        return Math.max(
                getMinBudgetBytes(),
                spareBytes / SPARE_BYTES_PER_CHECKPOINT_BYTE
                        + segments.getGarbageBytes() / SPARE_BYTES_PER_CHECKPOINT_BYTE);
    }

    private long getMinBudgetBytes() {
        return settings.segmentBytes() / 8;
    }

    /** Cleaning copies the live pages of a whole segment, and their ancestors, before it deletes the file. */
    long getCleaningBytes() {
        return settings.segmentBytes() + settings.segmentBytes() / 4L;
    }
}
