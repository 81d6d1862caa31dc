package io.kopra.cli.backup;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import java.util.concurrent.CompletableFuture;

/** Increments a counter. In the group "slow" it first waits for the gate, which keeps a message in flight. */
public final class GatedIncrement implements Procedure {
    public static final String NAME = "test.gated-increment";
    public static final Key COUNT_KEY = Key.fromText("count");

    public static volatile CompletableFuture<Void> gate = CompletableFuture.completedFuture(null);

    /** Runs in a call that has an argument, and so before its entry is proposed. */
    public static volatile Runnable onArgument = () -> {};

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public ByteString execute(Transaction transaction, ByteString argument) {
        if (transaction.getGroupId().equals("slow")) {
            gate.join();
        }
        if (!argument.isEmpty()) {
            onArgument.run();
        }
        transaction.addLong(COUNT_KEY, 1);
        return ByteString.EMPTY;
    }
}
