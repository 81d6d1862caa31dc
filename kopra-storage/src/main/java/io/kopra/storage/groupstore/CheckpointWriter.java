package io.kopra.storage.groupstore;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes one frozen memtable, and the live pages of the victims, to new segments and an index batch. One thread does that
 * while it keeps ahead of the writes. Otherwise others join it, which mostly hides the latency of cold reads.
 */
final class CheckpointWriter {
    private static final int GROUPS_PER_TASK = 32;
    private static final int MIN_TASK_COUNT = 256;
    private static final int MAX_HELPER_COUNT = 7;

    /** Helpers join when the next memtable is fuller than the checkpoint is complete, by this fraction. */
    private static final double MAX_LAG_FRACTION = 0.1;

    /** The checkpoint pauses while it is on course to end before the next memtable is this full. */
    private static final double PACED_FILL_FRACTION = 0.5;

    private interface Task {
        void runTask(GroupWriter writer) throws IOException;
    }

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

    private final List<Task> tasks = new ArrayList<>();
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
            IndexStore.Batch batch) {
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
    }

    /**
     * Returns when the segments are durable and the batch is complete. No thread is running when it throws.
     *
     * @param pauseAction spreads the work over time, so that it takes neither a whole core nor the disk from the commits
     */
    void writeCheckpoint(Executor helperExecutor, Runnable pauseAction) throws IOException {
        planTasks();
        runTasks(_ -> {
            double fillFraction = (double) nextMemtable.getPublishedBytes() / settings.memtableBytes();
            if (fillFraction < PACED_FILL_FRACTION * getProgress() + MAX_LAG_FRACTION / 2) {
                if (output.deltaSegments().syncStep()
                        || output.treeSegments().syncStep()
                        || output.logSegments().syncStep()) {
                    pauseAction.run();
                }
            } else if (fillFraction > getProgress() + MAX_LAG_FRACTION && helperPermits.tryAcquire()) {
                helperExecutor.execute(() -> {
                    runTasks(_ -> {});
                    helperPermits.release();
                });
            }
        });
        helperPermits.acquireUninterruptibly(MAX_HELPER_COUNT);
        Throwable failure = firstFailure.get();
        if (failure != null) {
            Throwables.throwIfUnchecked(failure);
            throw (IOException) failure;
        }
        output.deltaSegments().finishSegment();
        output.treeSegments().finishSegment();
        output.logSegments().finishSegment();
        LeakedPages.freeLeakedPages(reader, previous, output.victimNumbers());
        reader.segments.prepareChanges(batch, output.victimNumbers());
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
        for (int index = 0; index < keys.size(); index++) {
            groups.writeHeader(index, keys.get(index), batch);
            boolean isStored = omitsSlicedRows && RowSlicer.isSliced(memtable, keys.get(index));
            writeGroup(keys.get(index), isStored ? null : groups.findRows(index), writer);
        }
    }

    private void writeVictimGroups(FrozenGroups groups, GroupWriter writer) throws IOException {
        for (GroupKey group : groups.copyKeys()) {
            if (!memtable.hasGroup(group)) {
                writeGroup(group, null, writer);
            }
        }
    }

    private void runTasks(Task beforeTask) {
        try {
            PageWriter pageWriter = new PageWriter(reader, output);
            pageWriters.add(pageWriter);
            GroupWriter writer = new GroupWriter(reader, pageWriter, settings, output);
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
        previous.view().scanRange(IndexTable.GROUPS, range, false, (key, value) -> {
            GroupKey group = new GroupKey(key.toByteArray());
            if (!memtable.hasGroup(group) && !victimKeys.hasGroup(group)) {
                byte[] previousRoot = value.toByteArray();
                writer.freeGroup(GroupRoot.decodeRoot(previousRoot));
                roots.recordChange(group, previous.number() + 1, Keys.EMPTY, previousRoot);
            }
            return true;
        });
    }

    private void writeGroup(GroupKey group, @Nullable MemtableRows writes, GroupWriter writer) throws IOException {
        reader.segments.countStep();
        boolean isInVictim = victimKeys.hasGroup(group);
        boolean isDeleted = memtable.isGroupDeleted(group, memtable.getPublishedBytes());
        if (writes == null && !isInVictim && !isDeleted) {
            return;
        }
        GroupRoot previousRoot = roots.readRoot(group, previous, Access.UNCACHED);
        GroupRoot root = previousRoot;
        if (isDeleted) {
            writer.freeGroup(root);
            root = GroupRoot.EMPTY;
        }
        root = writer.updateGroup(
                group, root, writes, isInVictim ? victimKeys.findRows(group, victimKeys.getPublishedBytes()) : null);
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
