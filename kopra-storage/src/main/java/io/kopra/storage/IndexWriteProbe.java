package io.kopra.storage;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the changes in the size of RocksDB's tables. A flush, or the compaction that it waits for, reports no other progress. */
final class IndexWriteProbe {
    private final Path storeDirectory;
    private final AtomicLong changeCount = new AtomicLong();
    private long tableBytes;

    IndexWriteProbe(Path storeDirectory) {
        this.storeDirectory = storeDirectory;
    }

    /** Lists the files, so it may block. One thread calls this. */
    void measureTables() {
        File[] tables = storeDirectory.toFile().listFiles((_, name) -> name.endsWith(".sst"));
        long previousBytes = tableBytes;
        tableBytes = tables == null
                ? previousBytes
                : Arrays.stream(tables).mapToLong(File::length).sum();
        if (tableBytes != previousBytes) {
            changeCount.incrementAndGet();
        }
    }

    long getChangeCount() {
        return changeCount.get();
    }
}
