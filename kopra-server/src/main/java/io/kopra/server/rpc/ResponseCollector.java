package io.kopra.server.rpc;

import io.kopra.api.proto.Response;
import io.kopra.server.loop.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Gathers the responses for one client, and passes them on at the end of an iteration. On a busy node, those that have
 * already taken a wide-area round trip wait briefly for the answers to the client's next batch, so that one packet carries
 * both (journal/scale.md). Confined to the event loop.
 */
final class ResponseCollector {
    /** A response is delayed until at most this long after the previous message. */
    static final long MAX_DELAY_NANOS = Duration.ofMillis(3).toNanos();

    /** The response to a younger request is never delayed. */
    static final long MIN_AGE_NANOS = Duration.ofMillis(20).toNanos();

    /** This many responses already share the cost of their packet. */
    static final int MAX_WAITING_RESPONSES = 4;

    private final EventLoop loop;
    private final BooleanSupplier mayDelay;
    private final LongSupplier clock;
    private final Consumer<List<Response>> sender;
    private List<Response> responses = new ArrayList<>();
    private boolean mustSend;
    private long lastSendNanos;

    ResponseCollector(EventLoop loop, BooleanSupplier mayDelay, LongSupplier clock, Consumer<List<Response>> sender) {
        this.loop = loop;
        this.mayDelay = mayDelay;
        this.clock = clock;
        this.sender = sender;
        lastSendNanos = clock.getAsLong();
    }

    /** A large response is urgent too, because it counts toward the connection's limit only until the iteration ends. */
    void addResponse(Response response, long arrivalNanos) {
        if (responses.isEmpty()) {
            loop.runAfterIteration(this::sendIfDue);
        }
        responses.add(response);
        mustSend = mustSend
                || responses.size() >= MAX_WAITING_RESPONSES
                || clock.getAsLong() - arrivalNanos < MIN_AGE_NANOS
                || response.getSerializedSize() > DataCall.UNCOUNTED_HANDOVER_BYTES;
    }

    private void sendIfDue() {
        long nowNanos = clock.getAsLong();
        if (mayDelay.getAsBoolean() && !mustSend && nowNanos - lastSendNanos < MAX_DELAY_NANOS) {
            loop.runAfterNextIteration(this::sendIfDue);
            return;
        }
        sender.accept(responses);
        responses = new ArrayList<>();
        mustSend = false;
        lastSendNanos = nowNanos;
    }
}
