package io.kopra.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.bench.measure.Findings;
import io.kopra.bench.workload.DeliveryWait.State;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeliveryWaitTest {
    private long nowNanos;
    private boolean hasQueuedMessages = true;
    private final DeliveryWait wait = new DeliveryWait(Duration.ofSeconds(30), () -> hasQueuedMessages, () -> nowNanos);

    @Test
    void messageIsLostOnlyOnceTheOutboxesHaveStayedEmpty() {
        assertThat(pollAfter(Duration.ofSeconds(64))).isEqualTo(State.WAITING);
        hasQueuedMessages = false;
        assertThat(pollAfter(Duration.ofSeconds(29))).isEqualTo(State.WAITING);
        assertThat(pollAfter(Duration.ofSeconds(1))).isEqualTo(State.OUTBOXES_EMPTY);
    }

    @Test
    void queueThatNeverDrainsEndsTheWait() {
        assertThat(pollAfter(DeliveryWait.MAX_DURATION)).isEqualTo(State.STILL_QUEUED);
    }

    @Test
    void everyViolationIsSaved() throws IOException {
        Findings findings = new Findings();
        for (int index = 0; index < 121; index++) {
            findings.reportViolation("g" + index, "a delivery is missing");
        }

        List<String> problems = findings.createVerification().problems();
        Path file = Path.of(problems.getLast().replace("further problems are in ", ""));
        assertThat(Files.readAllLines(file)).hasSize(121 - 5).endsWith("g120: a delivery is missing");
        Files.delete(file);
    }

    private State pollAfter(Duration delay) {
        nowNanos += delay.toNanos();
        return wait.pollState();
    }
}
