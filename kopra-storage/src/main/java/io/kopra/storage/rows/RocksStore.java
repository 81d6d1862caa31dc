package io.kopra.storage.rows;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import io.kopra.core.InvariantViolationError;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.storage.DataDamageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** RocksDB with its own WAL off. All column families flush atomically, so a crash leaves a prefix of the writes. */
public final class RocksStore implements OrderedStore, AutoCloseable {
    /** See {@link #measureDiskUsage}. */
    public record DiskUsage(long liveBytes, long compactionBytes) {}

    private static final byte[] PROGRESS_KEY = "progress".getBytes(US_ASCII);
    private static final int DEFAULT_COLUMN_FAMILY_ID = 0;
    private static final double ROW_CACHE_FRACTION = 0.125;

    private final RocksDB database;
    private final RocksOptions options;
    private final List<ColumnFamilyHandle> columnFamilies;
    private final List<RocksTable> tables = new ArrayList<>();
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private final SpaceReclaimer reclaimer;
    private final RowCache rowCache;
    private final ReadGate gate = new ReadGate();
    private final Set<SharedSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();
    private volatile SharedSnapshot latestSnapshot;
    private volatile Consumer<Throwable> readFailureListener = _ -> {};

    private RocksStore(
            RocksDB database, RocksOptions options, List<ColumnFamilyHandle> columnFamilies, RowCache rowCache) {
        this.rowCache = rowCache;
        this.database = database;
        this.options = options;
        this.columnFamilies = columnFamilies;
        for (Table table : Table.values()) {
            tables.add(new RocksTable(
                    database, columnFamilies.get(tables.size() + 1), RocksOptions.hasPrefixFilter(table)));
        }
        this.reclaimer = new SpaceReclaimer(database, getTable(Table.ROWS).getColumnFamily());
        this.latestSnapshot = createSnapshot(0);
    }

    /**
     * Opens or creates the store, after {@link RocksLibrary#loadLibrary}.
     *
     * @throws DataDamageException if a file is corrupt or missing
     */
    public static RocksStore open(Path directory, long memoryBytes) throws IOException {
        RocksStore store = openDatabase(directory, memoryBytes);
        try {
            store.checkBlobFilesExist(directory);
            return store;
        } catch (IOException | DataDamageException e) {
            store.close();
            throw e;
        }
    }

    /** RocksDB checks its table files when it opens, but a blob file only when it reads one. */
    private void checkBlobFilesExist(Path directory) throws IOException {
        try {
            database.disableFileDeletions();
            for (String name : database.getLiveFiles(false).files) {
                if (name.endsWith(".blob") && Files.notExists(Path.of(directory.toString(), name))) {
                    throw new DataDamageException("The store is damaged: " + directory + name + " is missing");
                }
            }
            database.enableFileDeletions();
        } catch (RocksDBException e) {
            throw RocksFailures.translateFailure(e);
        }
    }

    private static RocksStore openDatabase(Path directory, long memoryBytes) throws IOException {
        long rowCacheBytes = (long) (memoryBytes * ROW_CACHE_FRACTION);
        RocksOptions options = new RocksOptions(memoryBytes - rowCacheBytes);
        try {
            List<ColumnFamilyHandle> columnFamilies = new ArrayList<>();
            RocksDB database = RocksDB.open(
                    options.createDatabaseOptions(),
                    directory.toString(),
                    options.createColumnFamilies(),
                    columnFamilies);
            return new RocksStore(database, options, columnFamilies, new RowCache(rowCacheBytes));
        } catch (RocksDBException e) {
            options.close();
            throw RocksFailures.translateFailure(e);
        }
    }

    /** Sets who learns of a failed snapshot read before it throws, because the reader may catch the exception. */
    public void setReadFailureListener(Consumer<Throwable> listener) {
        readFailureListener = listener;
    }

