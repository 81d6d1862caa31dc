package io.kopra.storage.rocks;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot.RowVisitor;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.storage.DataDamageException;
import io.kopra.storage.groupstore.GroupStore;
import io.kopra.storage.groupstore.IndexStore;
import io.kopra.storage.groupstore.IndexTable;
import io.kopra.storage.groupstore.KeyRange;
import io.kopra.storage.groupstore.ReadGate;
import io.kopra.storage.groupstore.StoreProgress;
import io.kopra.storage.groupstore.StoreStatistics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** RocksDB with its own WAL off. All column families flush atomically, so a crash leaves a prefix of the batches. */
public final class RocksIndex implements IndexStore {
    private static final byte[] PROGRESS_KEY = "progress".getBytes(StandardCharsets.US_ASCII);

    private final RocksDB database;
    private final RocksOptions options;
    private final List<ColumnFamilyHandle> columnFamilies;
    private final Map<IndexTable, RocksTable> tables = new EnumMap<>(IndexTable.class);
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private final Consumer<Throwable> readFailureListener;
    private final BackgroundErrorProbe errorProbe;

    /** For the calls that may race with {@link #close}. */
    private final ReadGate gate = new ReadGate();

    private @Nullable ColumnFamilyHandle formerRows;
    private volatile long maxUncompactedBytes = Long.MAX_VALUE;

    private RocksIndex(
            RocksDB database,
            Path directory,
            RocksOptions options,
            List<ColumnFamilyHandle> handles,
            Consumer<Throwable> readFailureListener) {
        this.database = database;
        this.options = options;
        this.errorProbe = new BackgroundErrorProbe(
                this::writeEmptyBatch,
                () -> directory.toFile().getUsableSpace() > options.getRecoveryBytes(),
                System::nanoTime);
        this.readFailureListener = readFailureListener;
        for (IndexTable table : IndexTable.values()) {
            tables.put(
                    table,
                    new RocksTable(database, handles.get(tables.size() + 1), RocksOptions.hasPrefixFilter(table)));
        }
        this.columnFamilies = handles.subList(0, tables.size() + 1);
        this.formerRows = handles.size() > columnFamilies.size() ? handles.getLast() : null;
    }

    /**
     * Opens or creates the index, after {@link RocksLibrary#loadLibrary}.
     *
     * @param readFailureListener learns of a failed read before it throws, because the reader may catch the exception
     * @throws DataDamageException if a file is corrupt or missing
     */
    public static RocksIndex open(Path directory, long memoryBytes, Consumer<Throwable> readFailureListener)
            throws IOException {
        RocksOptions options = new RocksOptions(memoryBytes);
        try {
            List<ColumnFamilyHandle> handles = new ArrayList<>();
            RocksDB database = RocksDB.open(
                    options.createDatabaseOptions(),
                    directory.toString(),
                    options.createColumnFamilies(directory),
                    handles);
            return new RocksIndex(database, directory, options, handles, readFailureListener);
        } catch (RocksDBException e) {
            options.close();
            throw RocksFailures.translateOpenFailure(e, directory);
        }
    }

    /**
     * Moves the rows of a format 1 store, if there are any, to {@code store}, before that has taken any other write.
     *
     * @param freeBytes returns {@link Long#MAX_VALUE} if {@link RowMigration#checkSpace} has just passed
     * @throws IOException naming the necessary space, if that exceeds {@code freeBytes}
     */
    public void migrateRows(GroupStore store, LongSupplier freeBytes) throws IOException {
        if (formerRows != null) {
            new RowMigration(database, formerRows, this, store).migrateRows(freeBytes);
            formerRows = null;
        }
    }

    @Override
    public Batch startBatch() {
        return new RocksBatch();
    }

    @Override
    public boolean flushBatches() throws IOException {
        try (FlushOptions flushOptions =
                new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
            errorProbe.checkWritable();
            database.flush(flushOptions, columnFamilies);
            // A flush can return early while RocksDB recovers from a full disk. Every batch writes to the default
            // family.
            return database.getLongProperty("rocksdb.num-entries-active-mem-table") == 0
                    && database.getLongProperty("rocksdb.num-immutable-mem-table") == 0;
        } catch (RocksDBException e) {
            if (RocksFailures.isRetryable(e)) {
                return false;
            }
            throw RocksFailures.translateFailure(e);
        }
    }

    /** Sets the size of the files above the last level at which {@link #compactExcessBatches} acts. Any thread may call this. */
    public void setMaxUncompactedBytes(long value) {
        maxUncompactedBytes = value;
    }

    /** Compacts one table at a time, so that only one of them is on the disk twice. */
    @Override
    public void compactExcessBatches() throws IOException {
        for (int count = 0; count < tables.size() && maxUncompactedBytes < Long.MAX_VALUE; count++) {
            Map<RocksTable, Long> bytesByTable = Maps.toMap(tables.values(), RocksTable::measureUncompactedBytes);
            if (bytesByTable.values().stream().mapToLong(Long::longValue).sum() <= maxUncompactedBytes) {
                return;
            }
            compactTables(List.of(Collections.max(bytesByTable.entrySet(), Map.Entry.comparingByValue())
                    .getKey()));
        }
    }

    @Override
    public StoreProgress readProgress() throws IOException {
        try {
            byte[] value = database.get(PROGRESS_KEY);
            if (value == null) {
                return StoreProgress.EMPTY;
            }
            ByteBuffer buffer = ByteBuffer.wrap(value);
            return new StoreProgress(buffer.getLong(), buffer.getLong());
        } catch (RocksDBException e) {
            throw RocksFailures.translateFailure(e);
        }
    }

