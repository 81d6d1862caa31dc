package io.kopra.mail;

import com.google.protobuf.ByteString;
import io.kopra.api.BufferedTransaction;
import io.kopra.api.KeyRanges;
import io.kopra.api.ReadVersion;
import io.kopra.api.RowReader;
import io.kopra.api.TimerChanges;
import io.kopra.api.Transaction;
import io.kopra.api.WriteBuffer;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Timer;
import io.kopra.api.proto.TimerChange;
import io.kopra.api.proto.Writes;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;

/** A group in memory, for testing transaction functions without a cluster. */
final class MemoryGroup {
    private final WriteBuffer rows = new WriteBuffer();
    final Map<ByteString, Timer> timers = new HashMap<>();
    long resetToken;
    Writes lastWrites = Writes.getDefaultInstance();

    <A, R> R runFunction(BiFunction<Transaction, A, R> function, A argument) {
        BufferedTransaction transaction = beginTransaction();
        R result = function.apply(transaction, argument);
        lastWrites = transaction.getWrites();
        lastWrites.getMutationsList().forEach(rows::applyMutation);
        for (TimerChange change : lastWrites.getTimerChangesList()) {
            timers.compute(
                    TimerChanges.getKey(change), (key, timer) -> change.hasSchedule() ? change.getSchedule() : null);
        }
        return result;
    }

    BufferedTransaction beginTransaction() {
        return new BufferedTransaction(
                "group",
                () -> new ReadVersion(0, 0, resetToken),
                rows.readThrough(new RowReader() {
                    @Override
                    public ByteString getValue(ByteString key) {
                        return null;
                    }

                    @Override
                    public QueryResult scanRows(Scan scan) {
                        return QueryResult.getDefaultInstance();
                    }
                }),
                timers::get);
    }

    static AccountRecount recountAccount(Transaction transaction) {
        return new AccountRecount(transaction.iterateRows(KeyRanges.ALL_KEYS), mail -> {});
    }
}
