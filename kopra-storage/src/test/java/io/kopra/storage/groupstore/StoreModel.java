package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Mutation;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.proto.Effects;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.TestBatches;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The expected content of a store, as sorted maps. It creates random writes, and compares reads. */
public record StoreModel(Map<Table, NavigableMap<ByteString, ByteString>> tables) {
    public static final int SHARD_COUNT = 3;

    private static final List<Table> INDEX_TABLES = List.of(Table.HEADERS, Table.ENTRIES, Table.METADATA);
    private static final byte[] KEY_ALPHABET = {0, 1, 0x7f, (byte) 0x80, (byte) 0xfe};
    private static final List<ByteString> GROUP_KEYS = IntStream.range(0, 12)
            .mapToObj(index -> StoreKeys.createGroupKey(index % SHARD_COUNT, "group-" + index))
            .toList();

    public StoreModel() {
        this(copyTables(Table.class, Map.of()));
    }

    public StoreModel copyModel() {
        return new StoreModel(copyTables(Table.class, tables));
    }

    /** Returns random writes, after applying them to this model. */
    public List<StoreWrite> createWrites(SplittableRandom random) {
        List<StoreWrite> writes = new ArrayList<>();
        for (int count = random.nextInt(6); count > 0; count--) {
            int choice = random.nextInt(400);
            writes.add(
                    choice == 0
                            ? deleteShard(random.nextInt(SHARD_COUNT))
                            : choice < 240
                                    ? createEffects(random)
                                    : createWrite(random, choice < 280 ? Table.ROWS : drawIndexTable(random)));
        }
        return writes;
    }

    public StoreWrite deleteShard(int shard) {
        StoreWrite.DeleteRange write = new StoreWrite.DeleteRange(
                Table.ROWS, StoreKeys.createShardKey(shard), StoreKeys.createShardKey(shard + 1));
        selectRange(tables.get(Table.ROWS), write.start(), write.end()).clear();
        return write;
    }

    public void compareRandomReads(SplittableRandom random, StoreSnapshot snapshot) {
        for (int count = 0; count < 4; count++) {
            Table table = random.nextInt(4) == 0 ? drawIndexTable(random) : Table.ROWS;
            ByteString groupKey = drawGroupKey(random);
            ByteString start = groupKey.concat(drawKey(random));
            ByteString end = (table != Table.ROWS && random.nextBoolean() ? drawGroupKey(random) : groupKey)
                    .concat(drawKey(random));
            assertThat(snapshot.getValue(table, start))
                    .isEqualTo(tables.get(table).get(start));
            compareScan(
                    snapshot,
                    table,
                    start,
                    end,
                    random.nextBoolean(),
                    random.nextInt(1, random.nextBoolean() ? 5 : 200));
        }
    }

    public void compareAllRows(StoreSnapshot snapshot) {
        for (boolean isReverse : new boolean[] {false, true}) {
            GROUP_KEYS.forEach(key -> compareScan(
                    snapshot, Table.ROWS, key, key.concat(StoreKeys.GROUP_END), isReverse, Integer.MAX_VALUE));
            INDEX_TABLES.forEach(table ->
                    compareScan(snapshot, table, ByteString.EMPTY, StoreKeys.GROUP_END, isReverse, Integer.MAX_VALUE));
        }
        tables.forEach((table, rows) -> assertThat(rows.keySet().stream()
                        .map(key -> snapshot.getValue(table, key))
                        .toList())
                .isEqualTo(List.copyOf(rows.values())));
    }

    static <T extends Enum<T>> Map<T, NavigableMap<ByteString, ByteString>> copyTables(
            Class<T> type, Map<T, NavigableMap<ByteString, ByteString>> tables) {
        Map<T, NavigableMap<ByteString, ByteString>> copy = new EnumMap<>(type);
        for (T table : type.getEnumConstants()) {
            copy.put(
                    table,
                    new TreeMap<>(
                            tables.getOrDefault(table, new TreeMap<>(ByteString.unsignedLexicographicalComparator()))));
        }
        return copy;
    }

    static NavigableMap<ByteString, ByteString> selectRange(
            NavigableMap<ByteString, ByteString> rows, ByteString start, ByteString end) {
        return rows.subMap(start, true, rows.comparator().compare(start, end) < 0 ? end : start, false);
    }

