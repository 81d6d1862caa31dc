package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.TestBatches;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may use the free disk space, with memtables and segments of 1/128 of their real sizes. */
class DiskSpaceTest {
    private static final int SEGMENT_BYTES = 512 << 10;
    private static final Duration SECOND = Duration.ofSeconds(1);

    private StoreFixture fixture;

    @BeforeEach
    void openStore() throws IOException {
        fixture = new StoreFixture(new GroupStoreSettings(SEGMENT_BYTES, 1 << 20, 8 << 10, 48 << 10, SEGMENT_BYTES));
    }

    @Test
    void erasureFitsOnADiskThatTheRowsFillTo70Percent() throws IOException {
        appendRows(40, 400, 2_000);
        fixture.runMaintenanceAfter(CleaningPolicy.MIN_AGE, false);
        long rowBytes = fixture.store.getFileBytes();

        fixture.store.startErasure();
        long peakBytes = 0;
        for (int second = 0; second < 1_000 && !fixture.store.isErasureComplete(); second++) {
            fixture.runMaintenanceAfter(SECOND, false);
            peakBytes = Math.max(peakBytes, fixture.store.getFileBytes());
        }

        assertThat(fixture.store.isErasureComplete()).isTrue();
        assertThat(peakBytes).as("the peak size of the files").isLessThan(rowBytes * 10 / 7);
    }

    @Test
    void fullDiskFreesDeletedRowsBesideOneDeleteASecond() throws IOException {
        int groupCount = 10;
        int rowCount = 200;
        int valueBytes = 5_000;
        int busyRowCount = 5_000;
        fixture.applyWrites(IntStream.range(0, busyRowCount)
                .mapToObj(row -> createPut(groupCount, row, 100))
                .toList());
        appendRows(groupCount, rowCount, valueBytes);
        long initialBytes = fixture.store.getFileBytes();
        List<StoreWrite> deletes = new ArrayList<>();
        for (int group = 0; group < groupCount; group++) {
            for (int row = group % 3; row < rowCount; row += 3) {
                deletes.add(new StoreWrite.Delete(Table.ROWS, createKey(group, row)));
            }
        }

        for (int second = 0; second < 90; second++) {
            // By then, each checkpoint leaves a small file that is cheaper to clean than any large one.
            if (second == 5) {
                fixture.applyWrites(deletes);
            }
            // Each commit also puts the record of its transaction id.
            fixture.applyWrites(List.of(
                    new StoreWrite.Delete(Table.ROWS, createKey(groupCount, second * 367 % busyRowCount)),
                    createPut(groupCount, busyRowCount + second, 30)));
            fixture.runMaintenanceAfter(SECOND, true);
        }

        assertThat(initialBytes - fixture.store.getFileBytes())
                .as("the bytes that cleaning has freed")
                .isGreaterThan((long) deletes.size() * valueBytes * 3 / 4);
    }

    @Test
    void groupKeepsAtMost512ReplacedValues() throws IOException {
        int rowCount = 1_200;
        int valueBytes = 4_000;
        appendRows(1, rowCount, valueBytes);

        fixture.applyWrites(IntStream.range(0, rowCount)
                .mapToObj(row -> createPut(0, row, 0))
                .toList());
        fixture.store.writeCheckpoint();
        for (int minute = 0; minute < 10; minute++) {
            fixture.runMaintenanceAfter(Duration.ofMinutes(1), false);
        }

        // A quarter of the files may be garbage.
        assertThat(fixture.store.getFileBytes())
                .as("the size of the files after ten minutes")
                .isLessThan(512L * valueBytes * 4 / 3 + SEGMENT_BYTES);
    }

    @Test
    void erasureLeavesTheReserveOfANearlyFullDisk() throws IOException {
        appendRows(40, 400, 2_000);
        long thresholdBytes = 8L * SEGMENT_BYTES;
        limitDisk(thresholdBytes + 10L * SEGMENT_BYTES, new DiskReserve(0, thresholdBytes));

        fixture.store.startErasure();
        for (int second = 0; second < 1_000 && !fixture.store.isErasureComplete(); second++) {
            fixture.runMaintenanceAfter(SECOND, false);
        }

        assertThat(fixture.store.isErasureComplete()).isTrue();
        assertThat(fixture.directory.getMinFreeBytes()).isGreaterThanOrEqualTo(thresholdBytes);
    }

