package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RangeVersionTest {
    private static final ByteString GROUP_KEY = StoreKeys.createGroupKey(0, "group-0");
    private static final List<ByteString> BOUNDS = Stream.of(
                    "", "0000007f", "01", "01010180", "7f", "7f7f7f7f", "80", "fe", "fefefe80", "ff")
            .map(ByteString::fromHex)
            .toList();

    private final StoreFixture fixture =
            new StoreFixture(new GroupStoreSettings(1 << 20, 1 << 20, 256, 2 << 10, 64 << 10));

    RangeVersionTest() throws IOException {}

    @Test
    void equalVersionsHaveEqualRows() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        StoreModel model = new StoreModel();
        Map<HashCode, Map<ByteString, ByteString>> rowsByVersion = new HashMap<>();
        for (int step = 0; step < 3_000; step++) {
            fixture.applyWrites(model.createWrites(random));
            if (random.nextInt(10) == 0) {
                fixture.runMaintenanceAfter(Duration.ofMinutes(1), false);
            }
            for (int index = 1; index < BOUNDS.size(); index++) {
                ByteString start = BOUNDS.get(index - 1);
                ByteString end = BOUNDS.get(index);
                Map<ByteString, ByteString> rows = Map.copyOf(StoreModel.selectRange(
                        model.tables().get(Table.ROWS), GROUP_KEY.concat(start), GROUP_KEY.concat(end)));
                assertThat(rowsByVersion.computeIfAbsent(hashVersion(start, end), _ -> rows))
                        .as("step=%d", step)
                        .isEqualTo(rows);
            }
        }
    }

    @Test
    void foldOfOtherRowsLeavesTheVersionUnchanged() throws IOException {
        putRows("a");
        putRows("m");
        ByteString end = ByteString.copyFromUtf8("b");
        HashCode expected = hashVersion(ByteString.EMPTY, end);

        putRows("z");

        assertThat(hashVersion(ByteString.EMPTY, end)).isEqualTo(expected);
    }

    private void putRows(String prefix) throws IOException {
        fixture.applyWrites(IntStream.range(0, 500)
                .<StoreWrite>mapToObj(index -> new StoreWrite.Put(
                        Table.ROWS, GROUP_KEY.concat(ByteString.copyFromUtf8(prefix + index)), GROUP_KEY))
                .toList());
        fixture.store.writeCheckpoint();
    }

    private HashCode hashVersion(ByteString start, ByteString end) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        try (StoreSnapshot snapshot = fixture.store.acquireSnapshot();
                GroupRows rows = snapshot.openGroup(GROUP_KEY.toByteArray(), ReadMode.BLOCKING)) {
            rows.describeVersion(start.toByteArray(), end.toByteArray(), hasher);
        }
        return hasher.hash();
    }
}
