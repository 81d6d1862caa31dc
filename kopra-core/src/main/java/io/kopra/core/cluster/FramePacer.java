package io.kopra.core.cluster;

import io.kopra.core.runtime.RateThreshold;
import java.time.Duration;

/**
 * Makes a busy node send its live frames to distant peers together, once per interval. A packet costs both machines more
 * than the messages in it, and the delay is small beside the round trip (journal/scale.md).
 */
final class FramePacer {
    /** Just below three iterations of a busy event loop, so that the third one sends. */
    static final long INTERVAL_NANOS = Duration.ofNanos(2_700_000).toNanos();

    /** About 400 commits a second. Below this, a delay would gather few messages. */
    static final int MIN_MESSAGES_PER_SECOND = 5_000;

    /** This many waiting messages already share the cost of their packets, and a delay would only add latency. */
    static final int MAX_WAITING_MESSAGES = 32;

    /** Frames for a nearer peer are never delayed. */
    static final long MIN_ROUND_TRIP_MICROS = 20_000;

    private final RateThreshold messageRate = new RateThreshold(MIN_MESSAGES_PER_SECOND);
    private long nextSendNanos;
    private long waitingMessageCount;

    void countMessage() {
        messageRate.countEvent();
        waitingMessageCount++;
    }

    /** Returns the earliest time for the next paced frames, or 0 if they need not wait. */
    long getEarliestSendNanos(long nowNanos) {
        return messageRate.isReached(nowNanos) && waitingMessageCount < MAX_WAITING_MESSAGES ? nextSendNanos : 0;
    }

    void recordSend(long nowNanos) {
        nextSendNanos = nowNanos + INTERVAL_NANOS;
        waitingMessageCount = 0;
    }

    static boolean isDistant(Peer peer) {
        return peer.getRoundTripMicros() >= MIN_ROUND_TRIP_MICROS;
    }
}
