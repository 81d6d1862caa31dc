package io.kopra.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.groupstore.GroupStore;
import io.kopra.storage.groupstore.GroupStoreSettings;
import io.kopra.storage.groupstore.MemorySource;
import io.kopra.storage.groupstore.NativeMemory;
import io.kopra.storage.groupstore.StoreModel;
import io.kopra.storage.groupstore.StoreProgress;
import io.kopra.storage.groupstore.StoreResources;
import io.kopra.storage.rocks.RocksIndex;
import io.kopra.storage.rocks.RocksLibrary;
import io.kopra.storage.wal.BlockBuffer;
import io.kopra.storage.wal.LocalWalDirectory;
import io.kopra.storage.wal.WalFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteOptions;

/** Tests the store with RocksDB, real files, native memory and threads. */
@Timeout(600)
class LocalStoreTest {
    private static final int ROUND_COUNT = Integer.getInteger("roundCount", 1_000);

    @TempDir
    Path path;

    private DataDirectory directory;

    @BeforeEach
    void openDirectory() throws IOException {
        directory = DataDirectory.open(path);
        RocksLibrary.loadLibrary(path);
    }

    @AfterEach
    void closeDirectory() throws IOException {
        directory.close();
    }

    /** One reader is interrupted all the time, as the thread of a procedure may be. */
    @Test
    void matchesModelUnderConcurrentReadsAndCheckpoints() throws Exception {
        GroupStoreSettings settings = new GroupStoreSettings(16 << 10, 64 << 10, 256, 2 << 10, 16 << 10);
        AtomicLong nowMillis = new AtomicLong();
        AtomicBoolean isWriting = new AtomicBoolean(true);
        Executor executor = task -> Thread.ofPlatform().daemon().start(task);
        Map<ByteString, StoreModel> modelsByRound = new ConcurrentHashMap<>();
        try (RocksIndex index = openIndex();
                GroupStore store = GroupStore.open(
                        settings,
                        new StoreResources(
                                LocalWalDirectory.createForSyncedFiles(directory.createPagesDirectory()),
                                index,
                                new NativeMemory(path.resolve("spill")),
                                () -> Instant.ofEpochMilli(nowMillis.get()),
                                executor,
                                _ -> {}))) {
            List<FutureTask<Void>> tasks = new ArrayList<>();
            for (int seed = 0; seed < 2; seed++) {
                SplittableRandom readerRandom = new SplittableRandom(seed);
                tasks.add(repeatWhile(isWriting, () -> compareReads(store, readerRandom, modelsByRound)));
            }
            tasks.add(repeatWhile(isWriting, () -> {
                store.awaitMaintenance(Duration.ofMillis(1));
                store.runMaintenance(false);
            }));
            List<Thread> threads =
                    tasks.stream().map(Thread.ofPlatform().daemon()::start).toList();
            try {
                StoreModel model = new StoreModel();
                SplittableRandom random = new SplittableRandom(1);
                for (int round = 1; round <= ROUND_COUNT; round++) {
                    List<StoreWrite> writes = model.createWrites(random);
                    writes.add(new StoreWrite.Put(Table.METADATA, StoreKeys.GROUP_END, TestBatches.createKey(round)));
                    modelsByRound.put(TestBatches.createKey(round), model.copyModel());
                    store.applyWrites(writes, new StoreProgress(round, round));
                    nowMillis.addAndGet(2_000);
                    threads.getFirst().interrupt();
                }
                try (StoreSnapshot snapshot = store.acquireSnapshot()) {
                    model.compareAllRows(snapshot);
                }
            } finally {
                isWriting.set(false);
            }
            for (FutureTask<Void> task : tasks) {
                task.get();
            }
        }
    }

    private interface Step {
        void runStep() throws Exception;
    }

    private static FutureTask<Void> repeatWhile(AtomicBoolean condition, Step step) {
        return new FutureTask<>(() -> {
            while (condition.get()) {
                step.runStep();
            }
            return null;
        });
    }

