package io.kopra.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.TemplatePart;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BufferedTransactionTest {
    private static final ByteString LARGEST_VALUE = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);
    private static final Key KEY = Key.fromElements("count");

    private final BufferedTransaction transaction = new BufferedTransaction("group", 3, new MapReader());

    @Test
    void countsRewritesOfOneRowOnce() {
        for (int index = 0; index <= Limits.MAX_MUTATIONS; index++) {
            transaction.addLong(KEY, 1);
        }
        assertThat(transaction.getLong(KEY)).isEqualTo(Limits.MAX_MUTATIONS + 1);
        assertThat(transaction.getWrites().getMutationsCount()).isEqualTo(1);
    }

    @Test
    void rejectsCounterOverflowAndOtherValues() {
        transaction.putLong(KEY, Long.MAX_VALUE);
        assertThatThrownBy(() -> transaction.addLong(KEY, 1)).hasMessageContaining("overflows");
        transaction.putValue(KEY, ByteString.copyFromUtf8("12"));
        assertThatThrownBy(() -> transaction.getLong(KEY)).hasMessageContaining("value has 2");
    }

    @Test
    void scansAcrossPagesThatEndAtTheByteLimit() {
        for (int index = 0; index < 5; index++) {
            transaction.putValue(KEY.appendElements(index), LARGEST_VALUE);
        }
        assertThat(transaction.scanRowsInReverse(KEY.getPrefixRange(), 3))
                .extracting(row -> Key.fromBytes(row.getKey()).getLong(1))
                .containsExactly(4L, 3L, 2L);
        assertThat(transaction.iterateRowsInReverse(KEY.getPrefixRange()))
                .extracting(row -> Key.fromBytes(row.getKey()).getLong(1))
                .containsExactly(4L, 3L, 2L, 1L, 0L);
    }

    @Test
    void limitsTheFieldsOfAllMessagesLikeThoseOfARequest() {
        // Each step has 6 fields.
        ConditionalWriteBuilder write = new ConditionalWriteBuilder();
        List<TemplatePart> parts = List.of(ConditionalWriteBuilder.createLiteralPart(KEY.bytes()));
        IntStream.range(0, Limits.MAX_MUTATIONS).forEach(index -> write.putTemplate(parts, parts));
        QueueMessage message = QueueMessage.newBuilder()
                .addReceiverGroupIds("receiver")
                .setConditionalWrite(write.build())
                .build();

        transaction.enqueueMessage(message);

        assertThatThrownBy(() -> transaction.enqueueMessage(message))
                .hasMessageContaining("field count")
                .hasMessageContaining("1200000");
    }

    @Test
    void staysFailedAfterACaughtLimit() {
        for (int index = 0; index < 15; index++) {
            transaction.putValue(Key.fromElements(index), LARGEST_VALUE);
        }
        assertThatThrownBy(() -> transaction.putValue(KEY, LARGEST_VALUE)).hasMessageContaining("Transaction size");
        assertThatThrownBy(transaction::getWrites).hasMessageContaining("limit of 16777216");
    }

    @ParameterizedTest
    @ValueSource(strings = {"put", "message", "timer"})
    void staysFailedIfItShrinksAfterACaughtTotalLimit(String operation) {
        for (int index = 0; index < 16; index++) {
            transaction.putValue(Key.fromElements(index), LARGEST_VALUE.substring(100));
        }
        ByteString value = LARGEST_VALUE.substring(0, 10_000);
        assertThatThrownBy(() -> {
                    switch (operation) {
                        case "put" -> transaction.putValue(KEY, value);
                        case "message" -> transaction.enqueueCall("receiver", "procedure", value);
                        default -> transaction.scheduleCall(KEY, Instant.ofEpochSecond(1), "procedure", value);
                    }
                })
                .hasMessageContaining("Transaction size");

        transaction.deleteRow(Key.fromElements(0));

        assertThatThrownBy(transaction::getWrites).hasMessageContaining("Transaction size");
    }

    @Test
    void staysFailedAfterACaughtLimitOfOneValue() {
        transaction.putLong(KEY, 1);
        assertThatThrownBy(() -> transaction.putValue(KEY, LARGEST_VALUE.concat(LARGEST_VALUE)))
                .hasMessageContaining("Value size");
        assertThatThrownBy(transaction::getWrites).hasMessageContaining("Value size");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsEachRowOnceIfItDeletesEachPageAndScansAgain(boolean isReverse) {
        List<Row> fetchedRows = new ArrayList<>();
        BufferedTransaction purge = createTransactionOnThousandRows(fetchedRows);

        Scan scan = Scan.newBuilder().setLimit(10).setIsReverse(isReverse).build();
        for (int pageIndex = 0; pageIndex <= 100; pageIndex++) {
            purge.scanPage(scan).getRowsList().forEach(row -> purge.deleteRow(Key.fromBytes(row.getKey())));
        }

        assertThat(purge.getWrites().getMutationsCount()).isEqualTo(1_000);
        assertThat(fetchedRows.size()).isEqualTo(1_000);
    }

    @Test
    void scansBetweenRandomWritesMatchASortedMap() {
        Random random = new Random(1);
        for (int trialIndex = 0; trialIndex < 2_000; trialIndex++) {
            WriteBuffer storedRows = new WriteBuffer();
            TreeMap<ByteString, Row> model = new TreeMap<>(KeyRanges.KEY_ORDER);
            for (int index = 0; index < 20; index++) {
                Mutation put = Mutations.createPut(drawKey(random), ByteString.EMPTY);
                storedRows.applyMutation(put);
                model.put(put.getPut().getKey(), put.getPut());
            }
            BufferedTransaction actual = new BufferedTransaction("group", 3, storedRows.readThrough(new MapReader()));
            for (int stepIndex = 0; stepIndex < 60; stepIndex++) {
                ByteString key = drawKey(random);
                assertThat(actual.getValue(Key.fromBytes(key)))
                        .isEqualTo(model.containsKey(key) ? model.get(key).getValue() : null);
                int kind = random.nextInt(20);
                if (kind < 3) {
                    Mutation put = Mutations.createPut(key, ByteString.copyFromUtf8("v" + stepIndex));
                    actual.applyMutation(put);
                    model.put(key, put.getPut());
                } else if (kind < 10) {
                    actual.applyMutation(Mutations.createDelete(key));
                    model.remove(key);
                } else if (kind == 10) {
                    actual.deleteRange(KeyRanges.createPrefixRange(key));
                    model.keySet().removeIf(other -> other.startsWith(key));
                } else {
                    KeyRange range = KeyRanges.createRange(
                            random.nextBoolean() ? key : ByteString.EMPTY,
                            random.nextBoolean() ? drawKey(random) : ByteString.EMPTY);
                    if (KeyRanges.isEmptyRange(range)) {
                        continue;
                    }
                    Scan scan = Scan.newBuilder()
                            .setRange(range)
                            .setLimit(random.nextInt(1, 6))
                            .setIsReverse(random.nextBoolean())
                            .build();
                    assertThat(actual.scanPage(scan).getRowsList())
                            .isEqualTo((scan.getIsReverse() ? model.descendingMap() : model)
                                    .values().stream()
                                            .filter(row -> KeyRanges.containsKey(range, row.getKey()))
                                            .limit(scan.getLimit())
                                            .toList());
                }
            }
        }
    }

    /** Includes the empty key, and keys that are the successor of another. */
    private static ByteString drawKey(Random random) {
        return ByteString.copyFrom(
                new byte[] {(byte) random.nextInt(9), 0}, 0, random.nextInt(10) == 0 ? 0 : random.nextInt(1, 3));
    }

    @Test
    void fetchesNoDeletedRowAgainBehindARowThatItPuts() {
        List<Row> fetchedRows = new ArrayList<>();
        BufferedTransaction purge = createTransactionOnThousandRows(fetchedRows);

        for (int pageIndex = 0; pageIndex < 100; pageIndex++) {
            purge.putLong(KEY, pageIndex);
            purge.scanPage(Scan.newBuilder().setLimit(11).build()).getRowsList().stream()
                    .skip(1)
                    .forEach(row -> purge.deleteRow(Key.fromBytes(row.getKey())));
        }

        assertThat(purge.getWrites().getMutationsCount()).isEqualTo(1_001);
        assertThat(fetchedRows.size()).as("the count of fetched rows").isLessThanOrEqualTo(1_100);
    }

    @Test
    void fetchesNoDeletedRowAgainBehindAnUnchangedRow() {
        List<Row> fetchedRows = new ArrayList<>();
        BufferedTransaction purge = createTransactionOnThousandRows(fetchedRows);

        for (int pageIndex = 0; pageIndex < 100; pageIndex++) {
            purge.scanPage(Scan.newBuilder().setLimit(11).build()).getRowsList().stream()
                    .skip(1)
                    .forEach(row -> purge.deleteRow(Key.fromBytes(row.getKey())));
        }

        assertThat(fetchedRows.size()).as("the count of fetched rows").isLessThanOrEqualTo(1_100);
    }

    @Test
    void fetchesEachRowOnceInAScanAcrossRewrittenRows() {
        List<Row> fetchedRows = new ArrayList<>();
        BufferedTransaction rewrite = createTransactionOnThousandRows(fetchedRows);
        for (int index = 5; index < 1_000; index += 10) {
            Key key = KEY.appendElements(index);
            rewrite.scanRows(KeyRanges.createRange(key.bytes(), ByteString.EMPTY), 1);
            rewrite.putLong(key, 1);
        }
        fetchedRows.clear();

        rewrite.scanPage(Scan.newBuilder().setLimit(100).build());

        assertThat(fetchedRows.size()).isEqualTo(100);
    }

    @Test
    void randomScansAfterADeleteMatchASortedMapAndFetchEachRowOnce() {
        Random random = new Random(2);
        for (int trialIndex = 0; trialIndex < 100; trialIndex++) {
            List<Row> fetchedRows = new ArrayList<>();
            BufferedTransaction actual = createTransactionOnThousandRows(fetchedRows);
            TreeMap<ByteString, Row> model = new TreeMap<>(KeyRanges.KEY_ORDER);
            for (int index = 0; index < 1_000; index++) {
                ByteString key = KEY.appendElements(index).bytes();
                model.put(key, Mutations.createRow(key, ByteString.EMPTY));
            }
            actual.deleteRow(KEY);
            for (int stepIndex = 0; stepIndex < 100; stepIndex++) {
                int startIndex = random.nextInt(1_000);
                KeyRange range = KeyRanges.createRange(
                        random.nextInt(4) == 0
                                ? ByteString.EMPTY
                                : KEY.appendElements(startIndex).bytes(),
                        random.nextInt(4) == 0
                                ? ByteString.EMPTY
                                : KEY.appendElements(startIndex + random.nextInt(1, 200))
                                        .bytes());
                Scan scan = Scan.newBuilder()
                        .setRange(range)
                        .setLimit(random.nextInt(1, 40))
                        .setIsReverse(random.nextBoolean())
                        .build();
                NavigableMap<ByteString, Row> expectedRows = KeyRanges.selectRange(model, range);

                QueryResult page = actual.scanPage(scan);

                assertThat(page.getRowsList())
                        .isEqualTo((scan.getIsReverse() ? expectedRows.descendingMap() : expectedRows)
                                .values().stream().limit(scan.getLimit()).toList());
                assertThat(page.getHasMore()).isEqualTo(page.getRowsCount() == scan.getLimit());
                for (Row row : page.getRowsList()) {
                    int kind = random.nextInt(6);
                    if (kind < 3) {
                        actual.applyMutation(
                                kind == 0
                                        ? Mutations.createDeleteRange(KeyRanges.createPrefixRange(row.getKey()))
                                        : Mutations.createDelete(row.getKey()));
                        model.remove(row.getKey());
                    }
                }
                Mutation put =
                        Mutations.createPut(KEY.appendElements(startIndex).bytes(), KEY.bytes());
                actual.applyMutation(put);
                model.put(put.getPut().getKey(), put.getPut());
            }
            assertThat(new HashSet<>(fetchedRows)).hasSameSizeAs(fetchedRows);
        }
    }

    private static BufferedTransaction createTransactionOnThousandRows(List<Row> fetchedRows) {
        WriteBuffer storedRows = new WriteBuffer();
        for (int index = 0; index < 1_000; index++) {
            storedRows.applyMutation(
                    Mutations.createPut(KEY.appendElements(index).bytes(), ByteString.EMPTY));
        }
        return new BufferedTransaction("group", 3, new RowReader() {
            @Override
            public ByteString getValue(ByteString key) {
                throw new UnsupportedOperationException();
            }

            @Override
            public QueryResult scanRows(Scan scan) {
                QueryResult page = storedRows.readThrough(new MapReader()).scanRows(scan);
                fetchedRows.addAll(page.getRowsList());
                return page;
            }
        });
    }
}
