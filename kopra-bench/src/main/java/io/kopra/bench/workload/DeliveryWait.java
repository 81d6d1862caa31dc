package io.kopra.bench.workload;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Decides whether a message that its receiver lacks is late or lost. Thread-safe. */
final class DeliveryWait {
    static final Duration MAX_DURATION = Duration.ofMinutes(30);

    enum State {
        /** The message may still arrive. */
        WAITING,
        /** No node has had a queued message for the whole timeout. */
        OUTBOXES_EMPTY,
        /** Messages are still queued after {@link #MAX_DURATION}. */
        STILL_QUEUED
    }

    private final long timeoutNanos;
    private final BooleanSupplier hasQueuedMessages;
    private final LongSupplier clock;
    private final long startNanos;
    private volatile long lastQueuedNanos;

    DeliveryWait(Duration timeout, BooleanSupplier hasQueuedMessages, LongSupplier clock) {
        this.timeoutNanos = timeout.toNanos();
        this.hasQueuedMessages = hasQueuedMessages;
        this.clock = clock;
        startNanos = clock.getAsLong();
        lastQueuedNanos = startNanos;
    }

    /** Must precede the read of the receiver. */
    State pollState() {
        long nowNanos = clock.getAsLong();
        if (hasQueuedMessages.getAsBoolean()) {
            lastQueuedNanos = nowNanos;
        }
        if (nowNanos - lastQueuedNanos >= timeoutNanos) {
            return State.OUTBOXES_EMPTY;
        }
        return nowNanos - startNanos >= Math.max(timeoutNanos, MAX_DURATION.toNanos())
                ? State.STILL_QUEUED
                : State.WAITING;
    }
}
