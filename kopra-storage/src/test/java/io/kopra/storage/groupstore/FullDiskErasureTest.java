package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.DiskFullException;
import io.kopra.storage.TestBatches;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One small segment has the deltas of all groups, and folding them rewrites every leaf. */
class FullDiskErasureTest {
    private static final int GROUP_COUNT = 100;
    private static final int ROW_COUNT = 100;
    private static final int ROWS_PER_OVERWRITE = 5;
    private static final int SEGMENT_BYTES = 512 << 10;

    private StoreFixture fixture;

    @BeforeEach
    void hideValues() throws IOException {
        fixture = new StoreFixture(new GroupStoreSettings(32 << 20, 1 << 20, 8 << 10, 48 << 10, SEGMENT_BYTES));
        fixture.applyWrites(IntStream.range(0, GROUP_COUNT * ROW_COUNT)
                .<StoreWrite>mapToObj(index -> new StoreWrite.Put(Table.ROWS, createKey(index), createValue(index)))
                .toList());
        fixture.store.writeCheckpoint();
        fixture.applyWrites(IntStream.range(0, GROUP_COUNT * ROW_COUNT)
                .filter(index -> index % ROWS_PER_OVERWRITE == 0)
                .<StoreWrite>mapToObj(index -> new StoreWrite.Put(Table.ROWS, createKey(index), ByteString.EMPTY))
                .toList());
        fixture.store.writeCheckpoint();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void erasesOldValuesWithLittleSpace(boolean isDiskFull) throws IOException {
        fixture.directory.setCapacityBytes(fixture.measureFileBytes() + 3 * SEGMENT_BYTES / 2);
        fixture.store.startErasure();
        for (int second = 0; second < 1_000 && !fixture.store.isErasureComplete(); second++) {
            fixture.runMaintenanceAfter(Duration.ofSeconds(1), isDiskFull);
        }

        assertThat(fixture.store.isErasureComplete()).isTrue();
        for (int index = 0; index < GROUP_COUNT * ROW_COUNT; index += 101 * ROWS_PER_OVERWRITE) {
            assertThat(fixture.hasBytesOnDisk(createValue(index).substring(100, 140)))
                    .isFalse();
            assertThat(fixture.hasBytesOnDisk(createValue(index + 1).substring(100, 140)))
                    .isTrue();
        }
    }

    @Test
    void failsIfNoSegmentCanBeRewritten() throws IOException {
        fixture.directory.setCapacityBytes(fixture.measureFileBytes() + SEGMENT_BYTES / 8);
        fixture.store.startErasure();
        for (int second = 0; second < 100; second++) {
            fixture.runMaintenanceAfter(Duration.ofSeconds(1), true);
        }

        assertThatThrownBy(fixture.store::isErasureComplete).isInstanceOf(DiskFullException.class);
    }

    private static ByteString createKey(int index) {
        return StoreKeys.createGroupKey(1, "group-" + index / ROW_COUNT).concat(TestBatches.createKey(index));
    }

    private static ByteString createValue(int index) {
        return TestBatches.createValue(index, 1_000);
    }
}