    /** The store has 40 times the free space, and each step of the sweep leaves garbage in many segments. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void erasureOnAFullDiskWritesAFewTimesTheStore(boolean isRequested) throws IOException {
        int segmentBytes = 32 << 10;
        fixture = new StoreFixture(new GroupStoreSettings(segmentBytes, 1 << 20, 1 << 10, 6 << 10, segmentBytes));
        appendRows(500, 32, 1_000);
        ByteString deletedValue =
                TestBatches.createValue(499 * 10_000 + 31, 1_000).substring(100, 140);
        fixture.applyWrites(List.of(new StoreWrite.Delete(Table.ROWS, createKey(499, 31))));
        fixture.store.writeCheckpoint();
        assertThat(fixture.hasBytesOnDisk(deletedValue)).isTrue();
        Set<String> oldFileNames = Set.copyOf(fixture.directory.listFiles());
        long protectedBytes = 6L * segmentBytes;
        limitDisk(2 * protectedBytes, new DiskReserve(protectedBytes, 3 * protectedBytes));
        long maxWrittenBytes = fixture.directory.getWrittenBytes() + 4 * fixture.store.getFileBytes();

        if (isRequested) {
            fixture.store.startErasure();
        } else {
            fixture.runMaintenanceAfter(fixture.settings.erasurePeriod().multipliedBy(2), true);
        }
        for (int poll = 0; poll < 3_000 && !Collections.disjoint(fixture.directory.listFiles(), oldFileNames); poll++) {
            fixture.runMaintenanceAfter(SECOND, true);
        }

        assertThat(fixture.directory.listFiles()).doesNotContainAnyElementsOf(oldFileNames);
        assertThat(fixture.hasBytesOnDisk(deletedValue)).isFalse();
        assertThat(fixture.directory.getWrittenBytes()).isLessThan(maxWrittenBytes);
        assertThat(fixture.directory.getMinFreeBytes()).isGreaterThanOrEqualTo(protectedBytes);
    }

    /** The fold pass rewrites the leaves of all groups before any segment counts as erased. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void erasureOfTombstonesInAllGroupsKeepsTheReserve(boolean isDiskFull) throws IOException {
        int segmentBytes = 32 << 10;
        fixture = new StoreFixture(new GroupStoreSettings(segmentBytes, 1 << 20, 1 << 10, 6 << 10, segmentBytes));
        appendRows(300, 16, 1_000);
        fixture.applyWrites(IntStream.range(0, 300)
                .<StoreWrite>mapToObj(group -> new StoreWrite.Delete(Table.ROWS, createKey(group, 3)))
                .toList());
        fixture.store.writeCheckpoint();
        long protectedBytes = 6L * segmentBytes;
        long thresholdBytes = 3 * protectedBytes;
        limitDisk((isDiskFull ? 2 : 4) * protectedBytes, new DiskReserve(protectedBytes, thresholdBytes));
        long maxWrittenBytes = fixture.directory.getWrittenBytes() + 4 * fixture.store.getFileBytes();

        fixture.store.startErasure();
        for (int poll = 0; poll < 3_000 && !fixture.store.isErasureComplete(); poll++) {
            fixture.runMaintenanceAfter(SECOND, isDiskFull);
        }

        assertThat(fixture.store.isErasureComplete()).isTrue();
        assertThat(fixture.directory.getWrittenBytes()).isLessThan(maxWrittenBytes);
        assertThat(fixture.directory.getMinFreeBytes())
                .isGreaterThanOrEqualTo(isDiskFull ? protectedBytes : thresholdBytes);
    }

    @Test
    void replacedRowsAreCleanedBeforeTheyReachTheReserve() throws IOException {
        appendRows(40, 100, 5_000);
        long thresholdBytes = 8L * SEGMENT_BYTES;
        limitDisk(thresholdBytes + 8L * SEGMENT_BYTES, new DiskReserve(0, thresholdBytes));

        for (int row = 0; row < 60; row++) {
            for (int group = 0; group < 40; group++) {
                fixture.applyWrites(List.of(createPut(group, (row + group * 7) % 100, 5_000)));
            }
            fixture.store.requestFlush();
            fixture.runMaintenanceAfter(SECOND, false);
        }

        assertThat(fixture.directory.getMinFreeBytes()).isGreaterThanOrEqualTo(thresholdBytes);
    }

    @Test
    void scatteredDeletesLeaveTheSpaceOfTheIndexCompaction() throws IOException {
        int rowCount = 40_000;
        appendRows(1, rowCount, 500);
        long protectedBytes = 8L * SEGMENT_BYTES;
        limitDisk(protectedBytes + 4L * SEGMENT_BYTES, new DiskReserve(protectedBytes, 3 * protectedBytes));

        for (int round = 0; round < 4; round++) {
            int firstRow = round;
            fixture.applyWrites(IntStream.range(0, rowCount / 20)
                    .<StoreWrite>mapToObj(
                            index -> new StoreWrite.Delete(Table.ROWS, createKey(0, 20 * index + firstRow)))
                    .toList());
            fixture.runMaintenanceAfter(SECOND, true);
        }

        assertThat(fixture.store.readFlushedProgress().appliedSequence()).isEqualTo(fixture.sequence);
        // The smallest checkpoint runs in any case.
        assertThat(fixture.directory.getMinFreeBytes()).isGreaterThanOrEqualTo(protectedBytes - SEGMENT_BYTES / 8);
    }

    /** Another program has left less than the protected space, and no cleaning can restore that. */
    @Test
    void deletesBelowTheProtectedSpaceDoNotWaitForTheLastGarbage() throws IOException {
        int groupCount = 8;
        int rowCount = 200;
        appendRows(groupCount, rowCount, 2_000);
        long initialBytes = fixture.store.getFileBytes();
        long protectedBytes = 8L * SEGMENT_BYTES;
        long freeBytes = 3L * SEGMENT_BYTES;
        limitDisk(freeBytes, new DiskReserve(protectedBytes, 2 * protectedBytes));
        long initialWrittenBytes = fixture.directory.getWrittenBytes();

        for (int round = 0; round < 10 * groupCount; round++) {
            List<StoreWrite> deletes = new ArrayList<>();
            for (int row = round / groupCount; row < rowCount; row += 20) {
                deletes.add(new StoreWrite.Delete(Table.ROWS, createKey(round % groupCount, row)));
            }
            fixture.applyWrites(deletes);
        }
        fixture.store.writeCheckpoint();

        assertThat(fixture.store.readFlushedProgress().appliedSequence()).isEqualTo(fixture.sequence);
        assertThat(fixture.directory.measureFreeBytes()).isGreaterThan(freeBytes + SEGMENT_BYTES);
        assertThat((fixture.directory.getWrittenBytes() - initialWrittenBytes) / (double) initialBytes)
                .as("the bytes written for each stored byte")
                .isLessThan(3);
    }

