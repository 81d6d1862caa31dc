package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.TestBatches;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The deletes lie in the key ranges of leaves whose large rows survive, and the disk has no space for copies of those. */
class LargeRowsFullDiskTest {
    private static final int ROW_COUNT = 120;
    private static final int VALUE_BYTES = 100_000;
    private static final int RESERVE_BYTES = 2 << 20;

    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "60, true", "60, false"})
    void freesSpaceWithoutCopyingSurvivingRows(int groupCount, boolean usesRanges) throws IOException {
        StoreFixture fixture =
                new StoreFixture(new GroupStoreSettings(32 << 20, 1 << 20, 8 << 10, 48 << 10, 512 << 10));
        fixture.applyWrites(IntStream.range(0, ROW_COUNT)
                .<StoreWrite>mapToObj(index -> new StoreWrite.Put(
                        Table.ROWS,
                        createGroupKey(index, groupCount).concat(createKey(index, "body")),
                        TestBatches.createValue(index, VALUE_BYTES)))
                .toList());
        fixture.store.writeCheckpoint();
        fixture.directory.setCapacityBytes(fixture.measureFileBytes() + RESERVE_BYTES);

        List<StoreWrite> deletes = new ArrayList<>();
        for (int index = 1; index < ROW_COUNT; index += 2) {
            ByteString groupKey = createGroupKey(index, groupCount);
            ByteString prefix = groupKey.concat(createKey(index, ""));
            if (usesRanges) {
                deletes.add(new StoreWrite.DeleteRange(Table.ROWS, prefix, prefix.concat(StoreKeys.GROUP_END)));
            } else {
                deletes.add(new StoreWrite.Delete(Table.ROWS, groupKey.concat(createKey(index, "absent"))));
                deletes.add(new StoreWrite.Delete(Table.ROWS, groupKey.concat(createKey(index, "body"))));
            }
        }
        fixture.applyWrites(deletes);
        for (int second = 0; second < 30; second++) {
            fixture.runMaintenanceAfter(Duration.ofSeconds(1), true);
        }

        assertThat(fixture.store.readFlushedProgress().appliedSequence()).isEqualTo(fixture.sequence);
        assertThat(fixture.directory.measureFreeBytes()).isGreaterThan(2L * RESERVE_BYTES);
        fixture.openStore();
        try (StoreSnapshot snapshot = fixture.store.acquireSnapshot()) {
            for (int index = 0; index < ROW_COUNT; index++) {
                assertThat(snapshot.getRow(
                                createGroupKey(index, groupCount), createKey(index, "body"), ReadMode.BLOCKING))
                        .isEqualTo(index % 2 == 0 ? TestBatches.createValue(index, VALUE_BYTES) : null);
            }
        }
    }

    private static ByteString createGroupKey(int rowIndex, int groupCount) {
        return StoreKeys.createGroupKey(1, "mailbox-" + rowIndex * groupCount / ROW_COUNT);
    }

    private static ByteString createKey(int rowIndex, String suffix) {
        return ByteString.copyFromUtf8("message/" + (1_000 + rowIndex) + "/" + suffix);
    }
}
