package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Mutations;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.proto.Effects;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.TestBatches;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers what the random writes of {@link StoreModel} seldom reach: the limits of a {@link RowArray}, and many headers. */
class MemtableTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final StoreModel model = new StoreModel();
    private final Map<StoreSnapshot, StoreModel> modelsBySnapshot = new LinkedHashMap<>();

    /** Few keys reach {@link RowArrayWriter#MAX_ENTRIES_BYTES} first, and many {@link RowArrayWriter#MAX_ROW_COUNT}. */
    @ParameterizedTest
    @ValueSource(ints = {5, 1_000})
    void keepsEveryVersionOfAGroupThatOutgrowsItsArray(int keyCount) throws IOException {
        StoreFixture fixture = new StoreFixture(new GroupStoreSettings(1 << 20, 1 << 20, 256, 4 << 10, 64 << 10));
        ByteString groupKey = StoreKeys.createGroupKey(0, "group-0");
        for (int commit = 0; commit < 250; commit++) {
            Effects.Builder effects = Effects.newBuilder();
            for (int count = random.nextInt(1, 6); count > 0; count--) {
                ByteString key = TestBatches.createKey(random.nextInt(keyCount));
                ByteString value = drawValue(Table.ROWS, groupKey.concat(key));
                effects.addMutations(value == null ? Mutations.createDelete(key) : Mutations.createPut(key, value));
            }
            fixture.applyWrites(List.of(
                    new StoreWrite.ApplyEffects(groupKey, effects.build().toByteString())));
            modelsBySnapshot.put(fixture.store.acquireSnapshot(), model.copyModel());
        }
        compareSnapshots(fixture);
    }

    @Test
    void ordersHeadersWhileTheGroupTableGrows() throws IOException {
        StoreFixture fixture = new StoreFixture(new GroupStoreSettings(32 << 10, 1 << 20, 256, 4 << 10, 64 << 10));
        for (int index = 0; index < 2_000; index++) {
            int shard = 64 * random.nextInt(64);
            ByteString key = StoreKeys.createGroupKey(shard, "group-" + random.nextInt(10));
            ByteString value = drawValue(Table.HEADERS, key);
            fixture.applyWrites(List.of(
                    value == null
                            ? new StoreWrite.Delete(Table.HEADERS, key)
                            : new StoreWrite.Put(Table.HEADERS, key, value)));
            if (index % 50 == 0) {
                modelsBySnapshot.put(fixture.store.acquireSnapshot(), model.copyModel());
                ByteString end = StoreKeys.createShardKey(shard + random.nextInt(300));
                StoreModel.selectRange(model.tables().get(Table.HEADERS), key, end)
                        .clear();
                fixture.applyWrites(List.of(new StoreWrite.DeleteRange(Table.HEADERS, key, end)));
            }
        }
        compareSnapshots(fixture);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void headerScanPassesNoGroupOfAnotherShard(boolean isReverse) {
        Memtable memtable = new Memtable(new MemtableMemory(MemorySource.HEAP, 4 << 20), 4 << 20);
        for (int shard = 0; shard < 1_000; shard += 10) {
            memtable.writeRow(new GroupKey(StoreKeys.encodeGroupKey(shard, "group")), new byte[1], ByteString.EMPTY);
        }
        memtable.publishWrites();
        KeyRange range = new KeyRange(
                StoreKeys.createShardKey(500).toByteArray(),
                StoreKeys.createShardKey(501).toByteArray());
        RowCursor cursor = memtable.getTable(IndexTable.HEADERS, memtable.getPublishedBytes())
                .limitToRange(range)
                .openCursor(isReverse);

        cursor.seekKey(range.getEntryBound(isReverse));

        assertThat(cursor.skippedCount).isEqualTo(1);
    }

    @Test
    void reusesTheLargestRetiredBlock() {
        MemtableMemory memory = new MemtableMemory(MemorySource.HEAP, 4_000);
        MemorySource.Block fullBlock = memory.allocateLargerBlock(1_000);
        memory.retireBlock(memory.acquireBlock(100));
        memory.retireBlock(fullBlock);
        memory.reclaimBlocks(() -> {});
        assertThat(memory.acquireBlock(100)).isSameAs(fullBlock);
    }

    /** Returns a value, or null for a delete, after applying that to the model. */
    private @Nullable ByteString drawValue(Table table, ByteString key) {
        ByteString value =
                random.nextInt(5) == 0 ? null : TestBatches.createValue(random.nextLong(), random.nextInt(9));
        return model.tables().get(table).compute(key, (_, _) -> value);
    }

    private void compareSnapshots(StoreFixture fixture) throws IOException {
        fixture.store.writeCheckpoint();
        modelsBySnapshot.put(fixture.store.acquireSnapshot(), model);
        modelsBySnapshot.forEach((snapshot, expected) -> expected.compareAllRows(snapshot));
    }
}