    private static void compareReads(
            GroupStore store, SplittableRandom random, Map<ByteString, StoreModel> modelsByRound) {
        try (StoreSnapshot snapshot = store.acquireSnapshot()) {
            ByteString round = snapshot.getValue(Table.METADATA, StoreKeys.GROUP_END);
            for (int count = round == null ? 0 : 1 << random.nextInt(12); count > 0; count--) {
                modelsByRound.get(round).compareRandomReads(random, snapshot);
            }
        }
    }

    @Test
    void deletesLargeRangeOfIndexAndKeepsLaterPuts() throws IOException {
        int keyCount = 10_000;
        applyAndClose(LongStream.range(0, keyCount)
                .mapToObj(LocalStoreTest::createPut)
                .toList());
        applyAndClose(List.of(createPut(5), createRangeDelete(1, keyCount - 1), createPut(7)));

        assertThat(listKeys())
                .containsExactly(
                        TestBatches.createKey(0), TestBatches.createKey(7), TestBatches.createKey(keyCount - 1));
    }

    @Test
    void deletesKeyBehindManyTombstones() throws IOException {
        int keyCount = 10_000;
        applyAndClose(createDeletes(keyCount));
        applyAndClose(List.of(createPut(keyCount), createPut(keyCount + 1), createPut(keyCount + 2)));
        applyAndClose(List.of(createRangeDelete(0, keyCount + 1), createRangeDelete(keyCount + 2, keyCount + 3)));

        assertThat(listKeys()).containsExactly(TestBatches.createKey(keyCount + 1));
    }

    @Test
    @Timeout(30)
    void compactsTombstonesOfDeleteHeavyTableWithoutFurtherWrites() throws Exception {
        applyAndClose(
                LongStream.range(0, 20_000).mapToObj(LocalStoreTest::createPut).toList());
        try (LocalStore store = openStore()) {
            store.groups().applyWrites(createDeletes(20_000), StoreProgress.EMPTY);
            store.groups().writeCheckpoint();
            while (store.readStatistics().tableFileBytes() >= 10_000) {
                Thread.sleep(10);
            }
        }
        assertThat(listKeys()).isEmpty();
    }

    @Test
    void refusesUnknownTableFormatWithoutReportingDamage() throws IOException {
        applyAndClose(List.of(createPut(1)));
        for (Path file : listStoreFiles(".sst")) {
            // A table file ends with its format version, in 4 little-endian bytes, and an 8-byte magic number.
            byte[] content = Files.readAllBytes(file);
            assertThat(content[content.length - 12]).isEqualTo((byte) 7);
            content[content.length - 12] = 99;
            Files.write(file, content);
        }
        for (Path file : listStoreFiles("")) {
            if (file.getFileName().toString().startsWith("OPTIONS-")) {
                Files.writeString(file, Files.readString(file).replace("format_version=7", "format_version=99"));
            }
        }
        assertThatThrownBy(this::openStore)
                .isInstanceOf(IOException.class)
                .hasMessageContaining("a format that this build cannot read");
    }

    @Test
    void reportsEveryFlippedBitOfTableFormatAsDamage() throws IOException {
        applyAndClose(List.of(createPut(1)));
        Path file = listStoreFiles(".sst").getFirst();
        for (int bitIndex = 0; bitIndex < Integer.SIZE; bitIndex++) {
            byte[] content = Files.readAllBytes(file);
            byte[] damagedContent = content.clone();
            damagedContent[content.length - 12 + bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            Files.write(file, damagedContent);
            assertThatThrownBy(this::openStore, "bitIndex=%d", bitIndex).isInstanceOf(DataDamageException.class);
            Files.write(file, content);
        }
    }

    @Test
    void migratesRowsOfFormat1DespitePowerLossAtAnyPoint() throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        StoreModel model = writeFormat1Store(random);
        GroupStoreSettings settings = new GroupStoreSettings(16 << 10, 64 << 10, 1 << 10, 4 << 10, 1 << 20);
        FaultyDirectory pages = new FaultyDirectory();
        int crashCount = 0;
        while (true) {
            try (RocksIndex index = openIndex();
                    GroupStore store = GroupStore.open(
                            settings,
                            new StoreResources(
                                    pages, index, MemorySource.HEAP, InstantSource.system(), Runnable::run, _ -> {}))) {
                if (crashCount == 0) {
                    assertThatThrownBy(() -> index.migrateRows(store, () -> 0))
                            .hasMessageContaining("needs 1 MiB of free disk space, but 0 MiB are free");
                }
                pages.scheduleFailure(crashCount);
                index.migrateRows(store, () -> Long.MAX_VALUE);
                pages.scheduleFailure(-1);
                assertThat(store.readFlushedProgress()).isEqualTo(new StoreProgress(9, 7));
                try (StoreSnapshot snapshot = store.acquireSnapshot()) {
                    model.compareAllRows(snapshot);
                }
                break;
            } catch (IOException e) {
                assertThat(e).hasMessage("Injected failure");
                pages.losePower(random);
                crashCount++;
            }
        }
        assertThat(crashCount).isGreaterThan(5);
        assertThat(listStoreFiles(".blob")).isEmpty();
    }

