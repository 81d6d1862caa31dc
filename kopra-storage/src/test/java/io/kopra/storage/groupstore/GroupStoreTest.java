package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.CacheMissException;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.DataDamageException;
import io.kopra.storage.TestBatches;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupStoreTest {
    private static final ByteString GROUP_KEY = StoreKeys.createGroupKey(1, "mailbox");
    private static final int VALUE_BYTES = 100;

    private StoreFixture fixture;

    @BeforeEach
    void openStore() throws IOException {
        fixture = new StoreFixture(new GroupStoreSettings(1 << 20, 1 << 20, 1 << 10, 4 << 10, 64 << 10));
    }

    @Test
    void servesCacheOnlyReadsOnceAWorkerHasReadTheRows() throws IOException {
        putRows(0, 100);
        fixture.store.close();
        fixture.openStore();
        try (StoreSnapshot snapshot = fixture.store.acquireSnapshot()) {
            assertThatThrownBy(() -> getRow(snapshot, 5, ReadMode.CACHE_ONLY)).isSameAs(CacheMissException.INSTANCE);
            assertThat(getRow(snapshot, 5, ReadMode.BLOCKING)).isEqualTo(createValue(5));
            assertThat(getRow(snapshot, 5, ReadMode.CACHE_ONLY)).isEqualTo(createValue(5));
            assertThatThrownBy(() -> countRows(snapshot, ReadMode.CACHE_ONLY)).isSameAs(CacheMissException.INSTANCE);
            assertThat(countRows(snapshot, ReadMode.BLOCKING)).isEqualTo(100);
        }
        putRows(100, 101);
        fixture.store.writeCheckpoint();
        try (StoreSnapshot snapshot = fixture.store.acquireSnapshot()) {
            assertThat(countRows(snapshot, ReadMode.CACHE_ONLY)).isEqualTo(101);
        }
    }

    @Test
    void dropsTombstonesThatScansKeepPassing() throws IOException {
        putRows(0, 5_050);
        fixture.store.writeCheckpoint();
        deleteRows(LongStream.range(0, 5_000));
        try (StoreSnapshot snapshot = fixture.store.acquireSnapshot()) {
            for (int count = 0; count < 30; count++) {
                assertThat(countRows(snapshot, ReadMode.BLOCKING)).isEqualTo(50);
            }
            assertThatThrownBy(() -> countRows(snapshot, ReadMode.CACHE_ONLY)).isSameAs(CacheMissException.INSTANCE);
        }
        fixture.runMaintenanceAfter(Duration.ZERO, false);
        try (StoreSnapshot snapshot = fixture.store.acquireSnapshot()) {
            assertThat(countRows(snapshot, ReadMode.BLOCKING)).isEqualTo(50);
            assertThat(countRows(snapshot, ReadMode.CACHE_ONLY)).isEqualTo(50);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsSpaceOfScatteredDeletesWithoutFurtherWrites(boolean isDiskFull) throws IOException {
        putRows(0, 5_000);
        fixture.store.writeCheckpoint();
        long fullBytes = fixture.measureFileBytes();
        deleteRows(LongStream.range(0, 5_000).filter(index -> index % 500 >= 50));
        for (int second = 0; second < (isDiskFull ? 10 : 150); second++) {
            fixture.runMaintenanceAfter(Duration.ofSeconds(1), isDiskFull);
        }
        assertThat(fixture.measureFileBytes()).isLessThan(fullBytes / 6);
        try (StoreSnapshot snapshot = fixture.store.acquireSnapshot()) {
            assertThat(countRows(snapshot, ReadMode.BLOCKING)).isEqualTo(500);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasesOneDeletedRowByAgeOrOnRequest(boolean isRequested) throws IOException {
        putRows(0, 2_000);
        fixture.store.writeCheckpoint();
        deleteRows(LongStream.of(700));
        fixture.runMaintenanceAfter(Duration.ofHours(1), false);
        ByteString deletedBytes = createValue(700).substring(20, 60);
        assertThat(fixture.hasBytesOnDisk(deletedBytes)).isTrue();

        if (isRequested) {
            fixture.store.startErasure();
            assertThat(fixture.store.isErasureComplete()).isFalse();
        } else {
            fixture.runMaintenanceAfter(GroupStoreSettings.DEFAULT_ERASURE_PERIOD, false);
        }
        for (int count = 0; count < 10; count++) {
            fixture.runMaintenanceAfter(Duration.ofSeconds(5), false);
        }
        assertThat(fixture.store.isErasureComplete()).isTrue();
        assertThat(fixture.hasBytesOnDisk(deletedBytes)).isFalse();
        assertThat(fixture.hasBytesOnDisk(createValue(701).substring(20, 60))).isTrue();
    }

    @Test
    void boundsMemoryAndFileCountUnderOldSnapshotsAndSmallCheckpoints() throws IOException {
        List<StoreSnapshot> snapshots = new ArrayList<>();
        for (int round = 1; round <= 20; round++) {
            putRows(0, 4_000 + round);
            snapshots.add(fixture.store.acquireSnapshot());
            fixture.store.writeCheckpoint();
        }
        assertThat(fixture.store.readStatistics().memoryBytes()).isLessThan(5 << 20);
        assertThat(countRows(snapshots.getFirst(), ReadMode.BLOCKING)).isEqualTo(4_001);
        snapshots.forEach(StoreSnapshot::close);

        for (int round = 0; round < 200; round++) {
            fixture.applyWrites(List.of(
                    new StoreWrite.Put(Table.ROWS, StoreKeys.createGroupKey(2, "group-" + round), createValue(round))));
            fixture.runMaintenanceAfter(GroupStore.MAX_CHECKPOINT_INTERVAL, false);
        }
        assertThat(fixture.directory.listFiles()).hasSizeLessThan(60);
    }

    @Test
    void reportsEveryFlippedBitAndMissingOrTruncatedSegment() throws IOException {
        putRows(0, 30);
        fixture.store.close();
        String name = fixture.directory.listFiles().getFirst();
        byte[] content = fixture.directory.getContent(name);
        for (int offset = 0; offset < 30 * VALUE_BYTES; offset += 29) {
            content[offset] ^= 4;
            fixture.openStore();
            assertThatThrownBy(() -> countRows(fixture.store.acquireSnapshot(), ReadMode.BLOCKING))
                    .isInstanceOf(DataDamageException.class)
                    .isSameAs(fixture.readFailures.getLast());
            content[offset] ^= 4;
        }
        fixture.directory.truncateFile(name, 0);
        assertThatThrownBy(fixture::openStore)
                .isInstanceOf(DataDamageException.class)
                .hasMessageContaining("is truncated");
        fixture.directory.deleteFile(name);
        assertThatThrownBy(fixture::openStore)
                .isInstanceOf(DataDamageException.class)
                .hasMessageContaining("is missing");
    }

    @Test
    void reportsSegmentThatHasLostOnlyPaddingAsDamaged() throws IOException {
        putRows(0, 3);
        fixture.store.close();
        fixture.openStore();
        String name = fixture.directory.listFiles().getFirst();

        fixture.directory.truncateFile(name, fixture.directory.getContent(name).length - 1);

        assertThatThrownBy(() -> countRows(fixture.store.acquireSnapshot(), ReadMode.BLOCKING))
                .isInstanceOf(DataDamageException.class)
                .isSameAs(fixture.readFailures.getLast());
        assertThatThrownBy(fixture::openStore)
                .isInstanceOf(DataDamageException.class)
                .hasMessageContaining("is truncated");
    }

    @Test
    void reportsDamageThatACheckpointFoundToEveryLaterCaller() throws IOException {
        putRows(0, 3);
        fixture.store.writeCheckpoint();
        Arrays.fill(fixture.directory.getContent(fixture.directory.listFiles().getFirst()), (byte) 1);
        assertThatThrownBy(
                        () -> fixture.runMaintenanceAfter(GroupStoreSettings.DEFAULT_ERASURE_PERIOD.plusDays(1), false))
                .isInstanceOf(DataDamageException.class);

        assertThatThrownBy(() -> putRows(3, 4))
                .isInstanceOf(DataDamageException.class)
                .hasMessageContaining("fails its checksum");
        assertThatThrownBy(fixture.store::writeCheckpoint).isInstanceOf(DataDamageException.class);
    }

    @Test
    void pausesCheckpointUntilAFlushIsRequested() throws IOException {
        fixture = new StoreFixture(new GroupStoreSettings(1 << 20, 1 << 20, 1 << 10, 4 << 10, 8 << 20));
        fixture.applyWrites(LongStream.range(0, 5_000)
                .<StoreWrite>mapToObj(index -> new StoreWrite.Put(
                        Table.ROWS, StoreKeys.createGroupKey(2, "group-" + index), TestBatches.createValue(index, 600)))
                .toList());
        AtomicInteger pauseCount = new AtomicInteger();
        fixture.store.runMaintenance(false, () -> {
            if (pauseCount.incrementAndGet() == 3) {
                fixture.store.requestFlush();
            }
        });
        assertThat(pauseCount).hasValue(3);
        assertThat(fixture.store.readFlushedProgress().appliedSequence()).isEqualTo(1);
    }

    @Test
    void retiredShardLogLeavesTheDiskWithoutCleaning() throws IOException {
        putRows(0, 100);
        List<ByteString> entryKeys = LongStream.range(0, 100)
                .mapToObj(position -> StoreKeys.createShardLogKey(GROUP_KEY, 1, position))
                .toList();
        ByteString entry = createValue(1_000);
        fixture.applyWrites(entryKeys.stream()
                .<StoreWrite>map(key -> new StoreWrite.Put(Table.ROWS, key, entry))
                .toList());
        fixture.store.writeCheckpoint();
        assertThat(fixture.hasBytesOnDisk(entry)).isTrue();

        fixture.applyWrites(entryKeys.stream()
                .<StoreWrite>map(key -> new StoreWrite.Delete(Table.ROWS, key))
                .toList());
        fixture.store.writeCheckpoint();
        fixture.runMaintenanceAfter(Duration.ZERO, false);

        assertThat(fixture.hasBytesOnDisk(entry)).isFalse();
        assertThat(fixture.hasBytesOnDisk(createValue(0))).isTrue();
    }

    @Test
    void refusesMisuseOfSnapshots() throws IOException {
        StoreSnapshot closedSnapshot = fixture.store.acquireSnapshot();
        closedSnapshot.close();
        assertThatThrownBy(() -> getRow(closedSnapshot, 0, ReadMode.BLOCKING))
                .isInstanceOf(InvariantViolationError.class);
        assertThatThrownBy(closedSnapshot::close).isInstanceOf(InvariantViolationError.class);

        try (StoreSnapshot openSnapshot = fixture.store.acquireSnapshot()) {
            fixture.store.close();
            assertThatThrownBy(() -> getRow(openSnapshot, 0, ReadMode.BLOCKING)).hasMessage("The store is closed");
        }
    }

    private void putRows(long startIndex, long endIndex) throws IOException {
        fixture.applyWrites(LongStream.range(startIndex, endIndex)
                .<StoreWrite>mapToObj(index -> new StoreWrite.Put(
                        Table.ROWS, GROUP_KEY.concat(TestBatches.createKey(index)), createValue(index)))
                .toList());
    }

    private void deleteRows(LongStream indexes) throws IOException {
        fixture.applyWrites(indexes.<StoreWrite>mapToObj(
                        index -> new StoreWrite.Delete(Table.ROWS, GROUP_KEY.concat(TestBatches.createKey(index))))
                .toList());
    }

    private static ByteString createValue(long index) {
        return TestBatches.createValue(index, VALUE_BYTES);
    }

    private static ByteString getRow(StoreSnapshot snapshot, long index, ReadMode mode) {
        return snapshot.getRow(GROUP_KEY, TestBatches.createKey(index), mode);
    }

    private static int countRows(StoreSnapshot snapshot, ReadMode mode) {
        List<ByteString> keys = new ArrayList<>();
        snapshot.scanRows(GROUP_KEY, ByteString.EMPTY, StoreKeys.GROUP_END, false, mode, (key, _) -> keys.add(key));
        return keys.size();
    }
}
