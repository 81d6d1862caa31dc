package io.kopra.storage.groupstore;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Chooses the victims: segments whose live pages a checkpoint moves, so that their files can be deleted. */
final class CleaningPolicy {
    /** Garbage in a younger segment does not count, because more of its pages are about to be replaced. */
    static final Duration MIN_AGE = Duration.ofMinutes(2);

    /** Above this, a checkpoint that runs anyway also cleans. */
    private static final double TARGET_GARBAGE_FRACTION = 0.25;

    /** A checkpoint runs for cleaning alone at this multiple of the target. */
    private static final double TRIGGER_FACTOR = 1.1;

    private static final double TARGET_GARBAGE_FRACTION_ON_FULL_DISK = 0.02;

    /** A lightly loaded node would otherwise add two files a minute. */
    private static final int MAX_SMALL_SEGMENT_COUNT = 32;

    private static final int SMALL_SEGMENTS_PER_FULL_ONE = 32;

    /**
     * The result.
     *
     * @param victims the most important first
     * @param isDue whether the victims justify a checkpoint of their own
     * @param foldsEagerly see {@link CheckpointOutput}
     * @param sweepBytes the size of a step of the {@link ErasureSweep}, or 0
     */
    record Plan(List<Segment> victims, boolean isDue, boolean foldsEagerly, long sweepBytes) {
        static final Plan NONE = new Plan(List.of(), false, false);

        Plan(List<Segment> victims, boolean isDue, boolean foldsEagerly) {
            this(victims, isDue, foldsEagerly, 0);
        }
    }

    private final GroupStoreSettings settings;

    CleaningPolicy(GroupStoreSettings settings) {
        this.settings = settings;
    }

    /**
     * Plans the cleaning of one checkpoint.
     *
     * @param segments oldest first
     * @param writtenBytes what the previous checkpoint wrote apart from cleaning, which must keep up with that
     * @param isSweepUrgent whether the sweep is not paced, and so can replace much of the store within {@link #MIN_AGE}
     */
    Plan planCleaning(
            List<Segment> segments, long nowMillis, long writtenBytes, SpaceBudget.Limits limits, boolean isSweepUrgent)
            throws IOException {
        Set<Segment> victims = new LinkedHashSet<>();
        boolean isDue =
                addGarbageVictims(segments, nowMillis, limits, isSweepUrgent || limits.isShortOfSpace(), victims);

        List<Segment> small = listSmallSegments(segments);
        if (small.size() > MAX_SMALL_SEGMENT_COUNT) {
            victims.addAll(small);
        }
        // The moved pages take space before the victims free any.
        long budgetBytes = limits.isDiskFull()
                ? Math.max(settings.segmentBytes() / 4, 2 * writtenBytes)
                : Math.min(
                        limits.unreservedStepBytes(),
                        Math.max(settings.segmentBytes(), 2 * Math.max(settings.memtableBytes(), writtenBytes)));
        return new Plan(
                limitVictims(victims, Math.min(budgetBytes, limits.stepBytes()), limits.stepBytes()),
                isDue,
                limits.isDiskFull());
    }

    /** Returns the segments that merging would make fewer, which excludes those with a large summary. */
    private List<Segment> listSmallSegments(List<Segment> segments) throws IOException {
        List<Segment> small = new ArrayList<>();
        for (Segment segment : segments) {
            if (segment.usage.pageBytes() < settings.segmentBytes() / SMALL_SEGMENTS_PER_FULL_ONE
                    && segment.readSummaryContentBytes()
                            < SegmentSummary.computeMaxBytes(settings.segmentBytes()) / 2) {
                small.add(segment);
            }
        }
        return small;
    }

    /**
     * Adds the cheapest segments until the rest meet the target and the shortfall is covered. Returns whether there is a shortfall,
     * or the trigger is exceeded.
     */
    private boolean addGarbageVictims(
            List<Segment> segments,
            long nowMillis,
            SpaceBudget.Limits limits,
            boolean ignoresAge,
            Set<Segment> victims) {
        List<Segment> candidates = segments.stream()
                .filter(segment -> segment.firstCheckpoint > limits.pinnedCheckpointNumber())
                .filter(segment -> ignoresAge || getAgeMillis(segment, nowMillis) >= MIN_AGE.toMillis())
                .collect(Collectors.toCollection(ArrayList::new));
        long liveBytes = segments.stream()
                .mapToLong(segment -> segment.usage.liveBytes())
                .sum();
        long garbageBytes = candidates.stream()
                .mapToLong(segment -> segment.usage.getGarbageBytes())
                .sum();
        double fraction = limits.isDiskFull() ? TARGET_GARBAGE_FRACTION_ON_FULL_DISK : TARGET_GARBAGE_FRACTION;
        double targetBytes = Math.max(settings.segmentBytes() / 64.0, liveBytes * fraction / (1 - fraction));
        boolean isDue = garbageBytes > TRIGGER_FACTOR * targetBytes;
        if (limits.shortfallBytes() > 0 && garbageBytes > settings.segmentBytes() / 64) {
            isDue = true;
            targetBytes = Math.clamp((double) (garbageBytes - limits.shortfallBytes()), 0, targetBytes);
        }
        if (garbageBytes > targetBytes) {
            // A young segment soon gets emptier by itself.
            candidates.sort(Comparator.comparingDouble(segment -> segment.usage.computeCostPerFreedByte()
                    / (ignoresAge ? 1 : Math.sqrt((double) getAgeMillis(segment, nowMillis)))));
        }
        for (int index = 0; garbageBytes > targetBytes; index++) {
            victims.add(candidates.get(index));
            garbageBytes -= candidates.get(index).usage.getGarbageBytes();
        }
        return isDue;
    }

    /** The last victim may exceed {@code budgetBytes}. Otherwise a steady supply of cheap, small segments would exclude all large ones. */
    private static List<Segment> limitVictims(Set<Segment> victims, long budgetBytes, long spareBytes) {
        List<Segment> selected = new ArrayList<>();
        long movedBytes = 0;
        for (Segment victim : victims) {
            long liveBytes = victim.usage.liveBytes();
            if (Math.min(liveBytes, victim.usage.estimateMovedBytes() - liveBytes) > spareBytes) {
                continue; // It would take several checkpoints, and the space of its values until the last.
            }
            selected.add(victim);
            movedBytes += victim.usage.estimateMovedBytes();
            if (movedBytes >= budgetBytes) {
                break;
            }
        }
        return selected;
    }

    /** A segment that was written while the clock was ahead must not stay young for good. */
    static long getAgeMillis(Segment segment, long nowMillis) {
        return Math.abs(nowMillis - segment.usage.creationMillis());
    }
}
