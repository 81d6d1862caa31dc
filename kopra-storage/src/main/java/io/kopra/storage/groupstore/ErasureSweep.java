package io.kopra.storage.groupstore;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * The position and the pace of the sweep that rewrites every group, in key order, once in each erasure period. A whole pass empties
 * all segments that are older than its start. No checkpoint copies a hidden row, so those segments have the only copies of old values.
 */
final class ErasureSweep {
    /** In {@link IndexTable#SEGMENTS}, after all segment numbers. */
    private static final byte[] POSITION_KEY = Ints.toByteArray(-1);
    /** A segment of this age, in periods, shows that the sweep is behind, as after an upgrade, an import or a stop. */
    private static final double LATE_AGE = 1.1;

    private static final int LATE_SPEED_FACTOR = 5;
    /** From this age on, the sweep is not paced. */
    private static final double OVERDUE_AGE = LATE_AGE + 1.0 / LATE_SPEED_FACTOR;

    private static final int MIN_STEPS_PER_PASS = 16;
    private static final int MAX_STEP_MEMTABLES = 4;

    /** An unpaced step is smaller by this factor while cleaning is behind, since all that it rewrites becomes garbage. */
    private static final int CLEANING_SLOWDOWN_FACTOR = 16;

    /** On a disk that is short of space, cleaning precedes the sweep, but for at most this many consecutive plans. */
    private static final int MAX_DEFERRAL_COUNT = 64;

    /** What one checkpoint sweeps. Its writer advances the fields. */
    static final class Step {
        /** A group key and a row key, or empty at the start and the end of a pass. */
        ByteString position;

        long remainingBytes;
        private final long maxBytes;
        private final int lastOldNumber;

        private Step(ByteString position, long maxBytes, int lastOldNumber) {
            this.position = position;
            this.remainingBytes = maxBytes;
            this.maxBytes = maxBytes;
            this.lastOldNumber = lastOldNumber;
        }

        /** Returns whether this finished step has ended a pass that must have emptied {@code segment}. */
        boolean hasEmptied(Segment segment) {
            return position.isEmpty() && segment.number <= lastOldNumber;
        }

        void writePosition(IndexStore.Batch batch) throws IOException {
            batch.writeValue(IndexTable.SEGMENTS, POSITION_KEY, position.isEmpty() ? null : position.toByteArray());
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

    ErasureSweep(GroupStoreSettings settings, SegmentSet segments, IndexStore.View view, long nowMillis) {
        this.settings = settings;
        this.segments = segments;
        this.position = Objects.requireNonNullElse(view.getValue(IndexTable.SEGMENTS, POSITION_KEY), ByteString.EMPTY);
        this.lastPlanMillis = nowMillis;
    }

    /** Returns whether the last plan was of a requested or overdue pass. */
    boolean isUrgent() {
        return isUrgent;
    }

    void restartPass() {
        position = ByteString.EMPTY;
    }

    /** Returns {@code plan} with the step that is due, as far as {@code limits} allow one. */
    CleaningPolicy.Plan addStep(
            CleaningPolicy.Plan plan, long nowMillis, boolean isRequested, SpaceBudget.Limits limits) {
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

        long maxStepBytes = (long) MAX_STEP_MEMTABLES * settings.memtableBytes();
        long largeStepBytes = Math.min(maxStepBytes / 2, liveBytes / MIN_STEPS_PER_PASS + 1);
        isUrgent = isRequested || maxAgeMillis > OVERDUE_AGE * periodMillis;
        long urgentStepBytes = maxStepBytes / 2 / (plan.isDue() ? CLEANING_SLOWDOWN_FACTOR : 1);
        long stepBytes = Math.clamp((long) dueBytes, isUrgent ? urgentStepBytes : 0, maxStepBytes);
        // A smaller step would end with small segments.
        if (!isUrgent && stepBytes < Math.min(settings.segmentBytes(), largeStepBytes)) {
            return plan;
        }
        if (deferStep(limits)) {
            return isUrgent && deferralCount % 2 == 1 ? planErasureByCleaning(plan, nowMillis, limits) : plan;
        }
        return new CleaningPolicy.Plan(
                plan.victims(),
                plan.isDue() || isUrgent || stepBytes >= largeStepBytes,
                plan.foldsEagerly() || isRequested,
                Math.min(stepBytes, Math.min(limits.stepBytes(), limits.unreservedStepBytes())));
    }

    /**
     * Returns a plan that cleans one segment which the urgent pass must empty, or {@code plan} if none fits. A step's garbage is spread
     * over many segments, so with little free space each step would cost the cleaning of all of them. Cleaning empties a segment once.
     */
    private CleaningPolicy.Plan planErasureByCleaning(
            CleaningPolicy.Plan plan, long nowMillis, SpaceBudget.Limits limits) {
        double overdueMillis = OVERDUE_AGE * settings.erasurePeriod().toMillis();
        return segments.getLiveSegments().stream()
                .filter(segment -> segment.firstCheckpoint > limits.pinnedCheckpointNumber())
                .filter(segment ->
                        segment.needsErasure() || CleaningPolicy.getAgeMillis(segment, nowMillis) > overdueMillis)
                .min(Comparator.comparingDouble(segment -> segment.usage.computeCostPerFreedByte()))
                .filter(segment -> segment.usage.estimateMovedBytes() <= limits.erasureBytes())
                .map(segment -> new CleaningPolicy.Plan(List.of(segment), true, plan.foldsEagerly()))
                .orElse(plan);
    }

    /** Returns whether the step waits for cleaning, or for the end of a snapshot that prevents cleaning. */
    private boolean deferStep(SpaceBudget.Limits limits) {
        if (limits.pinnedCheckpointNumber() >= 0) {
            return true;
        }
        deferralCount = limits.shortfallBytes() > 0 && deferralCount < MAX_DEFERRAL_COUNT ? deferralCount + 1 : 0;
        return deferralCount > 0;
    }

    Step startStep(long maxBytes) {
        return new Step(position, maxBytes, position.isEmpty() ? segments.getLastNumber() : lastOldNumber);
    }

    /** Called once the checkpoint of {@code step} is committed. */
    void finishStep(Step step) {
        position = step.position;
        lastOldNumber = step.lastOldNumber;
        dueBytes = Math.max(0, dueBytes - (step.maxBytes - step.remainingBytes));
    }
}
