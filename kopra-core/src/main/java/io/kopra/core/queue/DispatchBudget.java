package io.kopra.core.queue;

import io.kopra.api.proto.OverloadScope;
import io.kopra.api.proto.Response;
import io.kopra.core.environment.MemoryAccount;

/**
 * The memory that all senders of a node share. One sender, and all receivers that have failed, each get only a part of
 * it, so that neither can delay the rest. The deliveries in flight also have a congestion window, so that a backlog
 * does not keep overloaded nodes busy with refusals.
 */
final class DispatchBudget {
    /** A listing may read a message of any size, and create a stream for each of 20,000 receivers. */
    private static final long BYTES_PER_LISTING = 8 << 20;

    private static final int MIN_LISTINGS = 2;

    private static final int MIN_WINDOW_DELIVERIES = 64;

    /** The minimum after another node's refusals. Its slow deliveries must leave slots for those to the remaining nodes. */
    private static final int MIN_REMOTE_WINDOW_DELIVERIES = 1_024;

    private static final int INITIAL_WINDOW_DELIVERIES = 4_096;
    private static final double WINDOW_GROWTH_PER_RESPONSE = 0.125;

    private final long maxBytes;
    private final int maxStreamCount;

    /** Payloads that are being read or delivered. */
    final MemoryAccount memory;
    /** An upper bound on the part of {@link #memory} that is for receivers whose last delivery failed. */
    long retryBytes;

    /** The entries that senders keep until their first turn. */
    long initialEffectsBytes;

    int streamCount;
    int runningListingCount;
    /** The streams whose payloads are being read. Each counts as one delivery in flight. */
    int readingStreamCount;

    private int deliveryCount;
    private double windowDeliveries = INITIAL_WINDOW_DELIVERIES;

    DispatchBudget(MemoryAccount memory, int maxStreamCount) {
        this.memory = memory;
        maxBytes = memory.getMaxBytes();
        this.maxStreamCount = maxStreamCount;
    }

    boolean canStartRead() {
        return !memory.isExhausted()
                && countFreeDeliveries() > 0
                && runningListingCount < Math.max(MIN_LISTINGS, maxBytes / BYTES_PER_LISTING);
    }

    int countFreeDeliveries() {
        return (int) windowDeliveries - deliveryCount - readingStreamCount;
    }

    void startDelivery() {
        deliveryCount++;
    }

    /** A refusal by an overloaded node shrinks the window to the other deliveries in flight. Other responses widen it. */
    void finishDelivery(Response response) {
        deliveryCount--;
        OverloadScope scope = response.getError().getOverloadScope();
        if (scope == OverloadScope.OVERLOAD_SCOPE_NODE || scope == OverloadScope.OVERLOAD_SCOPE_REMOTE_NODE) {
            double minWindow = scope == OverloadScope.OVERLOAD_SCOPE_NODE
                    ? MIN_WINDOW_DELIVERIES
                    : Math.min(windowDeliveries, MIN_REMOTE_WINDOW_DELIVERIES);
            windowDeliveries = Math.max(minWindow, Math.min(windowDeliveries - 1, deliveryCount));
        } else if (windowDeliveries < Math.max(INITIAL_WINDOW_DELIVERIES, 2 * deliveryCount)) {
            windowDeliveries += WINDOW_GROWTH_PER_RESPONSE;
        }
    }

    /** Called when no outbox is left, so that an earlier overload does not slow the next broadcast. */
    void resetWindow() {
        windowDeliveries = INITIAL_WINDOW_DELIVERIES;
    }

    boolean canKeepInitialEffects() {
        return initialEffectsBytes < maxBytes / 8;
    }

    boolean isWithinSenderShare(long senderBytes) {
        return senderBytes < memory.getLimitBytes() / 4;
    }

    boolean canStartRetry() {
        return retryBytes < memory.getLimitBytes() / 8;
    }

    boolean canListOldMessages() {
        return streamCount < maxStreamCount / 4 * 3;
    }

    boolean mustEvictFailedStreams() {
        return streamCount > maxStreamCount / 2;
    }
}
