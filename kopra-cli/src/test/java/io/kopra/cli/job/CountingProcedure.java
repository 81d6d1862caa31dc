package io.kopra.cli.job;

import com.google.protobuf.ByteString;
import io.kopra.api.Jobs;
import io.kopra.api.Key;
import io.kopra.api.Procedure;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.Transaction;

/** Counts its calls, and asks for three in a row. The row "refuse" makes it refuse the second. */
public final class CountingProcedure implements Procedure {
    static final String NAME = "test.count";
    static final Key COUNT_KEY = Key.fromElements("count");

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public ByteString execute(Transaction transaction, ByteString argument) {
        long count = transaction.addLong(COUNT_KEY, 1);
        ByteString refusal = transaction.getValue(Key.fromText("refuse"));
        if (count == 2 && refusal != null) {
            throw refusal.toStringUtf8().equals("retryable")
                    ? ProcedureRefusedException.createRetryable("LATER", "Not now")
                    : new ProcedureRefusedException("NEVER", "Not this group");
        }
        return count % 3 == 0 ? ByteString.EMPTY : Jobs.CALL_AGAIN;
    }
}