    void compareIndexTables(StoreSnapshot snapshot) {
        INDEX_TABLES.forEach(
                table -> compareScan(snapshot, table, ByteString.EMPTY, StoreKeys.GROUP_END, false, Integer.MAX_VALUE));
    }

    private void compareScan(
            StoreSnapshot snapshot, Table table, ByteString start, ByteString end, boolean isReverse, int rowLimit) {
        NavigableMap<ByteString, ByteString> expectedRows = selectRange(tables.get(table), start, end);
        List<Map.Entry<ByteString, ByteString>> rows = new ArrayList<>();
        snapshot.scanRange(
                table,
                start,
                end,
                isReverse,
                (key, value) -> rows.add(Map.entry(key, value)) && rows.size() < rowLimit);
        assertThat(rows)
                .isEqualTo((isReverse ? expectedRows.descendingMap() : expectedRows)
                        .entrySet().stream().limit(rowLimit).toList());
    }

    private StoreWrite createEffects(SplittableRandom random) {
        ByteString groupKey = drawGroupKey(random);
        Effects.Builder effects = Effects.newBuilder();
        for (int count = random.nextInt(random.nextInt(30) == 0 ? 150 : 4); count > 0; count--) {
            effects.addMutations(createMutation(random, Table.ROWS, groupKey));
        }
        return new StoreWrite.ApplyEffects(groupKey, effects.build().toByteString());
    }

    private StoreWrite createWrite(SplittableRandom random, Table table) {
        ByteString prefix = drawGroupKey(random);
        Mutation mutation = createMutation(random, table, prefix);
        if (mutation.hasPut()) {
            return new StoreWrite.Put(
                    table,
                    prefix.concat(mutation.getPut().getKey()),
                    mutation.getPut().getValue());
        }
        return mutation.hasDelete()
                ? new StoreWrite.Delete(table, prefix.concat(mutation.getDelete()))
                : new StoreWrite.DeleteRange(
                        table,
                        prefix.concat(mutation.getDeleteRange().getStart()),
                        prefix.concat(mutation.getDeleteRange().getEnd()));
    }

    /** Most range deletes are narrow, so that trees grow several levels. */
    private Mutation createMutation(SplittableRandom random, Table table, ByteString prefix) {
        NavigableMap<ByteString, ByteString> rows = tables.get(table);
        ByteString key = drawKey(random);
        int choice = random.nextInt(300);
        if (choice < 240) {
            ByteString value = TestBatches.createValue(
                            random.nextLong(), random.nextInt(random.nextInt(60) == 0 ? 3_000 : 12))
                    .concat(ByteString.copyFrom(new byte[random.nextInt(2) * 20]));
            rows.put(prefix.concat(key), value);
            return Mutations.createPut(key, value);
        }
        if (choice < 290) {
            rows.remove(prefix.concat(key));
            return Mutations.createDelete(key);
        }
        ByteString end = choice == 290 || table != Table.ROWS
                ? drawKey(random)
                : key.substring(0, Math.min(key.size(), 6)).concat(drawKey(random));
        selectRange(rows, prefix.concat(key), prefix.concat(end)).clear();
        Mutation.Builder mutation = Mutation.newBuilder();
        mutation.getDeleteRangeBuilder().setStart(key).setEnd(end);
        return mutation.build();
    }

    private static Table drawIndexTable(SplittableRandom random) {
        return INDEX_TABLES.get(random.nextInt(INDEX_TABLES.size()));
    }

    /** A lower index is a busier group. */
    private static ByteString drawGroupKey(SplittableRandom random) {
        return GROUP_KEYS.get(random.nextInt(1 + random.nextInt(GROUP_KEYS.size())));
    }

    /** Each letter is repeated, so that keys share prefixes of more than one 8-byte word. */
    private static ByteString drawKey(SplittableRandom random) {
        int repeatCount = random.nextInt(200) == 0 ? 100 : 3;
        byte[] key = new byte[repeatCount * Math.min(random.nextInt(12), 4)];
        for (int index = 0; index < key.length; index += repeatCount) {
            Arrays.fill(key, index, index + repeatCount, KEY_ALPHABET[random.nextInt(KEY_ALPHABET.length)]);
        }
        return ByteString.copyFrom(key);
    }
}