    @Override
    public void applyWrites(List<StoreWrite> writes, StoreProgress progress) throws IOException {
        SharedSnapshot previousSnapshot = latestSnapshot;
        WriteBatchEncoder encoder = new WriteBatchEncoder();
        encoder.addPointWrite(DEFAULT_COLUMN_FAMILY_ID, PROGRESS_KEY, encodeProgress(progress));
        Map<Table, WriteSet.NetEffect> effects = WriteSets.computeNetEffects(writes);
        try {
            for (Map.Entry<Table, WriteSet.NetEffect> entry : effects.entrySet()) {
                getTable(entry.getKey()).encodeWrites(entry.getValue(), previousSnapshot.snapshot, encoder);
            }
            try (WriteBatch batch = encoder.buildBatch()) {
                database.write(writeOptions, batch);
            }
        } catch (RocksDBException e) {
            throw RocksFailures.translateFailure(e);
        }
        long version = previousSnapshot.version + 1;
        rowCache.applyWrite(version, effects.getOrDefault(Table.ROWS, WriteSet.NetEffect.NONE));
        latestSnapshot = createSnapshot(version);
        previousSnapshot.close();
        tables.forEach(RocksTable::closeIdleIterators);
        if (effects.containsKey(Table.ROWS)) {
            reclaimer.recordWrite();
        }
    }

    private static ByteString encodeProgress(StoreProgress progress) {
        return ByteString.copyFrom(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(progress.appliedSequence())
                .putLong(progress.redoSequence())
                .flip());
    }

