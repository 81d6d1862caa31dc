package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.TestBatches;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The disk has room for a sixth of the rows, and the deletes touch every leaf. */
class FullDiskTest {
    private static final ByteString GROUP_KEY = StoreKeys.createGroupKey(1, "mailbox");
    private static final int ROW_COUNT = 12_000;
    private static final int VALUE_BYTES = 1_000;
    private static final int RESERVE_BYTES = 2 << 20;
    private static final int ROWS_PER_DELETE = 4;

    private StoreFixture fixture;

    @BeforeEach
    void fillDisk() throws IOException {
        fixture = new StoreFixture(new GroupStoreSettings(32 << 20, 1 << 20, 8 << 10, 48 << 10, 512 << 10));
        fixture.applyWrites(IntStream.range(0, ROW_COUNT)
                .<StoreWrite>mapToObj(index -> new StoreWrite.Put(Table.ROWS, createKey(index), createValue(index)))
                .toList());
        fixture.store.writeCheckpoint();
        fixture.directory.setCapacityBytes(fixture.measureFileBytes() + RESERVE_BYTES);
    }

    /** No maintenance runs between the writes, as in a replay. */
    @Test
    void freesSpaceOfScatteredDeletes() throws IOException {
        assertThat(fixture.store.needsSmallWrites()).isTrue();
        for (StoreWrite delete : createDeletes()) {
            fixture.applyWrites(List.of(delete));
        }
        checkSpaceIsFreed();
    }

    @Test
    void cleansBeforeACheckpointThatNeedsMoreThanTheFreeSpace() throws IOException {
        fixture.directory.setCapacityBytes(Long.MAX_VALUE);
        fixture.applyWrites(IntStream.range(0, ROW_COUNT)
                .filter(index -> index % 100 < 50)
                .<StoreWrite>mapToObj(index -> new StoreWrite.Put(Table.ROWS, createKey(index), createValue(index)))
                .toList());
        fixture.store.writeCheckpoint();
        fixture.directory.setCapacityBytes(fixture.measureFileBytes() + RESERVE_BYTES);

        fixture.applyWrites(createDeletes().subList(0, ROW_COUNT / ROWS_PER_DELETE / 6));
        fixture.runMaintenanceAfter(Duration.ofSeconds(1), true);

        checkAllWritesAreFlushed();
    }

    @Test
    void keepsTheSpaceForCleaningIfOlderDeltasMakeAFoldLarge() throws IOException {
        List<StoreWrite> deletes = createDeletes();
        fixture.applyWrites(deletes.subList(0, 225));
        fixture.store.writeCheckpoint();

        fixture.applyWrites(deletes.subList(225, 226));
        fixture.runMaintenanceAfter(Duration.ofSeconds(1), true);

        checkAllWritesAreFlushed();
        assertThat(fixture.directory.measureFreeBytes()).isGreaterThan(fixture.settings.segmentBytes());
    }

    @Test
    void replaysTwoMemtablesOfWritesWhileAnotherProgramHasAllSpace() throws IOException {
        fixture.directory.setCapacityBytes(fixture.measureFileBytes());
        for (StoreWrite delete : createDeletes()) {
            fixture.applyWrites(List.of(delete));
        }
        StoreWrite put = new StoreWrite.Put(
                Table.ROWS, StoreKeys.createGroupKey(2, "other"), TestBatches.createValue(0, 1 << 20));
        for (int count = 0; count < 2 * (fixture.settings.memtableBytes() >> 20) - 4; count++) {
            fixture.applyWrites(List.of(put));
        }
        checkRows();
    }

    @Test
    void freesSpaceOfOneWriteThatRewritesMoreThanTheFreeSpace() throws IOException {
        fixture.applyWrites(createDeletes());
        checkSpaceIsFreed();
    }

    @Test
    void freesSpaceOfOneWriteWithScatteredRangeDeletes() throws IOException {
        fixture.applyWrites(IntStream.range(0, ROW_COUNT / ROWS_PER_DELETE)
                .<StoreWrite>mapToObj(index -> new StoreWrite.DeleteRange(
                        Table.ROWS, createKey(index * ROWS_PER_DELETE), createKey(index * ROWS_PER_DELETE + 1)))
                .toList());
        checkSpaceIsFreed();
    }

