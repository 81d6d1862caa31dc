package io.kopra.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.storage.DiskFullException;
import io.kopra.storage.groupstore.IndexStore;
import io.kopra.storage.groupstore.StoreProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksIndexTest {
    private static final int MAX_FLUSH_ATTEMPTS = 300;
    private static final int FLUSH_INTERVAL_MILLIS = 50;

    @Test
    void recoversFromAFullDiskWhileFlushesAreRetried(@TempDir Path directory) throws Exception {
        RocksLibrary.loadLibrary(directory);
        Path indexDirectory = directory.resolve("store");
        try (RocksIndex index = RocksIndex.open(indexDirectory, 8 << 20, _ -> {})) {
            try (IndexStore.Batch batch = index.startBatch()) {
                batch.commitBatch(new StoreProgress(1, 1));
            }
            // Writes to the next table file fail with ENOSPC, whichever number it gets.
            List<Path> links = new ArrayList<>();
            for (int fileNumber = 1; fileNumber < 100; fileNumber++) {
                links.add(Files.createSymbolicLink(
                        indexDirectory.resolve("%06d.sst".formatted(fileNumber)), Path.of("/dev/full")));
            }
            assertThatThrownBy(index::flushBatches).isInstanceOf(DiskFullException.class);
            for (Path link : links) {
                Files.deleteIfExists(link);
            }

            for (int attempt = 0; attempt < MAX_FLUSH_ATTEMPTS && !tryFlush(index); attempt++) {
                Thread.sleep(FLUSH_INTERVAL_MILLIS);
            }
            assertThat(tryFlush(index)).isTrue();
        }
    }

    private static boolean tryFlush(RocksIndex index) throws IOException {
        try {
            return index.flushBatches();
        } catch (DiskFullException e) {
            return false;
        }
    }
}
