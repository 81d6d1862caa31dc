package io.kopra.storage.groupstore;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The position and the pace of the sweep that rewrites every group, in key order, once in each erasure period. A whole pass empties
 * all segments that are older than its start. No checkpoint copies a hidden row, so those segments have the only copies of old values.
 *
 * <p>Checkpoints do copy a deleted key until its tombstone is folded: with the tombstone, as a separator, and into summaries. So a
 * <i>fold pass</i> folds every group that has a tombstone, and only the segments from after its end count as free of deleted keys.
 */
final class ErasureSweep {
    /** In {@link IndexTable#SEGMENTS}, after all segment numbers. */
    private static final byte[] POSITION_KEY = Ints.toByteArray(-1);
    /** A segment of this age, in periods, shows that the sweep is behind, as after an upgrade, an import or a stop. */
    private static final double LATE_AGE = 1.1;

    private static final int LATE_SPEED_FACTOR = 5;
    /** From this age on, the sweep is not paced. */
    private static final double OVERDUE_AGE = LATE_AGE + 1.0 / LATE_SPEED_FACTOR;

    private static final int FOLD_PASSES_PER_PERIOD = 5;

    private static final int MIN_STEPS_PER_PASS = 16;
    private static final int MAX_STEP_MEMTABLES = 4;

    /** An unpaced step is smaller by this factor while cleaning is behind, since all that it rewrites becomes garbage. */
    private static final int CLEANING_SLOWDOWN_FACTOR = 16;

    /** On a disk that is short of space, cleaning precedes the sweep, but for at most this many consecutive plans. */
    private static final int MAX_DEFERRAL_COUNT = 64;

    /** While the sweep is deferred, a step of a requested fold pass may take this part of the space that an erasure may use. */
    private static final int SPARE_BYTES_PER_FOLD_BYTE = 3;

    /** What one checkpoint sweeps. Its writer advances the fields. */
    static final class Step {
        /** A group key and a row key, or empty at the start and the end of a pass. */
        ByteString position;

        long remainingBytes;

        /** The key of the next group of the fold pass, or null if none is running. */
        @Nullable
        ByteString foldPosition;

        long maxFoldBytes;
        private final long maxBytes;
        private final int lastOldNumber;
        private final boolean isRequested;

        private Step(ByteString position, long maxBytes, int lastOldNumber, boolean isRequested) {
            this.isRequested = isRequested;
            this.position = position;
            this.remainingBytes = maxBytes;
            this.maxBytes = maxBytes;
            this.lastOldNumber = lastOldNumber;
        }

        /** Returns whether this finished step has ended a pass that must have emptied {@code segment}. */
        boolean hasEmptied(Segment segment) {
            return maxBytes > 0 && position.isEmpty() && segment.number <= lastOldNumber;
        }

        void writePosition(IndexStore.Batch batch) throws IOException {
            // The row key may be a deleted one, and a requested erasure may end without another step.
            ByteString storedPosition = isRequested ? GroupKey.extractGroupKey(position) : position;
            batch.writeValue(
                    IndexTable.SEGMENTS, POSITION_KEY, storedPosition.isEmpty() ? null : storedPosition.toByteArray());
        }
    }

    private final GroupStoreSettings settings;
    private final SegmentSet segments;
    private ByteString position;
    /** The last segment from before the running pass, or 0 if an earlier process has started that. */
    private int lastOldNumber;
    /** How far the sweep is behind its pace. */
    private double dueBytes;

    private long lastPlanMillis;
    private boolean isLate;
    private boolean isUrgent;
    private int deferralCount;

    /** See {@link Step#foldPosition}. It is not stored, so a new process starts a new fold pass. */
    private @Nullable ByteString foldPosition = ByteString.EMPTY;

    private long foldStartMillis;
    /** Whether a requested erasure waits for the end of the fold pass. */
    private boolean isFoldRequested;

    ErasureSweep(GroupStoreSettings settings, SegmentSet segments, IndexStore.View view, long nowMillis) {
        this.settings = settings;
        this.segments = segments;
        this.position = Objects.requireNonNullElse(view.getValue(IndexTable.SEGMENTS, POSITION_KEY), ByteString.EMPTY);
        this.lastPlanMillis = nowMillis;
        this.foldStartMillis = nowMillis;
    }

    /** Returns whether the last plan was of a requested or overdue pass. */
    boolean isUrgent() {
        return isUrgent;
    }

    /** Restarts both passes. All segments that exist at the end of the fold pass must then be emptied. */
    void startErasure() {
        position = ByteString.EMPTY;
        foldPosition = ByteString.EMPTY;
        isFoldRequested = true;
    }

    void cancelErasure() {
        isFoldRequested = false;
        segments.setNeedsErasure(false);
    }

    /** Returns whether a requested erasure has groups to fold or segments to empty. */
    boolean isErasing() {
        return isFoldRequested || segments.getLiveSegments().stream().anyMatch(Segment::needsErasure);
    }

