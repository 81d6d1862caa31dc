package io.kopra.core.clock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.proto.Frame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerClockTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 10, 200})
    void measuresTheLongestLeaseAtAnyProbeRate(int probeIntervalMillis) {
        PeerClock clock = new PeerClock();
        long endNanos = SECONDS.toNanos(300);
        for (long nowNanos = 0; nowNanos <= endNanos; nowNanos += MILLISECONDS.toNanos(probeIntervalMillis)) {
            clock.recordFrame(Frame.newBuilder().setSentNanos(nowNanos).build());
            clock.recordProbeReply(nowNanos);
        }

        assertThat(clock.measureNanos(endNanos - SECONDS.toNanos(70), clock.getLatestNanos()))
                .isBetween(SECONDS.toNanos(69), SECONDS.toNanos(70));
    }

    @Test
    void followsARunWhoseIncarnationWasRolledBack() {
        PeerClock clock = new PeerClock();
        Frame.Builder frame = Frame.newBuilder().setSenderIncarnation(3).setSenderRunId(1);
        clock.recordFrame(frame.setSentNanos(500).build());
        clock.recordProbeReply(10);

        clock.recordFrame(frame.setSenderIncarnation(2)
                .setSenderRunId(2)
                .setSentNanos(100)
                .build());
        clock.recordFrame(frame.setSentNanos(130).build());
        clock.recordProbeReply(20);
        clock.recordFrame(frame.setSentNanos(170).build());

        assertThat(clock.measureNanos(0, clock.getLatestNanos())).isEqualTo(40);
    }
}
