package io.kopra.api;

import static io.kopra.api.table.IndexDeclaration.declareGlobal;
import static io.kopra.api.table.IndexDeclaration.declareLocal;
import static io.kopra.api.table.IndexDeclaration.declareUnique;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FileOptions;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.TableSchema;
import io.kopra.api.proto.Writes;
import io.kopra.api.table.IndexEntry;
import io.kopra.api.table.RegisteredIndex;
import io.kopra.api.table.Selection;
import io.kopra.api.table.StoredGlobalIndex;
import io.kopra.api.table.Table;
import io.kopra.api.testproto.OldOrder;
import io.kopra.api.testproto.Order;
import io.kopra.junit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableTest {
    private static final Table<Order> PLAIN = createBuilder().build();
    private static final Table<Order> INDEXED = createBuilder()
            .addIndex(declareLocal("status", "status", "total").withStoredFields("note", "tags"))
            .addIndex(declareUnique("number", "number"))
            .addIndex(declareLocal("tag", "tags"))
            .addIndex(declareLocal("sku", "items.sku"))
            .addIndex(declareLocal("code", "code"))
            .addIndex(declareGlobal("city", "index/", 3, "address.city"))
            .build();
    private static final Table<OldOrder> OLD = Table.createBuilder("order", OldOrder.getDefaultInstance())
            .setPrimaryKey("shop", "id")
            .build();

    private final MapReader group = new MapReader();
    private final MapReader indexGroups = new MapReader();
    private long resetToken;

    @Test
    void primaryKeyThatIsNotUnicodeIsRefused() throws Exception {
        Order cutName = Order.newBuilder().setShop("Ann\uD83D").build();
        // The string fields of a proto2 message keep any bytes.
        Table<FileOptions> proto2Table = Table.createBuilder("options", FileOptions.getDefaultInstance())
                .setPrimaryKey("java_package")
                .build();
        FileOptions latin1Name = FileOptions.newBuilder()
                .setJavaPackageBytes(ByteString.copyFrom("Müller", StandardCharsets.ISO_8859_1))
                .build();

        assertThatThrownBy(() -> runTransaction(transaction -> PLAIN.putRow(transaction, cutName)))
                .hasMessageContaining("unpaired surrogate");
        assertThatThrownBy(() -> runTransaction(transaction -> proto2Table.putRow(transaction, latin1Name)))
                .hasMessageContaining("java_package is not valid UTF-8");
    }

    @Test
    void indexWithTheKeysOfTheSchemasIsRefused() {
        assertThatThrownBy(() -> Table.createBuilder("kopra", Order.getDefaultInstance())
                        .addIndex(declareUnique("table", "number")))
                .hasMessageContaining("schemas");
    }

    @Test
    void uniqueValueThatIsNotUnicodeIsRefused() {
        Table<Order> table = Table.createBuilder("order", Order.getDefaultInstance())
                .setPrimaryKey("id")
                .addIndex(declareUnique("number", "number"))
                .build();
        Order cutNumber = Order.newBuilder().setId(1).setNumber("Ann\uD83D").build();

        assertThatThrownBy(() -> runTransaction(transaction -> table.putRow(transaction, cutNumber)))
                .hasMessageContaining("number has an unpaired surrogate");
        runTransaction(transaction -> table.putRow(
                transaction, Order.newBuilder().setId(2).setNumber("Ann?").build()));
    }

    @Test
    void indexFollowsTheMergedOccurrencesOfAnUnknownMessageField() throws Exception {
        Order.Builder order = Order.newBuilder().setShop("s").setId(1);
        order.getAddressBuilder().setCity("Oslo");
        Order patch = Order.newBuilder()
                .setAddress(Order.Address.getDefaultInstance())
                .build();
        OldOrder merged = OldOrder.parseFrom(order.build().toByteString()).toBuilder()
                .mergeFrom(OldOrder.parseFrom(patch.toByteString()))
                .build();
        Table<Order> table =
                createBuilder().addIndex(declareLocal("city", "address.city")).build();
        runTransaction(transaction -> table.putRow(transaction, order.build()));

        runTransaction(transaction -> OLD.putRow(transaction, merged));

        runTransaction(transaction -> assertThat(
                        table.getLocalIndex("city").readRows(transaction, Selection.matchPrefix("Oslo")))
                .containsExactly(order.build()));
    }

    /** Writers with and without the indexes alternate, while the indexes are built and dropped. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void indexesMatchAModel(int seed) {
        Random random = new Random(seed);
        TreeMap<Long, Order> model = new TreeMap<>();
        for (long id = -1_200; id < 1_200; id += 2) {
            model.put(id, generateOrder(random, id).setNumber("first " + id).build());
        }
        runTransaction(transaction -> PLAIN.putRows(transaction, model.values()));
        int readyCount = 0;
        for (int step = 0; step < 300; step++) {
            long id = random.nextLong(-1_200, 1_200);
            Table<Order> writer = random.nextBoolean() ? PLAIN : INDEXED;
            switch (random.nextInt(8)) {
                case 0 -> {
                    runTransaction(transaction -> writer.deleteRows(
                            transaction, Selection.matchPrefix("s").withMin(id).withMax(id + 3)));
                    model.subMap(id, id + 4).clear();
                }
                case 1 -> {
                    runTransaction(transaction -> writer.deleteRow(transaction, "s", id));
                    model.remove(id);
                }
                case 2, 3 -> runTransaction(INDEXED::buildIndexes);
                case 4 -> {
                    long existingId = model.floorKey(Math.max(id, model.firstKey()));
                    runTransaction(transaction -> OLD.putRow(
                            transaction,
                            OLD.getRow(transaction, "s", existingId).toBuilder()
                                    .setTotal(-7)
                                    .build()));
                    model.compute(
                            existingId,
                            (key, order) -> order.toBuilder().setTotal(-7).build());
                }
                default -> {
                    Order.Builder order = generateOrder(random, id);
                    if (random.nextBoolean()) {
                        order.setNumber("step " + step);
                    }
                    runTransaction(transaction -> writer.putRow(transaction, order.build()));
                    model.put(id, order.build());
                }
            }
            if (step == 150) {
                runTransaction(transaction -> PLAIN.dropIndex(transaction, "status"));
            }
            if (step % 10 == 0) {
                readyCount += checkQueries(model, random) ? 1 : 0;
            }
        }
        assertThat(readyCount).isBetween(15, 29);
        assertThat(listGlobalIds())
                .containsExactlyInAnyOrderElementsOf(model.values().stream()
                        .filter(Order::hasAddress)
                        .map(order -> order.getAddress().getCity() + order.getId())
                        .toList());
    }

    /** Returns whether all indexes were ready. */
    private boolean checkQueries(Map<Long, Order> model, Random random) {
        Transaction transaction = openTransaction();
        assertThat(PLAIN.readRows(transaction, Selection.ALL)).isEqualTo(List.copyOf(model.values()));
        int tag = random.nextInt(-2, 3);
        String sku = List.of("", "a", "b").get(random.nextInt(3));
        List<Boolean> results = List.of(
                checkIndex(model, "tag", tag, order -> order.getTagsList().contains(tag)),
                checkIndex(model, "code", -1, order -> order.getCode() == -1),
                checkIndex(
                        model, "number", "first 8", order -> order.getNumber().equals("first 8")),
                checkIndex(
                        model,
                        "sku",
                        sku,
                        order -> order.getItemsList().stream()
                                .anyMatch(item -> item.getSku().equals(sku))));
        if (!INDEXED.isIndexReady(transaction, "status")) {
            return false;
        }
        List<Order> expected = model.values().stream()
                .filter(order -> order.getStatus() == Order.Status.OPEN && order.getTotal() <= 5)
                .sorted(Comparator.comparingLong(Order::getTotal)
                        .thenComparingLong(Order::getId)
                        .reversed())
                .toList();
        Selection selection = Selection.matchPrefix(Order.Status.OPEN)
                .withMax(5)
                .withReverseOrder()
                .withLimit(70);
        List<IndexEntry<Order>> entries = new ArrayList<>();
        List<IndexEntry<Order>> page;
        do {
            page = INDEXED.getLocalIndex("status")
                    .readEntries(
                            transaction,
                            entries.isEmpty()
                                    ? selection
                                    : selection.withCursor(
                                            entries.get(entries.size() - 1).key()));
            entries.addAll(page);
        } while (!page.isEmpty());
        assertThat(entries.stream().map(entry -> List.of(entry.values(), entry.primaryKey(), entry.storedFields())))
                .isEqualTo(expected.stream()
                        .map(order -> List.of(
                                List.of(0L, order.getTotal()),
                                List.of("s", order.getId()),
                                Order.newBuilder()
                                        .setNote(order.getNote())
                                        .addAllTags(order.getTagsList())
                                        .build()))
                        .toList());
        return !results.contains(false);
    }

    private boolean checkIndex(Map<Long, Order> model, String name, Object value, Predicate<Order> filter) {
        try {
            assertThat(INDEXED.getLocalIndex(name).readRows(openTransaction(), Selection.matchPrefix(value)))
                    .isEqualTo(model.values().stream().filter(filter).toList());
            return true;
        } catch (ProcedureRefusedException refusal) {
            assertThat(refusal.getError().getRefusalCode()).isEqualTo(Table.INDEX_NOT_READY);
            return false;
        }
    }

    @Test
    void duplicateIsRefusedAndWritesNothing() {
        runTransaction(transaction -> INDEXED.putRow(transaction, createOrder(1, "x")));
        BufferedTransaction transaction = openTransaction();

        assertThatThrownBy(() -> PLAIN.putRow(transaction, createOrder(2, "x")))
                .isInstanceOf(ProcedureRefusedException.class)
                .hasMessageContaining("(\"order.number\", \"x\", \"s\", 1)");

        assertThat(transaction.hasWrites()).isFalse();
        INDEXED.putRows(transaction, List.of(createOrder(1, "y"), createOrder(2, "x")));
        assertThat(INDEXED.getLocalIndex("number").readRows(transaction, Selection.ALL))
                .containsExactly(createOrder(2, "x"), createOrder(1, "y"));
    }

    @Test
    void buildStopsAtADuplicateOrALongValueUntilTheRowIsRepaired() {
        runTransaction(transaction -> PLAIN.putRows(
                transaction, List.of(createOrder(1, "x"), createOrder(2, "x"), createOrder(3, "y".repeat(5_000)))));

        assertThatThrownBy(() -> runTransaction(INDEXED::buildIndexes)).hasMessageContaining("conflicts with");
        runTransaction(transaction -> INDEXED.deleteRow(transaction, "s", 2));
        assertThatThrownBy(() -> runTransaction(INDEXED::buildIndexes)).hasMessageContaining("index 'number'");
        runTransaction(transaction -> INDEXED.putRow(transaction, createOrder(3, "y")));

        assertThat(computeInTransaction(INDEXED::buildIndexes)).isTrue();
        assertThat(INDEXED.getLocalIndex("number").readRows(openTransaction(), Selection.ALL))
                .containsExactly(createOrder(1, "x"), createOrder(3, "y"));
    }

    @Test
    void buildOfLargeRowsStaysWithinTheLimitsOfATransaction() {
        ByteString note = ByteString.copyFrom(new byte[900_000]);
        LongStream.range(0, 30)
                .forEach(id -> runTransaction(transaction -> PLAIN.putRow(
                        transaction,
                        createOrder(id, "n" + id).toBuilder().setNote(note).build())));

        int stepCount = 1;
        while (!computeInTransaction(INDEXED::buildIndexes)) {
            stepCount++;
        }

        assertThat(stepCount).isGreaterThan(10);
        assertThat(INDEXED.getLocalIndex("status").readEntries(openTransaction(), Selection.ALL))
                .hasSize(30);
    }

    @Test
    void resetQueuesTheGlobalEntriesAgain() {
        Order.Builder order = createOrder(1, "x").toBuilder();
        order.getAddressBuilder().setCity("Oslo");
        runTransaction(transaction -> INDEXED.putRow(transaction, order.build()));
        indexGroups.rows.clear();
        resetToken = 99;

        assertThat(INDEXED.isIndexReady(openTransaction(), "city")).isFalse();
        assertThat(INDEXED.isIndexReady(openTransaction(), "number")).isTrue();
        assertThat(computeInTransaction(INDEXED::buildIndexes)).isTrue();

        assertThat(listGlobalIds()).containsExactly("Oslo1");
    }

    @Test
    void buildWritesNoGlobalIndexThatItsTableDoesNotDeclare() {
        Order.Builder order = createOrder(1, "x").toBuilder();
        order.getAddressBuilder().setCity("Oslo");
        runTransaction(transaction -> INDEXED.putRow(transaction, order.build()));
        indexGroups.rows.clear();
        resetToken = 99;

        assertThat(computeInTransaction(PLAIN::buildIndexes)).isTrue();

        assertThat(listGlobalIds()).isEmpty();
    }

    @Test
    @KnownBug(name = "table_write_trusts_stored_schema", failure = "the receivers of the messages")
    void writeSendsNothingToGroupsThatOnlyAForgedSchemaNames() throws Exception {
        runTransaction(transaction -> INDEXED.putRow(transaction, createOrder(1, "x")));
        Key schemaKey = Key.fromElements("kopra.table", "order");
        TableSchema.Builder schema =
                TableSchema.newBuilder().mergeFrom(openTransaction().getValue(schemaKey));
        schema.getIndexesBuilder(5).getDefinitionBuilder().setGroupPrefix("victim/");
        runTransaction(
                transaction -> transaction.putValue(schemaKey, schema.build().toByteString()));
        Order.Builder order = createOrder(2, "y").toBuilder();
        order.getAddressBuilder().setCity("Oslo");

        BufferedTransaction transaction = openTransaction();
        PLAIN.putRow(transaction, order.build());

        assertThat(transaction.getWrites().getMessagesList())
                .flatExtracting(QueueMessage::getReceiverGroupIdsList)
                .as("the receivers of the messages")
                .noneMatch(groupId -> groupId.startsWith("victim/"));
    }

    @Test
    void onlyAWriterThatDeclaresAGlobalIndexRegistersItsGroup() {
        runTransaction(transaction -> INDEXED.putRow(transaction, createOrder(1, "x")));
        ByteString registrationKey = StoredGlobalIndex.listIndexes(openTransaction())
                .get(0)
                .getRegistration("group")
                .key()
                .bytes();
        assertThat(indexGroups.rows).containsOnlyKeys(registrationKey);

        indexGroups.rows.clear();
        runTransaction(transaction -> INDEXED.putRow(transaction, createOrder(2, "y")));
        resetToken = 99;
        runTransaction(transaction -> PLAIN.putRow(transaction, createOrder(3, "z")));
        assertThat(indexGroups.rows).isEmpty();

        runTransaction(INDEXED::buildIndexes);
        assertThat(indexGroups.rows).containsOnlyKeys(registrationKey);
    }

    @Test
    void registrationDefinesAnIndexOnlyInOneOfItsRegistrationGroups() {
        runTransaction(transaction -> INDEXED.putRow(transaction, createOrder(1, "x")));
        Row registration = Mutations.createRow(
                indexGroups.rows.firstKey(), indexGroups.rows.firstEntry().getValue());

        assertThat(RegisteredIndex.parseRegistration("index/kopra.index.2", registration))
                .isPresent();
        for (String groupId : List.of("index/0", "index/kopra.index.3", "tenant/kopra.index.0")) {
            assertThat(RegisteredIndex.parseRegistration(groupId, registration))
                    .as(groupId)
                    .isEmpty();
        }
    }

    @Test
    void emptyGroupHasEveryIndexAndIsNotWrittenByABuild() {
        BufferedTransaction transaction = openTransaction();

        assertThat(INDEXED.getLocalIndex("tag").readRows(transaction, Selection.ALL))
                .isEmpty();
        assertThat(INDEXED.buildIndexes(transaction)).isTrue();
        assertThat(transaction.hasWrites()).isFalse();
    }

    @Test
    void refusesWrongDeclarationsAndValues() {
        runTransaction(transaction -> INDEXED.putRow(transaction, createOrder(1, "x")));
        Table<Order> redefined =
                createBuilder().addIndex(declareLocal("tag", "total")).build();

        assertThatThrownBy(() -> redefined.putRow(openTransaction(), createOrder(2, "y")))
                .hasMessageContaining("another definition");
        assertThatThrownBy(() ->
                        createBuilder().setPrimaryKey("id").build().putRow(openTransaction(), createOrder(2, "y")))
                .hasMessageContaining("another primary key");
        assertThatThrownBy(() -> PLAIN.getRow(openTransaction(), "s", "1")).hasMessageContaining("TYPE_SINT64");
        assertThatThrownBy(() -> PLAIN.deleteRow(openTransaction(), "s")).hasMessageContaining("has 2 fields");
        assertThatThrownBy(() -> createBuilder().addIndex(declareLocal("a", "weight")))
                .hasMessageContaining("DOUBLE");
        assertThatThrownBy(() -> createBuilder().addIndex(declareLocal("a", "tags", "items.sku")))
                .hasMessageContaining("more than one repeated");
        assertThatThrownBy(() -> createBuilder().setPrimaryKey("address.street"))
                .hasMessageContaining("no field 'street'");
    }

    private List<String> listGlobalIds() {
        return indexGroups.rows.keySet().stream()
                .map(Key::fromBytes)
                .filter(key -> key.getString(0).equals("order:city"))
                .map(key -> key.getString(1) + key.getLong(4))
                .toList();
    }

    private static Table.Builder<Order> createBuilder() {
        return Table.createBuilder("order", Order.getDefaultInstance()).setPrimaryKey("shop", "id");
    }

    private static Order createOrder(long id, String number) {
        return Order.newBuilder().setShop("s").setId(id).setNumber(number).build();
    }

    private static Order.Builder generateOrder(Random random, long id) {
        Order.Builder order = Order.newBuilder()
                .setShop("s")
                .setId(id)
                .setStatusValue(random.nextInt(3))
                .setTotal(random.nextInt(-10, 10))
                .setCode(random.nextInt(-1, 2))
                .setNote(ByteString.copyFromUtf8("n".repeat(random.nextInt(3))));
        random.ints(random.nextInt(4), -2, 3).forEach(order::addTags);
        random.ints(random.nextInt(3), 0, 3)
                .forEach(sku ->
                        order.addItemsBuilder().setSku(List.of("", "a", "b").get(sku)));
        if (random.nextBoolean()) {
            order.getAddressBuilder().setCity(List.of("", "Oslo", "Rome").get(random.nextInt(3)));
        }
        return order;
    }

    private BufferedTransaction openTransaction() {
        return new BufferedTransaction("group", () -> new ReadVersion(1, 1, resetToken), group);
    }

    private void runTransaction(Consumer<Transaction> function) {
        computeInTransaction(transaction -> {
            function.accept(transaction);
            return true;
        });
    }

    private boolean computeInTransaction(Function<Transaction, Boolean> function) {
        BufferedTransaction transaction = openTransaction();
        boolean result = function.apply(transaction);
        Writes writes = transaction.getWrites();
        writes.getMutationsList().forEach(group::applyMutation);
        for (QueueMessage message : writes.getMessagesList()) {
            message.getConditionalWrite().getStepsList().forEach(step -> indexGroups.applyMutation(step.getMutation()));
        }
        return result;
    }
}