    @Test
    void raisesFormatOnlyIfTheMigrationHasSpace() throws Exception {
        writeFormat1Store(new SplittableRandom(1));
        Path formatFile = Files.writeString(path.resolve("FORMAT"), "kopra-data 1\n");
        // A path has the number of the directory's descriptor, which changes when it is opened again.
        List<String> expectedNames = DurableFiles.listNames(directory.createStoreDirectory());
        directory.close();
        directory = DataDirectory.open(path);

        assertThatThrownBy(() -> openStore(1 << 10)).hasMessageContaining("MiB of free disk space");
        assertThat(formatFile).hasContent("kopra-data 1");
        assertThat(DurableFiles.listNames(directory.createStoreDirectory())).hasSameElementsAs(expectedNames);

        openStore().close();
        assertThat(formatFile).hasContent("kopra-data 7");
    }

    /** Other processes change the free space too, so only a sample between two equal measurements is compared. */
    @Test
    void freeBytesFollowTheUsableSpaceOfTheFileSystem() throws IOException {
        LongSupplier freeBytes = LocalStore.createFreeBytesSupplier(directory);
        FileStore fileStore = Files.getFileStore(path);
        SplittableRandom random = new SplittableRandom(1);
        byte[] content = new byte[64 << 10];
        Set<Long> matchedSamples = new HashSet<>();
        for (int index = 0; index < 1_000 && matchedSamples.size() < 2; index++) {
            // Random bytes, so that a compressing file system allocates the whole size.
            random.nextBytes(content);
            Files.write(path.resolve("file" + index), content, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
            long expectedBytes = fileStore.getUsableSpace();
            if (freeBytes.getAsLong() == expectedBytes && fileStore.getUsableSpace() == expectedBytes) {
                matchedSamples.add(expectedBytes);
            }
        }

        assertThat(matchedSamples).as("the distinct samples that match").hasSize(2);
    }

    @Test
    void checksSpaceOfMigrationByTheNewSizeOfTheRows() throws Exception {
        ByteString groupKey = StoreKeys.createGroupKey(1, "account");
        try (RocksDB database = RocksDB.open(directory.createStoreDirectory().toString());
                ColumnFamilyOptions options =
                        new ColumnFamilyOptions().setCompressionType(CompressionType.LZ4_COMPRESSION);
                CompactRangeOptions compaction = new CompactRangeOptions()
                        .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
                WriteOptions withoutWal = new WriteOptions().setDisableWAL(true)) {
            ColumnFamilyHandle rows = database.createColumnFamily(
                    new ColumnFamilyDescriptor("rows".getBytes(StandardCharsets.UTF_8), options));
            for (long index = 0; index < 200_000; index++) {
                ByteString key = ByteString.copyFromUtf8("search/body/english/term/" + (1_000_000_000 + index));
                database.put(rows, withoutWal, groupKey.concat(key).toByteArray(), new byte[0]);
            }
            database.compactRange(rows, null, null, compaction);
        }
        Files.writeString(path.resolve("FORMAT"), "kopra-data 1\n");
        long oldBytes = Files.size(listStoreFiles(".sst").getFirst());

        assertThatThrownBy(() -> openStore(oldBytes * 3 / 2)).hasMessageContaining("needs 2 MiB of free disk space");
        assertThat(path.resolve("FORMAT")).hasContent("kopra-data 1");

        try (LocalStore store = openStore(2 << 20)) {
            assertThat(store.groups().readStatistics().tableFileBytes()).isBetween(oldBytes * 3 / 2, 2L << 20);
        }
    }

    @Test
    void resumesMigrationInsideAGroupWithTheSpaceOfTheRemainingRows() throws Exception {
        ByteString groupKey = StoreKeys.createGroupKey(1, "account");
        int rowCount = 4_000;
        try (RocksDB database = RocksDB.open(directory.createStoreDirectory().toString());
                ColumnFamilyOptions options = new ColumnFamilyOptions();
                WriteOptions withoutWal = new WriteOptions().setDisableWAL(true)) {
            ColumnFamilyHandle rows = database.createColumnFamily(
                    new ColumnFamilyDescriptor("rows".getBytes(StandardCharsets.UTF_8), options));
            for (int index = 0; index < rowCount; index++) {
                database.put(
                        rows,
                        withoutWal,
                        groupKey.concat(TestBatches.createKey(index)).toByteArray(),
                        TestBatches.createValue(index, 1_000).toByteArray());
            }
        }
        FaultyDirectory pages = new FaultyDirectory();
        pages.setCapacityBytes(3 << 20);
        try (RocksIndex index = openIndex();
                GroupStore store = openGroupStore(pages, index)) {
            assertThatThrownBy(() -> index.migrateRows(store, () -> Long.MAX_VALUE))
                    .isInstanceOf(DiskFullException.class);
        }
        pages.setCapacityBytes(5 << 20);
        try (WalFile orphan = pages.openFile(pages.listFiles().getLast() + "00")) {
            orphan.writeBlocks(0, BlockBuffer.allocateBlocks(3 << 19));
        }

        try (RocksIndex index = openIndex();
                GroupStore store = openGroupStore(pages, index)) {
            index.migrateRows(store, pages::measureFreeBytes);

            try (StoreSnapshot snapshot = store.acquireSnapshot()) {
                for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                    assertThat(snapshot.getRow(groupKey, TestBatches.createKey(rowIndex), ReadMode.BLOCKING))
                            .isEqualTo(TestBatches.createValue(rowIndex, 1_000));
                }
            }
        }
    }

