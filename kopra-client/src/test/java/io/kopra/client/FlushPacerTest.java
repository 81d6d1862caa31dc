package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FlushPacerTest {
    @Test
    void spacesWritesAfterABurstAndRefillsWhenIdle() {
        FlushPacer pacer = new FlushPacer(100, 0);
        assertThat(LongStream.of(0, 0, 0, 0, 0, 100, 230, 1_000, 1_000).map(pacer::reserveWrite))
                .containsExactly(0L, 0L, 0L, 0L, 100L, 100L, 70L, 0L, 0L);
    }
}
