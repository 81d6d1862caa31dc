package io.kopra.storage.groupstore;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The store's one account of the free disk space. A checkpoint is atomic and frees nothing before it ends, while a write of a few
 * bytes may rewrite a whole leaf. One that can never fit would block all later ones, and so all deletes.
 *
 * <p>The sweep and conversions use the space above {@link DiskReserve#thresholdBytes}. Memtables, which on a full disk have mostly
 * deletes, use the spare space, which excludes {@link DiskReserve#protectedBytes} and one cleaning. Cleaning may use all of it.
 */
final class SpaceBudget {
    /** One memtable's checkpoint may take this part of the space that is free or garbage. */
    private static final int SPARE_BYTES_PER_CHECKPOINT_BYTE = 3;

    /** About the most row writes that one run of batches has. */
    private static final int MAX_RUN_WRITE_COUNT = 256 << 10;

    /** A segment with less garbage than this part of its pages is cleaned for space only if the total is large. */
    private static final int MAX_PAGE_BYTES_PER_GARBAGE_BYTE = 100;

    private final GroupStoreSettings settings;
    private final SegmentSet segments;
    private final Generations generations;
    private final LongSupplier freeBytes;
    private volatile boolean isDiskFull;
    private volatile DiskReserve reserve = DiskReserve.NONE;

    /**
     * What the plan of one checkpoint may use.
     *
     * @param shortfallBytes the garbage to free so that the next checkpoints leave the reserve alone, if positive
     * @param stepBytes see {@link #computeStepBytes}
     * @param unreservedStepBytes like {@code stepBytes}, of the space above the reserve
     * @param erasureBytes what the cleaning of a segment may write only to erase it. It does not make the disk count as full
     * @param pinnedCheckpointNumber cleaning a segment of this checkpoint would free nothing yet; negative if there is none
     */
    record Limits(
            boolean isDiskFull,
            long shortfallBytes,
            long stepBytes,
            long unreservedStepBytes,
            long erasureBytes,
            int pinnedCheckpointNumber) {
        boolean isShortOfSpace() {
            return isDiskFull || shortfallBytes > 0;
        }
    }

    SpaceBudget(GroupStoreSettings settings, SegmentSet segments, Generations generations, LongSupplier freeBytes) {
        this.generations = generations;
        this.settings = settings;
        this.segments = segments;
        this.freeBytes = freeBytes;
    }

    void setDiskFull(boolean value) {
        isDiskFull = value;
    }

    void setReserve(DiskReserve value) {
        reserve = value;
    }

    Limits computeLimits(boolean countsAsFull) {
        long unreservedBytes = computeUnreservedBytes();
        // A checkpoint has a step of the sweep, a step of cleaning, and a memtable with the victim that ends that step.
        long headroomBytes = SPARE_BYTES_PER_CHECKPOINT_BYTE * (getCleaningBytes() + settings.memtableBytes());
        boolean isShort = countsAsFull || unreservedBytes < headroomBytes;
        return new Limits(
                countsAsFull,
                isShort ? Math.min(headroomBytes - unreservedBytes, computeReclaimableBytes()) : 0,
                computeStepBytes(),
                Math.max(getMinBudgetBytes(), unreservedBytes / SPARE_BYTES_PER_CHECKPOINT_BYTE),
                countsAsFull ? computeSpareBytes() : Math.min(unreservedBytes, computeSpareBytes()),
                isShort ? findPinnedCheckpointNumber() : -1);
    }

    /** Returns the newest checkpoint whose snapshots keep more dead segments than one cleaning writes, or -1. */
    private int findPinnedCheckpointNumber() {
        return generations.listCheckpointNumbers().reversed().stream()
                .filter(number -> segments.measureDeadBytes(number) > getCleaningBytes())
                .findFirst()
                .orElse(-1);
    }

    /** Cleaning replaces the ancestors of the pages that it moves, so it cannot remove the last garbage. */
    private long computeReclaimableBytes() {
        return segments.getGarbageBytes() - getCleaningBytes();
    }

    private long computeUnreservedBytes() {
        return freeBytes.getAsLong() - reserve.thresholdBytes();
    }

    /** Any thread may call this. */
    long computeSpareBytes() {
        return freeBytes.getAsLong() - reserve.protectedBytes() - getCleaningBytes();
    }

    /** Returns whether the free space is well above what the conversion of all leaves could add. */
    boolean hasSpaceForConversion() {
        return !isDiskFull
                && computeUnreservedBytes() > 2 * segments.getFileBytes() / ValueWriter.MIN_LEAF_BYTES_PER_ADDED_BYTE;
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
        return estimateCheckpointBytes(memtable, 0) <= computeSpareBytes();
    }

    /**
     * Returns whether cleaning must precede the checkpoint of {@code memtable}. The last garbage costs many times its size, and the
     * memtable may have the deletes that free the space. So it is cleaned only if a later cleaning would not fit otherwise.
     */
    boolean needsCleaningBefore(Memtable memtable, long sweepBytes) {
        long availableBytes =
                computeReclaimableBytes() > 0 ? computeSpareBytes() : freeBytes.getAsLong() - getCleaningBytes();
        return estimateCheckpointBytes(memtable, sweepBytes) > availableBytes;
    }

    /** A step of the sweep may end with the fold of a group. */
    private long estimateCheckpointBytes(Memtable memtable, long sweepBytes) {
        return estimateRewrittenBytes(memtable.getRowWriteCount()) + memtable.getPublishedBytes() + 2 * sweepBytes;
    }

    /** Returns the most row writes of one slice, if a memtable does not fit as a whole. */
    long computeSliceWriteCount() {
        return computeStepBytes() / settings.pageBytes();
    }

    /** Returns what one checkpoint may rewrite for work that can be divided. */
    long computeStepBytes() {
        return Math.max(getMinBudgetBytes(), computeSpareBytes() / SPARE_BYTES_PER_CHECKPOINT_BYTE);
    }

    /** Returns the budget of a checkpoint's {@link Victims}. */
    long computePointerPageBytes() {
        return Math.min(computeStepBytes(), 2L * settings.memtableBytes());
    }

    /**
     * Returns what a checkpoint can write and still leave the space that cleaning needs, once {@code victims} are deleted. Until then
     * it may take that space, but no protected space.
     */
    long computeMaxBytes(List<Segment> victims) {
        long victimBytes = victims.stream()
                .mapToLong(victim -> victim.usage.getFileBytes())
                .sum();
        return LongMath.saturatedAdd(computeSpareBytes(), Math.min(victimBytes, getCleaningBytes()));
    }

    /** Returns the most that any checkpoint may write. It frees nothing until the index has had the space to flush. */
    long computeWritableBytes() {
        return freeBytes.getAsLong() - settings.segmentBytes() / 8;
    }

    /** Returns the cheapest segments whose live pages fit in the free space, and in one new segment. */
    List<Segment> selectVictims() {
        int pinnedCheckpointNumber = findPinnedCheckpointNumber();
        boolean takesAnyGarbage = computeReclaimableBytes() > 0;
        List<Segment> candidates = segments.getLiveSegments().stream()
                .filter(segment -> segment.firstCheckpoint > pinnedCheckpointNumber)
                .filter(segment -> segment.usage.getGarbageBytes()
                        > (takesAnyGarbage ? 0 : segment.usage.pageBytes() / MAX_PAGE_BYTES_PER_GARBAGE_BYTE))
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
        long spareBytes = computeSpareBytes();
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
