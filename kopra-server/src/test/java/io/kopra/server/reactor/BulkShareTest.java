package io.kopra.server.reactor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.kopra.server.Fixtures;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BulkShareTest {
    private final BlockingQueue<Object> results = new LinkedBlockingQueue<>();
    private final Reactor reactor = new Reactor(Duration.ofMillis(1), results::add);

    @AfterEach
    void stopLoop() throws InterruptedException {
        assertThat(reactor.stop()).isTrue();
    }

    /** Each live event outlasts an iteration's deadline, so the result does not depend on the machine's speed. */
    @Test
    void saturatedLoopRunsSeveralBulkEventsInAnIteration() throws Exception {
        reactor.submitEvent(Priority.LIVE, this::saturateLoop);
        for (int index = 1; index < 50; index++) {
            reactor.submitEvent(Priority.BULK, () -> {});
        }
        reactor.submitEvent(Priority.BULK, () -> results.add(reactor.getIterationCount()));

        reactor.start(() -> Long.MAX_VALUE);

        assertThat((Long) Fixtures.takeNext(results))
                .as("the iterations for 50 bulk events")
                .isLessThan(25);
    }

    private void saturateLoop() {
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(2 * Reactor.MAX_EVENT_NANOS));
        reactor.submitEvent(Priority.LIVE, this::saturateLoop);
    }
}
