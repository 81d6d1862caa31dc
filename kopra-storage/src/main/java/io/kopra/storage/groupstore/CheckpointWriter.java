package io.kopra.storage.groupstore;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes one frozen memtable, a step of the sweep, and the live records of the victims to new segments and an index batch. One thread does that
 * while it keeps ahead of the writes. Otherwise others join it, which mostly hides the latency of cold reads.
 */
final class CheckpointWriter {
    private static final int GROUPS_PER_TASK = 32;
    private static final int MIN_TASK_COUNT = 16;
    /** The groups of one scan of the index. */
    private static final int GROUPS_PER_SWEEP_BATCH = 128;

    /** Each swept group has a key on the heap and in the index's batch, however few bytes its pages have. */
    static final int MAX_GROUPS_PER_SWEEP_STEP = 512 * GROUPS_PER_SWEEP_BATCH;

    /** What one step of a fold pass reads to find tombstones, which bounds its duration if it finds none. */
    private static final int MAX_FOLD_READ_BYTES = 32 << 20;

    /** What the index's row of a group counts as. */
    private static final int FOLD_READ_BYTES_PER_GROUP = 128;

    private static final int MAX_HELPER_COUNT = 7;

    /** Helpers join when the next memtable is fuller than the checkpoint is complete, by this fraction. */
    private static final double MAX_LAG_FRACTION = 0.1;

    /** The checkpoint pauses while it is on course to end before the next memtable is this full. */
    private static final double PACED_FILL_FRACTION = 0.5;

    /** A checkpoint that ends when the next memtable is this full has nearly stalled the writes. */
    private static final double LATE_FILL_FRACTION = 0.7;

    private interface Task {
        void runTask(GroupWriter writer) throws IOException;
    }

    private record StoredGroup(GroupKey key, GroupRoot root) {}

    private record GroupChange(GroupRoot previousRoot, GroupWriter.Update update) {}

    private final GroupStoreSettings settings;
    private final PageReader reader;
    private final RootIndex roots;
    private final Checkpoint previous;
    private final Memtable memtable;
    private final boolean omitsSlicedRows;
    private final Memtable nextMemtable;
    private final Memtable victimKeys;
    private final CheckpointOutput output;
    private final IndexStore.Batch batch;
    private final Executor helperExecutor;

    private final List<Task> tasks = new ArrayList<>();
    private final Set<ByteBuffer> sweptGroupKeys = new HashSet<>();
    private final AtomicInteger nextTaskIndex = new AtomicInteger();
    private final Semaphore helperPermits = new Semaphore(MAX_HELPER_COUNT);
    private final Queue<PageWriter> pageWriters = new ConcurrentLinkedQueue<>();
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

    CheckpointWriter(
            GroupStoreSettings settings,
            PageReader reader,
            RootIndex roots,
            Generation generation,
            Memtable memtable,
            boolean omitsSlicedRows,
            Memtable victimKeys,
            CheckpointOutput output,
            IndexStore.Batch batch,
            Executor helperExecutor) {
        this.settings = settings;
        this.reader = reader;
        this.roots = roots;
        this.previous = generation.checkpoint();
        this.memtable = memtable;
        this.omitsSlicedRows = omitsSlicedRows;
        this.nextMemtable = generation.active();
        this.victimKeys = victimKeys;
        this.output = output;
        this.batch = batch;
        this.helperExecutor = helperExecutor;
    }

    /**
     * Returns when the segments are durable and the batch is complete. No thread is running when it throws.
     *
     * @param startsBehind makes the helpers join at once
     * @param pauseAction spreads the work over time, so that it takes neither a whole core nor the disk from the commits
     */
    void writeCheckpoint(ErasureSweep.@Nullable Step sweepStep, boolean startsBehind, Runnable pauseAction)
            throws IOException {
        planTasks();
        if (sweepStep != null) {
            if (sweepStep.remainingBytes > 0) {
                sweepGroups(sweepStep, pauseAction);
            }
            foldTombstones(sweepStep, pauseAction);
            sweepStep.writePosition(batch);
        }
        runTasks(_ -> {
            double fillFraction = getFillFraction();
            if (startsBehind) {
                startHelpers(MAX_HELPER_COUNT);
            } else if (fillFraction > getProgress() + MAX_LAG_FRACTION) {
                startHelpers(1);
            } else if (fillFraction < PACED_FILL_FRACTION * getProgress() + MAX_LAG_FRACTION / 2 && output.syncStep()) {
                pauseAction.run();
            }
        });
        awaitHelpers();
        finishSegments(startsBehind);
        Set<Integer> emptiedNumbers = new HashSet<>(output.victims().listEmptiedNumbers());
        if (sweepStep != null) {
            reader.segments.getLiveSegments().stream()
                    .filter(sweepStep::hasEmptied)
                    .forEach(segment -> emptiedNumbers.add(segment.number));
        }
        LeakedPages.freeLeakedPages(reader, previous, emptiedNumbers);
        reader.segments.prepareChanges(batch, emptiedNumbers);
    }

