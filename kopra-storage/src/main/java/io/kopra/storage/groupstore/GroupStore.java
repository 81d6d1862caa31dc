package io.kopra.storage.groupstore;

import com.google.common.util.concurrent.Runnables;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.storage.DataDamageException;
import io.kopra.storage.DiskFullException;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The store of a node. Writes go to a {@link Memtable}. A checkpoint moves its rows into a {@link GroupRoot} for each
 * group, in append-only segments, and all else into an {@link IndexStore}. docs/storage.md describes the files.
 *
 * <p>The store has no thread of its own. One thread applies writes, another calls {@link #runMaintenance}, and any reads.
 */
public final class GroupStore implements OrderedStore, Closeable {
    /** Deleted rows free their space only at a checkpoint. */
    static final Duration MAX_CHECKPOINT_INTERVAL = Duration.ofMinutes(1);

    private static final Duration CLEANING_INTERVAL = Duration.ofSeconds(5);
    private static final Duration FULL_DISK_INTERVAL = Duration.ofSeconds(1);

    /** Passing this many deleted keys costs as much as an empty checkpoint. */
    private static final int SKIPS_PER_CHECKPOINT = 100_000;

    private static final int MEMTABLE_BYTES_PER_SKIP = 32;
    private static final int MEMTABLE_BYTES_PER_ROOT_STRIPE = 128;

    /** A node counts as idle if a checkpoint has at most this many row writes. */
    private static final int MAX_IDLE_WRITE_COUNT = 1_000;

    private static final int SLICES_PER_SEGMENT = 4;
    private static final int MAX_ERASURE_FAILURE_COUNT = 20;
    private static final Runnable NO_PAUSE = Runnables.doNothing();

    private final GroupStoreSettings settings;
    private final StoreResources resources;
    private final SegmentSet segments;
    private final MemtableMemory memtableMemory;
    private final BlockCache cache;
    private final RootIndex roots;
    private final PageReader reader;
    private final Generations generations;
    private final Checkpointer checkpointer;
    private final CleaningPolicy cleaningPolicy;
    private final SpaceBudget spaceBudget;
    private final ErasureSweep sweep;
    private final Semaphore maintenanceSignal = new Semaphore(0);

    /** Guards the checkpointer and changes of the generation. Fair, so that a stalled write precedes the next cleaning. */
    private final ReentrantLock checkpointLock = new ReentrantLock(true);

    /** Guards the active memtable and {@link #appliedProgress}. It is taken after the checkpoint lock. */
    private final Object writeLock = new Object();

    private StoreProgress appliedProgress;
    private StoreProgress frozenProgress;
    private long lastCheckpointMillis;
    private long lastPlanMillis;
    private boolean wasOutOfSpace;
    private boolean hasRunMaintenance;

    /** Whether the last maintenance has freed space by cleaning, so that the next one plans without a pause. */
    private boolean continuesCleaning;

    /** No WAL has the rows of {@link #appendRows}, so their memtable is never sliced. */
    private boolean hasAppendedRows;

    private boolean hasFrozenAppendedRows;

    /** Set while the frozen memtable is written in slices. */
    private @Nullable RowSlicer slicer;

    /** Slices are smaller by this power of two after checkpoints have found no space, as when they fold older deltas. */
    private int sliceShift;

    private int erasureCheckpointNumber;

    /** The consecutive checkpoints that found no space to rewrite a segment for the erasure. */
    private int erasureFailureCount;

    private volatile boolean isFlushRequested;
    private volatile boolean isWriteStalled;

    /** False once the store is closed, or a failure may have left its memory inconsistent. */
    private volatile boolean isWritable;

    /** The cause of the failures of all later calls, because the first failure to be reported decides whether the data is set aside. */
    private volatile @Nullable Throwable firstFailure;

    private boolean isClosed;

    private GroupStore(GroupStoreSettings settings, StoreResources resources) throws IOException {
        this.settings = settings;
        this.resources = resources;
        this.appliedProgress = resources.index().readProgress();
        this.frozenProgress = appliedProgress;
        this.segments = new SegmentSet(resources.segmentDirectory(), OpenSegments.DEFAULT_MAX_COUNT);
        this.memtableMemory =
                new MemtableMemory(resources.memory(), GroupStoreSettings.computeBlockBytes(settings.memtableBytes()));
        this.cache = new BlockCache(resources.memory(), settings.cacheBytes());
        this.roots = new RootIndex(cache, settings.memtableBytes() / MEMTABLE_BYTES_PER_ROOT_STRIPE);
        this.reader = new PageReader(segments, cache, resources.readFailureListener());
        this.generations = new Generations(
                memtableMemory,
                segments::countStep,
                new Generation(
                        createMemtable(),
                        null,
                        new Checkpoint(0, resources.index().openView())));
        this.cleaningPolicy = new CleaningPolicy(settings);
        this.spaceBudget = new SpaceBudget(settings, segments, generations, resources.freeBytes());
        this.sweep = new ErasureSweep(
                settings,
                segments,
                generations.getCurrent().checkpoint().view(),
                resources.clock().millis());
        this.checkpointer =
                new Checkpointer(settings, resources, generations, roots, reader, spaceBudget, sweep, appliedProgress);
        this.lastCheckpointMillis = resources.clock().millis();
    }

    /**
     * Opens or creates the store. The caller closes the index, after the store.
     *
     * @throws DataDamageException if a segment is missing or truncated
     */
    public static GroupStore open(GroupStoreSettings settings, StoreResources resources) throws IOException {
        GroupStore store = new GroupStore(settings, resources);
        try {
            store.segments.openSegments(
                    store.generations.getCurrent().checkpoint().view());
        } catch (IOException | RuntimeException e) {
            store.close();
            throw e;
        }
        store.isWritable = true;
        return store;
    }

    /** Waits for a checkpoint, or writes it, only if two memtables are full or have used their disk space. */
    @Override
    public void applyWrites(List<StoreWrite> writes, StoreProgress progress) throws IOException {
        applyWrites(writes, progress, true);
    }

    /** Like {@link #applyWrites}, for rows that follow all stored ones, and so rewrite nothing. */
    public void appendRows(List<StoreWrite> writes, StoreProgress progress) throws IOException {
        applyWrites(writes, progress, false);
    }

    private void applyWrites(List<StoreWrite> writes, StoreProgress progress, boolean mayRewritePages)
            throws IOException {
        if (isMemtableFull() || (mayRewritePages && hasExhaustedSpaceBudget())) {
            isWriteStalled = generations.getCurrent().frozen() != null;
            runExclusively(this::replaceFullMemtable);
            isWriteStalled = false;
            maintenanceSignal.release();
        }
        synchronized (writeLock) {
            runGuarded(() -> {
                Memtable memtable = generations.getCurrent().active();
                new MemtableWriter(memtable).applyWrites(writes);
                memtable.publishWrites();
                appliedProgress = progress;
                hasAppendedRows |= !mayRewritePages;
            });
        }
    }

    @Override
    public boolean needsSmallWrites() {
        return spaceBudget.isTight();
    }

    @Override
    public StoreProgress readFlushedProgress() {
        return checkpointer.getDurableProgress();
    }

    @Override
    public boolean requestFlush() {
        isFlushRequested = true;
        maintenanceSignal.release();
        return true;
    }

    /** Takes one atomic increment, and no lock. */
    @Override
    public StoreSnapshot acquireSnapshot() {
        return new GroupSnapshot(generations, roots, reader);
    }

    /** Any thread may call this. Before the first call, as in a replay, the store may use all free space. */
    public void setDiskReserve(DiskReserve reserve) {
        spaceBudget.setReserve(reserve);
    }

    /** Blocks until {@link #runMaintenance} has urgent work, or for {@code timeout}. */
    public void awaitMaintenance(Duration timeout) throws InterruptedException {
        if (maintenanceSignal.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
            maintenanceSignal.drainPermits();
        }
    }

    /** Writes a checkpoint if one is due, and frees memory and files. On a full disk it frees space at any cost. */
    public void runMaintenance(boolean isDiskFull) throws IOException {
        runMaintenance(isDiskFull, NO_PAUSE);
    }

    /** Also calls {@code pauseAction} between the steps of a checkpoint that is ahead of the writes, unless it is urgent. */
    public void runMaintenance(boolean isDiskFull, Runnable pauseAction) throws IOException {
        try {
            runExclusively(() -> {
                hasRunMaintenance = true;
                spaceBudget.setDiskFull(isDiskFull);
                segments.deleteOrphans();
                checkpointer.completeCheckpoints();
                writeDueCheckpoint(isDiskFull, () -> {
                    if (!isCheckpointUrgent()) {
                        pauseAction.run();
                    }
                });
                if (roots.preloadRoots(generations.getCurrent().checkpoint())) {
                    maintenanceSignal.release();
                }
            });
        } catch (DiskFullException e) {
            // Writes go on until the next memtable is full, and a later call repeats the checkpoint.
        }
    }

    /** Deletes the files of an earlier process that no checkpoint refers to, as {@link #runMaintenance} also does. */
    public void deleteOrphans() throws IOException {
        runExclusively(segments::deleteOrphans);
    }

    /** Blocks until a checkpoint has all applied writes. It is durable unless the disk is full or the index is stalled. */
    public void writeCheckpoint() throws IOException {
        runExclusively(() -> {
            if (generations.getCurrent().frozen() != null) {
                writeFrozenMemtable(CleaningPolicy.Plan.NONE, NO_PAUSE);
            }
            freezeMemtable();
            writeFrozenMemtable(CleaningPolicy.Plan.NONE, NO_PAUSE);
        });
    }

    /** Makes maintenance rewrite every segment that may have a row that the applied writes have deleted or replaced. */
    public void startErasure() throws IOException {
        runExclusively(() -> {
            writeCheckpoint();
            sweep.startErasure();
            erasureFailureCount = 0;
            erasureCheckpointNumber = generations.getCurrent().checkpoint().number();
        });
    }

    /** Returns whether all files that the last {@link #startErasure} concerns are deleted.
     *
     * @throws DiskFullException if the erasure has been cancelled for lack of space
     */
    public boolean isErasureComplete() throws DiskFullException {
        checkpointLock.lock();
        try {
            if (erasureFailureCount >= MAX_ERASURE_FAILURE_COUNT) {
                throw new DiskFullException(
                        "No disk space to rewrite a page file, so deleted data remains in data/pages");
            }
            return !sweep.isErasing()
                    && !segments.hasUnerasedFile()
                    && generations.getOldestCheckpointNumber() >= erasureCheckpointNumber;
        } finally {
            checkpointLock.unlock();
        }
    }

    /** Returns a count that rises with each short step of a checkpoint. Any thread may call this. */
    public long getCheckpointStepCount() {
        return segments.getStepCount();
    }

    /** Any thread may call this. */
    public long getFileBytes() {
        return segments.getFileBytes();
    }

    /** Returns the disk space of the files, of the memtables' checkpoints and of one cleaning. Any thread may call this. */
    public long estimateRequiredBytes() {
        Generation generation = generations.getCurrent();
        Memtable frozen = generation.frozen();
        return generation.active().getPublishedBytes()
                + (frozen == null ? 0L : frozen.getPublishedBytes())
                + segments.getFileBytes()
                + spaceBudget.getCleaningBytes();
    }

    /** Excludes the index. Any thread may call this, also after {@link #close}. */
    public StoreStatistics readStatistics() {
        return new StoreStatistics(
                segments.getFileBytes(),
                generations.getMemoryBytes() + cache.getMemoryBytes(),
                segments.getGarbageBytes(),
                isWriteStalled);
    }

    /** Writes a last checkpoint if it can, and waits for running reads. No write may run concurrently. */
    @Override
    public void close() throws IOException {
        checkpointLock.lock();
        try {
            if (isWritable) {
                writeCheckpoint();
            }
        } catch (DiskFullException e) {
            // The WAL has the writes.
        } finally {
            try {
                releaseResources();
            } finally {
                checkpointLock.unlock();
            }
        }
    }

    /** Makes {@link #close} write nothing. Any thread may call this. */
    public void abandonWrites() {
        isWritable = false;
    }

    private void releaseResources() throws IOException {
        if (!isClosed) {
            isClosed = true;
            isWritable = false;
            generations.closeGenerations();
            cache.close();
            segments.close();
        }
    }

    /** Returns whether a thread, the WAL, or scans that keep passing deleted keys wait for the running checkpoint. */
    private boolean isCheckpointUrgent() {
        return isFlushRequested
                || checkpointLock.hasQueuedThreads()
                || generations.getCurrent().active().getSkippedKeyCount() > SKIPS_PER_CHECKPOINT;
    }

    /** Returns whether writes wait for the running checkpoint, or soon will. Any thread may call this. */
    public boolean isCheckpointBehind() {
        Generation generation = generations.getCurrent();
        return checkpointLock.hasQueuedThreads()
                || (generation.frozen() != null
                        && generation.active().getPublishedBytes() > settings.memtableBytes() / 2);
    }

    private boolean isMemtableFull() {
        return generations.getCurrent().active().getPublishedBytes() >= settings.memtableBytes();
    }

    private void replaceFullMemtable() throws IOException {
        if (!isMemtableFull() && !hasExhaustedSpaceBudget()) {
            return;
        }
        Memtable frozen = generations.getCurrent().frozen();
        if (frozen != null) {
            // A replay cannot wait for space, so it goes on until it holds as much as two full memtables.
            boolean canContinue = !hasRunMaintenance
                    && generations.getCurrent().active().getPublishedBytes()
                            < settings.memtableBytes()
                                    + Math.max(0, settings.memtableBytes() - frozen.getPublishedBytes());
            try {
                if (isWaitingForSpace() && (canContinue || !isMemtableFull())) {
                    throw new DiskFullException("No disk space for a checkpoint");
                }
                // Tombstones that collect in deltas would be folded all at once, beyond any budget.
                writeFrozenMemtable(
                        isMemtableFull()
                                ? planCleaning(spaceBudget.computeLimits(false))
                                : new CleaningPolicy.Plan(List.of(), false, !wasOutOfSpace),
                        NO_PAUSE);
            } catch (DiskFullException e) {
                if (canContinue) {
                    return;
                }
                throw e;
            }
        }
        freezeMemtable();
    }

    private boolean hasExhaustedSpaceBudget() {
        synchronized (writeLock) {
            return spaceBudget.isExhaustedBy(generations.getCurrent().active());
        }
    }

    private boolean isWaitingForSpace() {
        return wasOutOfSpace && !hasElapsed(lastCheckpointMillis, FULL_DISK_INTERVAL);
    }

    private void writeDueCheckpoint(boolean isDiskFull, Runnable pauseAction) throws IOException {
        if (isWaitingForSpace()) {
            return;
        }
        boolean isErasing = sweep.isErasing();
        boolean isDue = isMemtableDue(isDiskFull);
        SpaceBudget.Limits limits = spaceBudget.computeLimits(isDiskFull);
        boolean isShortOfSpace = limits.isShortOfSpace();
        boolean plansNow = isDue || isErasing || continuesCleaning;
        continuesCleaning = false;
        if (plansNow || hasElapsed(lastPlanMillis, isShortOfSpace ? FULL_DISK_INTERVAL : CLEANING_INTERVAL)) {
            CleaningPolicy.Plan plan = planCleaning(limits);
            if (isDue || plan.isDue()) {
                if (generations.getCurrent().frozen() == null) {
                    freezeMemtable();
                }
                long previousGarbageBytes = segments.getGarbageBytes();
                boolean isIdle = Objects.requireNonNull(generations.getCurrent().frozen())
                                .getRowWriteCount()
                        <= MAX_IDLE_WRITE_COUNT;
                writeFrozenMemtable(plan, isShortOfSpace || isErasing ? NO_PAUSE : pauseAction);
                // Under load, the checkpoints of the memtables clean, and more of them would only be smaller.
                continuesCleaning =
                        plan.isDue() && (isShortOfSpace || isIdle) && segments.getGarbageBytes() < previousGarbageBytes;
                if (continuesCleaning && isShortOfSpace) {
                    maintenanceSignal.release();
                }
            }
        }
    }

    private boolean isMemtableDue(boolean isDiskFull) {
        synchronized (writeLock) {
            Generation generation = generations.getCurrent();
            Memtable memtable = generation.active();
            return generation.frozen() != null
                    || isFlushRequested
                    || isMemtableFull()
                    || memtable.getSkippedKeyCount()
                            > SKIPS_PER_CHECKPOINT + memtable.getPublishedBytes() / MEMTABLE_BYTES_PER_SKIP
                    || (memtable.hasRowWrites()
                            && hasElapsed(
                                    lastCheckpointMillis, isDiskFull ? FULL_DISK_INTERVAL : MAX_CHECKPOINT_INTERVAL));
        }
    }

    /** Cleaning needs space, so a checkpoint that found none is repeated without it. */
    private CleaningPolicy.Plan planCleaning(SpaceBudget.Limits limits) throws IOException {
        lastPlanMillis = resources.clock().millis();
        if (wasOutOfSpace) {
            return CleaningPolicy.Plan.NONE;
        }
        CleaningPolicy.Plan plan = cleaningPolicy.planCleaning(
                segments.getLiveSegments(),
                lastPlanMillis,
                checkpointer.getLastWrittenBytes(),
                limits,
                sweep.isUrgent());
        return sweep.addStep(plan, lastPlanMillis, limits);
    }

    private void freezeMemtable() {
        generations.reclaimMemory(spaceBudget::computeSpareBytes);
        Memtable next = createMemtable();
        synchronized (writeLock) {
            Generation generation = generations.getCurrent();
            isFlushRequested = false;
            frozenProgress = appliedProgress;
            hasFrozenAppendedRows = hasAppendedRows;
            hasAppendedRows = false;
            generations.publishGeneration(new Generation(next, generation.active(), generation.checkpoint()));
        }
    }

    private void writeFrozenMemtable(CleaningPolicy.Plan plan, Runnable pauseAction) throws IOException {
        Memtable frozen = Objects.requireNonNull(generations.getCurrent().frozen());
        boolean hasCleaned = reclaimSpace(frozen, plan.sweepBytes());
        if (slicer == null && needsSlices(frozen)) {
            slicer = new RowSlicer(frozen);
        }
        boolean isSliced = slicer != null;
        if (slicer != null) {
            while (slicer.hasMoreSlices()) {
                writeSlice(slicer);
            }
            reclaimSpace(frozen, 0);
        }
        // After cleaning or slices, the plan's victims may be gone.
        writeWithinBudget(
                frozen,
                hasCleaned || isSliced
                        ? new CleaningPolicy.Plan(
                                List.of(), false, plan.foldsEagerly(), isSliced ? 0 : plan.sweepBytes())
                        : plan,
                (currentPlan, maxBytes) ->
                        checkpointer.writeCheckpoint(frozenProgress, isSliced, currentPlan, maxBytes, pauseAction));
        slicer = null;
        sliceShift = 0;
        checkpointer.completeCheckpoints();
    }

    private boolean needsSlices(Memtable frozen) {
        return !hasFrozenAppendedRows
                && (wasOutOfSpace || !spaceBudget.hasSpaceFor(frozen))
                && frozen.getRowWriteCount() > computeSliceWriteCount();
    }

    private long computeSliceWriteCount() {
        return Math.max(1, spaceBudget.computeSliceWriteCount() >> sliceShift);
    }

    private void writeSlice(RowSlicer frozenRows) throws IOException {
        MemtableMemory sliceMemory = new MemtableMemory(resources.memory(), settings.memtableBytes());
        int maxSliceBytes = Math.min(settings.memtableBytes(), settings.segmentBytes()) / SLICES_PER_SEGMENT;
        Memtable slice = new Memtable(sliceMemory, maxSliceBytes);
        try {
            RowSlicer.Position end = frozenRows.copySlice(slice, computeSliceWriteCount(), maxSliceBytes);
            reclaimSpace(slice, 0);
            writeWithinBudget(
                    slice,
                    new CleaningPolicy.Plan(List.of(), false, !wasOutOfSpace),
                    (plan, maxBytes) ->
                            checkpointer.writeSlice(slice, frozenProgress.appliedSequence(), plan, maxBytes));
            frozenRows.finishSlice(end);
            sliceShift = Math.max(0, sliceShift - 1);
            checkpointer.completeCheckpoints();
        } finally {
            sliceMemory.retireBlock(slice.getBlock());
            sliceMemory.freeBlocks();
        }
    }

    private interface CheckpointAttempt {
        void writeCheckpoint(CleaningPolicy.Plan plan, long maxBytes) throws IOException;
    }

    private void writeWithinBudget(Memtable memtable, CleaningPolicy.Plan plan, CheckpointAttempt attempt)
            throws IOException {
        lastCheckpointMillis = resources.clock().millis();
        wasOutOfSpace = true;
        boolean isErasureStep = plan.sweepBytes() > 0 && sweep.isErasing();
        boolean hasFollowedPlan = false;
        // A migration has checked its own space, and its checkpoints free none.
        long maxBytes = hasFrozenAppendedRows ? Long.MAX_VALUE : spaceBudget.computeWritableBytes();
        try {
            if ((!plan.foldsEagerly() && plan.sweepBytes() == 0) || !spaceBudget.hasSpaceFor(memtable)) {
                attempt.writeCheckpoint(plan, maxBytes);
                hasFollowedPlan = true;
            } else {
                try {
                    attempt.writeCheckpoint(plan, Math.min(maxBytes, spaceBudget.computeMaxBytes(plan.victims())));
                    hasFollowedPlan = true;
                } catch (DiskFullException e) {
                    // Eager folds also apply the older deltas, which no estimate includes.
                    attempt.writeCheckpoint(CleaningPolicy.Plan.NONE, maxBytes);
                }
            }
        } catch (DiskFullException e) {
            sliceShift = Math.min(sliceShift + 2, Integer.SIZE);
            throw e;
        } finally {
            if (isErasureStep) {
                recordErasureStep(hasFollowedPlan);
            }
        }
        wasOutOfSpace = false;
    }

    private void recordErasureStep(boolean hasFollowedPlan) {
        erasureFailureCount = hasFollowedPlan ? 0 : erasureFailureCount + 1;
        if (erasureFailureCount >= MAX_ERASURE_FAILURE_COUNT) {
            sweep.cancelErasure();
        }
    }

    /**
     * Cleans, without writing {@code frozen}, while {@link SpaceBudget#needsCleaningBefore} and space can be freed. After a checkpoint
     * that found no space it cleans at least once. Returns whether it has cleaned.
     */
    private boolean reclaimSpace(Memtable frozen, long sweepBytes) throws IOException {
        boolean hasCleaned = false;
        while ((wasOutOfSpace && !hasCleaned) || spaceBudget.needsCleaningBefore(frozen, sweepBytes)) {
            segments.deleteOrphans();
            checkpointer.completeCheckpoints();
            List<Segment> victims = spaceBudget.selectVictims();
            if (victims.isEmpty()) {
                break;
            }
            long previousFileBytes = segments.getFileBytes();
            try {
                checkpointer.cleanSegments(victims);
            } catch (DiskFullException e) {
                break;
            }
            hasCleaned = true;
            checkpointer.completeCheckpoints();
            if (segments.getFileBytes() >= previousFileBytes) {
                break;
            }
        }
        return hasCleaned;
    }

    private Memtable createMemtable() {
        return new Memtable(memtableMemory, settings.memtableBytes());
    }

    /** A step of the clock in either direction counts as elapsed time. */
    private boolean hasElapsed(long sinceMillis, Duration interval) {
        return Math.abs(resources.clock().millis() - sinceMillis) >= interval.toMillis();
    }

    private interface Step {
        void runStep() throws IOException;
    }

    private void runExclusively(Step step) throws IOException {
        checkpointLock.lock();
        try {
            runGuarded(step);
        } finally {
            checkpointLock.unlock();
        }
    }

    /** After any failure but a full disk, nothing more may reach the disk. */
    private void runGuarded(Step step) throws IOException {
        if (!isWritable) {
            if (firstFailure instanceof DataDamageException damage) {
                throw new DataDamageException(String.valueOf(damage.getMessage()), damage);
            }
            throw new IllegalStateException("The store is closed or has failed", firstFailure);
        }
        try {
            step.runStep();
        } catch (DiskFullException e) {
            throw e;
        } catch (IOException | RuntimeException | Error e) {
            if (firstFailure == null) {
                firstFailure = e;
            }
            isWritable = false;
            throw e;
        }
    }
}