    /** Returns {@code plan} with the step that is due, as far as {@code limits} allow one. */
    CleaningPolicy.Plan addStep(CleaningPolicy.Plan plan, long nowMillis, SpaceBudget.Limits limits) {
        boolean isRequested = isErasing();
        long liveBytes = 0;
        long maxAgeMillis = 0;
        for (Segment segment : segments.getLiveSegments()) {
            liveBytes += segment.usage.liveBytes();
            maxAgeMillis = Math.max(maxAgeMillis, CleaningPolicy.getAgeMillis(segment, nowMillis));
        }
        double periodMillis = (double) settings.erasurePeriod().toMillis();
        boolean wasLate = isLate;
        isLate = maxAgeMillis > LATE_AGE * periodMillis;
        double passFraction = Math.abs(nowMillis - lastPlanMillis) / periodMillis * (isLate ? LATE_SPEED_FACTOR : 1);
        dueBytes = wasLate && !isLate ? 0 : Math.min((double) liveBytes, dueBytes + passFraction * liveBytes);
        lastPlanMillis = nowMillis;
        if (foldPosition == null && Math.abs(nowMillis - foldStartMillis) >= periodMillis / FOLD_PASSES_PER_PERIOD) {
            foldPosition = ByteString.EMPTY;
            foldStartMillis = nowMillis;
        }

        long maxStepBytes = (long) MAX_STEP_MEMTABLES * settings.memtableBytes();
        long largeStepBytes = Math.min(maxStepBytes / 2, liveBytes / MIN_STEPS_PER_PASS + 1);
        isUrgent = isRequested || maxAgeMillis > OVERDUE_AGE * periodMillis;
        long urgentStepBytes = maxStepBytes / 2 / (plan.isDue() ? CLEANING_SLOWDOWN_FACTOR : 1);
        long stepBytes = Math.clamp((long) dueBytes, isUrgent ? urgentStepBytes : 0, maxStepBytes);
        // A smaller step would end with small segments.
        if (!isUrgent && stepBytes < Math.min(settings.segmentBytes(), largeStepBytes)) {
            return plan;
        }
        long totalBytes = Math.min(
                foldPosition == null || isFoldOnly() ? stepBytes : 2 * stepBytes,
                Math.min(limits.stepBytes(), limits.unreservedStepBytes()));
        CleaningPolicy.Plan substitutePlan = null;
        if (isUrgent && limits.isShortOfSpace()) {
            substitutePlan =
                    isFoldRequested ? planFoldStep(totalBytes, limits) : planErasureByCleaning(plan, nowMillis, limits);
        }
        // A full disk allows only steps of the minimum size, whose small files add padding and no garbage that cleaning
        // could free.
        boolean prefersCleaning = substitutePlan != null && limits.isDiskFull() && foldPosition == null;
        if (deferStep(limits, prefersCleaning)) {
            boolean cleansGarbage = limits.shortfallBytes() > 0 && deferralCount % 2 == 0;
            return substitutePlan == null || cleansGarbage ? plan : substitutePlan;
        }
        return new CleaningPolicy.Plan(
                plan.victims(),
                plan.isDue() || isUrgent || stepBytes >= largeStepBytes,
                plan.foldsEagerly() || isRequested,
                totalBytes);
    }

    /** Returns a plan with only a step of {@code stepBytes} for the requested fold pass, or null if that does not fit. */
    private static CleaningPolicy.@Nullable Plan planFoldStep(long stepBytes, SpaceBudget.Limits limits) {
        return limits.pinnedCheckpointNumber() < 0 && stepBytes <= limits.erasureBytes() / SPARE_BYTES_PER_FOLD_BYTE
                ? new CleaningPolicy.Plan(List.of(), true, true, stepBytes)
                : null;
    }

    /**
     * Returns a plan that cleans one segment which the urgent pass must empty, or null if none fits. A step's garbage is spread
     * over many segments, so with little free space each step would cost the cleaning of all of them. Cleaning empties a segment once.
     */
    private CleaningPolicy.@Nullable Plan planErasureByCleaning(
            CleaningPolicy.Plan plan, long nowMillis, SpaceBudget.Limits limits) {
        double overdueMillis = OVERDUE_AGE * settings.erasurePeriod().toMillis();
        return segments.getLiveSegments().stream()
                .filter(segment -> segment.firstCheckpoint > limits.pinnedCheckpointNumber())
                .filter(segment ->
                        segment.needsErasure() || CleaningPolicy.getAgeMillis(segment, nowMillis) > overdueMillis)
                .min(Comparator.comparingDouble(segment -> segment.usage.computeCostPerFreedByte()))
                .filter(segment -> segment.usage.estimateMovedBytes() <= limits.erasureBytes())
                .map(segment -> new CleaningPolicy.Plan(List.of(segment), true, plan.foldsEagerly()))
                .orElse(null);
    }

    /** Returns whether the step waits for cleaning, or for the end of a snapshot that prevents cleaning. */
    private boolean deferStep(SpaceBudget.Limits limits, boolean prefersCleaning) {
        if (limits.pinnedCheckpointNumber() >= 0) {
            return true;
        }
        deferralCount = (limits.shortfallBytes() > 0 || prefersCleaning) && deferralCount < MAX_DEFERRAL_COUNT
                ? deferralCount + 1
                : 0;
        return deferralCount > 0;
    }

    /** A requested erasure rewrites what the sweep writes before the fold pass ends, which it often does in its first step. */
    private boolean isFoldOnly() {
        return isFoldRequested && foldPosition != null && !foldPosition.isEmpty();
    }

    /** Returns a step in which the sweep and a running fold pass share {@code maxBytes}. */
    Step startStep(long maxBytes) {
        long sweepBytes = foldPosition == null ? maxBytes : isFoldOnly() ? 0 : maxBytes / 2;
        Step step = new Step(
                position, sweepBytes, position.isEmpty() ? segments.getLastNumber() : lastOldNumber, isErasing());
        step.foldPosition = foldPosition;
        step.maxFoldBytes = maxBytes - sweepBytes;
        return step;
    }

    /** Called once the checkpoint of {@code step} is committed, and before {@link SegmentSet#commitChanges} adds its segments. */
    void finishStep(Step step) {
        foldPosition = step.foldPosition;
        if (isFoldRequested && foldPosition == null) {
            isFoldRequested = false;
            segments.setNeedsErasure(true);
        }
        position = step.position;
        lastOldNumber = step.lastOldNumber;
        dueBytes = Math.max(0, dueBytes - (step.maxBytes - step.remainingBytes));
    }
}
