package io.kopra.storage.rows;

import java.util.concurrent.atomic.AtomicBoolean;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Returns the disk space of deleted rows, which RocksDB alone does not: universal compaction runs only as data arrives,
 * and a blob file stays while any of its values is live. A pass merges all sorted runs of the rows and rewrites the
 * oldest blob files. RocksDB's continuous blob garbage collection is off because it also rewrites files without garbage.
 */
final class SpaceReclaimer implements AutoCloseable {
    static final double BLOB_FRACTION_PER_PASS = 0.25;

    private static final double MAX_GARBAGE_FRACTION = 0.33;
    private static final double MAX_GARBAGE_FRACTION_ON_FULL_DISK = 0.02;
    private static final long MIN_GARBAGE_BYTES = 1 << 20;

    private final RocksDB database;
    private final ColumnFamilyHandle rows;
    private final CompactRangeOptions passOptions = new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            .setAllowWriteStall(true)
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized)
            .setCanceled(false);

    private final AtomicBoolean hasUnmergedWrites = new AtomicBoolean(true);

    SpaceReclaimer(RocksDB database, ColumnFamilyHandle rows) {
        this.database = database;
        this.rows = rows;
    }

    /** Called after each write to the rows. */
    void recordWrite() {
        hasUnmergedWrites.set(true);
    }

    /** Runs a pass if one is due. On a full disk, new writes are deletes, whose garbage shows only after a merge. */
    void reclaimSpace(boolean isDiskFull) throws RocksDBException {
        long garbageBytes = database.getLongProperty(rows, "rocksdb.live-blob-file-garbage-size");
        double maxFraction = isDiskFull ? MAX_GARBAGE_FRACTION_ON_FULL_DISK : MAX_GARBAGE_FRACTION;
        boolean hasGarbage = garbageBytes > Math.max(MIN_GARBAGE_BYTES, (long) (maxFraction * measureBlobBytes()));
        if (hasGarbage || (isDiskFull && hasUnmergedWrites.get())) {
            hasUnmergedWrites.set(false);
            try {
                setBlobCollection(hasGarbage);
                database.compactRange(rows, null, null, passOptions);
                setBlobCollection(false);
            } catch (RocksDBException e) {
                recordWrite();
                throw e;
            }
        }
    }

    long measureBlobBytes() throws RocksDBException {
        return database.getLongProperty(rows, "rocksdb.live-blob-file-size");
    }

    private void setBlobCollection(boolean isEnabled) throws RocksDBException {
        // RocksDB rounds the number of files down, and a pass must rewrite at least one.
        double fractionOfOneFile = 1.5 / Math.max(1, database.getLongProperty(rows, "rocksdb.num-blob-files"));
        try {
            database.setOptions(
                    rows,
                    MutableColumnFamilyOptions.builder()
                            .setEnableBlobGarbageCollection(isEnabled)
                            .setBlobGarbageCollectionAgeCutoff(Math.clamp(fractionOfOneFile, BLOB_FRACTION_PER_PASS, 1))
                            .build());
        } catch (RocksDBException e) {
            // A full disk refuses the OPTIONS file, which the store never reads.
            if (!RocksFailures.isOptionsFileFailure(e)) {
                throw e;
            }
        }
    }

    /** Makes a running pass, and every later one, fail as incomplete. Any thread may call this. */
    void cancelPasses() {
        passOptions.setCanceled(true);
    }

    @Override
    public void close() {
        passOptions.close();
    }
}
