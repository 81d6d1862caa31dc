package io.kopra.core.paxos;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.model.NodeSettings;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.Intervals;
import org.junit.jupiter.api.Test;

class WriteWindowTest {
    private static final int GROUP_COUNT = 1_000;

    private final WriteWindow window =
            new WriteWindow(Intervals.fromTiming(NodeSettings.Timing.DEFAULT), new EventCounts());

    @Test
    void shrinksOnlyAfterAModerateDelayHasPersisted() {
        runTicks(WriteWindow.MAX_BURST_TICKS, 200);
        runTicks(1, 10);
        runTicks(WriteWindow.MAX_BURST_TICKS, 200);
        assertThat(window.isFull(GROUP_COUNT)).isFalse();

        runTicks(1, 200);
        assertThat(window.isFull(GROUP_COUNT)).isTrue();
    }

    @Test
    void shrinksAtOnceForASevereDelayAndRecovers() {
        runTicks(1, 400);
        assertThat(window.isFull(GROUP_COUNT)).isTrue();

        runTicks(2, 10);
        assertThat(window.isFull(GROUP_COUNT)).isFalse();
    }

    @Test
    void leavesHalfOfAShrunkenWindowToClients() {
        runTicks(1, 400);

        assertThat(window.isFullForDeliveries(GROUP_COUNT / 2)).isTrue();
        assertThat(window.isFull(GROUP_COUNT / 2)).isFalse();
    }

    private void runTicks(int tickCount, long delayMillis) {
        for (int tick = 0; tick < tickCount; tick++) {
            window.recordDelay(MILLISECONDS.toNanos(delayMillis), GROUP_COUNT);
            window.adjustLimit(GROUP_COUNT);
        }
    }
}
