package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Strings;
import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.TestBatches;
import java.io.IOException;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses the production page size and the longest keys, of which an inner page holds only two or three. */
class TreeShapeTest {
    private static final ByteString GROUP_KEY = StoreKeys.createGroupKey(1, "mailbox");

    private final TreeSet<Integer> rowIndexes = new TreeSet<>();
    private StoreFixture fixture;

    @BeforeEach
    void openStore() throws IOException {
        fixture = new StoreFixture(GroupStoreSettings.fromMemory(32 << 20));
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void keepsFanOutWhenKeysArriveInOrder(int step) throws IOException {
        for (int round = 0; round < 60; round++) {
            for (int count = 0; count < 12; count++) {
                putRow(10_000 + step * rowIndexes.size());
            }
            fixture.store.writeCheckpoint();
            checkFanOut();
        }
        checkRows();
    }

    @Test
    void keepsFanOutUnderRandomPutsDeletesAndCleaning() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 200; round++) {
            for (int count = random.nextInt(30); count > 0; count--) {
                putRow(random.nextInt(2_000));
            }
            int startIndex = random.nextInt(2_000);
            deleteRows(startIndex, startIndex + random.nextInt(round % 10 == 9 ? 600 : 40));
            fixture.runMaintenanceAfter(Duration.ofDays(round % 3 == 0 ? 2 : 0).plusMinutes(1), false);
            checkFanOut();
        }
        checkRows();
    }

    @ParameterizedTest
    @ValueSource(ints = {127, 128, 130})
    void readsAndRebalancesDeepTreeOfEarlierRelease(int rootLevel) throws IOException {
        writeDeepTree(rootLevel);
        checkRows();

        for (int index = 0; index < 12; index++) {
            putRow(1_000 + index);
        }
        fixture.store.writeCheckpoint();

        checkRows();
        checkFanOut();
    }

    @Test
    void freesAllPagesOfDeepTree() throws IOException {
        writeDeepTree(129);

        fixture.applyWrites(List.of(
                new StoreWrite.DeleteRange(Table.ROWS, StoreKeys.createShardKey(1), StoreKeys.createShardKey(2))));
        fixture.store.writeCheckpoint();

        assertThat(fixture.directory.listFiles()).isEmpty();
    }

    @Test
    void cleansSegmentWithPagesThatEarlierReleaseLeaked() throws IOException {
        StoredPages pages = new StoredPages(fixture, GROUP_KEY);
        pages.writeLeaf(createKey(1), createValue(1));
        pages.commitRoot(new GroupRoot(List.of(), pages.writeLeaf(createKey(0), createValue(0))));
        rowIndexes.add(0);

        fixture.store.startErasure();
        fixture.runMaintenanceAfter(Duration.ZERO, false);

        assertThat(fixture.store.isErasureComplete()).isTrue();
        checkRows();
    }

    @Test
    void keepsSegmentWithLivePageThatItsSummaryOmits() throws IOException {
        StoredPages pages = new StoredPages(fixture, GROUP_KEY);
        pages.writer.startGroup(new GroupKey(StoreKeys.encodeGroupKey(2, "other")), false, GroupRoot.EMPTY, null);
        PageRef unlistedLeaf = pages.writeLeaf(createKey(0), createValue(0));
        PageRef garbageLeaf = pages.writeLeaf(createKey(1), TestBatches.createValue(1, 2 << 20));
        PageBuilder parent = new PageBuilder(1);
        parent.addChild(createKey(0).toByteArray(), unlistedLeaf);
        parent.addChild(createKey(1).toByteArray(), garbageLeaf);
        pages.commitRoot(new GroupRoot(List.of(), parent.writePage(2, pages.writer)));
        rowIndexes.add(0);
        deleteRows(1, 2);
        fixture.store.writeCheckpoint();

        assertThatThrownBy(() -> fixture.runMaintenanceAfter(CleaningPolicy.MIN_AGE, false))
                .hasMessageContaining("Wrong live size");

        fixture.openStore();
        checkRows();
    }

    @Test
    void refusesLevelThatDoesNotFitAReference() {
        assertThatThrownBy(() -> new PageRef(0, 0, 0, 255, 0).encodeRef(ByteBuffer.allocate(PageRef.LEGACY_BYTES + 1)))
                .hasMessageContaining("level=255");
    }

    /** Each level adds one leaf on the right, under a chain of pages with one child. */
    private void writeDeepTree(int rootLevel) throws IOException {
        StoredPages pages = new StoredPages(fixture, GROUP_KEY);
        PageRef root = pages.writeLeaf(createKey(0), createValue(0));
        rowIndexes.add(0);
        for (int level = 1; level <= rootLevel; level++) {
            PageBuilder parent = new PageBuilder(level);
            parent.addChild(createKey(0).toByteArray(), root);
            if (level % 8 == 0 || level == rootLevel) {
                PageRef chain = pages.writeLeaf(createKey(level), createValue(level));
                rowIndexes.add(level);
                while (chain.level() < level - 1) {
                    PageBuilder link = new PageBuilder(chain.level() + 1);
                    link.addChild(createKey(level).toByteArray(), chain);
                    chain = link.writePage(1, pages.writer);
                }
                parent.addChild(createKey(level).toByteArray(), chain);
            }
            root = parent.writePage(parent.getEntryCount(), pages.writer);
        }
        pages.commitRoot(new GroupRoot(List.of(), root));
    }

    private void checkFanOut() throws IOException {
        StoredPages pages = new StoredPages(fixture, GROUP_KEY);
        PageRef root = pages.readTree();
        assertThat(root.level()).isBetween(0, IntMath.log2(root.count(), RoundingMode.FLOOR) + 1);
        checkSubtree(pages.reader, root, true);
    }

    private static void checkSubtree(PageReader reader, PageRef ref, boolean isLastOfLevel) {
        if (ref.level() > 0) {
            try (Page page = reader.readPage(ref, Access.UNCACHED)) {
                int childCount = page.getEntryCount();
                assertThat(childCount).as("children of %s", ref).isGreaterThanOrEqualTo(isLastOfLevel ? 1 : 2);
                for (int index = 0; index < childCount; index++) {
                    checkSubtree(reader, page.getChild(index), isLastOfLevel && index == childCount - 1);
                }
            }
        }
    }

    private void checkRows() {
        List<ByteString> expectedValues =
                rowIndexes.stream().map(TreeShapeTest::createValue).toList();
        try (StoreSnapshot snapshot = fixture.store.acquireSnapshot()) {
            assertThat(rowIndexes.stream()
                            .map(index -> snapshot.getRow(GROUP_KEY, createKey(index), ReadMode.BLOCKING)))
                    .isEqualTo(expectedValues);
            for (boolean isReverse : new boolean[] {false, true}) {
                List<ByteString> values = new ArrayList<>();
                snapshot.scanRows(
                        GROUP_KEY,
                        ByteString.EMPTY,
                        StoreKeys.GROUP_END,
                        isReverse,
                        ReadMode.BLOCKING,
                        (_, value) -> values.add(value));
                assertThat(values).isEqualTo(isReverse ? expectedValues.reversed() : expectedValues);
            }
        }
    }

    private void putRow(int index) throws IOException {
        rowIndexes.add(index);
        fixture.applyWrites(
                List.of(new StoreWrite.Put(Table.ROWS, GROUP_KEY.concat(createKey(index)), createValue(index))));
    }

    private void deleteRows(int startIndex, int endIndex) throws IOException {
        rowIndexes.subSet(startIndex, endIndex).clear();
        fixture.applyWrites(List.of(new StoreWrite.DeleteRange(
                Table.ROWS, GROUP_KEY.concat(createKey(startIndex)), GROUP_KEY.concat(createKey(endIndex)))));
    }

    /** A stored key has one more byte than the client's. */
    private static ByteString createKey(int index) {
        return ByteString.copyFromUtf8(
                Strings.padEnd(Integer.toString(100_000 + index), Limits.MAX_KEY_BYTES + 1, 'k'));
    }

    private static ByteString createValue(int index) {
        return ByteString.copyFromUtf8("value " + index);
    }
}
