package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import io.kopra.junit.KnownBug;
import io.kopra.storage.TestBatches;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The open bugs of disk space, with memtables and segments of 1/128 of their real sizes. */
class KnownDiskSpaceBugsTest {
    private static final int SEGMENT_BYTES = 512 << 10;
    private static final Duration SECOND = Duration.ofSeconds(1);

    private StoreFixture fixture;

    @BeforeEach
    void openStore() throws IOException {
        fixture = new StoreFixture(new GroupStoreSettings(SEGMENT_BYTES, 1 << 20, 8 << 10, 48 << 10, SEGMENT_BYTES));
    }

    @Test
    @KnownBug(name = "erasure_fills_disk", failure = "the peak size of the files")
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
    @KnownBug(name = "steady_deletes_starve_cleaning", failure = "the bytes that cleaning has freed")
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
    @KnownBug(name = "replaced_values_keep_disk_space", failure = "the size of the files after ten minutes")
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
