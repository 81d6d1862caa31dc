package io.kopra.core.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeartbeatScheduleTest {
    private final HeartbeatSchedule schedule = new HeartbeatSchedule();

    @BeforeEach
    void advanceUntilIdle() {
        for (int tick = 1; tick < HeartbeatSchedule.MIN_IDLE_TICKS; tick++) {
            assertTrue(schedule.advanceTick(0, true), "tick=" + tick);
        }
    }

    @Test
    void skipsEverySecondTickWhileIdle() {
        assertEquals(List.of(false, true, false, true), advanceFourTicks(0, true));
    }

    @Test
    void skipsNoTickWhilePeerIsSilent() {
        assertEquals(List.of(true, true, true, true), advanceFourTicks(0, false));
    }

    @Test
    void skipsNoTickAfterGroupMessage() {
        assertEquals(List.of(true, true, true, true), advanceFourTicks(1, true));
    }

    private List<Boolean> advanceFourTicks(long groupMessageCount, boolean hasEveryPeerReplied) {
        return IntStream.range(0, 4)
                .mapToObj(_ -> schedule.advanceTick(groupMessageCount, hasEveryPeerReplied))
                .toList();
    }
}
