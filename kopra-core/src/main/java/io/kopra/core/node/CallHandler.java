package io.kopra.core.node;

import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.core.read.SimpleRead;
import java.util.List;
import java.util.function.Consumer;

/** Executes the requests of clients, on the event loop. */
public interface CallHandler {
    /** Validates and executes {@code call}. Responds exactly once, with its request id, at most a tick after its timeout. */
    void submitCall(Call call, Consumer<Response> onResponse);

    /** Overlaps the processor's cache misses of {@code calls}, which are about to be submitted. */
    default void prefetchCalls(List<Call> calls) {}

    /** Records how long a batch of client requests has waited for the event loop. */
    default void recordRequestDelay(long delayNanos) {}

    /**
     * Answers the reads that wait for nothing, and declines the others.
     *
     * @param caller the fields that the calls of {@code reads} would have, besides their requests
     */
    default void serveSimpleReads(Call caller, List<SimpleRead> reads, SimpleRead.Receiver receiver) {
        receiver.declineReads(reads);
    }
}
