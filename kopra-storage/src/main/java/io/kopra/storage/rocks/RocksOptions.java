package io.kopra.storage.rocks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kopra.storage.groupstore.IndexTable;
import io.kopra.storage.groupstore.StoreProgress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.WriteBufferManager;

/** The RocksDB configuration and the native objects that it needs. journal/row-store.md has the measurements. */
final class RocksOptions implements AutoCloseable {
    /** Bloom filters cover this many leading key bytes, so a scan within one such prefix skips most files. */
    static final int PREFIX_BYTES = 6;

    /** Pinned, so that a newer RocksDB cannot change the files unless the data directory's format changes too. */
    static final int TABLE_FORMAT_VERSION = 7;

    /** The column family of format 1 that {@link RowMigration} empties. */
    static final byte[] FORMER_ROWS = "rows".getBytes(US_ASCII);

    /**
     * After a flush has found no space, RocksDB resumes only when its largest write buffer's size is free, and until then no
     * page file can be deleted. A larger batch still goes to one memtable, and each batch is flushed anyway.
     */
    static final long WRITE_BUFFER_BYTES = 4 << 20;

    /** Flushes are atomic, so writes stop at the lowest such limit of any column family. */
    private static final int MAX_MEMTABLE_COUNT = 3;

    private final List<AbstractNativeReference> resources = new ArrayList<>();
    private final Cache cache;
    private final long memtableBytes;

    RocksOptions(long memoryBytes) {
        this.cache = registerResource(new HyperClockCache(memoryBytes, 0, -1, false));
        this.memtableBytes = memoryBytes / 2;
    }

    DBOptions createDatabaseOptions() {
        return registerResource(new DBOptions())
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setAtomicFlush(true)
                // Memtables are charged to the block cache, which shrinks as they grow.
                .setWriteBufferManager(registerResource(new WriteBufferManager(memtableBytes, cache)))
                .setAllowConcurrentMemtableWrite(false)
                .setMaxBackgroundJobs(4)
                // A whole file written back at once would queue ahead of the WAL's next sync.
                .setBytesPerSync(1 << 20)
                .setAvoidUnnecessaryBlockingIO(true)
                .setAllowFAllocate(false)
                .setMaxManifestFileSize(2 << 20)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(1 << 20)
                .setKeepLogFileNum(3)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0);
    }

    /**
     * Returns the default column family, which holds the {@link StoreProgress}, then one for each table, and then that of
     * format 1's rows if {@code directory} has it.
     */
    List<ColumnFamilyDescriptor> createColumnFamilies(Path directory) throws RocksDBException {
        List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
        descriptors.add(new ColumnFamilyDescriptor(
                RocksDB.DEFAULT_COLUMN_FAMILY,
                registerResource(new ColumnFamilyOptions())
                        .setWriteBufferSize(WRITE_BUFFER_BYTES)
                        .setTableFormatConfig(createTableFormat())
                        .setMaxWriteBufferNumber(MAX_MEMTABLE_COUNT)));
        for (IndexTable table : IndexTable.values()) {
            descriptors.add(new ColumnFamilyDescriptor(
                    table.name().toLowerCase(Locale.ROOT).getBytes(US_ASCII), createTableOptions(table)));
        }
        List<byte[]> storedNames = RocksDB.listColumnFamilies(registerResource(new Options()), directory.toString());
        if (storedNames.stream().anyMatch(name -> Arrays.equals(name, FORMER_ROWS))) {
            descriptors.add(new ColumnFamilyDescriptor(
                    FORMER_ROWS,
                    createUniversalOptions()
                            .setTableFormatConfig(createTableFormat())
                            .setWriteBufferSize(WRITE_BUFFER_BYTES)
                            .setDisableAutoCompactions(true)));
        }
        return descriptors;
    }

    static boolean hasPrefixFilter(IndexTable table) {
        return table == IndexTable.ENTRIES;
    }

    /** Returns enough free space for RocksDB to recover from a full disk. */
    long getRecoveryBytes() {
        return WRITE_BUFFER_BYTES + memtableBytes;
    }

    long getMemoryUsageBytes() {
        return cache.getUsage();
    }

    private ColumnFamilyOptions createTableOptions(IndexTable table) {
        ColumnFamilyOptions options = switch (table) {
            case GROUPS, HEADERS -> createUniversalOptions();
            case ENTRIES, METADATA, SEGMENTS -> createDeleteHeavyOptions();
        };
        options.setTableFormatConfig(createTableFormat())
                // By default, files are merged at an age of 30 days, and so on the same day on all nodes of one age.
                .setPeriodicCompactionSeconds(0)
                .setTtl(0)
                .setWriteBufferSize(WRITE_BUFFER_BYTES)
                .setMaxWriteBufferNumber(MAX_MEMTABLE_COUNT)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION);
        return hasPrefixFilter(table) ? options.useCappedPrefixExtractor(PREFIX_BYTES) : options;
    }

    /**
     * Writes spread over all groups, so leveled compaction would rewrite a whole level for every few flushes. A merge
     * takes at least eight runs, and no run that is larger than the newer ones together: that rewrites a quarter fewer
     * keys than merges of four, and leaves two or three more runs for a read (journal/compaction.md).
     */
    private ColumnFamilyOptions createUniversalOptions() {
        // The Java binding has no setter for max_read_amp, the number of sorted runs that forces a merge.
        // Each write is sorted, so an insert with a hint searches from the previous key, not from the skip list's top.
        return parseOptions(Map.of(
                        "compaction_options_universal",
                        "{min_merge_width=8;size_ratio=0;max_read_amp=20;max_size_amplification_percent=200}",
                        "memtable_insert_with_hint_prefix_extractor",
                        "capped:1"))
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                // Roots and headers are rewritten with every commit and mostly read from caches, so they merge lazily.
                .setLevel0FileNumCompactionTrigger(10)
                .setLevel0SlowdownWritesTrigger(38)
                .setLevel0StopWritesTrigger(48);
    }

    /** Leveled, and compacts a new file at once if half of it, or of any 4,096 adjacent keys, is tombstones. */
    private ColumnFamilyOptions createDeleteHeavyOptions() {
        Options options = registerResource(new Options());
        options.setTablePropertiesCollectorFactory(List.of(registerResource(
                TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(4_096, 2_048, 0.5))));
        return registerResource(new ColumnFamilyOptions(options));
    }

    private ColumnFamilyOptions parseOptions(Map<String, String> valuesByName) {
        Properties properties = new Properties();
        properties.putAll(valuesByName);
        return registerResource(Objects.requireNonNull(
                ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties), valuesByName::toString));
    }

    /** Indexes and filters are partitioned: a whole one that does not fit the cache would be read for every lookup. */
    private BlockBasedTableConfig createTableFormat() {
        return new BlockBasedTableConfig()
                .setFormatVersion(TABLE_FORMAT_VERSION)
                .setBlockCache(cache)
                .setBlockSize(8 << 10)
                .setFilterPolicy(registerResource(new BloomFilter(10)))
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinL0FilterAndIndexBlocksInCache(true);
    }

    private <T extends AbstractNativeReference> T registerResource(T resource) {
        resources.add(resource);
        return resource;
    }

    @Override
    public void close() {
        resources.reversed().forEach(AbstractNativeReference::close);
    }
}
