package io.kopra.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.environment.Clock;
import io.kopra.core.environment.MemoryAccount;
import io.kopra.core.environment.ThreadClock;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.runtime.ByteBudget;
import io.kopra.core.runtime.Intervals;
import io.kopra.core.runtime.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplyQueueTest implements Clock {
    private static final int MIB = 1 << 20;

    private final Timers timers = new Timers(this);
    private final Intervals intervals = Intervals.fromTiming(NodeSettings.Timing.DEFAULT);
    private final long[] linkBytes = new long[10];
    private final ReplyQueue queue = new ReplyQueue(
            timers,
            this,
            intervals,
            new ByteBudget(40 * MIB),
            MemoryAccount.createDetached(40 * MIB),
            40 * MIB,
            4 * MIB,
            memberId -> linkBytes[memberId]);
    private final List<ReplyQueue.Permit> permits = new ArrayList<>();
    private int droppedCount;
    private long nowNanos = 1;

    @Test
    void repliesForManyPeersStopWhenTheirLinksTogetherHoldTheBudget() {
        IntStream.range(0, 10).forEach(memberId -> submitRequest(memberId, "group", 24 * MIB));
        assertThat(permits).hasSize(1);

        for (int memberId = 0; memberId < permits.size(); memberId++) {
            linkBytes[memberId] = 16 * MIB;
            permits.get(memberId).finishReply(16 * MIB);
            advanceTime(intervals.getStepNanos());
        }

        assertThat(permits).hasSizeBetween(3, 4);
    }

    @Test
    void repeatIsDroppedUntilTheLargeReplyShouldHaveArrived() {
        submitRequest(0, "group", MIB);
        submitRequest(0, "group", MIB);
        linkBytes[0] = 16 * MIB;
        permits.getFirst().finishReply(16 * MIB);
        advanceTime(10 * intervals.leaseNanos());
        submitRequest(0, "group", MIB);
        assertThat(droppedCount).isEqualTo(2);

        linkBytes[0] = 0;
        advanceTime(intervals.getStepNanos());
        advanceTime(intervals.getRetryNanos());
        submitRequest(0, "group", MIB);

        assertThat(permits).hasSize(2);
    }

    @Test
    void congestedLinkDelaysOnlyItsOwnPeerWhoseRequestsExpire() {
        linkBytes[0] = 4 * MIB;
        submitRequest(0, "group", MIB);
        submitRequest(1, "group", MIB);
        assertThat(permits).hasSize(1);

        advanceTime(2 * intervals.leaseNanos());

        assertThat(droppedCount).isEqualTo(1);
    }

    @Test
    void retainedRepliesCountUntilTheyAreReleased() {
        submitRequest(0, "first", MIB);
        permits.getFirst().retainBytes(16 * MIB);
        submitRequest(0, "second", MIB);
        assertThat(permits).hasSize(1);

        permits.getFirst().retainBytes(0);

        assertThat(permits).hasSize(2);
    }

    private void submitRequest(int memberId, String key, int maxReplyBytes) {
        queue.submitRequest(
                memberId, new ReplyQueue.Request(key, maxReplyBytes, 1, permits::add, () -> droppedCount++));
    }

    private void advanceTime(long durationNanos) {
        nowNanos += durationNanos;
        timers.fireDueTimers();
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        throw new UnsupportedOperationException();
    }

    @Override
    public ThreadClock getThreadClock() {
        throw new UnsupportedOperationException();
    }
}