    @Test
    void keepsTheRedoSequenceUntilTheLastSlice() throws IOException {
        fixture.applyWrites(createDeletes());
        fixture.directory.scheduleFailure(100);
        assertThatThrownBy(() -> fixture.runMaintenanceAfter(Duration.ofSeconds(1), true))
                .isInstanceOf(IOException.class);
        fixture.directory.scheduleFailure(-1);
        fixture.openStore();
        assertThat(fixture.store.readFlushedProgress()).isEqualTo(new StoreProgress(2, 2));

        fixture.applyWrites(createDeletes());
        checkSpaceIsFreed();
    }

    @Test
    void leavesSpaceForTheFlushOfTheIndex() throws IOException {
        int indexBytes = fixture.settings.segmentBytes() / 8;
        fixture.directory.setCapacityBytes(fixture.measureFileBytes() + 2L * indexBytes);
        fixture.applyWrites(List.of(new StoreWrite.Put(
                Table.ROWS, StoreKeys.createGroupKey(2, "other"), TestBatches.createValue(0, 3 * indexBytes / 2))));
        fixture.runMaintenanceAfter(Duration.ofSeconds(1), true);

        assertThat(fixture.directory.measureFreeBytes()).isGreaterThanOrEqualTo(indexBytes);
    }

    @Test
    void requiredBytesIncludeTheMemtableAndOneCleaning() throws IOException {
        long previousBytes = fixture.store.estimateRequiredBytes();
        assertThat(previousBytes).isGreaterThan(fixture.store.getFileBytes() + fixture.settings.segmentBytes());

        int valueBytes = RESERVE_BYTES / 4;
        fixture.applyWrites(List.of(new StoreWrite.Put(
                Table.ROWS, StoreKeys.createGroupKey(2, "other"), TestBatches.createValue(0, valueBytes))));
        assertThat(fixture.store.estimateRequiredBytes() - previousBytes).isCloseTo(valueBytes, withinPercentage(10));

        fixture.store.writeCheckpoint();
        assertThat(fixture.store.estimateRequiredBytes() - previousBytes).isCloseTo(valueBytes, withinPercentage(10));
    }

    private void checkSpaceIsFreed() throws IOException {
        for (int second = 0; second < 30; second++) {
            fixture.runMaintenanceAfter(Duration.ofSeconds(1), true);
        }
        checkAllWritesAreFlushed();
        assertThat(fixture.directory.measureFreeBytes()).isGreaterThan(RESERVE_BYTES * 5 / 4);
        fixture.openStore();
        checkRows();
    }

    private void checkAllWritesAreFlushed() {
        assertThat(fixture.store.readFlushedProgress())
                .isEqualTo(new StoreProgress(fixture.sequence, fixture.sequence + 1));
    }

    private void checkRows() {
        try (StoreSnapshot snapshot = fixture.store.acquireSnapshot()) {
            for (int index = 0; index < ROW_COUNT; index++) {
                assertThat(snapshot.getRow(GROUP_KEY, TestBatches.createKey(index), ReadMode.BLOCKING))
                        .isEqualTo(index % ROWS_PER_DELETE == 0 ? null : createValue(index));
            }
        }
    }

    /** Consecutive deletes are far apart. */
    private static List<StoreWrite> createDeletes() {
        return IntStream.range(0, ROW_COUNT / ROWS_PER_DELETE)
                .<StoreWrite>mapToObj(index ->
                        new StoreWrite.Delete(Table.ROWS, createKey(index * 367 * ROWS_PER_DELETE % ROW_COUNT)))
                .toList();
    }

    private static ByteString createKey(int index) {
        return GROUP_KEY.concat(TestBatches.createKey(index));
    }

    private static ByteString createValue(int index) {
        return TestBatches.createValue(index, VALUE_BYTES);
    }
}
