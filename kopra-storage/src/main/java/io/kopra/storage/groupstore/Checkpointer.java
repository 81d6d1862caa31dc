package io.kopra.storage.groupstore;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Runnables;
import io.kopra.storage.DiskFullException;
import io.kopra.storage.wal.BlockBuffer;
import io.kopra.storage.wal.WalFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Turns frozen memtables into checkpoints. The order of its steps is the whole of crash recovery:
 *
 * <ol>
 *   <li>New pages go to new segments, which are synced. No existing file changes.
 *   <li>One atomic batch of the index has the new roots, the other tables, the segments' usage and the progress.
 *   <li>A segment is deleted only after a batch that does not refer to it is durable.
 * </ol>
 *
 * So whichever batch the index has after a crash, all of its pages exist, and all tables are at the same write. Only the rows
 * of a {@link RowSlicer} may be ahead. One thread at a time calls this class.
 */
final class Checkpointer {
    private static final int MAX_WRITE_BUFFER_BYTES = 256 << 10;

    private final GroupStoreSettings settings;
    private final StoreResources resources;
    private final Generations generations;
    private final RootIndex roots;
    private final PageReader reader;
    private final SegmentSet segments;
    private final SpaceBudget spaceBudget;
    private final ErasureSweep sweep;
    private final int bufferBytes;
    private final Map<CheckpointOutput.Kind, ByteBuffer> buffers = new EnumMap<>(CheckpointOutput.Kind.class);

    private StoreProgress committedProgress;
    private volatile StoreProgress durableProgress;
    private int durableNumber;
    private long lastWrittenBytes;
    private boolean isBehind;

    Checkpointer(
            GroupStoreSettings settings,
            StoreResources resources,
            Generations generations,
            RootIndex roots,
            PageReader reader,
            SpaceBudget spaceBudget,
            ErasureSweep sweep,
            StoreProgress progress) {
        this.settings = settings;
        this.resources = resources;
        this.generations = generations;
        this.roots = roots;
        this.reader = reader;
        this.spaceBudget = spaceBudget;
        this.segments = reader.segments;
        this.sweep = sweep;
        this.bufferBytes =
                Math.clamp(settings.segmentBytes() & -WalFile.BLOCK_BYTES, WalFile.BLOCK_BYTES, MAX_WRITE_BUFFER_BYTES);
        this.committedProgress = progress;
        this.durableProgress = progress;
    }

    StoreProgress getDurableProgress() {
        return durableProgress;
    }

    /** Returns the size of the last checkpoint's segments, without the pages that cleaning moved. */
    long getLastWrittenBytes() {
        return lastWrittenBytes;
    }

    /**
     * Writes and publishes the checkpoint of the frozen memtable, which ends at {@code progress}.
     *
     * @param omitsSlicedRows whether {@link #writeSlice} has written all of its slices
     * @throws DiskFullException after undoing its work, also if its segments would exceed {@code maxBytes}
     */
    void writeCheckpoint(
            StoreProgress progress,
            boolean omitsSlicedRows,
            CleaningPolicy.Plan plan,
            long maxBytes,
            Runnable pauseAction)
            throws IOException {
        segments.limitNewBytes(maxBytes);
        Memtable frozen = Objects.requireNonNull(generations.getCurrent().frozen());
        writeCheckpoint(frozen, omitsSlicedRows, progress, plan, spaceBudget.computePointerPageBytes(), pauseAction);
    }

    /**
     * Writes and publishes a checkpoint with only {@code slice} of the frozen memtable, which ends at {@code appliedSequence}.
     * The redo sequence does not change, so a restart replays the whole memtable, and finds out if the WAL lacks a part of it.
     *
     * @throws DiskFullException after undoing its work, also if its segments would exceed {@code maxBytes}
     */
    void writeSlice(Memtable slice, long appliedSequence, CleaningPolicy.Plan plan, long maxBytes) throws IOException {
        segments.limitNewBytes(maxBytes);
        StoreProgress progress = new StoreProgress(appliedSequence, committedProgress.redoSequence());
        writeCheckpoint(slice, false, progress, plan, spaceBudget.computePointerPageBytes(), Runnables.doNothing());
    }

    /**
     * Writes and publishes a checkpoint that only moves the live pages of {@code victims}, and leaves both memtables alone.
     *
     * @throws DiskFullException after undoing its work
     */
    void cleanSegments(List<Segment> victims) throws IOException {
        segments.limitNewBytes(spaceBudget.computeWritableBytes());

        writeCheckpoint(
                new Memtable(new MemtableMemory(MemorySource.HEAP, 0), 0),
                false,
                committedProgress,
                new CleaningPolicy.Plan(victims, true, false),
                Long.MAX_VALUE,
                Runnables.doNothing());
    }

