package io.kopra.storage.rocks;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.groupstore.GroupStore;
import io.kopra.storage.groupstore.IndexStore;
import io.kopra.storage.groupstore.IndexTable;
import io.kopra.storage.groupstore.KeyRange;
import io.kopra.storage.groupstore.StoreProgress;
import io.kopra.storage.groupstore.StoredSizeCounter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Copies the column family {@code rows} of format 1 into the group store, and then drops it. Until that atomic drop the
 * column family is unchanged and the store takes no other write, so a crash only repeats a part of the copy.
 */
public record RowMigration(RocksDB database, ColumnFamilyHandle rows, IndexStore index, GroupStore store) {
    private static final System.Logger LOGGER = System.getLogger(RowMigration.class.getName());
    private static final int WRITE_BYTES = 16 << 10;
    private static final int MIB = 1 << 20;

    /** Each checkpoint also pads its files, and replaces the last pages of the group that the previous one ended in. */
    private static final double SPACE_FACTOR = 1.1;

    /** Above every group key, because no shard number begins with this byte. */
    private static final byte[] GROUPS_END = {(byte) 0xFF};

    /**
     * Reads all rows of the format 1 store in {@code directory}, and changes no file. Compression decides their new size, which
     * may be a multiple of the old.
     *
     * @throws IOException naming the necessary space, unless the copy fits in {@code freeBytes}
     */
    public static void checkSpace(Path directory, long freeBytes) throws IOException {
        try (Options options = new Options();
                DBOptions databaseOptions = new DBOptions();
                ColumnFamilyOptions familyOptions = new ColumnFamilyOptions()) {
            if (RocksDB.listColumnFamilies(options, directory.toString()).stream()
                    .noneMatch(name -> Arrays.equals(name, RocksOptions.FORMER_ROWS))) {
                return;
            }
            List<ColumnFamilyHandle> handles = new ArrayList<>();
            try (RocksDB database = RocksDB.openReadOnly(
                    databaseOptions,
                    directory.toString(),
                    List.of(
                            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, familyOptions),
                            new ColumnFamilyDescriptor(RocksOptions.FORMER_ROWS, familyOptions)),
                    handles)) {
                checkSpace(database, handles.getLast(), new byte[0], freeBytes);
            }
        } catch (RocksDBException e) {
            throw RocksFailures.translateOpenFailure(e, directory);
        }
    }

    private static void checkSpace(RocksDB database, ColumnFamilyHandle rows, byte[] startKey, long freeBytes)
            throws IOException, RocksDBException {
        LOGGER.log(System.Logger.Level.INFO, "Measuring the disk space that the migration of the rows needs");
        StoredSizeCounter counter = new StoredSizeCounter();
        try (ReadOptions options = createScanOptions();
                RocksIterator iterator = database.newIterator(rows, options)) {
            for (iterator.seek(startKey); iterator.isValid(); iterator.next()) {
                counter.addRow(
                        UnsafeByteOperations.unsafeWrap(iterator.key()),
                        UnsafeByteOperations.unsafeWrap(iterator.value()));
            }
            iterator.status();
        }
        long neededBytes = (long) (counter.finishCount() * SPACE_FACTOR);
        if (neededBytes > freeBytes) {
            throw new IOException(
                    "Migrating the rows to the current format needs %d MiB of free disk space, but %d MiB are free"
                            .formatted(Math.ceilDiv(neededBytes, MIB), freeBytes / MIB));
        }
    }

    private static ReadOptions createScanOptions() {
        return new ReadOptions().setTotalOrderSeek(true).setFillCache(false);
    }

    void migrateRows(LongSupplier freeBytes) throws IOException {
        store.deleteOrphans();
        try {
            long rowBytes = database.getLongProperty(rows, "rocksdb.live-sst-files-size")
                    + database.getLongProperty(rows, "rocksdb.live-blob-file-size");
            if (freeBytes.getAsLong() < Long.MAX_VALUE) {
                checkSpace(database, rows, findLastCopiedKey(), freeBytes.getAsLong());
            }
            LOGGER.log(System.Logger.Level.INFO, "Migrating {0} MiB of rows to the current format", rowBytes / MIB);
            copyRows();
            store.writeCheckpoint();
            if (!index.flushBatches()) {
                throw new IOException("RocksDB did not flush the migrated rows; start the node again to continue");
            }
            database.dropColumnFamily(rows);
            database.destroyColumnFamilyHandle(rows);
        } catch (RocksDBException e) {
            throw RocksFailures.translateFailure(e);
        }
    }

    private void copyRows() throws IOException, RocksDBException {
        StoreProgress progress = index.readProgress();
        try (ReadOptions options = createScanOptions();
                RocksIterator iterator = database.newIterator(rows, options)) {
            iterator.seek(findLastCopiedKey());
            while (iterator.isValid()) {
                List<StoreWrite> writes = new ArrayList<>();
                for (int sizeBytes = 0; iterator.isValid() && sizeBytes < WRITE_BYTES; iterator.next()) {
                    ByteString key = UnsafeByteOperations.unsafeWrap(iterator.key());
                    ByteString value = UnsafeByteOperations.unsafeWrap(iterator.value());
                    writes.add(new StoreWrite.Put(Table.ROWS, key, value));
                    sizeBytes += key.size() + value.size();
                }
                store.appendRows(writes, progress);
            }
            iterator.status();
        }
    }

    /** The copy is in key order, so an interrupted one has stored all rows before its last. Empty if it has stored none. */
    private byte[] findLastCopiedKey() {
        List<ByteString> keys = new ArrayList<>();
        try (IndexStore.View view = index.openView()) {
            view.scanRange(IndexTable.GROUPS, new KeyRange(new byte[0], GROUPS_END), true, (key, _) -> {
                keys.add(key);
                return false;
            });
        }
        if (keys.isEmpty()) {
            return new byte[0];
        }
        ByteString groupKey = keys.getFirst();
        try (StoreSnapshot snapshot = store.acquireSnapshot()) {
            snapshot.scanRange(Table.ROWS, groupKey, groupKey.concat(StoreKeys.GROUP_END), true, (key, _) -> {
                keys.add(key);
                return false;
            });
        }
        return keys.getLast().toByteArray();
    }
}
