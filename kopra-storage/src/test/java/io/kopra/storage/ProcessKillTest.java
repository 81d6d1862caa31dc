package io.kopra.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills a process that writes through the production storage. */
@Tag("multi-process")
class ProcessKillTest {
    private static final int VALUE_BYTES = 8_000;
    private static final int REDO_BATCH_COUNT = 10;

    @TempDir
    Path path;

    @Test
    @Timeout(120)
    void leavesExactPrefixInStoreAndAllSyncedBatchesInWal() throws Exception {
        Path dataPath = path.resolve("node");
        Path temporaryPath = Files.createDirectory(path.resolve("temporary"));
        long syncedSequence = 0;
        for (int batchCount : new int[] {1, 700, 400}) {
            syncedSequence = runAndKillWriter(dataPath, temporaryPath, syncedSequence + batchCount);
            try (DataDirectory directory = DataDirectory.open(dataPath)) {
                try (LocalStore store = LocalStore.open(directory, StorageSettings.MIN_MEMORY_BYTES, _ -> {})) {
                    checkPrefix(
                            store.groups().acquireSnapshot(),
                            store.groups().readFlushedProgress().appliedSequence());
                }
            }
        }
        try (DataDirectory directory = DataDirectory.open(dataPath);
                DiskStorage storage = openStorage(directory)) {
            long lastSequence = storage.replayWal(TestBatches::replayBatch);
            assertThat(lastSequence).isGreaterThanOrEqualTo(syncedSequence);
            checkPrefix(storage.acquireSnapshot(), lastSequence);
        }
        assertThat(temporaryPath).isEmptyDirectory();
    }

    /** Returns the last batch that the process reported as synced. */
    private static long runAndKillWriter(Path dataPath, Path temporaryPath, long minSequence) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-Djava.io.tmpdir=" + temporaryPath,
                        "-cp",
                        System.getProperty("java.class.path"),
                        ProcessKillTest.class.getName(),
                        dataPath.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (BufferedReader output = process.inputReader()) {
            long syncedSequence = 0;
            while (syncedSequence < minSequence) {
                syncedSequence = Long.parseLong(output.readLine());
            }
            assertThatThrownBy(() -> DataDirectory.open(dataPath)).hasMessageContaining("in use by another process");
            process.toHandle().destroyForcibly();
            return output.lines().mapToLong(Long::parseLong).max().orElse(syncedSequence);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private static void checkPrefix(StoreSnapshot snapshot, long lastSequence) {
        try (snapshot) {
            for (long sequence = 1; sequence <= lastSequence; sequence++) {
                assertThat(snapshot.getValue(Table.ROWS, TestBatches.createKey(sequence)))
                        .isEqualTo(TestBatches.createValue(sequence, VALUE_BYTES));
                assertThat(snapshot.getValue(Table.HEADERS, TestBatches.createKey(sequence)))
                        .isNotNull();
            }
            for (Table table : Table.values()) {
                assertThat(snapshot.getValue(table, TestBatches.createKey(lastSequence + 1)))
                        .isNull();
            }
        }
    }

    private static DiskStorage openStorage(DataDirectory directory) throws IOException {
        return DiskStorage.open(directory, DiskStorageTest.SETTINGS, Runnable::run, failure -> {
            throw new AssertionError(failure);
        });
    }

    /** The writer process. It prints the sequence of each synced batch, until it is killed or nobody reads. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        DiskStorage storage = openStorage(DataDirectory.open(Path.of(arguments[0])));
        Semaphore inFlightPermits = new Semaphore(32);
        for (long sequence = storage.replayWal(TestBatches::replayBatch) + 1; !System.out.checkError(); sequence++) {
            inFlightPermits.acquire();
            String line = sequence + "\n";
            storage.submitBatch(
                    TestBatches.createBatch(sequence, VALUE_BYTES, Math.max(1, sequence - REDO_BATCH_COUNT)),
                    () -> System.out.print(line),
                    inFlightPermits::release);
        }
    }
}