    /** Each checkpoint replaces a third of the keys. RocksDB alone would keep at least four, or ten, such files. */
    @ParameterizedTest
    @EnumSource(names = {"HEADERS", "METADATA"})
    void checkpointsKeepTheIndexWithinItsGrowthLimit(Table table) throws IOException {
        int keyCount = 900;
        int valueBytes = 1_000;
        long compactedBytes = (long) keyCount * valueBytes * 11 / 10;
        long maxGrowthBytes = compactedBytes / 2;
        try (LocalStore store = openStore()) {
            store.index().setMaxUncompactedBytes(maxGrowthBytes);
            for (int round = 0; round < 9; round++) {
                List<StoreWrite> puts = new ArrayList<>();
                for (int keyIndex = round % 3; keyIndex < keyCount; keyIndex += 3) {
                    puts.add(new StoreWrite.Put(
                            table,
                            StoreKeys.createGroupKey(1, "group-" + keyIndex),
                            TestBatches.createValue(round * keyCount + keyIndex, valueBytes)));
                }
                store.groups().applyWrites(puts, new StoreProgress(round + 1, round + 1));
                store.groups().writeCheckpoint();

                assertThat(store.index().measureLiveBytes())
                        .as("the size of the index after round=%d", round)
                        .isLessThan(compactedBytes + maxGrowthBytes);
            }
        }
    }