    @Override
    public StoreProgress readFlushedProgress() throws IOException {
        // With the WAL off, this tier excludes the memtables.
        try (ReadOptions flushedOnly = new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER)) {
            byte[] value = database.get(flushedOnly, PROGRESS_KEY);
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
    public boolean requestFlush() throws IOException {
        try (FlushOptions flushOptions =
                new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
            database.flush(flushOptions, columnFamilies);
            return true;
        } catch (RocksDBException e) {
            if (RocksFailures.isRetryable(e)) {
                return false;
            }
            throw RocksFailures.translateFailure(e);
        }
    }

    /** Makes no native call: all readers share the snapshot that the last write took. */
    @Override
    public StoreSnapshot acquireSnapshot() {
        while (true) {
            SharedSnapshot snapshot = latestSnapshot;
            if (snapshot.tryAddReference()) {
                return snapshot;
            }
        }
    }

    /** Compacts the rows if that frees disk space, which may take minutes. One thread at a time calls it. */
    public void reclaimSpace(boolean isDiskFull) throws IOException {
        try {
            reclaimer.reclaimSpace(isDiskFull);
        } catch (RocksDBException e) {
            if (!RocksFailures.isIncomplete(e) && !RocksFailures.isRetryable(e) && !RocksFailures.isOutOfSpace(e)) {
                throw RocksFailures.translateFailure(e);
            }
        }
        // Without writes, nothing else closes the iterators that keep obsolete files on the disk.
        tables.forEach(RocksTable::closeIdleIterators);
    }

    /** Makes a running {@link #reclaimSpace}, and every later one, return soon. */
    public void cancelReclamation() {
        if (gate.tryEnterGate()) {
            reclaimer.cancelPasses();
            gate.exitGate();
        }
    }

    /** Returns the size of the files that the current state needs, and how much more the largest compaction needs. */
    public DiskUsage measureDiskUsage() throws IOException {
        try {
            long tableBytes = database.getAggregatedLongProperty("rocksdb.live-sst-files-size");
            long blobBytes = reclaimer.measureBlobBytes();
            return new DiskUsage(
                    tableBytes + blobBytes, tableBytes + (long) (blobBytes * SpaceReclaimer.BLOB_FRACTION_PER_PASS));
        } catch (RocksDBException e) {
            throw RocksFailures.translateFailure(e);
        }
    }

    public StoreStatistics readStatistics() {
        if (!gate.tryEnterGate()) {
            return StoreStatistics.CLOSED;
        }
        try {
            return new StoreStatistics(
                    database.getAggregatedLongProperty("rocksdb.total-sst-files-size")
                            + database.getAggregatedLongProperty("rocksdb.total-blob-file-size"),
                    options.getMemoryUsageBytes(),
                    database.getAggregatedLongProperty("rocksdb.size-all-mem-tables"),
                    database.getAggregatedLongProperty("rocksdb.estimate-pending-compaction-bytes"),
                    openSnapshots.size(),
                    database.getLongProperty("rocksdb.is-write-stopped") > 0
                            || database.getLongProperty("rocksdb.actual-delayed-write-rate") > 0);
        } catch (RocksDBException e) {
            throw new InvariantViolationError("RocksDB lacks a statistics property", e);
        } finally {
            gate.exitGate();
        }
    }

    /** Waits for running reads, and flushes. Only reads of snapshots and statistics may run concurrently. */
    @Override
    public void close() {
        if (gate.closeGate()) {
            tables.forEach(RocksTable::close);
            openSnapshots.forEach(SharedSnapshot::releaseNativeObjects);
            database.close();
            reclaimer.close();
            rowCache.close();
            writeOptions.close();
            options.close();
        }
    }

    @SuppressWarnings("EnumOrdinal") // The list is built from Table.values().
    private RocksTable getTable(Table table) {
        return tables.get(table.ordinal());
    }

    private SharedSnapshot createSnapshot(long version) {
        SharedSnapshot snapshot = new SharedSnapshot(database.getSnapshot(), version);
        openSnapshots.add(snapshot);
        return snapshot;
    }

    /** A reference-counted snapshot. The store holds one reference for as long as the snapshot is the latest. */
    private final class SharedSnapshot implements StoreSnapshot {
        private final Snapshot snapshot;
        private final long version;
        private final ReadOptions readOptions;
        private final AtomicInteger referenceCount = new AtomicInteger(1);

        SharedSnapshot(Snapshot snapshot, long version) {
            this.version = version;
            this.snapshot = snapshot;
            this.readOptions = new ReadOptions().setSnapshot(snapshot);
        }

        boolean tryAddReference() {
            return referenceCount.getAndUpdate(count -> count > 0 ? count + 1 : count) > 0;
        }

        @Override
        public @Nullable ByteString getValue(Table table, ByteString key) {
            beginRead();
            try {
                return table == Table.ROWS
                        ? getRow(key.toByteArray())
                        : getTable(table).getValue(readOptions, key.toByteArray());
            } catch (RocksDBException e) {
                throw reportReadFailure(e);
            } finally {
                gate.exitGate();
            }
        }

        @Override
        public boolean isRowCached(ByteString key) {
            beginRead();
            try {
                return rowCache.findRow(key.toByteArray(), version) != null;
            } finally {
                gate.exitGate();
            }
        }

        private @Nullable ByteString getRow(byte[] key) throws RocksDBException {
            RowCache.CachedRow row = rowCache.findRow(key, version);
            if (row == null) {
                row = new RowCache.CachedRow(version, getTable(Table.ROWS).getValue(readOptions, key));
                rowCache.addRow(key, row);
            }
            return row.value();
        }

        @Override
        public void scanRange(Table table, ByteString start, ByteString end, boolean isReverse, RowVisitor visitor) {
            beginRead();
            try {
                KeyRange range = new KeyRange(start.toByteArray(), end.toByteArray());
                if (table == Table.ROWS && !range.isEmpty() && range.isWithinOnePrefix(RocksOptions.PREFIX_BYTES)) {
                    scanGroupRows(range, isReverse, visitor);
                } else {
                    getTable(table).scanRange(snapshot, range, isReverse, visitor);
                }
            } catch (RocksDBException e) {
                throw reportReadFailure(e);
            } finally {
                gate.exitGate();
            }
        }

        /** Reads from the cache as far as it has the rows, continues in RocksDB, and then caches what it has read. */
        private void scanGroupRows(KeyRange range, boolean isReverse, RowVisitor visitor) throws RocksDBException {
            ScanRecorder recorder = new ScanRecorder(range, isReverse, visitor);
            CachedRange cached = rowCache.findRange(range, isReverse, version);
            KeyRange uncachedRange = range;
            if (cached != null) {
                uncachedRange = isReverse
                        ? new KeyRange(range.start(), cached.getBounds().start())
                        : new KeyRange(cached.getBounds().end(), range.end());
                if (!cached.visitRows(range, isReverse, recorder) || uncachedRange.isEmpty()) {
                    return;
                }
            }
            getTable(Table.ROWS).scanRange(snapshot, uncachedRange, isReverse, recorder);
            CachedRange visited = recorder.buildRange(version);
            if (visited != null) {
                rowCache.addRange(visited);
            }
        }

        private void beginRead() {
            if (referenceCount.get() <= 0) {
                throw new InvariantViolationError("Read from a closed snapshot");
            }
            if (!gate.tryEnterGate()) {
                throw new IllegalStateException("The store is closed");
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
            int remainingCount = referenceCount.decrementAndGet();
            if (remainingCount < 0 || (remainingCount == 0 && equals(latestSnapshot))) {
                throw new InvariantViolationError("A snapshot was closed more often than it was acquired");
            }
            if (remainingCount == 0 && gate.tryEnterGate()) {
                try {
                    releaseNativeObjects();
                } finally {
                    gate.exitGate();
                }
            }
        }

        void releaseNativeObjects() {
            openSnapshots.remove(this);
            readOptions.close();
            database.releaseSnapshot(snapshot);
        }
    }
}
