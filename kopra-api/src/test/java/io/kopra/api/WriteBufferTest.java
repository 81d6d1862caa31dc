package io.kopra.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteBufferTest {
    private static final byte[] KEY_BYTES = {0, 1, 2, 3, -1};

    private final Random random = new Random(4101);

    @Test
    void matchesTheReferenceModel() {
        for (int iteration = 0; iteration < 2_000; iteration++) {
            MapReader base = new MapReader();
            for (int rowCount = random.nextInt(40); rowCount > 0; rowCount--) {
                base.rows.put(generateKey(), generateKey());
            }
            MapReader expected = new MapReader();
            expected.rows.putAll(base.rows);
            WriteBuffer buffer = new WriteBuffer();
            RowReader overlay = buffer.readThrough(base);
            for (int step = 0; step < 20; step++) {
                compareReads(overlay, expected);
                Mutation mutation = generateMutation();
                buffer.applyMutation(mutation);
                expected.applyMutation(mutation);
            }
            List<Mutation> mutations = buffer.getMutations();
            mutations.forEach(base::applyMutation);
            assertThat(base.rows).isEqualTo(expected.rows);
            assertThat(buffer.getByteCount())
                    .isEqualTo(
                            mutations.stream().mapToLong(Mutations::countBytes).sum());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipsDeletedRangeWithoutReadingIt(boolean isReverse) {
        MapReader base = new MapReader();
        for (int index = 0; index < 10_000; index++) {
            base.rows.put(Key.encodeLongElement(index), ByteString.EMPTY);
        }
        WriteBuffer buffer = new WriteBuffer();
        buffer.applyMutation(Mutations.createDeleteRange(Key.fromElements(2).getRangeUntil(Key.fromElements(9_998))));

        Scan scan = Scan.newBuilder().setLimit(10).setIsReverse(isReverse).build();
        assertThat(buffer.readThrough(base).scanRows(scan).getRowsCount()).isEqualTo(4);
        assertThat(base.returnedRowCount).isLessThan(20);
    }

    private void compareReads(RowReader actual, MapReader expected) {
        List<ByteString> keys = List.of(generateKey(), generateKey(), generateKey());
        assertThat(actual.getValue(keys.get(0))).isEqualTo(expected.getValue(keys.get(0)));
        assertThat(actual.getValues(keys)).isEqualTo(expected.getValues(keys));

        Scan scan = Scan.newBuilder()
                .setRange(generateRange())
                .setLimit(1 + random.nextInt(5))
                .setIsReverse(random.nextBoolean())
                .build();
        assertThat(actual.scanRows(scan)).isEqualTo(expected.scanRows(scan));
        List<Row> pagedRows = new ArrayList<>();
        new RowIterator(scan, actual::scanRows).forEachRemaining(pagedRows::add);
        assertThat(pagedRows)
                .isEqualTo(
                        expected.scanRows(scan.toBuilder().clearLimit().build()).getRowsList());
    }

    private Mutation generateMutation() {
        return switch (random.nextInt(5)) {
            case 0 -> Mutations.createDeleteRange(generateRange());
            case 1, 2 -> Mutations.createDelete(generateKey());
            default -> Mutations.createPut(generateKey(), generateKey());
        };
    }

    private KeyRange generateRange() {
        return random.nextBoolean()
                ? KeyRanges.createRange(generateKey(), generateKey())
                : KeyRanges.createPrefixRange(generateKey());
    }

    private ByteString generateKey() {
        byte[] key = new byte[random.nextInt(12) == 0 ? 0 : 1 + random.nextInt(2)];
        for (int index = 0; index < key.length; index++) {
            key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
        }
        return ByteString.copyFrom(key);
    }
}