    private static GroupStore openGroupStore(FaultyDirectory pages, RocksIndex index) throws IOException {
        return GroupStore.open(
                new GroupStoreSettings(512 << 10, 1 << 20, 8 << 10, 48 << 10, 512 << 10),
                new StoreResources(pages, index, MemorySource.HEAP, InstantSource.system(), Runnable::run, _ -> {}));
    }

    @Test
    void reportsMissingBlobFileOfFormat1() throws Exception {
        writeFormat1Store(new SplittableRandom(1));
        Files.delete(listStoreFiles(".blob").getFirst());
        assertThatThrownBy(this::openStore).isInstanceOf(DataDamageException.class);
    }

    private StoreModel writeFormat1Store(SplittableRandom random) throws Exception {
        StoreModel model = new StoreModel();
        for (int round = 0; round < 1_000; round++) {
            model.createWrites(random);
        }
        try (RocksDB database = RocksDB.open(directory.createStoreDirectory().toString());
                ColumnFamilyOptions blobOptions =
                        new ColumnFamilyOptions().setEnableBlobFiles(true).setMinBlobSize(512);
                ColumnFamilyOptions plainOptions = new ColumnFamilyOptions();
                WriteOptions withoutWal = new WriteOptions().setDisableWAL(true)) {
            database.put(
                    withoutWal,
                    "progress".getBytes(StandardCharsets.UTF_8),
                    ByteBuffer.allocate(16).putLong(9).putLong(7).array());
            for (Table table : Table.values()) {
                ColumnFamilyHandle family = database.createColumnFamily(new ColumnFamilyDescriptor(
                        table.name().toLowerCase(Locale.ROOT).getBytes(StandardCharsets.UTF_8),
                        table == Table.ROWS ? blobOptions : plainOptions));
                for (Map.Entry<ByteString, ByteString> row :
                        model.tables().get(table).entrySet()) {
                    database.put(
                            family,
                            withoutWal,
                            row.getKey().toByteArray(),
                            row.getValue().toByteArray());
                }
            }
        }
        return model;
    }

    private RocksIndex openIndex() throws IOException {
        return RocksIndex.open(directory.createStoreDirectory(), StorageSettings.MIN_MEMORY_BYTES, _ -> {});
    }

    private LocalStore openStore() throws IOException {
        return LocalStore.open(directory, StorageSettings.MIN_MEMORY_BYTES, _ -> {});
    }

    private LocalStore openStore(long freeBytes) throws IOException {
        return LocalStore.open(
                directory, StorageSettings.MIN_MEMORY_BYTES, () -> freeBytes, StorageEnvironment.SYSTEM, _ -> {});
    }

    private void applyAndClose(List<StoreWrite> writes) throws IOException {
        try (LocalStore store = openStore()) {
            store.groups().applyWrites(writes, StoreProgress.EMPTY);
        }
    }

    private List<ByteString> listKeys() throws IOException {
        List<ByteString> keys = new ArrayList<>();
        try (LocalStore store = openStore();
                StoreSnapshot snapshot = store.groups().acquireSnapshot()) {
            snapshot.scanRange(Table.ENTRIES, ByteString.EMPTY, StoreKeys.GROUP_END, false, (key, _) -> keys.add(key));
        }
        return keys;
    }

    private List<Path> listStoreFiles(String suffix) throws IOException {
        Path storePath = directory.createStoreDirectory();
        return DurableFiles.listNames(storePath).stream()
                .filter(name -> name.endsWith(suffix))
                .map(storePath::resolve)
                .toList();
    }

    private static List<StoreWrite> createDeletes(int keyCount) {
        return LongStream.range(0, keyCount)
                .<StoreWrite>mapToObj(index -> new StoreWrite.Delete(Table.ENTRIES, TestBatches.createKey(index)))
                .toList();
    }

    private static StoreWrite createPut(long index) {
        return new StoreWrite.Put(Table.ENTRIES, TestBatches.createKey(index), ByteString.EMPTY);
    }

    private static StoreWrite createRangeDelete(long startIndex, long endIndex) {
        return new StoreWrite.DeleteRange(
                Table.ENTRIES, TestBatches.createKey(startIndex), TestBatches.createKey(endIndex));
    }
}
