package io.kopra.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.storage.rows.RowCache.CachedRow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowCacheTest {
    private static final int GROUP_COUNT = 4;
    private static final int ROWS_PER_GROUP = 12;
    private static final ByteString OLD_VALUE = ByteString.copyFromUtf8("old");
    private static final ByteString NEW_VALUE = ByteString.copyFromUtf8("new");

    /** Small enough that a few records fill a segment. */
    @AutoClose
    private final RowCache cache = new RowCache(512 << 10);

    @Test
    void hidesWriteFromOlderSnapshot() {
        cache.addRow(createKey(0), new CachedRow(0, OLD_VALUE));
        cache.applyWrite(1, createPut(0, NEW_VALUE));

        assertThat(cache.findRow(createKey(0), 0)).isNull();
        assertThat(cache.findRow(createKey(0), 1)).isEqualTo(new CachedRow(1, NEW_VALUE));
    }

    @Test
    void ignoresRowThatWasReadBeforeTheLatestWrite() {
        cache.applyWrite(1, createPut(0, NEW_VALUE));
        cache.addRow(createKey(0), new CachedRow(0, OLD_VALUE));

        assertThat(cache.findRow(createKey(0), 1)).isNull();
    }

    @Test
    void answersGetsFromRangeAndKeepsItCurrent() {
        cache.addRange(createRange(0, 2, 6, 3));
        assertThat(cache.findRow(createKey(3), 0)).isEqualTo(new CachedRow(0, OLD_VALUE));
        assertThat(cache.findRow(createKey(4), 0)).isEqualTo(new CachedRow(0, null));
        assertThat(cache.findRow(createKey(6), 0)).isNull();

        cache.applyWrite(1, createPut(4, NEW_VALUE));
        assertThat(cache.findRow(createKey(4), 1)).isEqualTo(new CachedRow(1, NEW_VALUE));
        assertThat(cache.findRange(createBounds(2, 6), false, 0)).isNull();
    }

    @Test
    void findsRangeOnlyWhereScanBegins() {
        cache.addRange(createRange(0, 2, 6, 3));
        assertThat(cache.findRange(createBounds(0, 6), true, 0)).isNotNull();
        assertThat(cache.findRange(createBounds(0, 6), false, 0)).isNull();
        assertThat(cache.findRange(createBounds(2, 7), false, 0)).isNotNull();
        assertThat(cache.findRange(createBounds(2, 7), true, 0)).isNull();
        assertThat(cache.findRange(createBounds(0, 2), true, 0)).isNull();
        assertThat(cache.findRange(createBounds(6, 7), false, 0)).isNull();
    }

    @Test
    void ignoresRangeThatWasReadBeforeTheLatestWrite() {
        cache.applyWrite(1, createPut(3, NEW_VALUE));
        cache.addRange(createRange(0, 2, 6, 3));
        assertThat(cache.findRange(createBounds(2, 6), false, 1)).isNull();
    }

    @Test
    void dropsRangeThatOutgrowsItsLimit() {
        cache.addRange(createRange(0, 2, 6, 3));
        cache.applyWrite(1, createPut(4, ByteString.copyFrom(new byte[CachedRange.MAX_BYTES])));
        assertThat(cache.findRange(createBounds(2, 6), false, 1)).isNull();
    }

    @Test
    void keepsUsedRangeWhileOtherRowsOfItsGroupAreReadOnce() {
        cache.addRange(createRange(0, 0, 1, 0));
        for (int row = 1; row < ROWS_PER_GROUP; row++) {
            cache.addRow(createKey(row), new CachedRow(0, OLD_VALUE));
            assertThat(cache.findRange(createBounds(0, 1), false, 0)).isNotNull();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void matchesEverySnapshotUnderRandomWrites(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Map<Integer, ByteString>> snapshots = new ArrayList<>(List.of(Map.of()));
        int hitCount = 0;
        for (int round = 0; round < 3_000; round++) {
            Map<Integer, ByteString> rows = new HashMap<>(snapshots.getLast());
            cache.applyWrite(snapshots.size(), createRandomWrite(random, rows));
            snapshots.add(rows);
            for (int readIndex = 0; readIndex < 20; readIndex++) {
                int version = Math.max(0, snapshots.size() - 1 - random.nextInt(3));
                int row = random.nextInt(GROUP_COUNT * ROWS_PER_GROUP);
                ByteString expectedValue = snapshots.get(version).get(row);
                CachedRow cached = cache.findRow(createKey(row), version);
                if (cached == null) {
                    cache.addRow(createKey(row), new CachedRow(version, expectedValue));
                } else {
                    assertThat(cached.value()).isEqualTo(expectedValue);
                    hitCount++;
                }
            }
        }
        assertThat(hitCount).isGreaterThan(10_000);
    }

    private static WriteSet.NetEffect createRandomWrite(SplittableRandom random, Map<Integer, ByteString> rows) {
        int row = random.nextInt(GROUP_COUNT * ROWS_PER_GROUP);
        if (random.nextInt(20) == 0) {
            int endRow = row + 1 + random.nextInt(ROWS_PER_GROUP);
            rows.keySet().removeIf(key -> key >= row && key < endRow);
            return new WriteSet.NetEffect(List.of(new KeyRange(createKey(row), createKey(endRow))), List.of());
        }
        byte[] bytes = new byte[random.nextInt(random.nextInt(5) == 0 ? 2 * RowCacheSegment.MAX_ROW_BYTES : 100)];
        random.nextBytes(bytes);
        ByteString value = random.nextInt(8) == 0 ? null : ByteString.copyFrom(bytes);
        rows.put(row, value);
        return createPut(row, value);
    }

    private static WriteSet.NetEffect createPut(int row, ByteString value) {
        return new WriteSet.NetEffect(List.of(), List.of(new WriteSet.PointWrite(createKey(row), value, 0)));
    }

    private static CachedRange createRange(long version, int startRow, int endRow, int presentRow) {
        return CachedRange.fromRows(
                version,
                createBounds(startRow, endRow),
                List.of(Map.entry(ByteString.copyFrom(createKey(presentRow)), OLD_VALUE)));
    }

    private static KeyRange createBounds(int startRow, int endRow) {
        return new KeyRange(createKey(startRow), createKey(endRow));
    }

    private static byte[] createKey(int row) {
        return ByteBuffer.allocate(RocksOptions.PREFIX_BYTES + 1)
                .putShort((short) 0)
                .putInt(row / ROWS_PER_GROUP)
                .put((byte) (row % ROWS_PER_GROUP))
                .array();
    }
}
