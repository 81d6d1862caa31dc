package io.kopra.bench.interference;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import java.time.Duration;

/** Blocks for 200 ms, and then increments and returns a counter. */
public final class BlockingProcedure implements Procedure {
    static final String NAME = "bench.block";

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public ByteString execute(Transaction transaction, ByteString argument) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
        return Counters.encodeCounter(transaction.addLong(Key.fromText("count"), 1));
    }
}
