package io.kopra.testkit.simulation.cluster;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.groupstore.GroupStore;
import io.kopra.storage.groupstore.GroupStoreSettings;
import io.kopra.storage.groupstore.MemorySource;
import io.kopra.storage.groupstore.OrderedStore;
import io.kopra.storage.groupstore.StoreProgress;
import io.kopra.storage.groupstore.StoreResources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The store of one machine: the production {@link GroupStore} on a simulated disk and index. Its sizes are so small, and
 * its clock so fast, that a short run has checkpoints, folds and cleaning.
 */
public final class SimulatedStore implements OrderedStore {
    private static final GroupStoreSettings SETTINGS = new GroupStoreSettings(8 << 10, 32 << 10, 256, 1 << 10, 4 << 10);
    private static final Duration CLOCK_STEP = Duration.ofSeconds(4);

    /** Fails a read after {@code close}, and counts the open snapshots. */
    private final class CheckedSnapshot implements StoreSnapshot {
        private final StoreSnapshot snapshot = getStore().acquireSnapshot();
        private boolean isClosed;

        @Override
        public @Nullable ByteString getValue(Table table, ByteString key) {
            return getOpenSnapshot().getValue(table, key);
        }

        @Override
        public void scanRange(Table table, ByteString start, ByteString end, boolean isReverse, RowVisitor visitor) {
            getOpenSnapshot().scanRange(table, start, end, isReverse, visitor);
        }

        @Override
        public GroupRows openGroup(byte[] groupKey, ReadMode mode) {
            return getOpenSnapshot().openGroup(groupKey, mode);
        }

        @Override
        public void prefetchGroups(List<byte[]> groupKeys) {
            getOpenSnapshot().prefetchGroups(groupKeys);
        }

        @Override
        public void close() {
            getOpenSnapshot().close();
            isClosed = true;
            openSnapshotCount--;
        }

        private StoreSnapshot getOpenSnapshot() {
            if (isClosed) {
                throw new Violation("snapshot lifetime", "A store snapshot was used after close");
            }
            return snapshot;
        }
    }

    private final SimulatedIndex index = new SimulatedIndex();
    private final SimulatedDisk disk;
    private final List<StoreWrite> injectedWrites = new ArrayList<>();

    /** Every group that has ever had a row here. */
    private final Set<ByteString> writtenGroupKeys = new LinkedHashSet<>();

    /** Null from a crash to the next use. */
    private @Nullable GroupStore store;

    private Instant now = Instant.EPOCH;
    private long appliedSequence;

    /** The applied sequence at the last request for a flush. That takes two checkpoints if a memtable was frozen. */
    private long requestedSequence;

    private int openSnapshotCount;
    private boolean isExhausted;

    /** {@code beforeDiskOperation} runs before each change to the files, and may kill the process by throwing. */
    SimulatedStore(SeededRandom random, Runnable beforeDiskOperation) {
        // Opening changes nothing, and a checker may do it while no process runs.
        disk = new SimulatedDisk(random, () -> {
            if (store != null) {
                beforeDiskOperation.run();
            }
        });
    }

    @Override
    public void applyWrites(List<StoreWrite> writes, StoreProgress progress) throws IOException {
        for (StoreWrite write : writes) {
            if (write instanceof StoreWrite.ApplyEffects effects) {
                writtenGroupKeys.add(effects.keyPrefix());
            }
        }
        getStore()
                .applyWrites(
                        Stream.concat(injectedWrites.stream(), writes.stream()).toList(), progress);
        injectedWrites.clear();
        appliedSequence = progress.appliedSequence();
    }

    @Override
    public StoreProgress readFlushedProgress() {
        return getStore().readFlushedProgress();
    }

    @Override
    public boolean requestFlush() {
        requestedSequence = appliedSequence;
        return getStore().requestFlush();
    }

    @Override
    public StoreSnapshot acquireSnapshot() {
        openSnapshotCount++;
        return new CheckedSnapshot();
    }

    /** Returns the number of snapshots that the running process has not closed. */
    public int getOpenSnapshotCount() {
        return openSnapshotCount;
    }

    /** While set, no checkpoint becomes durable, as with no free space. The WAL then cannot reuse its live segments. */
    public void setExhausted(boolean isExhausted) {
        this.isExhausted = isExhausted;
    }

    /** Changes a row behind the node's back, with its next write, as a bug or a memory error would. */
    public void putRow(ByteString key, ByteString value) {
        injectedWrites.add(new StoreWrite.Put(Table.ROWS, key, value));
    }

    /** Returns whether any header, row or entry of {@code shard} is stored. */
    public boolean containsShard(int shard) {
        List<ByteString> keys = new ArrayList<>();
        StoreSnapshot.RowVisitor firstKeyCollector = (key, _) -> !keys.add(key);
        try (StoreSnapshot snapshot = getStore().acquireSnapshot()) {
            for (Table table : List.of(Table.HEADERS, Table.ENTRIES)) {
                snapshot.scanRange(
                        table,
                        StoreKeys.createShardKey(shard),
                        StoreKeys.createShardKey(shard + 1),
                        false,
                        firstKeyCollector);
            }
            writtenGroupKeys.add(StoreKeys.createGroupKey(shard, "")); // The shard log.
            for (ByteString groupKey : writtenGroupKeys) {
                if (StoreKeys.parseShard(groupKey) == shard) {
                    snapshot.scanRows(
                            groupKey,
                            ByteString.EMPTY,
                            StoreKeys.GROUP_END,
                            false,
                            ReadMode.BLOCKING,
                            firstKeyCollector);
                }
            }
        }
        return !keys.isEmpty();
    }

    /** Returns an action that puts back the flushed version as it is now. */
    Runnable copyFlushedVersion() {
        Runnable restoreIndex = index.copyFlushedVersion();
        Runnable restoreDisk = disk.copyFiles();
        return () -> {
            store = null;
            restoreIndex.run();
            restoreDisk.run();
        };
    }

    /** Does the work of the checkpoint thread. Checkpoints become durable only on request, so that a crash loses many. */
    void runMaintenance() throws IOException {
        now = now.plus(CLOCK_STEP);
        index.setStalled(isExhausted || readFlushedProgress().appliedSequence() >= requestedSequence);
        getStore().runMaintenance(false);
    }

    /** Every crash damages the unsynced pages, as a power loss does. */
    void discardUnflushedWrites(SeededRandom random) {
        store = null;
        openSnapshotCount = 0;
        index.discardUnflushedBatches(random);
        disk.losePower();
    }

    private GroupStore getStore() {
        if (store == null) {
            try {
                store = GroupStore.open(
                        SETTINGS,
                        new StoreResources(disk, index, MemorySource.HEAP, () -> now, Runnable::run, _ -> {}));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return store;
    }
}
