package io.kopra.server.procedure;

import com.google.protobuf.ByteString;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import java.util.concurrent.Semaphore;

/** Runs a static initializer that never returns. It blocks if the argument is "block", and loops otherwise. */
public final class EndlessInitializerProcedure implements Procedure {
    static final String NAME = "endless-initializer";

    static final class BlockingInitializer {
        static final ByteString RESULT = acquireResult();

        private BlockingInitializer() {}
    }

    static final class LoopingInitializer {
        static final ByteString RESULT = computeResult();

        private LoopingInitializer() {}
    }

    private static ByteString acquireResult() {
        try {
            new Semaphore(0).acquire();
            return ByteString.EMPTY;
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static ByteString computeResult() {
        while (Thread.currentThread().isAlive()) {
            Thread.onSpinWait();
        }
        return ByteString.EMPTY;
    }

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public ByteString execute(Transaction transaction, ByteString argument) {
        return argument.toStringUtf8().equals("block") ? BlockingInitializer.RESULT : LoopingInitializer.RESULT;
    }
}
