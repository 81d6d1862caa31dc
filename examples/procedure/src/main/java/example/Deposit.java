package example;

import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;

/** Adds an amount to an account, which is one group, and returns the new balance. */
public final class Deposit implements Procedure {
    static final String NAME = "bank.deposit";
    static final Key BALANCE_KEY = Key.fromElements("balance");

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public ByteString execute(Transaction transaction, ByteString argument) {
        return Counters.encodeCounter(transaction.addLong(BALANCE_KEY, Counters.decodeCounter(argument)));
    }
}
