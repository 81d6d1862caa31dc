package io.kopra.mailstore;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Transaction;
import io.kopra.api.table.Selection;
import io.kopra.mailstore.proto.Account;
import io.kopra.mailstore.proto.Delivery;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Recognizes a repeated delivery by its digest. */
final class Deliveries {
    /** Mail transfer agents stop retrying after 4 or 5 days. */
    private static final int RETENTION_DAYS = 7;

    private Deliveries() {}

    /** Records {@code digest} and deletes the expired ones. Returns false if it is already recorded. */
    static boolean recordDelivery(
            Transaction transaction, Account.Builder account, ByteString digest, long wallMillis) {
        long today = TimeUnit.MILLISECONDS.toDays(wallMillis);
        long firstDay = today - RETENTION_DAYS;
        // The clock of the server that made the first delivery may be past midnight.
        List<Key> keys = LongStream.rangeClosed(firstDay, today + 1)
                .mapToObj(day -> Tables.DELIVERIES.createKey(day, digest))
                .toList();
        if (transaction.getValues(keys).stream().anyMatch(Objects::nonNull)) {
            return false;
        }
        Tables.DELIVERIES.putRow(
                transaction,
                Delivery.newBuilder().setDay(today).setDigest(digest).build());
        if (account.getLastDeliveryDay() != today) {
            account.setLastDeliveryDay(today);
            Tables.DELIVERIES.deleteRows(transaction, Selection.ALL.withMax(firstDay - 1));
        }
        return true;
    }
}
