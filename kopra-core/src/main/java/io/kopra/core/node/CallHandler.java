package io.kopra.core.node;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.core.read.SimpleRead;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes the requests of clients, on the event loop. */
public interface CallHandler {
    /** Validates and executes {@code call}. Responds exactly once, with its request id, at most a tick after its timeout. */
    void submitCall(Call call, Consumer<Response> onResponse);

    /** Overlaps the processor's cache misses of {@code calls}, which are about to be submitted. */
    default void prefetchCalls(List<Call> calls) {}

    /** Records how long a batch of client requests has waited for the event loop. */
    default void recordRequestDelay(long delayNanos) {}

    /**
     * Returns the encoded {@link Response} of each read, or null for one that must be submitted as a call.
     *
     * @param caller the fields that the calls of {@code reads} would have, besides their requests
     */
    default List<@Nullable ByteString> tryServeReads(Call caller, List<SimpleRead> reads) {
        return Arrays.<@Nullable ByteString>asList(new ByteString[reads.size()]);
    }
}