    /** The store has over 100 times the space that cleaning needs, and each file gets under 1% of garbage. */
    @Test
    void fullDiskFreesGarbageThatIsSpreadOverAllFiles() throws IOException {
        int segmentBytes = 128 << 10;
        fixture = new StoreFixture(new GroupStoreSettings(32 << 20, 1 << 20, 1 << 10, 6 << 10, segmentBytes));
        int groupCount = 60_000;
        appendRows(groupCount, 1, 500);
        limitDisk(4L * segmentBytes, new DiskReserve(0, 8L * segmentBytes));
        long initialBytes = fixture.store.getFileBytes();

        fixture.applyWrites(IntStream.range(0, groupCount / 125)
                .<StoreWrite>mapToObj(index -> new StoreWrite.Delete(Table.ROWS, createKey(125 * index, 0)))
                .toList());
        for (int second = 0; second < 200; second++) {
            fixture.runMaintenanceAfter(SECOND, true);
        }

        assertThat(initialBytes - fixture.store.getFileBytes()).isGreaterThan(segmentBytes / 2);
    }

    @Test
    void fullDiskStopsCleaningWhileASnapshotKeepsTheVictims() throws IOException {
        appendRows(10, 400, 5_000);
        fixture.applyWrites(IntStream.range(0, 10 * 400 / 3)
                .<StoreWrite>mapToObj(index -> new StoreWrite.Delete(Table.ROWS, createKey(index % 10, index / 10 * 3)))
                .toList());
        fixture.store.writeCheckpoint();
        long freeBytes = 12L * SEGMENT_BYTES;
        limitDisk(freeBytes, new DiskReserve(0, 2 * freeBytes));

        try (StoreSnapshot _ = fixture.store.acquireSnapshot()) {
            for (int second = 0; second < 60; second++) {
                fixture.runMaintenanceAfter(SECOND, true);
            }
            assertThat(fixture.directory.measureFreeBytes()).isGreaterThan(freeBytes - 3L * SEGMENT_BYTES);
        }
        for (int second = 0; second < 60; second++) {
            fixture.runMaintenanceAfter(SECOND, true);
        }

        assertThat(fixture.directory.measureFreeBytes()).isGreaterThan(freeBytes * 3 / 2);
    }

