package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.TestBatches;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each group has values of 1,000 bytes, which lie outside its leaves. */
class SeparatedValuesTest {
    private static final int GROUP_COUNT = 4;
    private static final int ROW_COUNT = 2_000;
    private static final int VALUE_BYTES = 1_000;
    private static final long STORE_BYTES = (long) GROUP_COUNT * ROW_COUNT * VALUE_BYTES;

    private StoreFixture fixture;

    @BeforeEach
    void loadGroups() throws IOException {
        fixture = new StoreFixture(new GroupStoreSettings(4 << 20, 1 << 20, 8 << 10, 48 << 10, 64 << 10));
        for (int group = 0; group < GROUP_COUNT; group++) {
            putRows(group, IntStream.range(0, ROW_COUNT), 0);
        }
    }

    @Test
    void coldGetReadsNoOlderDeltaWithoutItsKey() throws IOException {
        for (int delta = 1; delta <= GroupRoot.MAX_DELTA_COUNT; delta++) {
            putRows(0, IntStream.range(100 * delta, 100 * delta + 20), 1);
        }
        fixture.openStore();

        assertThat(countReads(snapshot ->
                        assertThat(readRow(snapshot, ReadMode.BLOCKING)).isEqualTo(createValue(0, 7, 0))))
                .as("the newest delta, the root, the leaf and the value")
                .isEqualTo(4);
    }

    @Test
    void prefetchReadsEachLevelOfManyKeysInOneBatch() throws IOException {
        putRows(0, IntStream.range(100, 120), 1);
        putRows(0, IntStream.of(1_900), 1);
        fixture.openStore();
        List<Integer> rows = List.of(7, 110, 700, 1_300, 1_900, ROW_COUNT);
        long startCount = fixture.directory.getBatchCount();

        countReads(snapshot -> {
            try (GroupRows group = snapshot.openGroup(createGroupKey(0).toByteArray(), ReadMode.BLOCKING)) {
                group.prefetchValues(rows.stream()
                        .map(row -> TestBatches.createKey(row).toByteArray())
                        .toList());
            }
        });

        assertThat(fixture.directory.getBatchCount() - startCount)
                .as("the top pages, the leaves and the values")
                .isEqualTo(3);
        countReads(snapshot -> rows.forEach(row -> assertThat(
                        snapshot.getRow(createGroupKey(0), TestBatches.createKey(row), ReadMode.CACHE_ONLY))
                .isEqualTo(row == ROW_COUNT ? null : createValue(0, row, row == 110 || row == 1_900 ? 1 : 0))));
    }

    @Test
    void backgroundScanReadsLongRunsAndEvictsNothing() throws IOException {
        fixture.openStore();
        countReads(snapshot -> readRow(snapshot, ReadMode.BLOCKING));
        List<ByteString> values = new ArrayList<>();

        long readCount = countReads(snapshot -> snapshot.scanRows(
                createGroupKey(1),
                ByteString.EMPTY,
                StoreKeys.GROUP_END,
                false,
                ReadMode.UNCACHED,
                (_, value) -> values.add(value)));

        assertThat(values)
                .isEqualTo(IntStream.range(0, ROW_COUNT)
                        .mapToObj(row -> createValue(1, row, 0))
                        .toList());
        assertThat(readCount).isLessThan(ROW_COUNT / 30);
        assertThat(countReads(snapshot -> readRow(snapshot, ReadMode.CACHE_ONLY)))
                .isZero();
    }

    @Test
    void sweepIsEvenAcrossRestartsAndErasesAHiddenValue() throws IOException {
        putRows(3, IntStream.of(1_500), 1);
        Set<String> oldNames = new HashSet<>(fixture.directory.listFiles());
        double fileCount = oldNames.size();

        for (int day = 1; day <= 6; day++) {
            fixture.openStore();
            for (int hour = 0; hour < 24; hour++) {
                fixture.runMaintenanceAfter(Duration.ofHours(1), false);
                assertThat(fixture.measureFileBytes()).isLessThan(STORE_BYTES * 5 / 4);
            }
            oldNames.retainAll(fixture.directory.listFiles());
            assertThat(oldNames.size() / fileCount)
                    .as("day=%d", day)
                    .isCloseTo(Math.max(0, 1 - day / 5.0), within(0.1));
        }

        assertThat(oldNames).isEmpty();
        assertThat(fixture.hasBytesOnDisk(createValue(3, 1_500, 0))).isFalse();
        assertThat(fixture.hasBytesOnDisk(createValue(3, 1_500, 1))).isTrue();
    }