    private void startHelpers(int maxCount) {
        for (int count = 0; count < maxCount && nextTaskIndex.get() < tasks.size(); count++) {
            if (!tryStartHelper(() -> runTasks(_ -> {}))) {
                return;
            }
        }
    }

    private boolean tryStartHelper(Runnable work) {
        if (!helperPermits.tryAcquire()) {
            return false;
        }
        try {
            helperExecutor.execute(() -> {
                work.run();
                helperPermits.release();
            });
        } catch (RuntimeException | Error e) {
            helperPermits.release();
            firstFailure.compareAndSet(null, e);
        }
        return true;
    }

    /** Throws the first failure of any thread. */
    private void awaitHelpers() throws IOException {
        helperPermits.acquireUninterruptibly(MAX_HELPER_COUNT);
        helperPermits.release(MAX_HELPER_COUNT);
        Throwable failure = firstFailure.get();
        if (failure != null) {
            Throwables.throwIfUnchecked(failure);
            throw (IOException) failure;
        }
    }

    /** Parallel syncs end sooner, but may delay the WAL's. */
    private void finishSegments(boolean isParallel) throws IOException {
        for (SegmentWriter writer : output.writers().values()) {
            Runnable finishAction = () -> {
                try {
                    if (firstFailure.get() == null) {
                        writer.finishSegment();
                    }
                } catch (IOException | RuntimeException | Error e) {
                    firstFailure.compareAndSet(null, e);
                }
            };
            if (!isParallel || !writer.hasOpenSegment() || !tryStartHelper(finishAction)) {
                finishAction.run();
            }
        }
        awaitHelpers();
    }

    /** Precedes all tasks, which skip these groups. One thread does it, so that the values of consecutive groups are adjacent. */
    private void sweepGroups(ErasureSweep.Step step, Runnable pauseAction) throws IOException {
        PageReader sweepReader = reader.copyReader();
        GroupWriter writer = createWriter(sweepReader);
        do {
            ByteString firstGroupKey = GroupKey.extractGroupKey(step.position);
            List<GroupKey> groups = Lists.transform(listGroupBatch(firstGroupKey), StoredGroup::key);
            // A larger group has enough reads of its own for a batch.
            sweepReader.readAhead(groups.stream()
                    .map(group -> roots.readRoot(group, previous, Access.UNCACHED))
                    .filter(root -> root.tree() != null && root.tree().level() == 0)
                    .flatMap(root -> root.listTopPages().stream())
                    .toList());
            if (groups.isEmpty()
                    || !firstGroupKey.equals(
                            ByteString.copyFrom(groups.getFirst().bytes()))) {
                step.position = getStartPosition(groups, 0);
            }
            for (int index = 0;
                    index < Math.min(groups.size(), GROUPS_PER_SWEEP_BATCH) && step.remainingBytes > 0;
                    index++) {
                GroupKey group = groups.get(index);
                SweepRange range = new SweepRange(
                        step.position.substring(group.bytes().length).toByteArray(), step.remainingBytes);
                sweptGroupKeys.add(ByteBuffer.wrap(group.bytes()));
                writeGroup(planChange(group, memtable.findRows(group, memtable.getPublishedBytes()), writer), range);
                byte[] endKey = range.getEndKey();
                step.remainingBytes = range.getRemainingBytes();
                step.position = endKey == null
                        ? getStartPosition(groups, index + 1)
                        : getStartPosition(groups, index).concat(ByteString.copyFrom(endKey));
                paceSweep(pauseAction);
            }
        } while (step.remainingBytes > 0
                && !step.position.isEmpty()
                && sweptGroupKeys.size() < MAX_GROUPS_PER_SWEEP_STEP);
    }

