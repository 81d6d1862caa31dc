package io.kopra.core.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Mutation;
import io.kopra.core.environment.CacheMissException;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.proto.Effects;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.transaction.RowSpace;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class OverlaidRowsTest {
    private static final int KEY_COUNT = 8;

    /** Keys are the row space and one byte, and values are one byte. */
    private record MapRows(NavigableMap<Byte, Byte> rows) implements GroupRows {
        @Override
        public void readValue(byte[] key, ValueSink sink) {
            if (rows.containsKey(key[1])) {
                sink.acceptValue(ByteBuffer.wrap(new byte[] {rows.get(key[1])}), 0, 1);
            }
        }

        @Override
        public void scanRows(byte[] start, byte[] end, boolean isReverse, RowSink sink) {
            NavigableMap<Byte, Byte> range = rows.subMap(start[1], true, end[1], false);
            for (var row : (isReverse ? range.descendingMap() : range).entrySet()) {
                if (!sink.acceptRow(ByteBuffer.wrap(new byte[] {start[0], row.getKey(), row.getValue()}), 0, 2, 2, 1)) {
                    return;
                }
            }
        }

        @Override
        public void close() {}
    }

    @Test
    void readsLikeRowsToWhichEffectsWereApplied() {
        SplittableRandom random = new SplittableRandom(1);
        NavigableMap<Byte, Byte> expectedRows = new TreeMap<>();
        for (int trial = 0; trial < 2_000; trial++) {
            MapRows storedRows = new MapRows(new TreeMap<>(expectedRows));
            List<ByteString> effects = new ArrayList<>();
            for (int count = random.nextInt(6); count > 0; count--) {
                ByteString key = ByteString.copyFrom(new byte[] {(byte) random.nextInt(KEY_COUNT)});
                ByteString value = ByteString.copyFrom(new byte[] {(byte) random.nextInt()});
                if (random.nextInt(3) == 0) {
                    expectedRows.remove(key.byteAt(0));
                    effects.add(encodeEffects(
                            RowSpace.USER.createDelete(key), RowSpace.USER_ALTERNATE.createPut(key, value)));
                } else {
                    expectedRows.put(key.byteAt(0), value.byteAt(0));
                    effects.add(encodeEffects(
                            RowSpace.USER.createPut(key, value),
                            RowSpace.TRANSACTION_IDS.createRangeDelete(KeyRanges.ALL_KEYS)));
                }
            }
            assertThat(readRandomRows(new OverlaidRows(storedRows, RowSpace.USER, effects), trial))
                    .isEqualTo(readRandomRows(new MapRows(expectedRows), trial));
        }
    }

    @Test
    void leavesRangeDeleteOfItsSpaceToWorker() {
        for (Mutation deletion : List.of(
                RowSpace.USER.createRangeDelete(
                        KeyRanges.createRange(ByteString.copyFromUtf8("a"), ByteString.copyFromUtf8("b"))),
                Mutations.createDeleteRange(KeyRanges.createRange(ByteString.EMPTY, StoreKeys.GROUP_END)))) {
            MapRows storedRows = new MapRows(new TreeMap<>());
            List<ByteString> effects = List.of(encodeEffects(deletion));
            assertThatThrownBy(() -> new OverlaidRows(storedRows, RowSpace.USER, effects))
                    .isSameAs(CacheMissException.INSTANCE);
        }
    }

    private static ByteString encodeEffects(Mutation... mutations) {
        return Effects.newBuilder().addAllMutations(List.of(mutations)).build().toByteString();
    }

    private static List<String> readRandomRows(GroupRows rows, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] start = {RowSpace.USER.getPrefixByte(), (byte) random.nextInt(KEY_COUNT)};
        byte[] end = {start[0], (byte) (start[1] + random.nextInt(KEY_COUNT))};
        int rowLimit = random.nextInt(1, KEY_COUNT);
        List<String> results = new ArrayList<>();
        rows.scanRows(
                start,
                end,
                random.nextBoolean(),
                (buffer, keyOffset, _, valueOffset, _) ->
                        results.add(buffer.get(keyOffset + 1) + "=" + buffer.get(valueOffset))
                                && results.size() < rowLimit);
        rows.readValue(start, (buffer, offset, _) -> results.add("value " + buffer.get(offset)));
        return results;
    }
}
