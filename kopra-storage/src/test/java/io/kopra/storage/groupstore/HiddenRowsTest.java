package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows that a delta hides are still in live leaves. They must leave the disk in time. */
class HiddenRowsTest {
    private static final ByteString GROUP_KEY = StoreKeys.createGroupKey(1, "mailbox");
    private static final ByteString SECRET = TestBatches.createValue(-1, 100);
    private static final int LARGE_VALUE_BYTES = 100_000;

    private StoreFixture fixture;

    @BeforeEach
    void openStore() throws IOException {
        fixture = new StoreFixture(new GroupStoreSettings(8 << 20, 8 << 20, 8 << 10, 48 << 10, 4 << 20));
    }

    @ParameterizedTest
    @CsvSource({"true,false", "true,true", "false,false", "false,true"})
    void freesSpaceOfLargeRows(boolean isDeleted, boolean isCacheCold) throws IOException {
        putRows(0, 2_000, 100);
        putRows(2_000, 2_020, LARGE_VALUE_BYTES);
        fixture.store.writeCheckpoint();
        if (isCacheCold) {
            fixture.openStore();
        }

        for (int index = 2_000; index < 2_020; index++) {
            applyWrite(
                    isDeleted
                            ? new StoreWrite.Delete(Table.ROWS, createKey(index))
                            : new StoreWrite.Put(Table.ROWS, createKey(index), ByteString.EMPTY));
        }
        for (int minute = 0; minute < 3; minute++) {
            fixture.runMaintenanceAfter(Duration.ofMinutes(1), false);
        }

        assertThat(fixture.measureFileBytes()).as("file bytes").isLessThan(4 * LARGE_VALUE_BYTES);
    }

    @Test
    void erasesOverwrittenValueWhoseLeafFollowsADeletedRange() throws IOException {
        putRows(0, 26, 500);
        applyWrite(new StoreWrite.Put(Table.ROWS, createKey(26), SECRET));
        fixture.store.writeCheckpoint();
        applyWrite(new StoreWrite.Put(Table.ROWS, createKey(26), ByteString.EMPTY));
        fixture.store.startErasure();

        // This checkpoint has no victim with a page of the group. The rest of the first leaf is too small for a page.
        applyWrite(new StoreWrite.DeleteRange(Table.ROWS, createKey(0), createKey(14)));
        fixture.store.writeCheckpoint();
        fixture.runMaintenanceAfter(Duration.ZERO, false);

        assertThat(fixture.store.isErasureComplete()).isTrue();
        assertThat(fixture.hasBytesOnDisk(SECRET)).isFalse();
    }

    @Test
    void erasesDeletedLogEntryByAgeAlthoughSmallSegmentsAreMerged() throws IOException {
        List<ByteString> entryKeys = IntStream.range(0, 200)
                .mapToObj(position -> StoreKeys.createShardLogKey(GROUP_KEY, 1, position))
                .toList();
        for (ByteString key : entryKeys) {
            applyWrite(new StoreWrite.Put(
                    Table.ROWS,
                    key,
                    key.equals(entryKeys.get(5)) ? SECRET : TestBatches.createValue(key.hashCode(), 100)));
        }
        fixture.store.writeCheckpoint();
        applyWrite(new StoreWrite.Delete(Table.ROWS, entryKeys.get(5)));

        for (int hour = 0; hour < 7 * 24; hour++) {
            applyWrite(new StoreWrite.Put(Table.ROWS, StoreKeys.createGroupKey(2, "group-" + hour), ByteString.EMPTY));
            fixture.runMaintenanceAfter(Duration.ofHours(1), false);
        }

        assertThat(fixture.hasBytesOnDisk(SECRET.substring(20, 60))).isFalse();
    }

    private void putRows(int startIndex, int endIndex, int valueBytes) throws IOException {
        for (int index = startIndex; index < endIndex; index++) {
            applyWrite(new StoreWrite.Put(Table.ROWS, createKey(index), TestBatches.createValue(index, valueBytes)));
        }
    }

    private void applyWrite(StoreWrite write) throws IOException {
        fixture.applyWrites(List.of(write));
    }

    private static ByteString createKey(int index) {
        return GROUP_KEY.concat(TestBatches.createKey(index));
    }
}
