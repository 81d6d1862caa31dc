package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.TestBatches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes random rows, lets writes and cleaning copy pages during an erasure, and searches the files for the deleted keys. */
class DeletedKeyErasureTest {
    private static final int GROUP_COUNT = 60;
    private static final int ROW_COUNT = 3_000;
    private static final int SEGMENT_BYTES = 16 << 10;
    private static final int ROW_KEY_BYTES = 16;

    private final List<NavigableSet<ByteString>> keysByGroup = new ArrayList<>();
    private final Set<Long> deletedTags = new HashSet<>();
    private SplittableRandom random;
    private StoreFixture fixture;

    @ParameterizedTest
    @CsvSource({"1,false", "2,false", "3,false", "4,true", "5,true", "6,true"})
    void requestedErasureRemovesDeletedKeys(long seed, boolean isDiskFull) throws IOException {
        createStore(seed);
        Set<Long> erasedTags = Set.copyOf(deletedTags);
        long protectedBytes = 12L * SEGMENT_BYTES;
        if (isDiskFull) {
            fixture.directory.setCapacityBytes(fixture.measureFileBytes() + 2 * protectedBytes);
            fixture.store.setDiskReserve(new DiskReserve(protectedBytes, 3 * protectedBytes));
        }

        fixture.store.startErasure();
        for (int poll = 0; poll < 3_000 && !fixture.store.isErasureComplete(); poll++) {
            if (poll < 30) {
                applyRandomWrites(2);
            }
            fixture.runMaintenanceAfter(Duration.ofSeconds(1), isDiskFull);
        }

        assertThat(fixture.store.isErasureComplete()).isTrue();
        assertThat(findStoredTags(erasedTags)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void periodicErasureRemovesDeletedKeysWithinSevenDays(long seed) throws IOException {
        createStore(seed);
        Set<Long> erasedTags = Set.copyOf(deletedTags);

        for (int hour = 0; hour < 7 * 24; hour++) {
            applyRandomWrites(5);
            fixture.runMaintenanceAfter(Duration.ofHours(1), false);
        }

        assertThat(findStoredTags(erasedTags)).isEmpty();
    }

    /** Creates trees of one to three levels, with tombstones in their deltas. */
    private void createStore(long seed) throws IOException {
        random = new SplittableRandom(seed);
        fixture = new StoreFixture(new GroupStoreSettings(SEGMENT_BYTES, 1 << 20, 1 << 10, 6 << 10, SEGMENT_BYTES));
        for (int groupIndex = 0; groupIndex < GROUP_COUNT; groupIndex++) {
            keysByGroup.add(new TreeSet<>(ByteString.unsignedLexicographicalComparator()));
        }
        // Each segment has rows of many groups, so the sweep leaves garbage in all of them, and cleaning overtakes it.
        for (int index = 0; index < ROW_COUNT; index++) {
            putRow(random.nextInt(1 + random.nextInt(GROUP_COUNT)));
            fixture.runMaintenanceAfter(Duration.ZERO, false);
        }
        for (int round = 0; round < 6; round++) {
            applyRandomWrites(80);
            fixture.store.writeCheckpoint();
        }
        assertThat(findStoredTags(deletedTags)).hasSizeGreaterThan(deletedTags.size() / 2);
    }

    private void applyRandomWrites(int writeCount) throws IOException {
        for (int index = 0; index < writeCount; index++) {
            int groupIndex = random.nextInt(GROUP_COUNT);
            NavigableSet<ByteString> keys = keysByGroup.get(groupIndex);
            ByteString deletedKey = keys.ceiling(createRandomKey(groupIndex));
            if (deletedKey == null || random.nextBoolean()) {
                putRow(groupIndex);
                continue;
            }
            fixture.applyWrites(List.of(
                    random.nextInt(10) == 0
                            ? new StoreWrite.DeleteRange(
                                    Table.ROWS, deletedKey, deletedKey.concat(ByteString.copyFrom(new byte[1])))
                            : new StoreWrite.Delete(Table.ROWS, deletedKey)));
            keys.remove(deletedKey);
            deletedTags.add(deletedKey
                    .substring(deletedKey.size() - ROW_KEY_BYTES + Integer.BYTES)
                    .asReadOnlyByteBuffer()
                    .getLong());
        }
    }

    /** In every second group, some values are stored outside their pages. */
    private void putRow(int groupIndex) throws IOException {
        ByteString key = createRandomKey(groupIndex);
        int valueBytes = groupIndex % 2 == 0 && random.nextBoolean() ? 900 : random.nextInt(200);
        fixture.applyWrites(
                List.of(new StoreWrite.Put(Table.ROWS, key, TestBatches.createValue(random.nextLong(), valueBytes))));
        keysByGroup.get(groupIndex).add(key);
    }

    /** Compression leaves a random row key in clear text. */
    private ByteString createRandomKey(int groupIndex) {
        return StoreKeys.createGroupKey(1, "group-" + groupIndex)
                .concat(TestBatches.createValue(random.nextLong(), ROW_KEY_BYTES));
    }

    /** Returns those of {@code tags} that are in a page file or in the stored position of the sweep. */
    private Set<Long> findStoredTags(Set<Long> tags) {
        List<byte[]> contents = new ArrayList<>();
        fixture.directory.listFiles().forEach(name -> contents.add(fixture.directory.getContent(name)));
        ByteString position = fixture.index.openView().getValue(IndexTable.SEGMENTS, Ints.toByteArray(-1));
        if (position != null) {
            contents.add(position.toByteArray());
        }
        Set<Long> storedTags = new HashSet<>();
        for (byte[] content : contents) {
            ByteBuffer buffer = ByteBuffer.wrap(content);
            for (int offset = 0; offset + Long.BYTES <= content.length; offset++) {
                if (tags.contains(buffer.getLong(offset))) {
                    storedTags.add(buffer.getLong(offset));
                }
            }
        }
        return storedTags;
    }
}