    private void writeCheckpoint(
            Memtable memtable,
            boolean omitsSlicedRows,
            StoreProgress progress,
            CleaningPolicy.Plan plan,
            long maxPointerPageBytes,
            Runnable pauseAction)
            throws IOException {
        MemtableMemory keyMemory = new MemtableMemory(resources.memory(), settings.memtableBytes());
        Memtable victimKeys = new Memtable(keyMemory, plan.victims().isEmpty() ? 0 : settings.memtableBytes());
        try (IndexStore.Batch batch = resources.index().startBatch()) {
            List<Segment> victims = collectVictimKeys(plan.victims(), victimKeys);
            keyMemory.freeBlocks();

            Generation generation = generations.getCurrent();
            int number = generation.checkpoint().number() + 1;
            long creationMillis = resources.clock().millis();
            CheckpointOutput output = CheckpointOutput.createOutput(
                    kind -> new SegmentWriter(
                            segments,
                            buffers.computeIfAbsent(kind, _ -> BlockBuffer.allocateBlocks(bufferBytes)),
                            settings.segmentBytes(),
                            number,
                            creationMillis),
                    new Victims(victims, maxPointerPageBytes),
                    plan.foldsEagerly(),
                    spaceBudget.hasSpaceForConversion());
            ErasureSweep.Step sweepStep = plan.sweepBytes() == 0 ? null : sweep.startStep(plan.sweepBytes());

            CheckpointWriter writer = new CheckpointWriter(
                    settings,
                    reader,
                    roots,
                    generation,
                    memtable,
                    omitsSlicedRows,
                    victimKeys,
                    output,
                    batch,
                    resources.helperExecutor());
            writer.writeCheckpoint(sweepStep, isBehind, pauseAction);
            batch.commitBatch(progress);
            segments.countStep();

            long previousFileBytes = segments.getFileBytes();
            long movedBytes = victims.stream()
                    .mapToLong(victim -> victim.usage.estimateMovedBytes())
                    .sum();
            if (sweepStep != null) {
                sweep.finishStep(sweepStep);
            }
            segments.commitChanges(number);
            lastWrittenBytes = segments.getFileBytes() - previousFileBytes - movedBytes - plan.sweepBytes();
            committedProgress = progress;
            generations.publishGeneration(new Generation(
                    generation.active(),
                    memtable.equals(generation.frozen()) ? null : generation.frozen(),
                    new Checkpoint(number, resources.index().openView())));
            writer.evictFreedPages();
            isBehind = writer.hasEndedBehind();
        } catch (DiskFullException e) {
            roots.discardChanges();
            segments.discardChanges();
            throw e;
        } finally {

            keyMemory.retireBlock(victimKeys.getBlock());
            keyMemory.freeBlocks();
        }
    }

    /** Makes the latest checkpoint durable if the index can do that now, and frees what is no longer needed. */
    void completeCheckpoints() throws IOException {
        int number = generations.getCurrent().checkpoint().number();
        try {
            if (durableNumber < number && resources.index().flushBatches()) {
                durableNumber = number;
                durableProgress = committedProgress;
            }
        } catch (DiskFullException e) {
            // The next call flushes again.
        }
        segments.countStep();
        generations.reclaimMemory(spaceBudget::computeSpareBytes);
        segments.deleteDeadSegments(
                segment -> segment.endCheckpoint > durableNumber || generations.isReadable(segment));
        if (durableNumber == number) {
            try {
                // No checkpoint takes space meanwhile, and the views of earlier ones no longer keep replaced values.
                resources.index().compactExcessBatches();
            } catch (DiskFullException e) {
                // The next call compacts again.
            }
        }
    }

    /** Returns as many victims as have keys that fit the memory of half a memtable. */
    private List<Segment> collectVictimKeys(List<Segment> victims, Memtable victimKeys) throws IOException {
        PageReader summaryReader = reader.copyReader();
        summaryReader.readAhead(Lists.transform(victims, SegmentSummary::createRef));
        int count = 0;
        while (count < victims.size()
                && (count == 0 || victimKeys.getPublishedBytes() < settings.memtableBytes() / 2)) {
            segments.countStep();
            PageRef ref = SegmentSummary.createRef(victims.get(count++));
            SegmentSummary.collectKeys(
                    summaryReader.readRecord(ref),
                    ref.address(),
                    resources.memory(),
                    victimKeys,
                    settings.memtableBytes());
        }
        return victims.subList(0, count);
    }
}
