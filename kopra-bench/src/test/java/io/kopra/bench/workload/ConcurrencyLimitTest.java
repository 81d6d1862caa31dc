package io.kopra.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ConcurrencyLimitTest {
    private static final Duration PROMPT = Duration.ofMillis(100);
    private static final Duration SLOW = Duration.ofSeconds(2);

    @Test
    void growsToTheMaximumWhileTasksArePrompt() {
        ConcurrencyLimit limit = new ConcurrencyLimit(1000);
        assertThat(adjustAfterTask(limit, PROMPT)).isEqualTo(512);
        assertThat(adjustAfterTask(limit, PROMPT)).isEqualTo(1000);
    }

    @Test
    void shrinksToTheMinimumWhileTasksAreSlowAndThenGrowsSlowly() {
        ConcurrencyLimit limit = new ConcurrencyLimit(1000);
        adjustAfterTask(limit, PROMPT);
        assertThat(adjustAfterTask(limit, SLOW)).isEqualTo(448);
        for (int second = 0; second < 10; second++) {
            adjustAfterTask(limit, SLOW);
        }
        assertThat(limit.getLimit()).isEqualTo(ConcurrencyLimit.MIN_TASKS);
        assertThat(adjustAfterTask(limit, PROMPT)).isEqualTo(268);
    }

    private static int adjustAfterTask(ConcurrencyLimit limit, Duration latency) {
        limit.recordLatency(latency.toNanos());
        limit.adjustLimit();
        return limit.getLimit();
    }
}