    /** Advances the fold pass. Like the sweep, which precedes it and folds its own groups, it precedes all tasks. */
    private void foldTombstones(ErasureSweep.Step step, Runnable pauseAction) throws IOException {
        if (step.foldPosition == null) {
            return;
        }
        PageReader foldReader = reader.copyReader();
        GroupWriter writer = createWriter(foldReader);
        int maxSweptCount = sweptGroupKeys.size() + MAX_GROUPS_PER_SWEEP_STEP;
        long remainingReadBytes = MAX_FOLD_READ_BYTES;
        while (step.foldPosition != null && remainingReadBytes > 0 && sweptGroupKeys.size() < maxSweptCount) {
            reader.segments.countStep();
            List<StoredGroup> groups = listGroupBatch(step.foldPosition);
            List<PageRef> readDeltas = groups.stream()
                    .flatMap(group -> GroupWriter.listPointerDeltas(group.root()).stream())
                    .toList();
            foldReader.readAhead(readDeltas);
            remainingReadBytes -= (long) groups.size() * FOLD_READ_BYTES_PER_GROUP
                    + readDeltas.stream().mapToLong(PageRef::storedBytes).sum();
            for (StoredGroup stored : Iterables.limit(groups, GROUPS_PER_SWEEP_BATCH)) {
                GroupKey group = stored.key();
                if (wasSwept(group) || stored.root().deltas().stream().noneMatch(writer::hasTombstone)) {
                    continue;
                }
                if (writer.getBuiltPageBytes() >= step.maxFoldBytes) {
                    step.foldPosition = ByteString.copyFrom(group.bytes());
                    return;
                }
                sweptGroupKeys.add(ByteBuffer.wrap(group.bytes()));
                GroupChange change = planChange(group, memtable.findRows(group, memtable.getPublishedBytes()), writer);
                change.update().requireCompleteFold();
                writeGroup(change, null);
                paceSweep(pauseAction);
            }
            step.foldPosition = groups.size() > GROUPS_PER_SWEEP_BATCH
                    ? ByteString.copyFrom(groups.getLast().key().bytes())
                    : null;
        }
    }

    /** Returns one batch of groups from {@code firstGroupKey} on, and the first group of the next batch if there is one. */
    private List<StoredGroup> listGroupBatch(ByteString firstGroupKey) {
        List<StoredGroup> groups = new ArrayList<>();
        previous.view()
                .scanRange(
                        IndexTable.GROUPS,
                        new KeyRange(firstGroupKey.toByteArray(), RootIndex.END_KEY),
                        false,
                        (key, value) -> groups.add(new StoredGroup(
                                        new GroupKey(key.toByteArray()), GroupRoot.decodeRoot(value.toByteArray())))
                                && groups.size() <= GROUPS_PER_SWEEP_BATCH);
        return groups;
    }

    private void paceSweep(Runnable pauseAction) throws IOException {
        if (getFillFraction() < PACED_FILL_FRACTION / 2 && output.syncStep()) {
            pauseAction.run();
        }
    }

    private static ByteString getStartPosition(List<GroupKey> groups, int index) {
        return index == groups.size()
                ? ByteString.EMPTY
                : ByteString.copyFrom(groups.get(index).bytes());
    }

    private boolean wasSwept(GroupKey group) {
        return !sweptGroupKeys.isEmpty() && sweptGroupKeys.contains(ByteBuffer.wrap(group.bytes()));
    }

    /** Returns whether the next checkpoint should start with its helpers. */
    boolean hasEndedBehind() {
        return getFillFraction() > LATE_FILL_FRACTION;
    }

    private double getFillFraction() {
        return (double) nextMemtable.getPublishedBytes() / settings.memtableBytes();
    }

    private GroupWriter createWriter(PageReader threadReader) {
        PageWriter pageWriter = new PageWriter(threadReader, output, settings);
        pageWriters.add(pageWriter);
        return new GroupWriter(threadReader, pageWriter, settings, output);
    }

    /** Called once the checkpoint is published. */
    void evictFreedPages() {
        pageWriters.forEach(PageWriter::evictFreedPages);
    }

    private double getProgress() {
        return (double) nextTaskIndex.get() / tasks.size();
    }

    private void planTasks() throws IOException {
        deleteRanges(IndexTable.HEADERS);
        for (KeyRange range : getTable(IndexTable.GROUPS).listDeletedRanges()) {
            batch.deleteRange(IndexTable.GROUPS, range);
            tasks.add(writer -> freeGroups(range, writer));
        }
        planGroupTasks(memtable.listGroups(), slice -> writer -> writeChangedGroups(slice, writer));
        planGroupTasks(victimKeys.listGroups(), slice -> writer -> writeVictimGroups(slice, writer));
        for (IndexTable table : List.of(IndexTable.ENTRIES, IndexTable.METADATA)) {
            tasks.add(_ -> writeTable(table));
        }
    }

    private void planGroupTasks(FrozenGroups groups, Function<FrozenGroups, Task> taskFactory) {
        int sliceSize = Math.clamp(groups.getCount() / MIN_TASK_COUNT, 1, GROUPS_PER_TASK);
        for (int index = 0; index < groups.getCount(); index += sliceSize) {
            tasks.add(taskFactory.apply(groups.sliceGroups(index, sliceSize)));
        }
    }

    private void writeChangedGroups(FrozenGroups groups, GroupWriter writer) throws IOException {
        groups.prefetchContent();
        List<GroupKey> keys = groups.copyKeys();
        roots.prefetchRoots(keys);
        List<GroupChange> changes = new ArrayList<>();
        for (int index = 0; index < keys.size(); index++) {
            groups.writeHeader(index, keys.get(index), batch);
            boolean isStored = omitsSlicedRows && RowSlicer.isSliced(memtable, keys.get(index));
            addChange(keys.get(index), isStored ? null : groups.findRows(index), writer, changes);
        }
        writeGroups(changes, writer);
    }

