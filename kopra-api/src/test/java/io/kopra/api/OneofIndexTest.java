package io.kopra.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.table.GlobalIndex;
import io.kopra.api.table.IndexDeclaration;
import io.kopra.api.table.IndexEntry;
import io.kopra.api.table.Selection;
import io.kopra.api.table.Table;
import io.kopra.api.testproto.OldPayment;
import io.kopra.api.testproto.Payment;
import io.kopra.junit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Indexes on a member of a {@code oneof} that a writer's row type lacks. */
class OneofIndexTest {
    private final BufferedTransaction transaction =
            new BufferedTransaction("group", () -> new ReadVersion(1, 1, 0), new MapReader());

    @Test
    void indexFollowsAMergeThatSetsAnotherMemberOfAnUnknownOneof() throws InvalidProtocolBufferException {
        Table<Payment> table = Table.createBuilder("payment", Payment.getDefaultInstance())
                .setPrimaryKey("id")
                .addIndex(IndexDeclaration.declareLocal("card", "card"))
                .build();
        Table<OldPayment> oldTable = Table.createBuilder("payment", OldPayment.getDefaultInstance())
                .setPrimaryKey("id")
                .build();
        Payment payment = Payment.newBuilder().setId(1).setCard("1234").build();
        table.putRow(transaction, payment);
        OldPayment merged = OldPayment.parseFrom(payment.toByteString()
                .concat(Payment.newBuilder().setAccount("5678").build().toByteString()));
        assertThat(Payment.parseFrom(merged.toByteString()).hasCard()).isFalse();

        oldTable.putRow(transaction, merged);

        assertThat(table.getLocalIndex("card").readRows(transaction, Selection.matchPrefix("1234")))
                .as("the rows with the replaced member")
                .isEmpty();

        Payment later = payment.toBuilder().setId(2).build();
        table.putRow(transaction, later);
        assertThat(table.getLocalIndex("card").readRows(transaction, Selection.ALL.withLimit(1)))
                .containsExactly(later);
        table.putRow(transaction, payment);
        assertThat(table.getLocalIndex("card").readRows(transaction, Selection.ALL))
                .containsExactly(payment, later);
    }

    @Test
    void queryReadsEachRowAtMostOnce() {
        Table<Payment> table = createCardTable();
        Payment payment = Payment.newBuilder().setId(1).setCard("1234").build();
        table.putRow(transaction, payment);
        List<Key> readKeys = new ArrayList<>();
        ReadTransaction reader = Reflection.newProxy(ReadTransaction.class, (proxy, method, arguments) -> {
            if (method.getName().equals("getValues")) {
                ((List<?>) arguments[0]).forEach(key -> readKeys.add((Key) key));
            }
            return method.invoke(transaction, arguments);
        });

        assertThat(table.getLocalIndex("card").readEntries(reader, Selection.ALL))
                .hasSize(1);
        assertThat(table.getLocalIndex("card").readRows(reader, Selection.ALL)).containsExactly(payment);

        assertThat(readKeys).containsExactly(table.createKey(1L));
    }

    @Test
    @KnownBug(name = "replaced_oneof_member_keeps_entry", failure = "the entries of the replaced member")
    void entriesOmitAReplacedMember() throws InvalidProtocolBufferException {
        Table<Payment> table = createCardTable();
        table.putRow(transaction, Payment.newBuilder().setId(1).setCard("1234").build());
        Table.createBuilder("payment", OldPayment.getDefaultInstance())
                .setPrimaryKey("id")
                .build()
                .putRow(transaction, OldPayment.parseFrom(encodeBothMembers()));

        assertThat(table.getLocalIndex("card").readEntries(transaction, Selection.ALL))
                .as("the entries of the replaced member")
                .isEmpty();
    }

    private static Table<Payment> createCardTable() {
        return Table.createBuilder("payment", Payment.getDefaultInstance())
                .setPrimaryKey("id")
                .addIndex(IndexDeclaration.declareLocal("card", "card"))
                .build();
    }

    @Test
    void globalIndexSkipsTheEntryOfAReplacedMember() throws InvalidProtocolBufferException {
        GlobalIndex<Payment> index = Table.createBuilder("payment", Payment.getDefaultInstance())
                .setPrimaryKey("id")
                .addIndex(IndexDeclaration.declareGlobal("card", "cards/", 1, "card"))
                .build()
                .getGlobalIndex("card");
        GlobalIndex.Reference reference = index.parseReference(
                Key.fromElements("payment:card", "1234", "group", 1L).bytes());
        Payment payment = Payment.newBuilder().setId(1).setCard("1234").build();

        assertThat(index.isSuperseded(reference, payment)).isFalse();
        assertThat(index.isSuperseded(reference, Payment.parseFrom(encodeBothMembers())))
                .isTrue();
        assertThat(index.parseMatchingRow(reference, encodeBothMembers())).isNotNull();
    }

    @Test
    void replacedMemberReleasesItsUniqueValue() throws InvalidProtocolBufferException {
        Table<Payment> table = createUniqueTableWithReplacedMember();

        table.putRow(transaction, createCardPayment(2));

        assertThat(table.getLocalIndex("card").readEntries(transaction, Selection.ALL))
                .extracting(IndexEntry::primaryKey)
                .containsExactly(List.of(2L));
        assertThat(table.getRow(transaction, 1L)).isEqualTo(Payment.parseFrom(encodeBothMembers()));
        assertThatThrownBy(() -> table.putRow(transaction, createCardPayment(3)))
                .hasMessageContaining("The unique index entry");
    }

    @Test
    void laterRowOfABatchCannotKeepTheValueThatItHasReleased() throws InvalidProtocolBufferException {
        Table<Payment> table = createUniqueTableWithReplacedMember();

        assertThatThrownBy(() -> table.putRows(transaction, List.of(createCardPayment(2), createCardPayment(1))))
                .hasMessageContaining("The unique index entry");

        assertThat(table.readRows(transaction, Selection.ALL))
                .containsExactly(Payment.parseFrom(encodeBothMembers()), createCardPayment(2));
    }

    private Table<Payment> createUniqueTableWithReplacedMember() throws InvalidProtocolBufferException {
        Table<Payment> table = Table.createBuilder("payment", Payment.getDefaultInstance())
                .setPrimaryKey("id")
                .addIndex(IndexDeclaration.declareUnique("card", "card"))
                .build();
        table.putRow(transaction, createCardPayment(1));
        Table.createBuilder("payment", OldPayment.getDefaultInstance())
                .setPrimaryKey("id")
                .build()
                .putRow(transaction, OldPayment.parseFrom(encodeBothMembers()));
        return table;
    }

    private static Payment createCardPayment(long id) {
        return Payment.newBuilder().setId(id).setCard("1234").build();
    }

    private static ByteString encodeBothMembers() {
        return Payment.newBuilder()
                .setId(1)
                .setCard("1234")
                .build()
                .toByteString()
                .concat(Payment.newBuilder().setAccount("5678").build().toByteString());
    }
}
