package io.kopra.server.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueueDelayLimitTest {
    private final QueueDelayLimit limit = new QueueDelayLimit(() -> MILLISECONDS.toNanos(1_000));

    @Test
    void admitsABacklogUpToTheLimit() {
        assertThat(admitRequests(999, 0)).isTrue();
        assertThat(admitRequests(1_000, 0)).isFalse();
    }

    @Test
    void lowersTheLimitWhileTheBacklogPersists() {
        for (int nowMillis = 0; nowMillis < 6_000; nowMillis += 500) {
            assertThat(admitRequests(249, nowMillis)).isTrue();
            assertThat(admitRequests(250, nowMillis)).isEqualTo(nowMillis < 3_000);
        }
        assertThat(admitRequests(250, 7_000)).isFalse();
        assertThat(admitRequests(250, 10_500)).isTrue();
    }

    private boolean admitRequests(long waitMillis, long nowMillis) {
        return limit.admitRequests(MILLISECONDS.toNanos(waitMillis), MILLISECONDS.toNanos(nowMillis));
    }
}