    @Test
    void idleStoreCleansWithoutAPauseUntilItMeetsTheTarget() throws IOException {
        appendRows(10, 400, 5_000);
        long initialBytes = fixture.store.getFileBytes();
        fixture.applyWrites(IntStream.range(0, 10 * 400 / 2)
                .<StoreWrite>mapToObj(index -> new StoreWrite.Delete(Table.ROWS, createKey(index % 10, index / 10 * 2)))
                .toList());
        fixture.store.writeCheckpoint();

        fixture.runMaintenanceAfter(CleaningPolicy.MIN_AGE, false);
        for (int poll = 0; poll < 16; poll++) {
            fixture.runMaintenanceAfter(Duration.ofMillis(250), false);
        }

        assertThat(fixture.store.getFileBytes()).isLessThan(initialBytes * 3 / 4);
    }

    @Test
    void stepOfTheSweepHasABoundedNumberOfGroups() throws IOException {
        fixture = new StoreFixture(new GroupStoreSettings(32 << 20, 1 << 20, 8 << 10, 48 << 10, 8 << 20));
        appendRows(CheckpointWriter.MAX_GROUPS_PER_SWEEP_STEP + 1_000, 1, 1);
        fixture.store.startErasure();

        fixture.runMaintenanceAfter(SECOND, false);
        assertThat(fixture.store.isErasureComplete()).isFalse();

        fixture.runMaintenanceAfter(SECOND, false);
        assertThat(fixture.store.isErasureComplete()).isTrue();
    }

    @Test
    void repeatsACheckpointWhoseSyncFoundNoSpace() throws IOException {
        fixture.applyWrites(List.of(createPut(0, 0, 100)));
        fixture.directory.setLacksSpaceForSyncs(true);
        fixture.runMaintenanceAfter(GroupStore.MAX_CHECKPOINT_INTERVAL, false);
        assertThat(fixture.directory.listFiles()).isEmpty();

        fixture.directory.setLacksSpaceForSyncs(false);
        fixture.runMaintenanceAfter(SECOND, false);

        assertThat(fixture.store.readFlushedProgress().appliedSequence()).isEqualTo(fixture.sequence);
    }

    private void limitDisk(long freeBytes, DiskReserve reserve) {
        fixture.directory.setCapacityBytes(fixture.measureFileBytes() + freeBytes);
        fixture.store.setDiskReserve(reserve);
    }

    /** Appends to the groups in turn, so that each segment has values of all of them. */
    private void appendRows(int groupCount, int rowCount, int valueBytes) throws IOException {
        for (int row = 0; row < rowCount; row++) {
            List<StoreWrite> puts = new ArrayList<>();
            for (int group = 0; group < groupCount; group++) {
                puts.add(createPut(group, row, valueBytes));
            }
            fixture.applyWrites(puts);
        }
        fixture.store.writeCheckpoint();
    }

    private static StoreWrite createPut(int group, int row, int valueBytes) {
        return new StoreWrite.Put(
                Table.ROWS, createKey(group, row), TestBatches.createValue(group * 10_000 + row, valueBytes));
    }

    private static ByteString createKey(int group, int row) {
        return StoreKeys.createGroupKey(1, "group-" + group).concat(ByteString.copyFrom(Ints.toByteArray(row)));
    }
}