    @Test
    void cleaningAndErasureKeepTheVersionOfUnchangedRows() throws IOException {
        HashCode expected = hashFirstRows();
        List<String> oldNames = fixture.directory.listFiles();
        putRows(0, IntStream.range(ROW_COUNT / 2, ROW_COUNT), 1);
        fixture.runMaintenanceAfter(Duration.ofMinutes(5), true);
        fixture.store.startErasure();
        for (int step = 0; step < 3; step++) {
            fixture.runMaintenanceAfter(Duration.ZERO, false);
        }

        assertThat(fixture.directory.listFiles()).doesNotContainAnyElementsOf(oldNames);
        assertThat(hashFirstRows()).isEqualTo(expected);
    }

    @Test
    void returnsTheSpaceOfOverwrittenValues() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        for (int version = 1; version < 400; version++) {
            putRows(version % GROUP_COUNT, random.ints(50, 0, ROW_COUNT), version);
            fixture.runMaintenanceAfter(Duration.ofMinutes(1), false);
        }

        assertThat(fixture.store.getFileBytes()).isLessThan(STORE_BYTES * 7 / 4);
    }

    /** Moving the live values of one segment rewrites more pages than one checkpoint may. */
    @Test
    void freesScatteredValuesOfManyGroupsOnAFullDisk() throws IOException {
        fixture = new StoreFixture(new GroupStoreSettings(4 << 20, 1 << 20, 8 << 10, 48 << 10, 256 << 10));
        int groupCount = 250;
        int valueCount = 20;
        for (int row = 0; row < 3 * valueCount; row++) {
            List<StoreWrite> writes = new ArrayList<>();
            for (int group = 0; group < groupCount; group++) {
                writes.add(new StoreWrite.Put(
                        Table.ROWS,
                        createGroupKey(group).concat(TestBatches.createKey(row)),
                        createValue(group, row, 0).substring(0, row < 2 * valueCount ? 100 : VALUE_BYTES)));
            }
            fixture.applyWrites(writes);
            fixture.runMaintenanceAfter(Duration.ofSeconds(1), true);
        }
        long fullBytes = fixture.measureFileBytes();
        fixture.directory.setCapacityBytes(fullBytes + 5L * fixture.settings.segmentBytes());

        for (int group = 0; group < groupCount; group += 4) {
            fixture.applyWrites(List.of(new StoreWrite.DeleteRange(
                    Table.ROWS, createGroupKey(group), createGroupKey(group).concat(StoreKeys.GROUP_END))));
        }
        for (int second = 0; second < 300; second++) {
            fixture.runMaintenanceAfter(Duration.ofSeconds(1), true);
        }

        assertThat(fixture.measureFileBytes()).isLessThan(fullBytes * 4 / 5);
    }

    private void putRows(int group, IntStream rows, int version) throws IOException {
        fixture.applyWrites(rows.<StoreWrite>mapToObj(row -> new StoreWrite.Put(
                        Table.ROWS,
                        createGroupKey(group).concat(TestBatches.createKey(row)),
                        createValue(group, row, version)))
                .toList());
        fixture.store.writeCheckpoint();
    }

    private long countReads(Consumer<StoreSnapshot> reads) {
        long startCount = fixture.directory.getReadCount();
        try (StoreSnapshot snapshot = fixture.store.acquireSnapshot()) {
            reads.accept(snapshot);
        }
        return fixture.directory.getReadCount() - startCount;
    }

    private HashCode hashFirstRows() {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        try (StoreSnapshot snapshot = fixture.store.acquireSnapshot();
                GroupRows rows = snapshot.openGroup(createGroupKey(0).toByteArray(), ReadMode.UNCACHED)) {
            rows.describeVersion(
                    Keys.EMPTY, TestBatches.createKey(ROW_COUNT / 4).toByteArray(), hasher);
        }
        return hasher.hash();
    }

    private static ByteString readRow(StoreSnapshot snapshot, ReadMode mode) {
        return snapshot.getRow(createGroupKey(0), TestBatches.createKey(7), mode);
    }

    private static ByteString createGroupKey(int group) {
        return StoreKeys.createGroupKey(group, "mailbox");
    }

    private static ByteString createValue(int group, int row, int version) {
        return TestBatches.createValue(((long) version * GROUP_COUNT + group) * ROW_COUNT + row, VALUE_BYTES);
    }
}