    private void writeVictimGroups(FrozenGroups groups, GroupWriter writer) throws IOException {
        List<GroupChange> changes = new ArrayList<>();
        for (GroupKey group : groups.copyKeys()) {
            if (!memtable.hasGroup(group)) {
                addChange(group, null, writer, changes);
            }
        }
        writeGroups(changes, writer);
    }

    private void runTasks(Task beforeTask) {
        try {
            GroupWriter writer = createWriter(reader.copyReader());
            for (int index = nextTaskIndex.getAndIncrement();
                    index < tasks.size() && firstFailure.get() == null;
                    index = nextTaskIndex.getAndIncrement()) {
                beforeTask.runTask(writer);
                tasks.get(index).runTask(writer);
            }
        } catch (IOException | RuntimeException | Error e) {
            firstFailure.compareAndSet(null, e);
        }
    }

    private void deleteRanges(IndexTable table) throws IOException {
        for (KeyRange range : getTable(table).listDeletedRanges()) {
            reader.segments.countStep();
            batch.deleteRange(table, range);
        }
    }

    private void writeTable(IndexTable table) throws IOException {
        deleteRanges(table);
        RowCursor cursor = getTable(table).openCursor(false);
        for (cursor.seekKey(Keys.EMPTY); cursor.isValid; cursor.advanceRow()) {
            reader.segments.countStep();
            batch.writeValue(table, cursor.copyKey(), cursor.isTombstone() ? null : cursor.copyValueBytes());
        }
    }

    /** Frees the deleted groups in {@code range} that no other task visits. */
    private void freeGroups(KeyRange range, GroupWriter writer) {
        List<GroupRoot> freedRoots = new ArrayList<>();
        previous.view().scanRange(IndexTable.GROUPS, range, false, (key, value) -> {
            GroupKey group = new GroupKey(key.toByteArray());
            if (!memtable.hasGroup(group) && !victimKeys.hasGroup(group) && !wasSwept(group)) {
                byte[] previousRoot = value.toByteArray();
                freedRoots.add(GroupRoot.decodeRoot(previousRoot));
                roots.recordChange(group, previous.number() + 1, Keys.EMPTY, previousRoot);
            }
            if (freedRoots.size() == GROUPS_PER_TASK) {
                writer.freeGroups(freedRoots);
                freedRoots.clear();
            }
            return true;
        });
        writer.freeGroups(freedRoots);
    }

    private void addChange(
            GroupKey group, @Nullable MemtableRows writes, GroupWriter writer, List<GroupChange> changes) {
        reader.segments.countStep();
        if ((writes != null
                        || victimKeys.hasGroup(group)
                        || memtable.isGroupDeleted(group, memtable.getPublishedBytes()))
                && !wasSwept(group)) {
            changes.add(planChange(group, writes, writer));
        }
    }

    private GroupChange planChange(GroupKey group, @Nullable MemtableRows writes, GroupWriter writer) {
        GroupRoot previousRoot = roots.readRoot(group, previous, Access.UNCACHED);
        boolean isDeleted = memtable.isGroupDeleted(group, memtable.getPublishedBytes());
        if (isDeleted) {
            writer.freeGroups(List.of(previousRoot));
        }
        return new GroupChange(
                previousRoot,
                writer.planUpdate(
                        group,
                        isDeleted ? GroupRoot.EMPTY : previousRoot,
                        writes,
                        victimKeys.hasGroup(group)
                                ? victimKeys.findRows(group, victimKeys.getPublishedBytes())
                                : null));
    }

    private void writeGroups(List<GroupChange> changes, GroupWriter writer) throws IOException {
        writer.readAhead(Lists.transform(changes, GroupChange::update));
        for (GroupChange change : changes) {
            writeGroup(change, null);
        }
    }

    private void writeGroup(GroupChange change, @Nullable SweepRange sweep) throws IOException {
        reader.segments.countStep();
        GroupKey group = change.update().group;
        GroupRoot previousRoot = change.previousRoot();
        GroupRoot root = change.update().writeGroup(sweep);
        if (!root.equals(previousRoot)) {
            byte[] encodedRoot = root.encodeRoot();
            batch.writeValue(IndexTable.GROUPS, group.bytes(), root.tree() == null ? null : encodedRoot);
            roots.recordChange(group, previous.number() + 1, encodedRoot, previousRoot.encodeRoot());
        }
    }

    private MemtableRows getTable(IndexTable table) {
        return memtable.getTable(table, memtable.getPublishedBytes());
    }
}
