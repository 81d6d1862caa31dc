package io.kopra.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StorageBatch;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.proto.WalBatch;
import io.kopra.junit.KnownBug;
import io.kopra.storage.groupstore.IndexStore;
import io.kopra.storage.groupstore.IndexTable;
import io.kopra.storage.groupstore.KeyRange;
import io.kopra.storage.groupstore.StoreProgress;
import io.kopra.storage.wal.WalSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
@Tag("slow")
class DiskStorageTest {
    static final StorageSettings SETTINGS = new StorageSettings(
            StorageSettings.MIN_MEMORY_BYTES, 0, true, new WalSettings(64 << 10, 256 << 10, 1 << 20));

    @TempDir
    Path path;

    private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    private final List<Long> replayedSequences = new ArrayList<>();
    private StorageSettings settings = SETTINGS;
    private DataDirectory directory;
    private DiskStorage storage;
    private long lastSequence;

    @BeforeEach
    void openDirectory() throws IOException {
        directory = DataDirectory.open(path);
        openStorage();
    }

    @AfterEach
    void closeDirectory() throws IOException {
        storage.close();
        directory.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replaysFromRedoSequenceAfterClose(boolean usesDirectIo) throws Exception {
        storage.close();
        settings = new StorageSettings(SETTINGS.memoryBytes(), 0, usesDirectIo, SETTINGS.wal());
        openStorage();
        writeBatches(20, 100, 5);
        storage.close();
        openStorage();

        assertThat(lastSequence).isEqualTo(20);
        assertThat(replayedSequences)
                .isEqualTo(LongStream.rangeClosed(16, 20).boxed().toList());
        assertThat(readRow(3)).isEqualTo(TestBatches.createValue(3, 100));
    }

    @Test
    void recoversBatchOf100MiB() throws Exception {
        writeBatches(1, 100 << 20, 2);
        writeBatches(1, 100, 2);
        storage.close();
        openStorage();

        assertThat(replayedSequences).containsExactly(1L, 2L);
        assertThat(readRow(1).equals(TestBatches.createValue(1, 100 << 20))).isTrue();
    }

    @Test
    void flushesToBoundTheWal() throws Exception {
        for (int round = 0; round < 10; round++) {
            writeBatches(10, 20_000, 1);
        }
        while (storage.getStatistics().liveWalBytes() > SETTINGS.wal().maxWalBytes()) {
            Thread.sleep(10);
        }
        StorageStatistics statistics = storage.getStatistics();
        assertThat(statistics.walCounters().batchCount()).isEqualTo(100);
        assertThat(statistics.walCounters().writtenBytes()).isGreaterThan(2_000_000);
        assertThat(statistics.store().tableFileBytes()).isPositive();
        assertThat(statistics.unwrittenBatchCount()).isZero();
    }

    @Test
    void reportsCorruptRowFileAtReadAndStartsEmptyAfterSettingAside() throws Exception {
        writeBatches(100, 10_000, 0);
        storage.close();
        Path rowFile = findLargestSegment();
        byte[] bytes = Files.readAllBytes(rowFile);
        bytes[bytes.length / 2] ^= 1;
        Files.write(rowFile, bytes);
        openStorage();

        assertThatThrownBy(() -> LongStream.rangeClosed(1, 100)
                        .forEach(sequence ->
                                assertThat(readRow(sequence)).isEqualTo(TestBatches.createValue(sequence, 10_000))))
                .isInstanceOf(DataDamageException.class);
        assertThat(fatalError.getNow(null)).isInstanceOf(DataDamageException.class);

        storage.close();
        directory.quarantineData("corrupt row file");
        openStorage();
        assertThat(lastSequence).isZero();
        assertThat(readRow(1)).isNull();
    }

    @Test
    void deletesCompactedIndexFilesWhileTheCheckpointThreadIsBusy() throws Exception {
        CountDownLatch checkpointBlocked = new CountDownLatch(1);
        CompletableFuture<Void> checkpointResumed = new CompletableFuture<>();
        storage.close();
        openStorage(new StorageEnvironment() {
            @Override
            public InstantSource getClock() {
                return () -> {
                    if (Thread.currentThread().getName().equals("kopra-checkpoint")) {
                        checkpointBlocked.countDown();
                        checkpointResumed.join();
                    }
                    return Instant.now();
                };
            }
        });
        try {
            checkpointBlocked.await();
            flushIndexBatch();
            List<String> scannedFileNames = listIndexFileNames();
            try (IndexStore.View view = storage.getIndex().openView()) {
                view.scanRange(
                        IndexTable.METADATA, new KeyRange(new byte[] {0}, new byte[] {2}), false, (_, _) -> true);
            }

            assertThat(scannedFileNames).isNotEmpty();
            while (!Collections.disjoint(listIndexFileNames(), scannedFileNames)) {
                // A few more files start a compaction of the scanned ones.
                flushIndexBatch();
                Thread.sleep(50);
            }
        } finally {
            checkpointResumed.complete(null);
        }
    }

    private void flushIndexBatch() throws IOException {
        try (IndexStore.Batch batch = storage.getIndex().startBatch()) {
            batch.writeValue(IndexTable.METADATA, new byte[] {1}, new byte[] {1});
            batch.commitBatch(StoreProgress.EMPTY);
        }
        assertThat(storage.getIndex().flushBatches()).isTrue();
    }

    private List<String> listIndexFileNames() throws IOException {
        return DurableFiles.listNames(directory.createStoreDirectory()).stream()
                .filter(name -> name.endsWith(".sst"))
                .toList();
    }

    @Test
    void reportsMissingRowFileAtOpen() throws Exception {
        writeBatches(10, 10_000, 0);
        storage.close();
        Files.delete(findLargestSegment());
        assertThatThrownBy(this::openStorage).isInstanceOf(DataDamageException.class);
    }

    @Test
    void erasesDeletedDataFromEveryFile() throws Exception {
        ByteString key = TestBatches.createKey(3);
        ByteString secret = TestBatches.createValue(3, 100);
        writeBatches(20, 100, 5);
        submitWrites(
                () -> {},
                new StoreWrite.Put(Table.ENTRIES, key, secret),
                new StoreWrite.Put(Table.METADATA, key, secret));
        storage.close();
        assertThat(listDirectoriesWith(secret)).containsOnly("wal", "pages", "store");

        openStorage();
        storage.startErasures(this::submitWrites);
        submitWrites(
                () -> {},
                new StoreWrite.Delete(Table.ROWS, key),
                new StoreWrite.Delete(Table.ENTRIES, key),
                new StoreWrite.Delete(Table.METADATA, key));
        storage.eraseDeletedData().get();
        storage.close();
        assertThat(listDirectoriesWith(secret)).isEmpty();
        openStorage();
        assertThat(readRow(4)).isEqualTo(TestBatches.createValue(4, 100));
    }

    @Test
    void erasureFailsUntilDataThatWasSetAsideIsDeleted() throws Exception {
        writeBatches(1, 100, 0);
        storage.close();
        directory.quarantineData("damaged");
        openStorage();
        storage.startErasures(this::submitWrites);

        assertThatThrownBy(() -> storage.eraseDeletedData().get()).hasMessageContaining("set-aside");

        DurableFiles.deleteTree(path.resolve("set-aside"));
        assertThat(storage.eraseDeletedData().get()).isNull();
    }

    @Test
    @KnownBug(name = "set_aside_keeps_deleted_group", failure = "the erasure with set-aside data")
    void erasureReachesDataThatWasSetAside() throws Exception {
        writeBatches(1, 100, 0);
        storage.close();
        directory.quarantineData("damaged");
        openStorage();
        storage.startErasures(this::submitWrites);

        assertThat(catchThrowable(() -> storage.eraseDeletedData().get()))
                .as("the erasure with set-aside data")
                .isNull();
    }

    /** A rename has the effect of a mount: open files stay in the hidden directory, and the name leads to another. */
    @ParameterizedTest
    @ValueSource(strings = {"", "data", "data/store", "data/pages", "data/wal"})
    void stopsAndLeavesDirectoryThatTakesItsNameUnchanged(String name, @TempDir Path otherPath) throws Exception {
        writeBatches(10, 10_000, 0);
        closeDirectory();
        Path volume = Files.move(path, otherPath.resolve("volume"));
        openDirectory();
        writeBatches(1, 100, 0);
        Path replacedPath = path.resolve(name);
        Map<Path, ByteString> expectedFiles = readFiles(volume.resolve(name));

        Files.move(replacedPath, otherPath.resolve("hidden"));
        Files.move(volume.resolve(name), replacedPath);
        // A checkpoint needs no failure report to keep to its own directories.
        storage.close();

        assertThat(readFiles(replacedPath).equals(expectedFiles))
                .as("files are unchanged")
                .isTrue();
        assertThatThrownBy(() -> directory.quarantineData("reason")).hasMessageContaining("while in use");
        assertThat(readFiles(replacedPath).equals(expectedFiles))
                .as("files are not set aside")
                .isTrue();
    }

    /** A directory in the place of a file can be opened, but not read. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reportsReadErrorAsDamageOnlyIfItOutlastsARestart(boolean isLasting) throws Exception {
        writeBatches(10, 100, 0);
        storage.close();
        Path storePath = path.resolve("data/store");
        Path file =
                storePath.resolve(Files.readString(storePath.resolve("CURRENT")).strip());
        Path intactFile = Files.move(file, path.resolve("intact"));
        Files.createDirectory(file);
        assertThatThrownBy(this::openStorage).isInstanceOf(UnreadableFileException.class);

        if (isLasting) {
            assertThatThrownBy(this::openStorage)
                    .isInstanceOf(DataDamageException.class)
                    .hasMessageContaining("data/store/" + file.getFileName() + " is still unreadable");
        } else {
            Files.move(intactFile, file, StandardCopyOption.REPLACE_EXISTING);
            openStorage();
            assertThat(readRow(4)).isEqualTo(TestBatches.createValue(4, 100));
        }
        assertThat(path.resolve("UNREADABLE")).doesNotExist();
    }

    @Test
    void reportsCheckpointThatWaitsForAStoppedRead() throws Exception {
        long second = 0;
        try (StoreSnapshot snapshot = storage.acquireSnapshot()) {
            GroupRows stoppedRead = snapshot.openGroup(new byte[8], ReadMode.BLOCKING);
            writeBatches(30, 20_000, 0);
            storage.startErasures(this::submitWrites);
            CompletableFuture<Void> _ = storage.eraseDeletedData();
            while (!storage.describeStall(TimeUnit.SECONDS.toNanos(++second)).contains("checkpoint thread")) {
                Thread.sleep(100);
            }
            stoppedRead.close();
        }
        while (!storage.describeStall(TimeUnit.SECONDS.toNanos(++second)).isEmpty()) {
            Thread.sleep(100);
        }
        assertThat(fatalError).isNotDone();
    }

    /** RocksDB waits for that much free space before it recovers from a full disk. */
    @Test
    void hasNoWriteBufferAboveTheSpaceThatCheckpointsLeave() throws Exception {
        assertThat(readFiles(path.resolve("data/store")).entrySet().stream()
                        .filter(file -> file.getKey().toString().startsWith("OPTIONS-"))
                        .flatMap(file -> Pattern.compile("\\swrite_buffer_size=([0-9]+)")
                                .matcher(file.getValue().toStringUtf8())
                                .results())
                        .map(match -> Long.valueOf(match.group(1))))
                .isNotEmpty()
                .allMatch(sizeBytes -> sizeBytes <= 8 << 20);
    }

    @Test
    void reportsMovedDirectory() throws Exception {
        Files.move(path.resolve("data"), path.resolve("moved"));

        assertThat(fatalError.get())
                .isInstanceOf(IOException.class)
                .hasMessageContaining(path.toRealPath() + "/data/")
                .hasMessageContaining("was moved");
    }

    private static Map<Path, ByteString> readFiles(Path directory) throws IOException {
        Map<Path, ByteString> contents = new HashMap<>();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                contents.put(directory.relativize(file), ByteString.copyFrom(Files.readAllBytes(file)));
            }
        }
        return contents;
    }

    @Test
    void reportsMissingWal() throws Exception {
        writeBatches(10, 100, 0);
        storage.close();
        directory.close();
        DurableFiles.deleteTree(path.resolve("data/wal"));
        directory = DataDirectory.open(path);
        assertThatThrownBy(this::openStorage)
                .isInstanceOf(DataDamageException.class)
                .hasMessage("The WAL ends at batch 0, but the store has applied batch 10");
    }

    private void openStorage() throws IOException {
        openStorage(StorageEnvironment.SYSTEM);
    }

    private void openStorage(StorageEnvironment environment) throws IOException {
        storage = DiskStorage.open(directory, settings, environment, Runnable::run, fatalError::complete);
        lastSequence = storage.replayWal((sequence, records) -> {
            replayedSequences.add(sequence);
            return TestBatches.replayBatch(sequence, records);
        });
    }

    /** Waits until the batches are written. Recovery must replay the last {@code redoBatchCount} of them. */
    private void writeBatches(int batchCount, int valueBytes, int redoBatchCount) throws InterruptedException {
        CountDownLatch pendingCallbacks = new CountDownLatch(2 * batchCount);
        for (int index = 0; index < batchCount; index++) {
            lastSequence++;
            storage.submitBatch(
                    TestBatches.createBatch(lastSequence, valueBytes, Math.max(1, lastSequence + 1 - redoBatchCount)),
                    pendingCallbacks::countDown,
                    pendingCallbacks::countDown);
        }
        pendingCallbacks.await();
    }

    private void submitWrites(Runnable onWritten, StoreWrite... writes) {
        lastSequence++;
        storage.submitBatch(
                new StorageBatch(lastSequence, WalBatch.getDefaultInstance(), List.of(writes), lastSequence + 1),
                () -> {},
                onWritten);
    }

    private List<String> listDirectoriesWith(ByteString content) throws IOException {
        List<String> names = new ArrayList<>();
        try (Stream<Path> files = Files.walk(path.resolve("data"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (Bytes.indexOf(Files.readAllBytes(file), content.toByteArray()) >= 0) {
                    names.add(file.getParent().getFileName().toString());
                }
            }
        }
        return names;
    }

    private ByteString readRow(long sequence) {
        try (StoreSnapshot snapshot = storage.acquireSnapshot()) {
            return snapshot.getValue(Table.ROWS, TestBatches.createKey(sequence));
        }
    }

    private Path findLargestSegment() throws IOException {
        Path pagesPath = directory.createPagesDirectory();
        return DurableFiles.listNames(pagesPath).stream()
                .map(pagesPath::resolve)
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
    }
}
