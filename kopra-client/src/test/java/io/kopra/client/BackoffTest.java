package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class BackoffTest {
    @Test
    void firstOverloadRetryIgnoresOtherRequests() {
        assertThat(computeMeanDelaySeconds(0, 10_000)).isLessThan(0.01);
    }

    @Test
    void repeatedOverloadRetriesShareOneRate() {
        assertThat(1000 / computeMeanDelaySeconds(10, 1000)).isBetween(350.0, 500.0);
        assertThat(computeMeanDelaySeconds(10, 0)).isLessThan(0.64);
        assertThat(computeMeanDelaySeconds(10, 65_536)).isLessThan(5);
    }

    private static double computeMeanDelaySeconds(int previousDelayCount, int delayedRequestCount) {
        SplittableRandom random = new SplittableRandom(1);
        return LongStream.generate(() ->
                                Backoff.computeOverloadDelayNanos(previousDelayCount, delayedRequestCount, random))
                        .limit(1000)
                        .average()
                        .orElseThrow()
                / 1e9;
    }
}
