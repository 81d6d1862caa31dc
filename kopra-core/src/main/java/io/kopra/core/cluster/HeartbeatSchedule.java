package io.kopra.core.cluster;

/**
 * Halves the rate of heartbeats and lease requests while a node is idle and every peer answers. They are nearly all of an
 * idle node's CPU time (journal/scale.md). Timeouts run from a peer's last reply, so a failure is detected no later.
 */
final class HeartbeatSchedule {
    /** A node is idle after this many ticks without a group message. */
    static final int MIN_IDLE_TICKS = 10;

    private long groupMessageCount;
    private long idleTickCount;
    private boolean wasDue;

    /** Returns whether heartbeats are due in this tick. {@code totalGroupMessageCount} counts those sent since the start. */
    boolean advanceTick(long totalGroupMessageCount, boolean hasEveryPeerReplied) {
        idleTickCount = totalGroupMessageCount == groupMessageCount ? idleTickCount + 1 : 0;
        groupMessageCount = totalGroupMessageCount;
        wasDue = !wasDue || !hasEveryPeerReplied || idleTickCount < MIN_IDLE_TICKS;
        return wasDue;
    }
}
