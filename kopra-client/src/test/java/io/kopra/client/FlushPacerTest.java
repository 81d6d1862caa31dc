package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FlushPacerTest {
    @Test
    void spacesWritesAfterABurstAndRefillsWhenIdle() {
        FlushPacer pacer = new FlushPacer(() -> 100, 0);
        assertThat(LongStream.of(0, 0, 0, 0, 0, 100, 230, 1_000, 1_000).map(pacer::reserveWrite))
                .containsExactly(0L, 0L, 0L, 0L, 100L, 100L, 70L, 0L, 0L);
    }

    @Test
    void growsTheIntervalWithTheNodeCountUpToALimit() {
        assertThat(IntStream.of(1, 4, 9, 200)
                        .mapToLong(nodeCount -> FlushPacer.computeIntervalNanos(Duration.ofNanos(100), nodeCount)))
                .containsExactly(100L, 200L, 300L, 300L);
    }
}
