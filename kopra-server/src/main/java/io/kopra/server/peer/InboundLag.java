package io.kopra.server.peer;

import io.kopra.core.proto.Frame;
import io.kopra.core.proto.Route;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures how far the event loop is behind the live lanes. Control frames overtake the others, so a live frame is late by at
 * least the time from its sending to that of its sender's latest frame. Both times are from one clock. Used on the event loop.
 */
final class InboundLag {
    private static final class Sender {
        long runId;
        long latestSentNanos;
    }

    private final Map<Integer, Sender> sendersByMemberId = new HashMap<>();
    private long totalLagNanos;
    private int frameCount;

    /** While {@code isLoopKeepingUp}, a delay is that of the link, and does not count. */
    void recordFrame(Frame frame, boolean isLoopKeepingUp) {
        if (frame.getSentNanos() == 0 || frame.getIsBulk() || frame.getRoute() != Route.DIRECT) {
            return;
        }
        Sender sender = sendersByMemberId.computeIfAbsent(frame.getSenderMemberId(), _ -> new Sender());
        if (sender.runId != frame.getSenderRunId() || frame.getSentNanos() > sender.latestSentNanos) {
            sender.runId = frame.getSenderRunId();
            sender.latestSentNanos = frame.getSentNanos();
        }
        totalLagNanos += isLoopKeepingUp ? 0 : sender.latestSentNanos - frame.getSentNanos();
        frameCount++;
    }

    /** Returns the mean lag of the frames since the previous call. */
    long pollMeanLagNanos() {
        long meanNanos = totalLagNanos / Math.max(1, frameCount);
        totalLagNanos = 0;
        frameCount = 0;
        return meanNanos;
    }
}
