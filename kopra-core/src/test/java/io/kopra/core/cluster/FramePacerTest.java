package io.kopra.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FramePacerTest {
    private final FramePacer pacer = new FramePacer();

    @Test
    void delaysABusyNodesFramesUntilEnoughMessagesWait() {
        long nowNanos = Duration.ofMillis(250).toNanos();
        countMessages(FramePacer.MIN_MESSAGES_PER_SECOND / 4);
        pacer.recordSend(nowNanos);

        countMessages(FramePacer.MAX_WAITING_MESSAGES - 1);
        assertThat(pacer.getEarliestSendNanos(nowNanos)).isEqualTo(nowNanos + FramePacer.INTERVAL_NANOS);

        countMessages(1);
        assertThat(pacer.getEarliestSendNanos(nowNanos)).isZero();
    }

    private void countMessages(int messageCount) {
        IntStream.range(0, messageCount).forEach(_ -> pacer.countMessage());
    }
}
