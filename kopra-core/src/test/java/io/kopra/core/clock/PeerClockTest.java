package io.kopra.core.clock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.proto.Frame;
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
}
