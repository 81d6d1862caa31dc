package io.kopra.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Row;
import io.kopra.core.InvariantViolationError;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.proto.Effects;
import io.kopra.storage.DurableFiles;
import io.kopra.storage.StorageSettings;
import io.kopra.storage.TestBatches;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class RocksStoreTest {
    private static final List<Table> TABLES = List.of(Table.values());
    private static final byte[] KEY_ALPHABET = {0, 1, 0x7f, (byte) 0x80, (byte) 0xff};

    @TempDir
    Path directory;

    private RocksStore store;
    private long sequence;

    @BeforeEach
    void openStore() throws IOException {
        RocksLibrary.loadLibrary(directory);
        store = RocksStore.open(directory.resolve("store"), StorageSettings.DEFAULT.memoryBytes());
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void refusesFlushWithoutFailingWhileWritesAreStopped() throws IOException {
        // Each round adds an immutable memtable, faster than the store can sync them, until writes stop.
        ByteString key = ByteString.copyFromUtf8("key");
        do {
            applyWrites(List.of(new StoreWrite.Put(Table.ROWS, key, key)));
            store.requestFlush();
        } while (store.requestFlush());

        applyWrites(List.of(new StoreWrite.Delete(Table.ROWS, key)));
        flushStore();
        assertThat(store.readFlushedProgress().appliedSequence()).isEqualTo(sequence);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void matchesSortedMapUnderRandomWrites(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        Map<Table, NavigableMap<ByteString, ByteString>> model = copyModel(Map.of());
        Map<Table, NavigableMap<ByteString, ByteString>> oldModel = copyModel(model);
        StoreSnapshot oldSnapshot = store.acquireSnapshot();
        for (int round = 1; round <= 400; round++) {
            List<StoreWrite> writes = new ArrayList<>();
            for (int count = random.nextInt(60); count > 0; count--) {
                writes.add(createRandomWrite(random, model));
            }
            applyWrites(writes);
            if (round % 40 == 0) {
                flushStore();
            }
            try (StoreSnapshot snapshot = store.acquireSnapshot()) {
                compareRandomReads(random, snapshot, model);
            }
            compareRandomReads(random, oldSnapshot, oldModel);
            if (round % 70 == 0) {
                oldSnapshot.close();
                oldSnapshot = store.acquireSnapshot();
                oldModel = copyModel(model);
            }
        }
        oldSnapshot.close();
        assertThat(store.readStatistics().snapshotCount()).isEqualTo(1);
    }

    /** Scans of few groups repeat, so most begin in a cached range, while writes change those ranges. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void matchesSortedMapUnderRepeatedScansAndConcurrentWrites(long seed) throws Exception {
        store.close();
        store = RocksStore.open(directory.resolve("store"), StorageSettings.MIN_MEMORY_BYTES);
        Map<ByteString, NavigableMap<ByteString, ByteString>> modelsByRound = new ConcurrentHashMap<>();
        NavigableMap<ByteString, ByteString> rows = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
        SplittableRandom random = new SplittableRandom(seed);
        List<CompletableFuture<Void>> readers = new ArrayList<>();
        for (int round = 0; round < 1_500; round++) {
            List<StoreWrite> writes = new ArrayList<>();
            for (int count = 0; count < 4; count++) {
                ByteString key = createGroupRowKey(random.nextInt(2), random);
                ByteString value = TestBatches.createValue(round, random.nextInt(random.nextInt(40) == 0 ? 9_000 : 60));
                boolean isPut = random.nextInt(3) > 0;
                rows.compute(key, (_, _) -> isPut ? value : null);
                writes.add(isPut ? new StoreWrite.Put(Table.ROWS, key, value) : new StoreWrite.Delete(Table.ROWS, key));
            }
            modelsByRound.put(TestBatches.createKey(round), new TreeMap<>(rows));
            writes.add(new StoreWrite.Put(Table.METADATA, ByteString.EMPTY, TestBatches.createKey(round)));
            applyWrites(writes);
            SplittableRandom readerRandom = random.split();
            readers.add(CompletableFuture.runAsync(() -> compareGroupReads(readerRandom, modelsByRound)));
            compareGroupReads(random, modelsByRound);
        }
        readers.forEach(CompletableFuture::join);
    }

    private void compareGroupReads(
            SplittableRandom random, Map<ByteString, NavigableMap<ByteString, ByteString>> modelsByRound) {
        try (StoreSnapshot snapshot = store.acquireSnapshot()) {
            NavigableMap<ByteString, ByteString> rows =
                    modelsByRound.get(snapshot.getValue(Table.METADATA, ByteString.EMPTY));
            for (int count = 0; count < 10; count++) {
                int group = random.nextInt(2);
                compareReads(
                        random,
                        snapshot,
                        Table.ROWS,
                        rows,
                        createGroupRowKey(group, random),
                        createGroupRowKey(group, random));
            }
        }
    }

    private static ByteString createGroupRowKey(int group, SplittableRandom random) {
        return TestBatches.createValue(group, RocksOptions.PREFIX_BYTES)
                .concat(createRandomKey(random, random.nextInt(4)));
    }

    @Test
    void deletesLargeRangeAndKeepsLaterPuts() throws IOException {
        int keyCount = 10 * RocksTable.MAX_POINT_DELETES;
        applyWrites(LongStream.range(0, keyCount)
                .mapToObj(RocksStoreTest::createPut)
                .toList());
        applyWrites(List.of(createPut(5), createRangeDelete(1, keyCount - 1), createPut(7)));

        assertThat(listKeys(0, keyCount))
                .containsExactly(
                        TestBatches.createKey(0), TestBatches.createKey(7), TestBatches.createKey(keyCount - 1));
    }

    @Test
    void deletesKeyBehindManyTombstones() throws IOException {
        int keyCount = 10_000;
        applyWrites(LongStream.range(0, keyCount)
                .<StoreWrite>mapToObj(index -> new StoreWrite.Delete(Table.ENTRIES, TestBatches.createKey(index)))
                .toList());
        applyWrites(List.of(createPut(keyCount), createPut(keyCount + 1), createPut(keyCount + 2)));
        applyWrites(List.of(createRangeDelete(0, keyCount + 1), createRangeDelete(keyCount + 2, keyCount + 3)));

        assertThat(listKeys(0, 2L * keyCount)).containsExactly(TestBatches.createKey(keyCount + 1));
    }

    @Test
    void scansBetweenLongBoundsAndInsideAnotherScan() throws IOException {
        ByteString longKey = TestBatches.createKey(1).concat(TestBatches.createValue(1, 5_000));
        applyWrites(List.of(createPut(1), createPut(2), new StoreWrite.Put(Table.ENTRIES, longKey, ByteString.EMPTY)));
        List<Integer> innerCounts = new ArrayList<>();
        try (StoreSnapshot snapshot = store.acquireSnapshot()) {
            snapshot.scanRange(
                    Table.ENTRIES,
                    ByteString.EMPTY,
                    TestBatches.createKey(3),
                    false,
                    (key, _) ->
                            innerCounts.add(scanRows(snapshot, Table.ENTRIES, key, TestBatches.createKey(3), true, 10)
                                    .size()));
        }
        assertThat(innerCounts).containsExactly(3, 2, 1);
    }

    @Test
    void compactsTombstonesOfDeleteHeavyTableWithoutFurtherWrites() throws Exception {
        applyWrites(
                LongStream.range(0, 20_000).mapToObj(RocksStoreTest::createPut).toList());
        flushStore();
        applyWrites(LongStream.range(0, 20_000)
                .<StoreWrite>mapToObj(index -> new StoreWrite.Delete(Table.ENTRIES, TestBatches.createKey(index)))
                .toList());
        flushStore();
        waitUntilFilesAreBelow(10_000);
        assertThat(listKeys(0, 20_000)).isEmpty();
    }

    @Test
    void reclaimsSpaceOfScatteredDeletesOnFullDisk() throws Exception {
        int rowCount = 2_000;
        for (int fileIndex = 0; fileIndex < 2; fileIndex++) {
            applyWrites(LongStream.range(fileIndex * rowCount / 2, (fileIndex + 1) * rowCount / 2)
                    .<StoreWrite>mapToObj(index -> new StoreWrite.Put(
                            Table.ROWS, TestBatches.createKey(index), TestBatches.createValue(index, 10_000)))
                    .toList());
            flushStore();
        }
        applyWrites(LongStream.range(0, rowCount)
                .filter(index -> index % 10 != 0)
                .<StoreWrite>mapToObj(index -> new StoreWrite.Delete(Table.ROWS, TestBatches.createKey(index)))
                .toList());
        assertThat(store.readStatistics().tableFileBytes()).isGreaterThan(20_000_000);
        // The scan leaves an idle iterator, which must not keep the files alive.
        try (StoreSnapshot snapshot = store.acquireSnapshot()) {
            assertThat(scanRows(snapshot, Table.ROWS, ByteString.EMPTY, TestBatches.createKey(20), false, 5))
                    .hasSize(2);
        }

        for (int pass = 0; pass < 4; pass++) {
            store.reclaimSpace(true);
        }
        waitUntilFilesAreBelow(3_000_000);
        try (StoreSnapshot snapshot = store.acquireSnapshot()) {
            assertThat(snapshot.getValue(Table.ROWS, TestBatches.createKey(10)))
                    .isEqualTo(TestBatches.createValue(10, 10_000));
        }
    }

    @Test
    void reportsOnlyFlushedProgress() throws IOException {
        applyWrites(List.of(createPut(1)));
        assertThat(store.readFlushedProgress()).isEqualTo(StoreProgress.EMPTY);
        flushStore();
        applyWrites(List.of(createPut(2)));
        assertThat(store.readFlushedProgress()).isEqualTo(new StoreProgress(1, 1));
    }

    @Test
    void refusesUnknownTableFormatWithoutReportingDamage() throws IOException {
        applyWrites(List.of(createPut(1)));
        flushStore();
        store.close();
        Path storeDirectory = directory.resolve("store");
        for (String name : DurableFiles.listNames(storeDirectory)) {
            if (name.endsWith(".sst")) {
                // A table file ends with its format version, in 4 little-endian bytes, and an 8-byte magic number.
                byte[] content = Files.readAllBytes(storeDirectory.resolve(name));
                assertThat(content[content.length - 12]).isEqualTo((byte) 7);
                content[content.length - 12] = 99;
                Files.write(storeDirectory.resolve(name), content);
            }
        }
        assertThatThrownBy(() -> RocksStore.open(storeDirectory, StorageSettings.MIN_MEMORY_BYTES))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("a format that this build cannot read");
    }

    @Test
    void refusesMisuseOfSnapshots() throws IOException {
        StoreSnapshot closedSnapshot = store.acquireSnapshot();
        closedSnapshot.close();
        applyWrites(List.of());
        assertThatThrownBy(() -> closedSnapshot.getValue(Table.ROWS, ByteString.EMPTY))
                .isInstanceOf(InvariantViolationError.class);

        try (StoreSnapshot openSnapshot = store.acquireSnapshot()) {
            store.close();
            assertThatThrownBy(() -> openSnapshot.getValue(Table.ROWS, ByteString.EMPTY))
                    .hasMessage("The store is closed");
        }
    }

    private void applyWrites(List<StoreWrite> writes) throws IOException {
        sequence++;
        store.applyWrites(writes, new StoreProgress(sequence, sequence));
    }

    private void flushStore() throws IOException {
        while (!store.requestFlush()) {
            Thread.onSpinWait();
        }
        while (store.readFlushedProgress().appliedSequence() < sequence) {
            Thread.onSpinWait();
        }
    }

    private void waitUntilFilesAreBelow(long maxBytes) throws InterruptedException {
        while (store.readStatistics().tableFileBytes() >= maxBytes) {
            Thread.sleep(10);
        }
    }

    private List<ByteString> listKeys(long startIndex, long endIndex) {
        try (StoreSnapshot snapshot = store.acquireSnapshot()) {
            return scanRows(
                            snapshot,
                            Table.ENTRIES,
                            TestBatches.createKey(startIndex),
                            TestBatches.createKey(endIndex),
                            false,
                            100)
                    .stream()
                    .map(Map.Entry::getKey)
                    .toList();
        }
    }

    private static StoreWrite createPut(long index) {
        return new StoreWrite.Put(Table.ENTRIES, TestBatches.createKey(index), ByteString.EMPTY);
    }

    private static StoreWrite createRangeDelete(long startIndex, long endIndex) {
        return new StoreWrite.DeleteRange(
                Table.ENTRIES, TestBatches.createKey(startIndex), TestBatches.createKey(endIndex));
    }

    private static Map<Table, NavigableMap<ByteString, ByteString>> copyModel(
            Map<Table, NavigableMap<ByteString, ByteString>> model) {
        Map<Table, NavigableMap<ByteString, ByteString>> copy = new EnumMap<>(Table.class);
        for (Table table : Table.values()) {
            copy.put(table, new TreeMap<>(ByteString.unsignedLexicographicalComparator()));
            copy.get(table).putAll(model.getOrDefault(table, new TreeMap<>()));
        }
        return copy;
    }

    /** Returns a write, after applying it to {@code model}. */
    private static StoreWrite createRandomWrite(
            SplittableRandom random, Map<Table, NavigableMap<ByteString, ByteString>> model) {
        Table table = TABLES.get(random.nextInt(TABLES.size()));
        ByteString prefix = createPrefix(random);
        Mutation mutation = createMutation(random, prefix, model.get(table));
        if (table == Table.ROWS) {
            Effects effects = Effects.newBuilder()
                    .addMutations(mutation)
                    .addMutations(createMutation(random, prefix, model.get(table)))
                    .build();
            return new StoreWrite.ApplyEffects(prefix, effects.toByteString());
        }
        if (mutation.hasPut()) {
            return new StoreWrite.Put(
                    table,
                    prefix.concat(mutation.getPut().getKey()),
                    mutation.getPut().getValue());
        }
        return mutation.hasDelete()
                ? new StoreWrite.Delete(table, prefix.concat(mutation.getDelete()))
                : new StoreWrite.DeleteRange(
                        table,
                        prefix.concat(mutation.getDeleteRange().getStart()),
                        prefix.concat(mutation.getDeleteRange().getEnd()));
    }

    private static Mutation createMutation(
            SplittableRandom random, ByteString prefix, NavigableMap<ByteString, ByteString> rows) {
        ByteString key = createRandomKey(random, random.nextInt(4));
        Mutation.Builder mutation = Mutation.newBuilder();
        int choice = random.nextInt(10);
        if (choice < 7) {
            ByteString value = TestBatches.createValue(random.nextLong(), random.nextInt(700));
            rows.put(prefix.concat(key), value);
            mutation.setPut(Row.newBuilder().setKey(key).setValue(value));
        } else if (choice < 9) {
            rows.remove(prefix.concat(key));
            mutation.setDelete(key);
        } else {
            ByteString end = createRandomKey(random, random.nextInt(4));
            selectRange(rows, prefix.concat(key), prefix.concat(end)).clear();
            mutation.getDeleteRangeBuilder().setStart(key).setEnd(end);
        }
        return mutation.build();
    }

    private static void compareRandomReads(
            SplittableRandom random, StoreSnapshot snapshot, Map<Table, NavigableMap<ByteString, ByteString>> model) {
        for (int count = 0; count < 30; count++) {
            Table table = TABLES.get(random.nextInt(TABLES.size()));
            ByteString prefix = createPrefix(random);
            ByteString start = prefix.concat(createRandomKey(random, random.nextInt(4)));
            ByteString end = (random.nextInt(4) == 0 ? createPrefix(random) : prefix)
                    .concat(createRandomKey(random, random.nextInt(4)));
            compareReads(random, snapshot, table, model.get(table), start, end);
        }
    }

    private static void compareReads(
            SplittableRandom random,
            StoreSnapshot snapshot,
            Table table,
            NavigableMap<ByteString, ByteString> rows,
            ByteString start,
            ByteString end) {
        boolean isReverse = random.nextBoolean();
        int rowLimit = random.nextInt(1, random.nextBoolean() ? 5 : 100);
        NavigableMap<ByteString, ByteString> expectedRows = selectRange(rows, start, end);
        assertThat(snapshot.getValue(table, start)).isEqualTo(rows.get(start));
        assertThat(scanRows(snapshot, table, start, end, isReverse, rowLimit))
                .isEqualTo((isReverse ? expectedRows.descendingMap() : expectedRows)
                        .entrySet().stream().limit(rowLimit).toList());
    }

    private static List<Map.Entry<ByteString, ByteString>> scanRows(
            StoreSnapshot snapshot, Table table, ByteString start, ByteString end, boolean isReverse, int rowLimit) {
        List<Map.Entry<ByteString, ByteString>> rows = new ArrayList<>();
        snapshot.scanRange(
                table,
                start,
                end,
                isReverse,
                (key, value) -> rows.add(Map.entry(key, value)) && rows.size() < rowLimit);
        return rows;
    }

    private static NavigableMap<ByteString, ByteString> selectRange(
            NavigableMap<ByteString, ByteString> rows, ByteString start, ByteString end) {
        return rows.subMap(start, true, rows.comparator().compare(start, end) < 0 ? end : start, false);
    }

    /** Most prefixes are as long as that of the Bloom filter, and a few are shorter. */
    private static ByteString createPrefix(SplittableRandom random) {
        return random.nextInt(50) == 0
                ? createRandomKey(random, random.nextInt(RocksOptions.PREFIX_BYTES))
                : ByteString.copyFrom(new byte[RocksOptions.PREFIX_BYTES - 2]).concat(createRandomKey(random, 2));
    }

    private static ByteString createRandomKey(SplittableRandom random, int keyBytes) {
        byte[] key = new byte[keyBytes];
        for (int index = 0; index < keyBytes; index++) {
            key[index] = KEY_ALPHABET[random.nextInt(KEY_ALPHABET.length)];
        }
        return ByteString.copyFrom(key);
    }
}
