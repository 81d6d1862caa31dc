package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.TestBatches;
import java.io.IOException;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Larger pages give leaves that contain values of 1,200 bytes, like those of release 0.5.0. Range deletes then rewrite each leaf. */
class LeafConversionTest {
    private static final int ROW_COUNT = 2_000;
    private static final int ROWS_PER_DELETE = 10;
    private static final ByteString GROUP_KEY = StoreKeys.createGroupKey(0, "calendar");

    private StoreFixture fixture;

    @Test
    void similarValuesStayInTheirLeaves() throws IOException {
        long initialBytes = loadRows(row -> TestBatches.createValue(0, 1_150).concat(TestBatches.createValue(row, 50)));

        assertThat(rewriteLeaves(false)).isLessThan(2 * initialBytes);
    }

    @Test
    void unrelatedValuesLeaveTheirLeavesUnlessTheDiskIsFull() throws IOException {
        loadRows(row -> TestBatches.createValue(row, 1_200));
        rewriteLeaves(true);
        assertThat(hasPointers()).isFalse();

        loadRows(row -> TestBatches.createValue(row, 1_200));
        rewriteLeaves(false);

        assertThat(hasPointers()).isTrue();
    }

    private long loadRows(IntFunction<ByteString> createValue) throws IOException {
        fixture = new StoreFixture(createSettings(16 << 10));
        fixture.applyWrites(IntStream.range(0, ROW_COUNT)
                .<StoreWrite>mapToObj(row -> new StoreWrite.Put(Table.ROWS, createKey(row), createValue.apply(row)))
                .toList());
        fixture.store.writeCheckpoint();
        fixture.settings = createSettings(8 << 10);
        fixture.openStore();
        assertThat(hasPointers()).isFalse();
        return fixture.measureFileBytes();
    }

    /** Returns the size of the live pages afterwards. */
    private long rewriteLeaves(boolean isDiskFull) throws IOException {
        fixture.runMaintenanceAfter(Duration.ZERO, isDiskFull);
        fixture.applyWrites(IntStream.iterate(0, row -> row < ROW_COUNT, row -> row + ROWS_PER_DELETE)
                .<StoreWrite>mapToObj(row -> new StoreWrite.DeleteRange(Table.ROWS, createKey(row), createKey(row + 1)))
                .toList());
        fixture.store.writeCheckpoint();
        return fixture.measureFileBytes() - fixture.store.readStatistics().pendingCompactionBytes();
    }

    private boolean hasPointers() throws IOException {
        return new StoredPages(fixture, GROUP_KEY).readTree().hasFlag(PageRef.HAS_POINTERS);
    }

    private static GroupStoreSettings createSettings(int pageBytes) {
        return new GroupStoreSettings(4 << 20, 1 << 20, pageBytes, 48 << 10, 64 << 10);
    }

    private static ByteString createKey(int row) {
        return GROUP_KEY.concat(TestBatches.createKey(row));
    }
}
