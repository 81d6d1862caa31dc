package io.kopra.storage.rows;

import java.util.List;
import java.util.Set;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.HashLinkedListMemTableConfig;
import org.rocksdb.IndexType;

/** The configurations that journal/row-store.md compares, selected by the system property kopra.store.alternatives. */
final class Alternatives {
    private static final Set<String> NAMES = Set.copyOf(
            List.of(System.getProperty("kopra.store.alternatives", "").split(",", -1)));

    private Alternatives() {}

    static boolean isSelected(String name) {
        return NAMES.contains(name);
    }

    static void adjustTable(ColumnFamilyOptions options, long memtableBytes) {
        if (isSelected("leveled")) {
            options.setCompactionStyle(CompactionStyle.LEVEL);
        }
        if (isSelected("smallbase")) {
            options.setMaxBytesForLevelBase(memtableBytes / 2).setTargetFileSizeBase(memtableBytes / 4);
        }
        if (isSelected("noblob")) {
            options.setEnableBlobFiles(false);
        }
        if (isSelected("blobgc")) {
            options.setEnableBlobGarbageCollection(true);
        }
        if (isSelected("lz4")) {
            options.setCompressionType(CompressionType.LZ4_COMPRESSION);
        }
        if (isSelected("uncompressed")) {
            options.setBottommostCompressionType(CompressionType.NO_COMPRESSION)
                    .setBlobCompressionType(CompressionType.NO_COMPRESSION);
        }
        if (isSelected("hashmemtable") && options.enableBlobFiles()) {
            options.setMemTableConfig(new HashLinkedListMemTableConfig().setBucketCount(memtableBytes / 1024));
        }
        if (isSelected("halfmemtable")) {
            options.setWriteBufferSize(memtableBytes / 2);
        }
    }

    static BlockBasedTableConfig adjustFormat(BlockBasedTableConfig format) {
        if (isSelected("4k")) {
            format.setBlockSize(4 << 10);
        }
        if (isSelected("16k")) {
            format.setBlockSize(16 << 10);
        }
        if (isSelected("unpartitioned")) {
            format.setIndexType(IndexType.kBinarySearch).setPartitionFilters(false);
        }
        return format;
    }
}
