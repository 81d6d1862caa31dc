package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.DataDamageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a store of the production page size with a sorted map. Keys and values have the sizes around each limit and threshold. */
class ExtremeRowsTest {
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 6);
    private static final List<Integer> KEY_SIZES = List.of(4, 4, 4, 4, 4, 4, 60, 1_000, Limits.MAX_KEY_BYTES + 1);
    private static final List<Integer> VALUE_SIZES =
            List.of(0, 16, 100, 100, 384, 784, 784, 1_008, 4_096, 12_288, 17_156);
    private static final int GROUP_COUNT = 5;
    private static final int KEY_COUNT = 600;
    /** Each value that is long enough starts with this many random bytes, which no compression changes. */
    private static final int MARKER_BYTES = 40;

    private static final int MARKER_OFFSET = 16;

    private final StoreModel model = new StoreModel();
    private final NavigableMap<ByteString, ByteString> rows = model.tables().get(Table.ROWS);
    private final Set<Long> writtenMarkers = new HashSet<>();
    private SplittableRandom random;
    private StoreFixture fixture;

    static IntStream listSeeds() {
        return IntStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesModelAtPinsAndErasesEveryOldValueWhileWritesContinue(int seed) throws IOException {
        openStore(seed);
        runSteps(40);
        StoreModel pinnedModel = model.copyModel();
        try (StoreSnapshot pin = fixture.store.acquireSnapshot()) {
            runSteps(40);
            pinnedModel.compareAllRows(pin);
        }
        Set<Long> oldMarkers = listOldMarkers();
        assertThat(findStoredMarkers(oldMarkers)).isNotEmpty();

        fixture.store.startErasure();
        for (int step = 0; step < 300 && !fixture.store.isErasureComplete(); step++) {
            runSteps(1);
        }

        assertThat(fixture.store.isErasureComplete()).isTrue();
        assertThat(findStoredMarkers(oldMarkers)).isEmpty();
        fixture.store.close();
        fixture.openStore();
        compareRows();
        fixture.applyWrites(IntStream.range(0, StoreModel.SHARD_COUNT)
                .mapToObj(model::deleteShard)
                .toList());
        fixture.store.writeCheckpoint();
        assertThat(fixture.directory.listFiles()).isEmpty();
    }

    @Test
    void flippedBitGivesTheRightRowsOrReportsDamage() throws IOException {
        openStore(0);
        runSteps(30);
        fixture.store.close();
        List<String> names = fixture.directory.listFiles();
        int damageCount = 0;
        for (int trial = 0; trial < 40; trial++) {
            byte[] content = fixture.directory.getContent(names.get(random.nextInt(names.size())));
            int offset = random.nextInt(content.length);
            content[offset] ^= 1;
            fixture.openStore();
            try {
                compareRows();
            } catch (DataDamageException e) {
                assertThat(fixture.readFailures).hasSize(++damageCount).endsWith(e);
            }
            content[offset] ^= 1;
        }
        assertThat(damageCount).isGreaterThan(10);
    }

    private void openStore(int seed) throws IOException {
        random = new SplittableRandom(seed);
        fixture = new StoreFixture(new GroupStoreSettings(
                16 << random.nextInt(10, 15),
                64 << random.nextInt(10, 18),
                8 << 10,
                48 << 10,
                32 << random.nextInt(10, 15)));
    }

    private void runSteps(int stepCount) throws IOException {
        for (int step = 0; step < stepCount; step++) {
            applyRandomWrites();
            fixture.runMaintenanceAfter(Duration.ofMinutes(1L << random.nextInt(11)), false);
        }
    }

    private void applyRandomWrites() throws IOException {
        fixture.applyWrites(Stream.generate(this::createWrite)
                .limit(1L << random.nextInt(8))
                .toList());
    }

    private StoreWrite createWrite() {
        int group = random.nextInt(1 + random.nextInt(GROUP_COUNT));
        int number = random.nextInt(KEY_COUNT);
        ByteString key = createKey(group, number);
        int percentile = random.nextInt(100);
        if (percentile == 0) {
            ByteString end = createKey(group, number + (1 << random.nextInt(8)));
            StoreModel.selectRange(rows, key, end).clear();
            return new StoreWrite.DeleteRange(Table.ROWS, key, end);
        }
        if (percentile < 15) {
            rows.remove(key);
            return new StoreWrite.Delete(Table.ROWS, key);
        }
        int valueBytes = random.nextInt(700) == 0
                ? Limits.MAX_VALUE_BYTES
                : Math.max(0, VALUE_SIZES.get(random.nextInt(VALUE_SIZES.size())) + random.nextInt(-1, 2));
        byte[] randomBytes = new byte[random.nextBoolean() ? valueBytes : MARKER_BYTES];
        random.nextBytes(randomBytes);
        ByteString value = ByteString.copyFrom(Arrays.copyOf(randomBytes, valueBytes));
        findMarker(value).ifPresent(writtenMarkers::add);
        rows.put(key, value);
        return new StoreWrite.Put(Table.ROWS, key, value);
    }

    private static ByteString createKey(int group, int number) {
        // Odd groups have only short keys, and so have full leaves.
        int keyBytes = KEY_SIZES.get(group % 2 == 1 ? 0 : number % KEY_SIZES.size());
        return StoreKeys.createGroupKey(group % StoreModel.SHARD_COUNT, "group-" + group)
                .concat(ByteString.copyFrom(Arrays.copyOf(Ints.toByteArray(number), keyBytes)));
    }

    private static Optional<Long> findMarker(ByteString value) {
        return value.size() < MARKER_BYTES
                ? Optional.empty()
                : Optional.of(value.asReadOnlyByteBuffer().getLong(MARKER_OFFSET));
    }

    private Set<Long> listOldMarkers() {
        Set<Long> markers = new HashSet<>(writtenMarkers);
        rows.values().forEach(value -> findMarker(value).ifPresent(markers::remove));
        return markers;
    }

    private List<Long> findStoredMarkers(Set<Long> markers) {
        return fixture.directory.listFiles().stream()
                .map(name -> ByteBuffer.wrap(fixture.directory.getContent(name)))
                .flatMap(file ->
                        IntStream.rangeClosed(0, file.limit() - Long.BYTES).mapToObj(file::getLong))
                .filter(markers::contains)
                .toList();
    }

    private void compareRows() {
        try (StoreSnapshot snapshot = fixture.store.acquireSnapshot()) {
            model.compareAllRows(snapshot);
        }
    }
}