    @Override
    public View openView() {
        return new RocksView();
    }

    /** Closes the iterators that keep obsolete memtables and files alive between scans. */
    public void closeIdleIterators() {
        tables.values().forEach(RocksTable::closeIdleIterators);
    }

    /** Rewrites the log entries without the deleted ones. No other table of the index holds the content of rows. */
    public void compactUserData() throws IOException {
        compactTables(
                List.of(getTable(IndexTable.ENTRIES), getTable(IndexTable.METADATA), getTable(IndexTable.SEGMENTS)));
    }

    private void compactTables(List<RocksTable> selectedTables) throws IOException {
        try (CompactRangeOptions compaction = new CompactRangeOptions()
                .setExclusiveManualCompaction(false)
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)) {
            errorProbe.checkWritable();
            for (RocksTable table : selectedTables) {
                database.compactRange(table.getColumnFamily(), null, null, compaction);
            }
        } catch (RocksDBException e) {
            throw RocksFailures.translateFailure(e);
        }
        closeIdleIterators();
    }

    /** Returns the size of the files that the current state needs. The largest compaction needs as much again. */
    public long measureLiveBytes() throws IOException {
        try {
            return database.getAggregatedLongProperty("rocksdb.live-sst-files-size");
        } catch (RocksDBException e) {
            throw RocksFailures.translateFailure(e);
        }
    }

    /** Any thread may call this, also after {@link #close}. */
    public StoreStatistics readStatistics() {
        if (!gate.tryEnterGate()) {
            return StoreStatistics.CLOSED;
        }
        try {
            return new StoreStatistics(
                    database.getAggregatedLongProperty("rocksdb.total-sst-files-size"),
                    options.getMemoryUsageBytes(),
                    database.getAggregatedLongProperty("rocksdb.estimate-pending-compaction-bytes"),
                    database.getLongProperty("rocksdb.is-write-stopped") > 0
                            || database.getLongProperty("rocksdb.actual-delayed-write-rate") > 0);
        } catch (RocksDBException e) {
            throw new InvariantViolationError("RocksDB lacks a statistics property", e);
        } finally {
            gate.exitGate();
        }
    }

    @Override
    public void close() {
        if (gate.closeGate()) {
            tables.values().forEach(RocksTable::close);
            database.close();
            writeOptions.close();
            options.close();
        }
    }

    private void writeEmptyBatch() throws RocksDBException {
        try (WriteBatch empty = new WriteBatch()) {
            database.write(writeOptions, empty);
        }
    }

    private RocksTable getTable(IndexTable table) {
        return Objects.requireNonNull(tables.get(table));
    }

    private final class RocksBatch implements Batch {
        private final WriteBatch writes = new WriteBatch();
        private final Snapshot snapshot = database.getSnapshot();

        @Override
        public synchronized void writeValue(IndexTable table, byte[] key, byte @Nullable [] value) throws IOException {
            try {
                if (value == null) {
                    writes.delete(getTable(table).getColumnFamily(), key);
                } else {
                    writes.put(getTable(table).getColumnFamily(), key, value);
                }
            } catch (RocksDBException e) {
                throw RocksFailures.translateFailure(e);
            }
        }

        @Override
        public void deleteRange(IndexTable table, KeyRange range) throws IOException {
            try {
                List<byte[]> keys = getTable(table).listFewKeys(snapshot, range);
                if (keys == null) {
                    synchronized (this) {
                        writes.deleteRange(getTable(table).getColumnFamily(), range.start(), range.end());
                    }
                    return;
                }
                for (byte[] key : keys) {
                    writeValue(table, key, null);
                }
            } catch (RocksDBException e) {
                throw RocksFailures.translateFailure(e);
            }
        }

        @Override
        public synchronized void commitBatch(StoreProgress progress) throws IOException {
            try {
                writes.put(
                        PROGRESS_KEY,
                        ByteBuffer.allocate(2 * Long.BYTES)
                                .putLong(progress.appliedSequence())
                                .putLong(progress.redoSequence())
                                .array());
                errorProbe.checkWritable();
                database.write(writeOptions, writes);
            } catch (RocksDBException e) {
                throw RocksFailures.translateFailure(e);
            }
        }

        @Override
        public void close() {
            writes.close();
            database.releaseSnapshot(snapshot);
        }
    }

    private final class RocksView implements View {
        private final Snapshot snapshot = database.getSnapshot();
        private final ReadOptions readOptions = new ReadOptions().setSnapshot(snapshot);

        @Override
        public @Nullable ByteString getValue(IndexTable table, byte[] key) {
            try {
                return getTable(table).getValue(readOptions, key);
            } catch (RocksDBException e) {
                throw reportReadFailure(e);
            }
        }

        @Override
        public void scanRange(IndexTable table, KeyRange range, boolean isReverse, RowVisitor visitor) {
            try {
                getTable(table).scanRange(snapshot, range, isReverse, visitor);
            } catch (RocksDBException e) {
                throw reportReadFailure(e);
            }
        }

        private RuntimeException reportReadFailure(RocksDBException cause) {
            RuntimeException failure;
            try {
                failure = new UncheckedIOException(RocksFailures.translateFailure(cause));
            } catch (DataDamageException damage) {
                failure = damage;
            }
            readFailureListener.accept(failure);
            return failure;
        }

        @Override
        public void close() {
            readOptions.close();
            database.releaseSnapshot(snapshot);
        }
    }
}
