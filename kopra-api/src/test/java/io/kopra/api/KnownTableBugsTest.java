package io.kopra.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.table.IndexDeclaration;
import io.kopra.api.table.Selection;
import io.kopra.api.table.Table;
import io.kopra.api.testproto.OldPayment;
import io.kopra.api.testproto.Payment;
import io.kopra.junit.KnownBug;
import org.junit.jupiter.api.Test;

/** The open bugs of indexes. */
class KnownTableBugsTest {
    private final BufferedTransaction transaction =
            new BufferedTransaction("group", () -> new ReadVersion(1, 1, 0), new MapReader());

    @Test
    @KnownBug(name = "oneof_merge_keeps_index_entry", failure = "the rows with the replaced member")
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
    }
}
