package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Uses long keys that compress well, whose pages are far smaller than their entries in a summary. */
class SegmentSummaryTest {
    private static final ByteString GROUP_KEY = StoreKeys.createGroupKey(1, "mailbox");
    private static final int KEY_BYTES = 4_000;
    private static final int ROW_COUNT = 1_000;
    private static final int SEGMENT_BYTES = 1 << 20;
    private static final int MEMTABLE_BYTES = 256 << 10;

    @Test
    void boundsEachSummaryAndDoesNotMergeFullSegments() throws IOException {
        StoreFixture fixture = createFixture(SEGMENT_BYTES, 8 << 20);
        putRows(fixture);

        List<Segment> segments = new StoredPages(fixture, GROUP_KEY).reader.segments.getLiveSegments();
        for (Segment segment : segments) {
            assertThat(segment.readSummaryContentBytes()).isLessThan(SEGMENT_BYTES / 16 + 2 * KEY_BYTES);
        }
        assertThat(segments).hasSizeGreaterThan(40);

        List<String> fileNames = fixture.directory.listFiles();
        fixture.applyWrites(
                List.of(new StoreWrite.Put(Table.ROWS, StoreKeys.createGroupKey(2, "other"), ByteString.EMPTY)));
        fixture.runMaintenanceAfter(Duration.ofMinutes(5), false);
        assertThat(fixture.directory.listFiles()).hasSize(fileNames.size() + 1).containsAll(fileNames);
    }

    @Test
    void erasesSegmentWithUnboundedSummaryOfEarlierRelease() throws IOException {
        StoreFixture fixture = createFixture(1 << 30, 8 << 20);
        putRows(fixture);
        Segment segment = new StoredPages(fixture, GROUP_KEY)
                .reader
                .segments
                .getLiveSegments()
                .getFirst();
        assertThat(segment.readSummaryContentBytes()).isGreaterThan(10 * MEMTABLE_BYTES);

        Memtable victimKeys = new Memtable(new MemtableMemory(MemorySource.HEAP, MEMTABLE_BYTES), MEMTABLE_BYTES);
        PageRef ref = SegmentSummary.createRef(segment);
        SegmentSummary.collectKeys(
                segment.readRecord(ref.getOffset(), ref.storedBytes()),
                ref.address(),
                MemorySource.HEAP,
                victimKeys,
                MEMTABLE_BYTES);
        assertThat(victimKeys.getPublishedBytes()).isLessThan(MEMTABLE_BYTES + 2 * KEY_BYTES);

        fixture.settings = new GroupStoreSettings(MEMTABLE_BYTES, 1 << 20, 8 << 10, 48 << 10, SEGMENT_BYTES);
        fixture.openStore();
        fixture.store.startErasure();
        fixture.runMaintenanceAfter(Duration.ZERO, false);

        assertThat(fixture.store.isErasureComplete()).isTrue();
        try (StoreSnapshot snapshot = fixture.store.acquireSnapshot()) {
            for (int index = 0; index < ROW_COUNT; index++) {
                assertThat(snapshot.getRow(GROUP_KEY, createKey(index), ReadMode.BLOCKING))
                        .isEqualTo(createKey(index).substring(0, 6));
            }
        }
    }

    private static StoreFixture createFixture(int segmentBytes, int memtableBytes) throws IOException {
        return new StoreFixture(new GroupStoreSettings(memtableBytes, 1 << 20, 8 << 10, 48 << 10, segmentBytes));
    }

    private static void putRows(StoreFixture fixture) throws IOException {
        fixture.applyWrites(IntStream.range(0, ROW_COUNT)
                .mapToObj(SegmentSummaryTest::createKey)
                .<StoreWrite>map(key -> new StoreWrite.Put(Table.ROWS, GROUP_KEY.concat(key), key.substring(0, 6)))
                .toList());
        fixture.store.writeCheckpoint();
    }

    private static ByteString createKey(int index) {
        return ByteString.copyFromUtf8(Strings.padEnd(Integer.toString(100_000 + index), KEY_BYTES, 'k'));
    }
}
